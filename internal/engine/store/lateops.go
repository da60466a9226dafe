package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// An op is late if it arrives long after its op_id's time, and has no expiry. Its client has either abandoned it, or
// lags. Only the second sends it again after a refusal, so a late op that would overwrite a newer write is refused once.

// maxLateOps is the size of each generation of lateOps.
const maxLateOps = 1 << 17

// lateOps holds the late ops that the node has refused lately, by the Low of their identity.
type lateOps struct {
	mutex             sync.Mutex
	current, previous map[uint64]bool
}

func (l *lateOps) wasRefused(op operation.Identity) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current[op.Low] || l.previous[op.Low]
}

func (l *lateOps) recordRefusal(op operation.Identity) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current == nil || len(l.current) >= maxLateOps {
		l.previous, l.current = l.current, map[uint64]bool{}
	}
	l.current[op.Low] = true
}

// NeedsResend reports whether this attempt of an encoded late op must be refused. Its client has seen the writes
// up to sentAfter. From deadline on, it assumes a newer write instead of reading the disk. A resend needs no read.
// isDisconnected means that a newer write may exist on the other side of a split.
func (a *assessor) NeedsResend(payload []byte, sentAfter hlc.Timestamp, deadline time.Time, isDisconnected bool) bool {
	if a.beginCall() != nil {
		return false
	}
	defer a.endCall()
	mayRead := time.Now().Before(deadline)
	var op operation.Op
	isExempt := op.DecodeAbridged(payload) != nil || op.WindowMillis == 0 || op.Lifecycle == operation.LifecyclePurge
	if isExempt || a.lateOps.wasRefused(op.Identity) {
		return false
	}
	state, target, err := a.collectionSet.resolveEntity(op.Collection, op.ID)
	lookup := identity.Lookup{Shard: state.id, Identity: op.Identity}
	if err != nil || a.findIdentity(&lookup) != nil || lookup.IsFound {
		return false
	}
	search := newerWriteSearch{shard: state, target: &target, op: &op, sentAfter: sentAfter, mayRead: mayRead}
	search.isFound = isDisconnected && search.isOpLate()
	if !search.isFound && a.recordFailure(search.searchEntity()) != nil {
		return false
	}
	if search.isFound {
		a.lateOps.recordRefusal(op.Identity)
	}
	return search.isFound
}

// RecordResendRequest makes NeedsResend admit an encoded op that was refused because an earlier op of its batch needs a resend.
func (a *assessor) RecordResendRequest(payload []byte) {
	var op operation.Op
	if op.DecodeAbridged(payload) == nil && op.WindowMillis != 0 {
		a.lateOps.recordRefusal(op.Identity)
	}
}

// newerWriteSearch looks for a write that op would overwrite, and that may have begun after op was abandoned.
type newerWriteSearch struct {
	shard     *shardState
	target    *entityReference
	op        *operation.Op
	sentAfter hlc.Timestamp
	mayRead   bool // Otherwise any existing entity counts as having one.
	isFound   bool
}

func (w *newerWriteSearch) checkStamp(stamp crdt.Stamp) {
	w.isFound = w.isFound || stamp.Timestamp > w.sentAfter && stamp.Timestamp.UnixMilli() > w.op.Identity.UnixMilli()
}

// isOpLate is false if only other ops of the batch are late.
func (w *newerWriteSearch) isOpLate() bool {
	return w.shard.store.options.Now().UnixMilli()-w.op.Identity.UnixMilli() > storageapi.MaxWriteDelay.Milliseconds()
}

func (w *newerWriteSearch) searchEntity() error {
	scan, err := w.searchRegisters()
	if scan == nil || err != nil {
		return err
	}
	return scan.visitSets(w.searchSet)
}

// searchRegisters returns a scan of the sets that remain to be searched, or nil.
func (w *newerWriteSearch) searchRegisters() (*setScan, error) {
	setFields := slices.DeleteFunc(w.target.listSetFields(), func(field schema.FieldID) bool { return !w.mayConflictInSet(field) })
	writesRegister := slices.ContainsFunc(w.op.Changes, func(change operation.Change) bool { return !change.Kind.IsIncrement() && !crdt.IsSetChange(&change) })
	if len(setFields) == 0 && !writesRegister && w.op.Lifecycle == operation.LifecycleNone {
		return nil, nil
	}
	w.shard.mutex.lockToRead(w.target.key)
	defer w.shard.mutex.Unlock()
	_, isHidden := w.shard.unindexed[w.shard.store.entityHasher.hashKey(w.target.key)]
	if exists := isHidden || w.target.index.Contains(w.target.id); !exists || !w.mayRead {
		w.isFound = exists
		return nil, nil
	}
	entity, err := w.shard.readOutline(w.target.key)
	if err != nil {
		return nil, err
	}
	if w.op.Lifecycle != operation.LifecycleNone {
		w.checkStamp(entity.LifecycleStamp)
	}
	for _, field := range entity.Fields {
		position, _ := w.findChange(field.ID, nil)
		for _, change := range w.op.Changes[position:min(position+2, len(w.op.Changes))] { // A counter may also be incremented.
			if change.Field == field.ID && !change.Kind.IsIncrement() {
				w.checkStamp(field.Stamp)
				// A set cancels increments, which have no stamp and may sum to 0.
				w.isFound = w.isFound || change.Kind == operation.KindSetCounter && w.isOpLate()
			}
		}
	}
	if len(setFields) > 0 && w.shard.store.setSizes.getSize(crdt.ComputeSeededHash(w.target.key)) > 0 {
		w.isFound = true // Reading large sets costs more than a resend.
	}
	if w.isFound || len(setFields) == 0 {
		return nil, nil
	}
	return w.shard.openEntitySetScan(w.target.key, setFields)
}

// mayConflictInSet reads no disk. In an overload every op is late, and reading a set for each add would sustain it.
func (w *newerWriteSearch) mayConflictInSet(field schema.FieldID) bool {
	hasChange := func(kind operation.Kind) bool {
		return slices.ContainsFunc(w.op.Changes, func(change operation.Change) bool { return change.Field == field && change.Kind == kind })
	}
	if w.target.Fields[field].Type == schema.TypeWeights { // An increment overwrites nothing.
		return slices.ContainsFunc(w.op.ListWeightsWrites(field), func(write weights.Write) bool { return !write.IsAdditive() })
	}
	latestRemove := w.shard.store.removeTimes.getBound(w.target.hash, field, w.shard.store.options.Now())
	mayFollowRemove := w.op.EncodedSets != nil || latestRemove.UnixMilli() > w.op.Identity.UnixMilli()
	return hasChange(operation.KindRemove) || hasChange(operation.KindAdd) && mayFollowRemove
}

// findChange returns the position of the op's first change that does not precede element of field.
func (w *newerWriteSearch) findChange(field schema.FieldID, element []byte) (position int, isFound bool) {
	return slices.BinarySearchFunc(w.op.Changes, element, func(change operation.Change, element []byte) int {
		return cmp.Or(cmp.Compare(change.Field, field), bytes.Compare(change.Bytes, element))
	})
}

func (w *newerWriteSearch) searchSet(suffix []byte, set crdt.Set) error {
	if w.op.EncodedSets != nil {
		w.isFound = true // Comparing so many elements costs more than a resend.
	}
	cursor := set.NewCursor()
	for !w.isFound && cursor.Next() {
		if weights.IsWrite(cursor.Value) {
			w.checkStamp(cursor.Stamp)
			continue
		}
		position, isChanged := w.findChange(schema.FieldID(suffix[len(suffix)-1]), cursor.Value)
		if isChanged && cursor.Removed != (w.op.Changes[position].Kind == operation.KindRemove) {
			w.checkStamp(cursor.Stamp)
		}
	}
	return cursor.Err()
}
