package ranking

import (
	"math/bits"
	"runtime"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// compactionClassCount covers every weight of a compaction, with one class for each factor of 4.
const compactionClassCount = 16

const (
	// maxFirstWeight is the largest first segment of a build. Only that has columns, and it is rebuilt most often.
	maxFirstWeight = 1 << 20
	// A compaction has up to maxCompactionOutputs full segments and segment.MaxLength of weight, which bounds
	// the memory that it needs beside its inputs.
	maxCompactionOutputs = 4

	// The temporary memory of a build is bounded by multiples of maxSegmentWeight, which follows the memory limit. The
	// shares of that limit are for 8 KiB of it for each unit of weight. A node that is 75% full has room for them.
	sortedEntriesPerWeight = 32  // An eighth while the entries are sorted, and 8% afterwards.
	partBytesPerWeight     = 512 // A sixteenth for the builder of one part.
	buildBytesPerWeight    = 768 // 9% for the builders of all parts, beside the oldest.
	minBudgetWeight        = 1 << 14
)

// Group bounds the temporary memory and the processors that the rankings of one collection use together,
// so that neither grows with the number of rank profiles.
type Group struct {
	maxSegmentWeight, maxCompactionWeight int
	maxPostingCount                       int // Of one segment.
	rankingCount                          atomic.Int32
	rankings                              atomic.Pointer[[]*Ranking]
	fuzzyFields                           atomic.Pointer[schema.FieldList]
	// Each semaphore holds one element for each running build of its kind. A single ranking seldom waits for one.
	initialBuilds, flushes chan struct{}
	compactions            [compactionClassCount]chan struct{}
}

// NewGroup returns a group whose segments have at most maxSegmentWeight.
func NewGroup(maxSegmentWeight int) *Group {
	extraCount := runtime.GOMAXPROCS(0) / 4
	group := &Group{maxSegmentWeight: maxSegmentWeight, initialBuilds: make(chan struct{}, 1), flushes: make(chan struct{}, maxBackgroundFlushes+extraCount)}
	group.maxCompactionWeight, group.maxPostingCount = min(maxCompactionOutputs*maxSegmentWeight, segment.MaxLength), segment.MaxPostingCount
	for class := range group.compactions {
		group.compactions[class] = make(chan struct{}, 1+extraCount/2)
	}
	return group
}

func (g *Group) getBudgetWeight() int { return max(g.maxSegmentWeight, minBudgetWeight) }

func (g *Group) getMaxSortedEntries() int { return sortedEntriesPerWeight * g.getBudgetWeight() }

// computePartLoad returns the share of a part's limits that a builder has used.
func (g *Group) computePartLoad(temporaryBytes, postingCount int) float64 {
	return max(float64(temporaryBytes)/float64(partBytesPerWeight*g.getBudgetWeight()), float64(postingCount)/float64(g.maxPostingCount))
}

func (g *Group) getCompactionSemaphore(weight int) chan struct{} {
	return g.compactions[min(bits.Len(uint(weight))/2, compactionClassCount-1)]
}

// divideLimit returns one ranking's part of a number of memtables.
func (g *Group) divideLimit(memtableCount int) int {
	const minMemtableCount = 2
	return max(memtableCount/max(int(g.rankingCount.Load()), 1), minMemtableCount)
}

// beginBuild waits for semaphore, which build.finish releases. It returns nil if the ranking is closed first.
func (r *Ranking) beginBuild(semaphore chan struct{}) *build {
	select {
	case semaphore <- struct{}{}:
		return &build{Ranking: r, semaphore: semaphore, parallelism: 1, memory: newBuilderMemory(buildBytesPerWeight * r.group.getBudgetWeight())}
	case <-r.closed:
		return nil
	}
}
