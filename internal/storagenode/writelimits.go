package storagenode

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/store"
)

// writeLimits is the admission.Limits of one write.
type writeLimits struct {
	node       *Node
	assessment store.Assessment
	shortages  []shortage
}

func (l *writeLimits) AssessOps(payloads [][]byte, isExhaustive bool) (isExamined bool) {
	l.shortages = l.node.capacity.listShortages()
	l.node.store.AssessOps(&l.assessment, payloads, isExhaustive || len(l.shortages) > 0)
	return len(l.assessment.Impacts) > 0
}

func (l *writeLimits) CheckOp(index int) api.Code {
	return l.node.capacity.checkImpact(l.assessment.Impacts[index], l.shortages)
}

func (l *writeLimits) Release() { l.node.store.ReleaseAssessment(&l.assessment) }

// checkImpact returns the code that refuses an op, or "".
func (c *capacity) checkImpact(impact store.Impact, shortages []shortage) api.Code {
	if impact.ExceedsLimit {
		return api.CodeLimitExceeded
	}
	if impact.ExceedsStoredSize {
		return api.CodeOverloaded
	}
	for index := range shortages {
		if current := &shortages[index]; current.refusesImpact(impact) && current.shards.Contains(impact.Shard) {
			return current.Code
		}
	}
	if impact.IndexBytes > 0 && !c.reserveMemory(int64(impact.IndexBytes), int64(impact.BuildBytes)) {
		return api.CodeMemoryFull
	}
	return ""
}
