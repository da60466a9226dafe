package simulation

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/storagenode/admission"
)

func (p *process) newOrigin() admission.Origin {
	return admission.Origin{
		Store: p.store, ShardCount: p.world.scenario.shardCount,
		GetCatalog:   func() *schema.Catalog { return catalog },
		GetFreshness: func() *replication.Freshness { return p.freshness },
		Now:          func() time.Time { return wallClockStart.Add(p.world.now) },
	}
}

// shortageLimits is the admission.Limits of a node that refuses the ops with indexes in [start, end).
type shortageLimits struct{ start, end int }

// drawLimits refuses one op of a routed request, or all from that one on, while the node is short of memory.
// Their failover must then be ordered after the earlier ones, by an origin that may not have heard of those.
func (p *process) drawLimits(opCount int) shortageLimits {
	if p.world.now >= p.shortageUntil {
		return shortageLimits{}
	}
	start := p.world.random.IntN(opCount)
	return shortageLimits{start, drawFrom(p.world, start+1, opCount)}
}

func (l *shortageLimits) AssessOps(_ [][]byte, isExhaustive bool) bool {
	return isExhaustive || l.end > 0
}

func (l *shortageLimits) CheckOp(index int) api.Code {
	if index >= l.start && index < l.end {
		return api.CodeOverloaded
	}
	return ""
}

func (l *shortageLimits) Release() {}

// GetLifecycle hides nothing, because no simulated op deletes an entity.
func (s *store) GetLifecycle(shard.ID, []byte) operation.Lifecycle { return operation.LifecycleNone }

// NeedsResend takes a newer write of any register of the entity for a conflict.
func (s *store) NeedsResend(payload []byte, sentAfter hlc.Timestamp, _ time.Time, isDisconnected bool) bool {
	var late operation.Op
	if late.Decode(payload) != nil || late.WindowMillis == 0 || slices.Contains(s.refusedLateOps, late.Identity) {
		return false
	}
	stored := s.shards[shard.ForEntity(late.ID, len(s.shards))]
	hasNewerWrite := isDisconnected || stored.Entity(late.Collection, late.ID).FindLatestWrite() > sentAfter
	if !hasNewerWrite || stored.HasIdentity(late.Identity) {
		return false
	}
	s.RecordResendRequest(payload)
	return true
}

func (s *store) RecordResendRequest(payload []byte) {
	var refused operation.Op
	if refused.Decode(payload) == nil {
		s.refusedLateOps = append(s.refusedLateOps, refused.Identity)
	}
}
