package store

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
)

// heldClearing is the ops that clear one entity as it was at readAt.
type heldClearing struct {
	pass     *expiryPass
	target   *entityReference
	version  entityVersion
	payloads [][]byte
	readAt   time.Time
}

// entityVersion changes with every write of an entity's registers, but not with an increment.
type entityVersion struct {
	generation  uint64 // Of the shard.
	latestWrite hlc.Timestamp
}

// heldClearings delays clearing ops, which subtract the increments that had arrived when the entity was read.
// One of those may have followed a renewal that another replica had acknowledged, and that was still on its way.
type heldClearings struct {
	clearings []heldClearing
	sizeBytes int
}

func (h *heldClearings) addClearing(clearing heldClearing) error {
	const overheadBytes = 256
	h.clearings, h.sizeBytes = append(h.clearings, clearing), h.sizeBytes+overheadBytes
	for _, payload := range clearing.payloads {
		h.sizeBytes += len(payload)
	}
	if h.sizeBytes < maxHeldClearingBytes {
		return nil
	}
	return h.releaseClearings()
}

// releaseClearings queues the ops of the entities that no write which was acknowledged before their read has renewed.
func (h *heldClearings) releaseClearings() error {
	clearings := h.clearings
	*h = heldClearings{}
	var currentPass *expiryPass
	for _, clearing := range clearings {
		p := clearing.pass
		if p != currentPass {
			currentPass, p.isInterrupted = p, p.isInterrupted || !p.clearer.WaitUntilCurrent(p.shard.id, clearings[len(clearings)-1].readAt)
		}
		if p.isInterrupted {
			continue
		}
		isUnchanged, err := p.shard.hasEntityVersion(clearing.target, clearing.version)
		if err != nil {
			return err
		}
		if isUnchanged {
			p.queueOps(clearing.payloads)
		}
		p.yielder.yieldIfDue()
	}
	return nil
}

func (s *shardState) hasEntityVersion(target *entityReference, version entityVersion) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.generation != version.generation || target.index.IsRetired() {
		return false, nil
	}
	entity, err := s.readOutline(target.key)
	return err == nil && !entity.Purged && entity.FindLatestWrite() == version.latestWrite, err
}
