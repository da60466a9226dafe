package store

import (
	"sync"
	"time"
)

const (
	// A merge is over once no pack has been applied for mergeEndDelay, which leaves time for the digests.
	mergeEndDelay = 5 * time.Second
	// maxPostponement keeps a long merge from piling up the tables that each read visits.
	maxPostponement = 30 * time.Second
	// postponedBlockDelay slows a postponed compaction to about 1 MB/s.
	postponedBlockDelay = 10 * time.Millisecond
)

// postponement holds back compactions while a backlog is merged from packs. They would take a quarter
// of its CPU time and disk bandwidth, and reads do not need them: packs arrive a few shards at a time,
// so their checkpoints hardly overlap.
type postponement struct {
	mutex      sync.Mutex
	start, end time.Time // Of the last merge.
}

func (p *postponement) recordPack(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.After(p.end) {
		p.start = now
	}
	p.end = now.Add(mergeEndDelay)
}

func (p *postponement) isActive(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Before(p.end) && now.Sub(p.start) < maxPostponement
}

// delayCompaction is called for each block that a compaction writes.
func (s *Store) delayCompaction() {
	if s.postponement.isActive(time.Now()) && s.Err() == nil {
		time.Sleep(postponedBlockDelay)
	}
}
