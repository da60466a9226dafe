package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// ErrBeforeHorizon means that a shard can no longer compute its digest as of the requested time.
var ErrBeforeHorizon = errors.New("the time is before the horizon")

// setDigest is the sum of the digest terms of a shard's sets. Sets are written without being read,
// so it cannot be maintained incrementally. It is computed by a scan and reused while it holds.
type setDigest struct {
	sum        crdt.Int128
	setVersion uint64
	validity   crdt.Interval
}

// Digest returns a hash of a shard's entities and of the set elements that are present at asOf.
// Replicas that have applied the same entries have the same digest, whatever each has reclaimed.
func (s *Store) Digest(id shard.ID, asOf time.Time) (digest [16]byte, err error) {
	state, err := s.beginShardCall(id)
	if err != nil {
		return digest, err
	}
	defer s.endCall()
	entityDigest, sets, scan, err := state.beginDigest(asOf)
	if err != nil {
		return digest, err
	}
	if scan != nil {
		digester := crdt.NewSetDigester(asOf.UnixMilli())
		if err := scan.visitSets(newDigestVisitor(s.collections.Load(), digester)); err != nil {
			return digest, err
		}
		sets.sum, sets.validity = digester.Sum, digester.Validity
		state.mutex.Lock()
		state.setDigest = sets
		state.mutex.Unlock()
	}
	return entityDigest.Add(sets.sum).Bytes(), nil
}

// beginDigest returns the two parts of the digest. If scan is not nil, the caller must add its sets.
func (s *shardState) beginDigest(asOf time.Time) (entityDigest crdt.Int128, sets setDigest, scan *setScan, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if earliest := computeExpiredBy(s.horizon); asOf.UnixMilli() < earliest {
		return entityDigest, sets, nil, fmt.Errorf("digest of shard %d as of %s: %w: elements that expired before %s may have been reclaimed",
			s.id, asOf.UTC().Format(time.RFC3339), ErrBeforeHorizon, time.UnixMilli(earliest).UTC().Format(time.RFC3339))
	}
	if s.setDigest.setVersion == s.setVersion && s.setDigest.validity.Contains(asOf.UnixMilli()) {
		return s.entityDigest, s.setDigest, nil, nil
	}
	scan, err = s.openShardSetScan()
	return s.entityDigest, setDigest{setVersion: s.setVersion, validity: crdt.UnboundedInterval()}, scan, s.store.recordFailure(err)
}

// newDigestVisitor returns a function that adds one stored set to digester.
func newDigestVisitor(known *collections, digester *crdt.SetDigester) func(suffix []byte, set crdt.Set) error {
	return func(suffix []byte, set crdt.Set) error {
		entityKey, id, field, err := known.parseSetSuffix(suffix)
		if err != nil {
			return err
		}
		return digester.AddSet(crdt.HashKey(entityKey), id, set, field.TTL)
	}
}
