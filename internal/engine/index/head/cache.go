package head

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"golang.org/x/sys/cpu"
)

const (
	// A head has about minLength entries at first. Its length doubles or halves according to the time that
	// searches spend beyond its end, or would spend beyond its middle.
	minLength = 1000
	maxLength = 64_000
	// A search with a similarity reads thousands of entries, and takes milliseconds until its head has those.
	// So such a head starts at firstVectorLength, and outlasts vectorIdleFactor times as long a pause, unless the cache is full.
	firstVectorLength = 16_000
	vectorIdleFactor  = 16
	// MaxTotalLength is the default and the highest Cache.TotalLengthLimit.
	MaxTotalLength = 1 << 18
	// entryNanoseconds is the cost of building an entry.
	entryNanoseconds = 800
	// maxCreditedBuilds is the number of builds for which earlier searches can pay in advance. A compaction often follows
	// a flush within milliseconds, and the few searches between the two must not decide whether a head is kept, or how long it is.
	maxCreditedBuilds = 4

	// minUses is the search with one definition, counted since the segments changed, that builds its head.
	minUses = 8
	// Extending Delta copies all of it, which costs extensionNanoseconds, and deltaEntryNanoseconds for each entry. A search does that
	// once searches have spent as long on the memtable entries that the head does not cover, or once there are maxUncoveredEntries.
	extensionNanoseconds  = 10_000
	deltaEntryNanoseconds = 300
	maxUncoveredEntries   = 1024

	cacheCapacity = 128
	maxProbes     = 8
	// A definition is evicted after this many calls of Maintain without a search, if it has a head and if it has none.
	maxIdleCount, maxUnbuiltIdleCount = 20, 2
)

// Cache is a lock-free hash table of the definitions that recent searches of one ranking have used.
// The zero value is ready.
type Cache struct {
	// TotalLengthLimit is the length of all heads from which none grows. It is set before the first use.
	TotalLengthLimit int

	entries     [cacheCapacity]atomic.Pointer[CacheEntry]
	totalLength atomic.Int64
}

// CacheEntry holds the head of one definition, and decides when to build it.
type CacheEntry struct {
	key       []byte
	head      atomic.Pointer[Head]
	prepared  atomic.Pointer[Head] // For a view that is about to be published. A head leaves it before it is extended.
	idleCount atomic.Int32
	cache     *Cache

	_          cpu.CacheLinePad // Every search reads the fields above.
	Definition Definition
	// isClaimed is set while one goroutine replaces head. The counters below are estimates, whose concurrent updates may be lost.
	isClaimed atomic.Bool
	length    atomic.Int64
	// buildCredits is the number of heads that PrepareHeads builds without a further sampled search.
	buildCredits atomic.Int32
	// uses holds a View.SegmentsVersion above the 32-bit number of its searches that found no head.
	uses atomic.Uint64
	// Nanoseconds that the second half of the head has saved searches beyond the cost of its builds, and
	// that searches have spent beyond its end since the last build.
	savedCost, overflowCost atomic.Int64
	memtableCost            atomic.Int64 // Nanoseconds that searches have spent on memtables since Delta was extended.
}

var keySeed = maphash.MakeSeed()

// FindEntry returns the entry of definition, which it adds if there is room, or nil.
func (c *Cache) FindEntry(definition *Definition) *CacheEntry {
	key := definition.AppendKey(make([]byte, 0, 128))
	var vacant *atomic.Pointer[CacheEntry]
	for probe, hash := uint64(0), maphash.Bytes(keySeed, key); probe < maxProbes; probe++ {
		position := &c.entries[(hash+probe)%cacheCapacity]
		if entry := position.Load(); entry != nil && bytes.Equal(entry.key, key) {
			if entry.idleCount.Load() != 0 {
				entry.idleCount.Store(0)
			}
			return entry
		} else if entry == nil && vacant == nil {
			vacant = position
		}
	}
	if vacant != nil {
		added := &CacheEntry{key: bytes.Clone(key), cache: c, Definition: definition.Clone()}
		if added.length.Store(minLength); vacant.CompareAndSwap(nil, added) {
			return added
		}
	}
	return nil
}

func (c *Cache) isFull() bool {
	return c.totalLength.Load() >= int64(cmp.Or(c.TotalLengthLimit, MaxTotalLength))
}

func (e *CacheEntry) getMaxIdleCount() int32 {
	switch {
	case e.head.Load() == nil:
		return maxUnbuiltIdleCount
	case e.Definition.HasVectorField && !e.cache.isFull():
		return vectorIdleFactor * maxIdleCount
	}
	return maxIdleCount
}

// measureLength returns the length of the entry's head, also if that is only prepared or being built.
func (e *CacheEntry) measureLength() int {
	if head := cmp.Or(e.prepared.Load(), e.head.Load()); head != nil {
		return len(head.Base.Entries)
	}
	if e.isClaimed.Load() {
		return int(e.length.Load())
	}
	return 0
}

// Maintain evicts unused definitions. The owner calls it a few times a second.
func (c *Cache) Maintain() {
	totalLength := 0
	for index := range c.entries {
		entry := c.entries[index].Load()
		if entry == nil {
			continue
		}
		if entry.idleCount.Add(1) > entry.getMaxIdleCount() {
			c.entries[index].Store(nil)
		} else {
			totalLength += entry.measureLength()
		}
	}
	c.totalLength.Store(int64(totalLength))
}

// PrepareHeads builds the popular heads for a view that is about to be published, one at a time.
// Otherwise all searches would lose their heads at once, and start as many builds. It does not
// wait for a claim, whose holder replaces the head of the previous view. Calls are not concurrent.
func (c *Cache) PrepareHeads(buildHead func(definition *Definition, length int) *Head) {
	for index := range c.entries {
		if entry := c.entries[index].Load(); entry != nil && entry.buildCredits.Load() > 0 {
			entry.buildCredits.Add(-1)
			entry.storeHead(&entry.prepared, buildHead(&entry.Definition, entry.chooseLength()))
		}
	}
}

// MarkPopular has PrepareHeads build one more head. A sample of the searches that use a head calls it.
func (e *CacheEntry) MarkPopular() {
	if e.buildCredits.Load() < maxCreditedBuilds {
		e.buildCredits.Add(1)
	}
}

func (h *Head) belongsTo(view *ranking.View) bool {
	return h != nil && h.segmentsVersion == view.SegmentsVersion
}

// LoadHead returns a head for source.View, or nil.
func (e *CacheEntry) LoadHead(source Source) *Head {
	head := e.head.Load()
	if !head.belongsTo(source.View) {
		head = e.prepared.Load()
		if !head.belongsTo(source.View) {
			return nil
		}
		if e.isClaimed.CompareAndSwap(false, true) {
			if e.prepared.CompareAndSwap(head, nil) {
				e.head.Store(head)
			}
			e.isClaimed.Store(false)
		}
	}
	end := source.View.EndSequence()
	if head.EndSequence > end {
		return nil
	}
	if e.isExtensionDue(head, end) && e.isClaimed.CompareAndSwap(false, true) {
		if e.head.Load() == head {
			e.memtableCost.Store(0)
			head = head.extendDelta(source, end)
			e.head.Store(head)
		}
		e.isClaimed.Store(false)
	}
	return head
}

func (e *CacheEntry) isExtensionDue(head *Head, end ranking.Sequence) bool {
	length := len(head.Delta.Entries)
	if end == head.EndSequence || length >= maxDeltaLength {
		return false
	}
	return end-head.EndSequence >= maxUncoveredEntries || e.memtableCost.Load() >= int64(extensionNanoseconds+length*deltaEntryNanoseconds)
}

// AddMemtableCost records time that a search has spent on the memtable entries that the head does not cover.
func (e *CacheEntry) AddMemtableCost(nanoseconds int) { e.memtableCost.Add(int64(nanoseconds)) }

// RecordMiss counts a search of view that found no head. If the result is not 0, the caller builds a head
// of that length and calls FinishBuild.
func (e *CacheEntry) RecordMiss(view *ranking.View) (length int) {
	firstUse := view.SegmentsVersion << 32
	if uses := e.uses.Load(); int64(uses-firstUse) < 0 {
		e.uses.CompareAndSwap(uses, firstUse)
	}
	if e.isClaimed.Load() || uint32(e.uses.Add(1)) < minUses || !e.isClaimed.CompareAndSwap(false, true) {
		return 0
	}
	e.uses.Store(firstUse)
	return e.chooseLength()
}

// chooseLength returns the length of a build that new segments require, and charges its second half to savedCost.
func (e *CacheEntry) chooseLength() int {
	length := e.length.Load()
	halfCost, isFirstBuild := length/2*entryNanoseconds, e.head.Load() == nil && e.prepared.Load() == nil
	switch balance := e.savedCost.Load() - halfCost; {
	case isFirstBuild && e.Definition.HasVectorField && e.mayGrow():
		return e.resize(firstVectorLength)
	case e.overflowCost.Load() >= 2*halfCost && e.mayGrow() && !e.isClaimed.Load():
		return e.resize(2 * length)
	case balance < 0:
		return e.resize(length / 2)
	default:
		e.savedCost.Store(min(balance, maxCreditedBuilds*halfCost))
		return int(length)
	}
}

func (e *CacheEntry) mayGrow() bool {
	return e.length.Load() < maxLength && !e.cache.isFull()
}

// resize sets and returns the length, whose second half gets the credit for one build.
func (e *CacheEntry) resize(length int64) int {
	length = min(max(length, minLength), maxLength)
	e.cache.totalLength.Add(length - e.length.Swap(length))
	e.savedCost.Store(length / 2 * entryNanoseconds)
	return int(length)
}

// AddSavedCost records time that a search would have lost without the second half of the head.
func (e *CacheEntry) AddSavedCost(nanoseconds int) { e.savedCost.Add(int64(nanoseconds)) }

// AddOverflowCost records time that a search has spent beyond the end of head. The result is that of RecordMiss.
func (e *CacheEntry) AddOverflowCost(head *Head, nanoseconds int) (length int) {
	isWorthBuilding := e.overflowCost.Add(int64(nanoseconds)) >= int64(2*max(len(head.Base.Entries), minLength)*entryNanoseconds)
	if !isWorthBuilding || !e.mayGrow() || !e.isClaimed.CompareAndSwap(false, true) {
		return 0
	}
	return e.resize(2 * e.length.Load())
}

// FinishBuild publishes head.
func (e *CacheEntry) FinishBuild(head *Head) {
	e.storeHead(&e.head, head)
	e.isClaimed.Store(false)
}

func (e *CacheEntry) storeHead(destination *atomic.Pointer[Head], head *Head) {
	for length := e.length.Load(); length > int64(max(minLength, 2*len(head.Base.Entries))); length /= 2 {
		e.length.Store(length / 2)
	}
	destination.Store(head)
	e.overflowCost.Store(0)
}
