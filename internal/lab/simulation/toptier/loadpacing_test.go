package toptier

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestLoadPausesOnlyWhileWritesWaitForTheCopy(t *testing.T) {
	const applyTime, minStepBytes = 10 * time.Millisecond, 32 << 10
	for _, hasWrites := range []bool{false, true} {
		p, stepCount, consecutiveCount := newSynchronousPair(20_000, 512<<20), 0, 0
		p.demandRule(p.collection.Profiles[0].Name)
		var collections schema.CollectionSet
		collections.Add(p.collection.ID)
		for round, followsStep := 0, false; round < 12; round++ {
			if hasWrites {
				p.setState(newEntityKey(round), p.drawState(p.collection.Fields))
				p.publisher.HoldReply(collections, p.now, func() {}, p.now)
			}
			updates := make(updateChannel, 1)
			p.now = p.now.Add(applyTime)
			polledAt := p.now
			for p.publisher.HandlePoll(p.follower.AppendPoll(nil, p.now), updates, p.now); len(updates) == 0; p.publisher.Advance(p.now) {
				p.now = p.now.Add(time.Millisecond)
			}
			update := <-updates
			assertion.RequireNoError(t, p.follower.ApplyUpdate(update))
			isStep := len(update) >= minStepBytes
			if isStep {
				stepCount++
			}
			if isStep && followsStep {
				consecutiveCount++
				if delay := p.now.Sub(polledAt); delay >= applyTime {
					t.Errorf("hasWrites %t: a step follows its poll after %v, expected under %v", hasWrites, delay, applyTime)
				}
			}
			followsStep = isStep
		}
		if stepCount < 3 || (consecutiveCount == 0) != hasWrites {
			t.Errorf("hasWrites %t: %d of %d steps directly follow another, expected at least 3 steps, and pauses only with writes", hasWrites, consecutiveCount, stepCount)
		}
		p.close()
	}
}

// Until a returning node has loaded its part, every feed of the region calls it.
func TestNodeThatReplacesASourceLoadsWithoutPauses(t *testing.T) {
	p := newPair(20_000, 512<<20, tier.PublisherOptions{Wake: func() {}, RunInBackground: func(task func()) { task() }})
	returning := shard.SetOf(0)
	p.catalog.OpFormat = schema.LatestOpFormat
	others := &synchronousPair{p, p.copy.Follow(1, allShards.Subtract(returning), false), startTime}
	defer others.close()
	others.demandRule(p.collection.Profiles[0].Name)
	others.exchangeMessages(t, 10)
	loadedCount := p.copy.GetStatistics(others.now).EntityCount
	replacement := &synchronousPair{p, p.copy.Follow(2, returning, true), others.now}
	defer replacement.follower.Close()
	replacement.exchangeMessages(t, 3)
	if addedCount := p.copy.GetStatistics(replacement.now).EntityCount - loadedCount; addedCount < loadedCount/shardCount {
		t.Errorf("three updates have added %d entities to %d, expected the part of one shard in %d", addedCount, loadedCount, shardCount)
	}
}
