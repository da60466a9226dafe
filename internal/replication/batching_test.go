package replication

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

const (
	testStep      = 100 * time.Microsecond
	testRoundTrip = 12 * time.Millisecond
)

// timedPair runs two machines in steps of testStep, with a fixed round trip and fixed commit times.
type timedPair struct {
	*twoNodes
	commitTimes                 [2]time.Duration
	events                      map[time.Duration][]func()
	commitCounts, messageCounts [2]int
	longestWrite                time.Duration
	failures                    [2][]api.Code
}

func (p *timedPair) schedule(delay time.Duration, event func()) {
	p.events[p.now+delay] = append(p.events[p.now+delay], event)
}

// runWrites gives each node one write in every interval, for two seconds.
func runWrites(t *testing.T, interval time.Duration, commitTimes ...time.Duration) *timedPair {
	p := &timedPair{twoNodes: startTwoNodes(t), commitTimes: [2]time.Duration(commitTimes), events: map[time.Duration][]func(){}}
	for end := p.now + 2*time.Second; p.now < end; {
		p.now += testStep
		for _, event := range p.events[p.now] {
			event()
		}
		for index, machine := range p.machines {
			if p.now%TickInterval == 0 {
				machine.Tick(p.now)
			}
			if p.now%interval == 0 {
				machine.Submit(p.now, &Write{Ops: []Op{{Payload: []byte("op")}}, SentAt: p.now, TimeLeft: 3 * time.Second})
			}
			p.drainMachine(index)
		}
	}
	return p
}

func (p *timedPair) drainMachine(index int) {
	machine := p.machines[index]
	machine.Drain(p.now, func(actions *Actions) {
		for _, message := range actions.Messages {
			body := bytes.Clone(message.Body)
			p.messageCounts[index]++
			p.schedule(testRoundTrip/2, func() { _ = p.machines[1-index].Receive(p.now, machine.options.Self, body) })
		}
		for _, write := range actions.Writes {
			p.longestWrite = max(p.longestWrite, p.now-write.SentAt)
			for _, failure := range write.Reply.Failures {
				p.failures[index] = append(p.failures[index], failure.Code)
			}
		}
	})
	if batch := machine.TakeBatch(PipelineLive); batch != nil {
		p.commitCounts[index]++
		p.schedule(p.commitTimes[index], func() {
			machine.Commit(p.now, batch)
			machine.FinishBatch(p.now, batch)
		})
	}
}

func TestWriteWaitsForOneIntervalAtMost(t *testing.T) {
	const commitTime, intervalCount = 500 * time.Microsecond, int(2 * time.Second / (pushInterval - pushAdvance))
	for _, writeInterval := range []time.Duration{testStep, 700 * time.Microsecond, 50 * time.Millisecond} {
		p, limit := runWrites(t, writeInterval, commitTime, commitTime), testRoundTrip+commitTime+minCommitInterval
		if writeInterval < pushInterval {
			limit += pushInterval
		}
		if p.longestWrite < testRoundTrip || p.longestWrite > limit || len(p.failures[0]) > 0 {
			t.Errorf("writes every %v: longestWrite = %v with failures %v, expected %v to %v", writeInterval, p.longestWrite, p.failures[0], testRoundTrip, limit)
		}
		if p.commitCounts[0] > intervalCount+20 || p.messageCounts[0] > 2*intervalCount {
			t.Errorf("writes every %v: %d commits and %d messages, expected 1 and 2 in each of %d intervals", writeInterval, p.commitCounts[0], p.messageCounts[0], intervalCount)
		}
	}
}

func TestSlowLogDivertsWritesOnlyToAFastOne(t *testing.T) {
	const slow = 500 * time.Millisecond
	p := runWrites(t, 10*time.Millisecond, slow, time.Millisecond)
	if !slices.Contains(p.failures[0], api.CodeOverloaded) || p.failures[1] != nil {
		t.Errorf("failures = %v, expected refusals by the slow node only", p.failures)
	}
	p = runWrites(t, 10*time.Millisecond, slow, slow)
	if p.failures[0] != nil || p.longestWrite < slow {
		t.Errorf("two slow nodes: failures = %v and longestWrite = %v, expected late acknowledgements", p.failures[0], p.longestWrite)
	}
}
