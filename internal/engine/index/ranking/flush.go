package ranking

import (
	"fmt"
	"slices"
)

const (
	// While writes arrive in a burst, up to maxBurstMemtables sealed memtables become one segment, and
	// while no search arrives, as during an import, up to maxDeferredMemtables. Each entity is then
	// indexed once or twice less. The rankings of a Group divide these limits and maxSealedMemtables among them.
	maxBurstMemtables    = 16
	maxDeferredMemtables = 64
	// While maxBackgroundFlushes run, sealed memtables wait. At maxSealedMemtables a flush runs on the
	// writer's goroutine, which bounds their number.
	maxBackgroundFlushes = 2
	maxSealedMemtables   = 96
	// maxReservedTerms limits the initial capacity of Memtable.terms.
	maxReservedTerms = 32 * memtableCapacity
	// minSealNanoseconds is the time that searches lose to an open memtable before it is sealed early.
	minSealNanoseconds = 2_000_000
)

// sealMemtable replaces the open memtable. The caller holds the mutex.
func (r *Ranking) sealMemtable() {
	next := *r.View()
	r.sealed = append(r.sealed, next.openMemtable())
	next.Generation++
	if next.Generation > maxSequence.Generation() {
		panic(fmt.Sprintf("generation %d exceeds the range of a placement; a restart numbers memtables from 1", next.Generation))
	}
	opened := &Memtable{generation: next.Generation, terms: make([]uint64, 0, min(len(next.openMemtable().terms)*9/8, maxReservedTerms))}
	next.Memtables = append(slices.Clone(next.Memtables), opened)
	r.view.Store(&next)
	r.memtableCost.Store(0)
}

func (r *Ranking) getFullMemtableWeight() int {
	return min(memtableCapacity, r.group.maxSegmentWeight/4)
}

// AddMemtableCost records time that searches have spent on candidates from memtables.
func (r *Ranking) AddMemtableCost(nanoseconds int) { r.memtableCost.Add(int64(nanoseconds)) }

// maintainMemtables flushes the memtables that no write will, and reports whether few writes arrive.
func (r *Ranking) maintainMemtables() (isIdle bool) {
	r.mutex.Lock()
	view := r.View()
	isIdle = view.EndSequence()-r.maintenanceStart < maxIdleEntries && r.flushCount == 0
	wasSearched := Generation(r.searchedGeneration.Load()) >= r.maintenanceStart.Generation()
	weight := view.openMemtable().weight
	// Large entities fill a memtable only here, which limits how often one that changes all the time is indexed.
	isFull := weight >= r.getFullMemtableWeight() && len(view.Memtables) == 1
	if weight > 0 && (isFull || r.memtableCost.Load() >= int64(minSealNanoseconds+weight*buildNanoseconds)) {
		r.sealMemtable()
	}
	r.maintenanceStart, r.burstLength = r.View().EndSequence(), r.burstLength/2
	r.mutex.Unlock()
	if isIdle || wasSearched {
		r.flushIfDue(true)
	}
	return isIdle
}

// Flush turns the sealed memtables into a segment if that is due. The caller holds no entity's lock.
func (r *Ranking) Flush() { r.flushIfDue(false) }

func (r *Ranking) flushIfDue(isForced bool) {
	r.mutex.Lock()
	unsearchedCount := int(r.View().Generation) - int(r.searchedGeneration.Load())
	deferredLimit := r.group.divideLimit(min(maxDeferredMemtables, r.group.maxSegmentWeight/(2*memtableCapacity)))
	isDue := isForced || r.countSealedEquivalents() >= max(r.burstLength, min(unsearchedCount/2, deferredLimit))
	memtables, isBehind := r.sealed, r.flushCount >= maxBackgroundFlushes
	awaitsMoreMemtables := func() bool { return isBehind && len(memtables) < r.group.divideLimit(maxSealedMemtables) }
	hasNoWork := !isDue || len(memtables) == 0
	if hasNoWork || awaitsMoreMemtables() || r.isClosed.Load() {
		r.mutex.Unlock()
		return
	}
	r.sealed, r.flushCount, r.burstLength = nil, r.flushCount+1, min(2*len(memtables), r.group.divideLimit(maxBurstMemtables), deferredLimit)
	r.builds.Add(1)
	r.mutex.Unlock()
	if isBehind {
		r.runFlush(memtables)
	} else {
		go r.runFlush(memtables)
	}
}

// countSealedEquivalents returns the number of sealed memtables, in which one of large entities counts as several.
func (r *Ranking) countSealedEquivalents() (count int) {
	for _, memtable := range r.sealed {
		count += max(memtable.weight/memtableCapacity, 1)
	}
	return count
}

// runFlush builds a segment from memtables with consecutive generations.
func (r *Ranking) runFlush(memtables []*Memtable) {
	defer r.builds.Done()
	r.store.WaitForWriters() // Insert precedes the write of the row.
	build := r.beginBuild(r.group.flushes)
	if build == nil {
		return
	}
	build.memtables = memtables
	build.entries.Reserve(len(memtables) * memtableCapacity)
	for _, memtable := range memtables {
		build.collect(int(memtable.length.Load()), memtable.generation, func(index int) (uint32, Sequence) {
			return memtable.entries[index].taggedSlot, memtable.firstSequence() + Sequence(index)
		})
	}
	build.finish()
	r.startCompactions(busyCompactionRatio)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flushCount--
}
