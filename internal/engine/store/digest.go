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

// Digest returns a hash of a shard's entities and of the set elements that are present at asOf.
// Replicas that have applied the same entries have the same digest, whatever each has reclaimed.
func (r *entityReader) Digest(id shard.ID, asOf time.Time) (digest [16]byte, err error) {
	state, err := r.beginShardCall(id)
	if err != nil {
		return digest, err
	}
	defer r.endCall()
	if err := r.catalogUpdater.dropDeletedCollections(); err != nil {
		return digest, err
	}
	cache := &state.setDigest
	cache.computing.Lock()
	defer cache.computing.Unlock()
	sum, scan, err := state.beginDigest(asOf)
	if err != nil {
		return digest, err
	}
	ranges, err := scan.computeRanges()
	if err != nil {
		return digest, err
	}
	state.mutex.Lock()
	cache.ranges = ranges // They are ignored if the cache has been dropped meanwhile.
	state.mutex.Unlock()
	for index := range ranges {
		sum = sum.Add(ranges[index].sum)
	}
	return sum.Bytes(), nil
}

// beginDigest returns the digest of the entities, and a scan of the sets as of the same instant.
func (s *shardState) beginDigest(asOf time.Time) (entityDigest crdt.Int128, scan *digestScan, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if earliest := computeExpiredBy(s.horizon); asOf.UnixMilli() < earliest {
		return entityDigest, nil, fmt.Errorf("digest of shard %d as of %s: %w: elements that expired before %s may have been reclaimed",
			s.id, asOf.UTC().Format(time.RFC3339), ErrBeforeHorizon, time.UnixMilli(earliest).UTC().Format(time.RFC3339))
	}
	scan, err = s.openDigestScan(asOf.UnixMilli())
	return s.writtenDigests.SubtractFrom(s.entityDigest, s.store.Catalog()), scan, err
}

// newDigestVisitor returns a function that adds one stored set to digester.
func newDigestVisitor(known *collections, digester *crdt.SetDigester) func(suffix []byte, set crdt.Set) error {
	return func(suffix []byte, set crdt.Set) error {
		entityKey, id, field, err := known.parseSetSuffix(suffix)
		if err != nil {
			return err
		}
		return digester.AddField(crdt.HashKey(entityKey), id, set, field)
	}
}

// GetTime returns the time by which the store expires set elements.
func (s *storeState) GetTime() time.Time { return s.options.Now() }
