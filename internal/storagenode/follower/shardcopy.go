package follower

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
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
	phaseUnproven copyPhase = iota // Follows the outbox, and waits for a proof.
	phaseServing                   // On a reader. The viewerLease decides on a viewer copy.
	phaseNeedsSnapshot
	phaseInstalling
)

// shardCopy is the state of one shard on a mirror.
type shardCopy struct {
	id shard.ID
	// home is the region's full replica, and remotes are those of the other regions, which a reader does not use.
	home    shardmap.NodeID
	remotes []shardmap.NodeID

	phase          copyPhase
	snapshotSource shardmap.NodeID // Meaningful from phaseNeedsSnapshot on.
	applied        stream.Vector
	currentAsOf    time.Duration // Meaningful in phaseServing, on the reader's monotonic clock.
	lease          viewerLease

	// lead is what the mirror had applied at leadSince, which home has not covered yet.
	lead      stream.Vector
	leadSince time.Duration

	buffered      []pulledEntry // Received in phaseInstalling.
	bufferedBytes int
}

// isFollowing reports whether the copy applies entries as they arrive.
func (c *shardCopy) isFollowing() bool { return c.phase <= phaseServing }

// admitEntry reports whether the caller must apply entry. An entry after a gap is dropped, and the
// next proof then shows that.
func (c *shardCopy) admitEntry(entry pulledEntry) bool {
	if c.phase == phaseInstalling && c.bufferedBytes < maxBufferedBytes {
		entry.Payload = slices.Clone(entry.Payload)
		c.buffered, c.bufferedBytes = append(c.buffered, entry), c.bufferedBytes+len(entry.Payload)+batchOverheadBytes
	}
	return c.isFollowing() && entry.continues(c.applied) && c.applied.Advance(entry.Origin, entry.Sequence)
}

// suspend stops the service, because the copy may lack a write that home counts as delivered.
func (c *shardCopy) suspend(now time.Duration) {
	if c.phase == phaseServing {
		c.phase = phaseUnproven
	}
	c.lease.recordLoss(now)
}

// measureLead returns for how long the copy has had entries that a proof of home lacks.
func (c *shardCopy) measureLead(proof shardProof, provenAt time.Duration) time.Duration {
	if proof.vector.Covers(c.lead) {
		c.lead, c.leadSince = slices.Clone(c.applied), provenAt
	}
	return provenAt - c.leadSince
}

// admitProof reports whether a reader inherits a proof that it requested at requestedAt.
func (c *shardCopy) admitProof(proof shardProof, requestedAt time.Duration) bool {
	if !c.isFollowing() {
		return false
	}
	if c.measureLead(proof, requestedAt) > maxLeadTime || !c.applied.Covers(proof.vector) {
		c.phase, c.snapshotSource = phaseNeedsSnapshot, c.home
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
func (c *shardCopy) finishSnapshot(vector stream.Vector) (buffered []pulledEntry) {
	buffered = c.buffered
	c.phase, c.applied, c.buffered, c.bufferedBytes = phaseUnproven, slices.Clone(vector), nil, 0
	return buffered
}
