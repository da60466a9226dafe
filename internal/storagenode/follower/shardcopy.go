package follower

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	// maxBufferedBytes bounds the entries that arrive while one snapshot is installed.
	maxBufferedBytes = 256 << 20
	// maxLeadTime is how long a reader may hold an entry that its source has not applied. The outbox
	// runs ahead of the store by milliseconds; a longer lead means that the source lost the entry.
	maxLeadTime = 3 * time.Second
)

type copyPhase uint8

const (
	phaseUnproven copyPhase = iota // Follows the outbox, and waits for its first proof.
	phaseServing
	phaseNeedsSnapshot
	phaseInstalling
)

// shardCopy is the state of one shard on a reader. It performs no I/O.
type shardCopy struct {
	phase       copyPhase
	applied     stream.Vector
	currentAsOf time.Duration // Meaningful in phaseServing, on the reader's monotonic clock.

	// lead is what the reader had applied at leadSince, which the source has not covered yet.
	lead      stream.Vector
	leadSince time.Duration

	buffered      []stream.Entry // Received in phaseInstalling.
	bufferedBytes int
}

// admitEntry reports whether the caller must apply entry. An entry after a gap is dropped, and the
// next proof then calls for a snapshot.
func (c *shardCopy) admitEntry(entry stream.Entry) bool {
	if c.phase == phaseInstalling && c.bufferedBytes < maxBufferedBytes {
		entry.Payload = slices.Clone(entry.Payload)
		c.buffered, c.bufferedBytes = append(c.buffered, entry), c.bufferedBytes+len(entry.Payload)+batchOverheadBytes
	}
	return c.phase <= phaseServing && entry.Sequence == c.applied.Get(entry.Origin)+1 && c.applied.Advance(entry.Origin, entry.Sequence)
}

// admitProof reports whether the copy inherits a proof that it requested at requestedAt.
func (c *shardCopy) admitProof(proof shardProof, requestedAt time.Duration) bool {
	if c.phase > phaseServing {
		return false
	}
	if proof.vector.Covers(c.lead) {
		c.lead, c.leadSince = slices.Clone(c.applied), requestedAt
	}
	if !c.applied.Covers(proof.vector) || requestedAt-c.leadSince > maxLeadTime {
		c.phase = phaseNeedsSnapshot
		return false
	}
	// A stale source overrides a newer proof: it may have ended a fence without the write (see replication.Fence).
	isSourceStale := proof.lag > stream.StaleAfter
	if currentAsOf := requestedAt - proof.lag; c.phase == phaseUnproven || isSourceStale || currentAsOf > c.currentAsOf {
		c.phase, c.currentAsOf = phaseServing, currentAsOf
	}
	return true
}

// finishSnapshot returns the entries that arrived during the installation, for admitEntry.
func (c *shardCopy) finishSnapshot(vector stream.Vector) (buffered []stream.Entry) {
	buffered = c.buffered
	*c = shardCopy{applied: slices.Clone(vector)}
	return buffered
}
