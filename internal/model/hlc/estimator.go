package hlc

import (
	"slices"
	"time"
)

const (
	// MaxSkew is how far two wall clocks may differ and still agree.
	MaxSkew = 2 * time.Second
	// sampleLifetime is how long a sample votes. It exceeds the interval of an idle router's probes.
	sampleLifetime = 10 * time.Second
	// localLevelDelay is how long after its first sample a node waits for a majority before it settles for LevelLocal.
	localLevelDelay = 1500 * time.Millisecond

	// A change of the cluster's time by over minJump is reported as Reading.Jump for jumpHoldFactor
	// times its size, up to maxForwardJumpHold or maxBackwardJumpHold.
	minJump             = 2 * MaxSkew
	jumpHoldFactor      = 100
	maxForwardJumpHold  = 7 * 24 * time.Hour
	maxBackwardJumpHold = time.Hour
)

// Sample is what a storage node has reported about its clocks at one instant.
type Sample struct {
	Wall time.Time // Uncorrected.
	// Reading is zero if the node has no estimate.
	Reading Reading
	// MaxAge bounds the time from that instant to the sample's arrival.
	MaxAge time.Duration
}

// vote is the latest Sample of a machine, with its times converted to the start of the local monotonic clock.
type vote struct {
	wall       time.Time
	reading    Reading
	receivedAt time.Duration
}

// Estimator derives the cluster's time from the wall clocks of the storage machines, each of which has one vote.
// The time follows the local monotonic clock, and moves only as far as a majority that agrees requires.
//
// Every now parameter is a reading of the local monotonic clock. The zero Estimator is ready for use.
// It is not safe for concurrent use.
type Estimator struct {
	ownMachine string           // Empty if this process has no vote.
	votes      map[string]*vote // By machine. The value is nil until the first sample.
	start      Reading          // As of now = 0.

	hasSample     bool
	firstSampleAt time.Duration
	// anchor is what start.Time was at anchoredAt, before any jump that is still held.
	anchor     time.Time
	anchoredAt time.Duration
	// minStartTime is the lowest start.Time that a step forward has replaced, or zero. The last step was at steppedAt.
	minStartTime time.Time
	steppedAt    time.Duration
	// deferredTime, unless zero, is the start.Time on which most wall clocks have agreed since deferredAt.
	deferredTime time.Time
	deferredAt   time.Duration
	// jumpedMachines holds those whose wall clocks have made the jump that is held.
	jumpedMachines map[string]bool
	// isAnchorLowerBound is set while anchor is lowerBound, because the clocks have been behind it since the start.
	isAnchorLowerBound    bool
	lowerBound            time.Time
	isLowerBoundConfirmed bool
}

// SetMachines replaces the machines that vote. A storage node passes its own as ownMachine, and a router passes "".
// Without peerMachines nothing votes, since the node then cannot tell how many machines there are.
func (e *Estimator) SetMachines(ownMachine string, peerMachines []string) {
	previous := e.votes
	e.ownMachine, e.votes = ownMachine, make(map[string]*vote, len(peerMachines)+1)
	for _, machine := range peerMachines {
		e.votes[machine] = previous[machine]
	}
}

// SetLowerBound gives a time that the cluster had reached at now = 0. isConfirmed is false if a wrong clock may have produced it.
func (e *Estimator) SetLowerBound(lowerBound time.Time, isConfirmed bool) {
	e.lowerBound, e.isLowerBoundConfirmed = lowerBound, isConfirmed
}

// RecordSample replaces the vote of machine. ownWall is the local wall clock.
func (e *Estimator) RecordSample(machine string, now time.Duration, ownWall time.Time, sample Sample) {
	recorded, isVoter := e.votes[machine]
	if !isVoter {
		return
	}
	if recorded == nil {
		recorded = &vote{wall: ownWall.Round(0).Add(-now)}
		e.votes[machine] = recorded
	}
	if !e.hasSample {
		e.hasSample, e.firstSampleAt = true, now
	}
	// The sample's age is taken to be the one that changes the vote least, so a delayed message moves no clock.
	wall := sample.Wall.Round(0)
	age := min(max(recorded.wall.Add(now).Sub(wall), 0), sample.MaxAge)
	*recorded = vote{wall: wall.Add(age - now), reading: sample.Reading.Add(age - now), receivedAt: now}
	if sample.Reading.Time.IsZero() {
		recorded.reading.Time = recorded.wall
	}
}

// Read returns the estimate of the last Update, advanced to now.
func (e *Estimator) Read(now time.Duration) Reading { return e.start.Add(now) }

// Update counts the votes. At LevelUnknown the time is the earliest that any clock shows, which hides the least.
func (e *Estimator) Update(now time.Duration, ownWall time.Time) {
	ownWall, wasConfirmed := ownWall.Round(0).Add(-now), e.start.Level == LevelConfirmed
	if e.start.Level != LevelUnknown {
		defer e.recordStep(now, e.start.Time)
	}
	if e.ownMachine != "" && len(e.votes) > 0 {
		e.votes[e.ownMachine] = &vote{wall: ownWall, reading: Reading{Time: ownWall}, receivedAt: now}
	}
	var walls, anchors []time.Time
	var timesByLevel [LevelConfirmed + 1][]time.Time
	for _, counted := range e.votes {
		if counted == nil || now-counted.receivedAt > sampleLifetime {
			continue
		}
		reading := counted.reading
		walls, timesByLevel[reading.Level] = append(walls, counted.wall), append(timesByLevel[reading.Level], reading.Time)
		if reading.Level == LevelConfirmed {
			anchors = append(anchors, reading.Time.Add(-reading.Jump))
		}
	}
	// A storage node copies its peers only once, since nodes that kept copying each other would drift.
	if len(anchors) > 0 && (e.start.Level != LevelConfirmed || e.ownMachine == "") {
		e.start = Reading{Time: findMedian(timesByLevel[LevelConfirmed]), Level: LevelConfirmed}
		e.anchor, e.anchoredAt = findMedian(anchors), now
	}
	if agreed, isAgreed := findAgreement(walls, len(e.votes)/2+1, e.getAgreedTime()); isAgreed {
		if e.start.Level != LevelConfirmed {
			e.anchor = agreed
		}
		if !e.deferStep(now, agreed) {
			e.start, e.deferredTime = Reading{Time: agreed, Level: LevelConfirmed}, time.Time{}
		}
	} else if e.start.Level != LevelConfirmed {
		e.updateUnconfirmed(now, ownWall, walls, timesByLevel[LevelLocal], timesByLevel[LevelUnknown])
	} else if agreed, isAgreed := findLocalAgreement(walls, e.anchor); isAgreed && e.undoesJump(agreed) {
		e.start.Time = agreed // The clocks in reach have undone their jump during a split.
	}
	if e.start.Level != LevelConfirmed {
		return
	}
	if !wasConfirmed && e.isLowerBoundConfirmed && e.lowerBound.Sub(e.start.Time) > minJump {
		e.anchor, e.anchoredAt, e.isAnchorLowerBound = e.lowerBound, now, true
	}
	e.updateJump(now)
	e.recordJumpedMachines()
}

func (e *Estimator) recordJumpedMachines() {
	if e.start.Jump == 0 {
		e.jumpedMachines = nil
		return
	}
	if e.jumpedMachines == nil {
		e.jumpedMachines = map[string]bool{}
	}
	for machine, counted := range e.votes {
		if counted != nil && counted.wall.Sub(e.start.Time).Abs() <= MaxSkew {
			e.jumpedMachines[machine] = true
		}
	}
}

// hasReturnedClock reports whether a wall clock has undone the jump. One that never made it may be the wrong one.
func (e *Estimator) hasReturnedClock() bool {
	for machine := range e.jumpedMachines {
		if counted := e.votes[machine]; counted != nil && counted.wall.Sub(e.anchor).Abs() <= MaxSkew {
			return true
		}
	}
	return false
}

// getAgreedTime returns start.Time, or the zero time if no vote has set it.
func (e *Estimator) getAgreedTime() time.Time {
	if e.start.Level == LevelUnknown {
		return time.Time{}
	}
	return e.start.Time
}

func (e *Estimator) updateUnconfirmed(now time.Duration, ownWall time.Time, walls, localTimes, unknownTimes []time.Time) {
	hasWaited := now-e.firstSampleAt >= localLevelDelay
	possibleWalls := slices.DeleteFunc(slices.Clone(walls), func(wall time.Time) bool { return e.lowerBound.Sub(wall) > minJump })
	agreed, isAgreed := findLocalAgreement(walls, e.getAgreedTime())
	isUndecided := e.start.Level == LevelUnknown && hasWaited && len(walls) >= 2
	switch {
	case isAgreed && hasWaited:
		e.start = Reading{Time: agreed, Level: LevelLocal}
	case len(localTimes) > 0 && (e.start.Level == LevelUnknown || e.ownMachine == ""):
		e.start = Reading{Time: findMedian(localTimes), Level: LevelLocal}
	case isUndecided && !e.lowerBound.IsZero() && len(possibleWalls) > 0:
		// The lower bound breaks a tie, so that a region with one wrong clock of two takes writes.
		e.start = Reading{Time: slices.MinFunc(possibleWalls, time.Time.Compare), Level: LevelLocal}
	case e.start.Level == LevelUnknown:
		e.start.Time = slices.MinFunc(append(unknownTimes, ownWall), time.Time.Compare)
	}
}

func (e *Estimator) updateJump(now time.Duration) {
	jump, maxHold := e.start.Time.Sub(e.anchor), maxForwardJumpHold
	if jump < 0 {
		maxHold = maxBackwardJumpHold
	}
	e.start.Jump = 0
	if now-e.anchoredAt >= jumpHoldFactor*min(jump.Abs(), maxHold/jumpHoldFactor) || e.isAnchorLowerBound && jump >= -minJump {
		e.anchor, e.anchoredAt, e.isAnchorLowerBound = e.start.Time, now, false
	} else if jump.Abs() > minJump {
		e.start.Jump = jump
	}
}

// findMedian sorts times, and returns the earlier of two middle ones.
func findMedian(times []time.Time) time.Time {
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2]
}

// findLocalAgreement is findAgreement for a majority of walls, and at least two.
func findLocalAgreement(walls []time.Time, previous time.Time) (time.Time, bool) {
	return findAgreement(walls, max(len(walls)/2+1, 2), previous)
}

// findAgreement sorts walls, and returns the time nearest to previous that quorum of them neither precede nor follow.
// It reports whether quorum of them are within MaxSkew of that time. quorum is over half of len(walls).
func findAgreement(walls []time.Time, quorum int, previous time.Time) (agreed time.Time, isAgreed bool) {
	if len(walls) < quorum {
		return previous, false
	}
	slices.SortFunc(walls, time.Time.Compare)
	agreed = previous
	if earliest, latest := walls[len(walls)-quorum], walls[quorum-1]; agreed.Before(earliest) {
		agreed = earliest
	} else if agreed.After(latest) {
		agreed = latest
	}
	agreeingCount := 0
	for _, wall := range walls {
		if wall.Sub(agreed).Abs() <= MaxSkew {
			agreeingCount++
		}
	}
	return agreed, agreeingCount >= quorum
}

// undoesJump reports whether agreed is back at the anchor from which the estimate has jumped.
func (e *Estimator) undoesJump(agreed time.Time) bool {
	return e.start.Time.Sub(e.anchor).Abs() > minJump && agreed.Sub(e.anchor).Abs() <= MaxSkew && e.hasReturnedClock()
}
