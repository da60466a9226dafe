package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// submitCounterReset submits reset with a set of the counter to 0 as its only change.
func (p *process) submitCounterReset(t *testing.T, reset *op) {
	var decoded operation.Op
	assertion.RequireNoError(t, decoded.Decode(reset.encode(p.disk.metadata.catalogVersion)))
	decoded.Changes = []operation.Change{{Kind: operation.KindSetCounter, Field: counterField}}
	request := storageapi.WriteRequest{TimeLeft: writeTimeout, After: reset.after, Ops: [][]byte{decoded.AppendTo(nil)}}
	write := &replication.Write{SentAt: p.getUptime(), Freshness: p.freshness, Caller: attempt{[]*op{reset}, p.freshness.Active}}
	assertion.RequireNoError(t, p.storage.PrepareWrite(write, &request, catalog))
	p.run(func() { p.machine.Submit(p.getUptime(), write) })
}

func TestKnownIssueCounterSetKeepsIncrementThatPrecedesItsToken(t *testing.T) {
	const latency = 75 * time.Millisecond
	findViolation := func(delay time.Duration) (violation error) {
		_, err := runWorld(1, nil, func(w *world) {
			origin, _, _, _ := w.startOneShard(time.Hour)
			w.network.latencies = [regionCount][regionCount]time.Duration{{0, 0, latency}, {0, 0, latency}, {latency, latency, 0}}
			remote, target := w.findNode("c0"), w.history.entities[0]
			w.runUntil(settlingTime)
			increment := w.createOp(target, 0)
			w.submitAndRequireAcknowledgement(origin, 0, increment)
			w.runUntil(w.now + delay)
			reset := w.createOp(target, increment.token)
			for attemptCount := 0; reset.token == 0; attemptCount++ {
				if attemptCount == maxAttempts {
					w.failf("scenario", "%s has not acknowledged the set after %d attempts", remote.ID, attemptCount)
				}
				remote.process.submitCounterReset(t, reset)
				w.runUntil(w.now + promisedLag)
			}
			if total := origin.getTotal(target); total == increment.amount {
				violation = fmt.Errorf("the counter is %d after a set to 0 with the token of its only increment", total)
			} else if total != 0 {
				w.failf("counter", "%s has total %d, expected 0", origin.ID, total)
			}
		})
		assertion.RequireNoError(t, err)
		return violation
	}
	assertion.RequireNoError(t, findViolation(promisedLag))
	assertion.ExpectFailure(t, findViolation(0))
}
