package store

import (
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/replication/pack"
)

const (
	// A merge is over once no pack has been applied for mergeEndDelay, which leaves time for the digests.
	mergeEndDelay = 10 * time.Second
	// maxPostponement keeps a long merge from piling up the tables that each read visits.
	maxPostponement = time.Minute
)

// postponement holds back compactions of tables and of large index segments, sweeps, and images of the indexes while a backlog
// is merged from packs. Each kind would take up to a quarter of its CPU time. Reads need no compaction: packs arrive a few shards at a time,
// so their checkpoints hardly overlap.
type postponement struct {
	mutex      sync.Mutex
	start, end time.Time // Of the last merge.
	packBytes  int64     // Applied since start.
}

// recordPacks returns the end of the postponement.
func (p *postponement) recordPacks(now time.Time, sources []pack.Pack) time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.After(p.end) {
		p.start, p.packBytes = now, 0
	}
	for _, source := range sources {
		p.packBytes += int64(len(source.Data))
	}
	p.end = now.Add(mergeEndDelay)
	return p.computeLimit()
}

func (p *postponement) computeLimit() time.Time {
	return p.start.Add(min(p.end.Sub(p.start), maxPostponement))
}

// getMergedBytes returns the size of the packs of the current merge, or 0 if nothing is postponed.
func (p *postponement) getMergedBytes(now time.Time) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Before(p.computeLimit()) {
		return p.packBytes
	}
	return 0
}

func (a *applier) postponeMaintenance(sources []pack.Pack) {
	until := a.postponement.recordPacks(time.Now(), sources)
	for _, collectionIndex := range a.collectionSet.listIndexes() {
		collectionIndex.PostponeCompactions(until)
	}
}

func (s *storeState) isPostponingMaintenance() bool {
	return s.postponement.getMergedBytes(time.Now()) > 0 && s.Err() == nil
}
