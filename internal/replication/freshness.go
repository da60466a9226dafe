package replication

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// Freshness is an immutable record of the shards in service and their proofs.
type Freshness struct {
	// Active holds the shards for which the shard map directs queries to this node.
	Active shard.Set
	// Disconnected holds the shards of which some pair may be acknowledging writes that this node does not receive.
	Disconnected shard.Set
	serving      shard.Set
	// blocked holds the shards whose first proof waits for a dead node. That can last until an operator
	// acts, so they must not make the remaining nodes of a region unready.
	blocked shard.Set
	// unsynchronizedCount counts the active pairs in which the node has yet to catch up with a reachable partner.
	unsynchronizedCount int
	oldest              time.Duration
	expiry              time.Duration   // Every shard is stale after it, unless it is 0.
	proofs              []time.Duration // The currentAsOf of each shard in serving, in ascending order of shard.
	completeAsOf        []time.Duration // Indexed by shard.
}

// NewFreshness returns a Freshness with room for shardCount proofs.
func NewFreshness(shardCount int) *Freshness {
	return &Freshness{oldest: math.MaxInt64, proofs: make([]time.Duration, 0, shardCount)}
}

// AddProof puts a shard in service. Shards are added in ascending order, before the Freshness is shared.
func (f *Freshness) AddProof(id shard.ID, currentAsOf time.Duration) {
	f.serving.Add(id)
	f.oldest, f.proofs = min(f.oldest, currentAsOf), append(f.proofs, currentAsOf)
}

// CheckServing returns nil if every active shard is in service or blocked, and stopping a peer would make none stale.
func (f *Freshness) CheckServing() error {
	if missing := f.Active.Subtract(f.serving).Subtract(f.blocked); !missing.IsEmpty() {
		return fmt.Errorf("%d of %d shards are catching up", missing.Len(), f.Active.Len())
	}
	if f.unsynchronizedCount > 0 {
		return fmt.Errorf("%d acknowledging pairs are synchronizing", f.unsynchronizedCount)
	}
	return nil
}

// Evaluate returns the coverage at now. Proofs age by themselves, so the result is right
// even if the Machine has not run since the Freshness was published.
func (f *Freshness) Evaluate(now time.Duration) stream.Coverage {
	coverage := stream.Coverage{Serving: f.serving, MaxLag: max(f.computeLag(f.oldest, now), 0)}
	if coverage.MaxLag <= StaleAfter {
		return coverage
	}
	for id, lag := range f.Lags(now) {
		if lag > StaleAfter {
			coverage.Stale.Add(id)
		}
	}
	return coverage
}

func (f *Freshness) computeLag(proof, now time.Duration) time.Duration {
	if f.expiry != 0 && now > f.expiry {
		return max(now-proof, minStaleLag)
	}
	return now - proof
}

// Lags iterates over the shards in service and the ages of their proofs at now.
func (f *Freshness) Lags(now time.Duration) iter.Seq2[shard.ID, time.Duration] {
	return func(yield func(shard.ID, time.Duration) bool) {
		index := 0
		for id := range f.serving.All() {
			if !yield(id, f.computeLag(f.proofs[index], now)) {
				return
			}
			index++
		}
	}
}

// MarkStaleIf returns f or, if isStale is set, a copy in which every shard in service is stale.
func (f *Freshness) MarkStaleIf(isStale bool) *Freshness {
	if !isStale {
		return f
	}
	stale := *f
	stale.oldest, stale.proofs = -stream.UnknownLag, slices.Repeat([]time.Duration{-stream.UnknownLag}, len(f.proofs))
	return &stale
}
