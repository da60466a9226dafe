package replication

import (
	"bytes"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// runThreeReplicas gives node a one write in every 5 ms of its second second. Its round trip to node c is twice that to node b.
func runThreeReplicas(isNearestSilent bool) (longestWrite time.Duration, acknowledgedCount, messagesToThird int) {
	ids := []shardmap.NodeID{"a", "b", "c"}
	machines, events := map[shardmap.NodeID]*Machine{}, map[time.Duration][]func(){}
	for _, id := range ids {
		machines[id] = newTestMachine(id)
		machines[id].Configure(&shardmap.Map{Epoch: 1, Shards: []shardmap.Replicas{{Full: ids}}}, 0)
	}
	for now := TickInterval; now < 2200*time.Millisecond; now += testStep {
		isWriting := now/time.Second == 1
		for _, event := range events[now] {
			event()
		}
		if isWriting && now%(5*time.Millisecond) == 0 {
			machines["a"].Submit(now, &Write{Ops: []Op{{Payload: []byte("op")}}, SentAt: now, TimeLeft: 3 * time.Second})
		}
		for _, id := range ids {
			machine := machines[id]
			if id == "b" && isNearestSilent && now >= time.Second {
				continue
			}
			if now%TickInterval == 0 {
				machine.Tick(now)
			}
			machine.Drain(now, func(actions *Actions) {
				for _, message := range actions.Messages {
					body, arrival := bytes.Clone(message.Body), now+testRoundTrip/2
					if id == "c" || message.To == "c" {
						arrival = now + testRoundTrip
					}
					if id == "a" && message.To == "c" && isWriting {
						messagesToThird++
					}
					events[arrival] = append(events[arrival], func() { _ = machines[message.To].Receive(arrival, id, body) })
				}
				for _, write := range actions.Writes {
					longestWrite, acknowledgedCount = max(longestWrite, now-write.SentAt), acknowledgedCount+1-len(write.Reply.Failures)
				}
			})
			if batch := machine.TakeBatch(PipelineLive); batch != nil {
				machine.Commit(now, batch)
				machine.FinishBatch(now, batch)
			}
		}
	}
	return longestWrite, acknowledgedCount, messagesToThird
}

func TestThirdReplicaIsLazyUntilAWriteIsOverdue(t *testing.T) {
	const writeCount, maxMessageCount = 200, int(time.Second/(lazyMessageInterval-lazyMessageAdvance)) + 3
	if _, count, messageCount := runThreeReplicas(false); count != writeCount || messageCount > maxMessageCount {
		t.Errorf("no fault: %d acknowledgements and %d messages to c, expected %d and at most %d", count, messageCount, writeCount, maxMessageCount)
	}
	const limit = 3*testRoundTrip + hedgeDelay + pushInterval
	if longestWrite, count, _ := runThreeReplicas(true); count != writeCount || longestWrite > limit {
		t.Errorf("b is silent: %d acknowledgements within %v, expected %d within %v", count, longestWrite, writeCount, limit)
	}
}
