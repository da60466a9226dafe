package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// encodeViewsOp returns an op on the first entity of expiringCollection. Its op_id has the given age.
func (w *world) encodeViewsOp(kind operation.Kind, amount int64, age time.Duration, others ...operation.Change) []byte {
	w.retention.opCount++
	encoded := operation.Op{
		Collection: expiringCollection.ID, ID: w.history.entities[0].id,
		Identity: operation.Identity{High: uint64(wallClockStart.Add(w.now-age).UnixMilli()) << 16, Low: w.retention.opCount},
		Changes:  append([]operation.Change{{Kind: kind, Field: viewsField, Integer: amount}}, others...),
	}
	return encoded.AppendTo(nil)
}

func (w *world) submitPayloads(origin *node, payloads ...[]byte) *storageapi.WriteReply {
	p, sent := origin.process, &attempt{}
	p.run(func() {
		p.submitRequest(&storageapi.WriteRequest{TimeLeft: writeTimeout, Ops: payloads}, sent, w.now, 0)
	})
	return &sent.write.Reply
}

func (w *world) requireViews(expected int64) {
	w.runUntil(w.now + settlingTime)
	for _, id := range w.controller.shardMap.Shards[0].Full {
		if actual := w.findNode(id).process.store.shards[0].Entity(expiringCollection.ID, w.history.entities[0].id).Total(viewsField); actual != expected {
			w.failf("counter", "%s has %d views, expected %d", id, actual, expected)
		}
	}
}

func newPostedChange(offset time.Duration) operation.Change {
	return operation.Change{Kind: operation.KindSet, Field: postedField, Bytes: schema.TimestampValue(wallClockStart.Add(offset))}
}

// clearEntity logs the clearing op of an entity with 1,000 views, which no other replica has yet.
func (w *world) clearEntity(clearer *node) {
	w.submitPayloads(clearer, w.encodeViewsOp(operation.KindIncrement, 1000, 0, newPostedChange(0)))
	w.runUntil(w.now + 20*time.Second)
	clearer.process.run(func() {
		stored := &clearer.process.store.shards[0]
		payloads := stored.FreeExpired(catalog, stored.horizon, wallClockStart.Add(w.now), &stored.incrementAges)
		if len(payloads) == 0 || !clearer.process.machine.AppendClearingOps(clearer.process.getUptime(), 0, payloads) {
			w.failf("scenario", "%s has not cleared the entity", clearer.ID)
		}
	})
}

func TestCounterSetSubtractsEachIncrementOnce(t *testing.T) {
	const set, increment = operation.KindSetCounter, operation.KindIncrement
	renewal := newPostedChange(time.Hour)
	for name, script := range map[string]func(w *world, first, second *node){
		"another copy of the increment arrives": func(w *world, first, second *node) {
			resent := w.encodeViewsOp(increment, 1000, 0)
			w.submitPayloads(second, resent)
			first.process.store.afterLookup = func() { w.runUntil(w.now + 350*time.Millisecond) }
			w.submitPayloads(first, resent, w.encodeViewsOp(set, 5, 0))
		},
		"the increment is refused": func(w *world, first, _ *node) {
			setOp := w.encodeViewsOp(set, 5, 0)
			if reply := w.submitPayloads(first, w.encodeViewsOp(increment, 1000, time.Minute), setOp); len(reply.Failures) == 2 {
				w.submitPayloads(first, setOp)
			}
		},
		"the sum exceeds int64": func(w *world, first, _ *node) {
			w.submitPayloads(first, w.encodeViewsOp(increment, math.MaxInt64, 0), w.encodeViewsOp(increment, math.MaxInt64, 0), w.encodeViewsOp(set, 5, 0))
		},
		"a clearing op is concurrent": func(w *world, first, second *node) {
			w.clearEntity(first)
			w.submitPayloads(second, w.encodeViewsOp(set, 5, 0, renewal))
		},
		"a clearing op has arrived": func(w *world, first, second *node) {
			w.clearEntity(first)
			w.requireViews(0)
			w.submitPayloads(second, w.encodeViewsOp(set, 5, 0, renewal))
		},
		"the origin has dropped the cleared entity": func(w *world, first, second *node) {
			w.clearEntity(first)
			w.runUntil(w.now + 20*time.Second)
			second.process.run(second.process.freeExpiredEntities)
			if fields := second.process.store.shards[0].Entity(expiringCollection.ID, w.history.entities[0].id).Fields; len(fields) > 0 {
				w.failf("retention", "%s still has the fields %v", second.ID, fields)
			}
			w.submitPayloads(second, w.encodeViewsOp(set, 5, 0, renewal))
		},
		"an initial value follows": func(w *world, first, second *node) {
			w.clearEntity(first)
			w.submitPayloads(second, w.encodeViewsOp(set, 7, 0, renewal), w.encodeViewsOp(operation.KindInitial, 5, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := runWorld(1, nil, func(w *world) {
				first, _, _, _ := w.startOneShard(5 * time.Second)
				w.runUntil(settlingTime)
				script(w, first, w.findNode("b0"))
				w.requireViews(5)
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
