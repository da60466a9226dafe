// Package entity stores the field values of one collection's entities outside the Go heap.
//
// An entity occupies a slot. The slot's row holds the fixed-width values, which change in place, and
// refers to an immutable record with the id and the other values. A writer locks the stripe of the
// entity's id. A reader takes no lock, and uses records only within an epoch of Store.Epochs.
package entity

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Slot numbers a row. An entity keeps its slot until it is removed; the slot is then reused.
type Slot = uint32

// Location is the slot that an entity has, or had.
type Location struct {
	IDKey uint64
	Slot  Slot
}

const (
	stripeCount    = 128
	fewStripeCount = 8
	slotsPerBlock  = 64 // The number of slots that a stripe takes at a time.
)

// Store holds the entities of one collection.
type Store struct {
	Epochs offheap.Epochs
	shard.Hasher

	seed       maphash.Seed
	stripeMask uint64 // Selects a stripe from a hash.
	layout     atomic.Pointer[Layout]
	arena      arena
	pages      pagePool
	ids        [stripeCount]idTable // Apart from the stripes, whose cache lines every write changes.
	stripes    [stripeCount]stripe

	tablesMutex sync.Mutex
	tables      []slotTable   // Guarded by tablesMutex. Invariant: each has the rows of slotCount slots.
	slotCount   atomic.Uint32 // Changed under tablesMutex.

	occupiedSlots   *offheap.Table // A GroupBitmap for each group of slots.
	hasInlineColumn atomic.Bool
	valueLimits     atomic.Pointer[ValueLimits]
}

type stripe struct {
	mutex       sync.Mutex
	entityCount atomic.Int64
	freeSlots   []Slot
	unusedCount int // The first unusedCount of freeSlots have never had an entity.
	records     allocator
}

// NewStore returns an empty store. Large records go to files in scratchDirectory.
// A store that will be loaded needs the SavedStore.FieldCounts.
func NewStore(fields []schema.Field, hasher shard.Hasher, scratchDirectory string, fieldCounts ...int) *Store {
	store := &Store{Hasher: hasher, seed: maphash.MakeSeed(), stripeMask: stripeCount - 1}
	store.arena.scratchDirectory, store.pages.table = scratchDirectory, offheap.NewTable(pageRowWords)
	store.arena.smallMemory = offheap.Region{ChunkBytes: chunkBytes, MaxChunks: len(store.arena.chunks)}
	layout := &Layout{hasher: &store.Hasher, arena: &store.arena}
	for _, count := range fieldCounts {
		layout = layout.extend(fields[:count])
	}
	layout = layout.extend(fields)
	layout.rows = store.addTable(headerWords + layout.WordCount)
	store.occupiedSlots = store.addGroupedTable(groupWords, GroupSlots, 1)
	store.publishLayout(layout)
	return store
}

// UseFewStripes suits a store with one or two writers. Each stripe in use takes about 24 KiB. The store must never have had an entity.
func (s *Store) UseFewStripes() { s.stripeMask = fewStripeCount - 1 }

// Layout returns the layout of the newest schema version. A writer calls it under the entity's lock.
func (s *Store) Layout() *Layout { return s.layout.Load() }

// SetFields adds the fields that the layout lacks. Calls must not overlap.
func (s *Store) SetFields(fields []schema.Field) {
	current := s.Layout()
	next := current.extend(fields)
	if addedWords := next.WordCount - current.WordCount; addedWords > 0 {
		next.addedColumns = append(slices.Clone(current.addedColumns), s.addTable(addedWords))
	}
	s.publishLayout(next)
}

func (s *Store) publishLayout(layout *Layout) {
	layout.counters, layout.decayedCounters = nil, nil
	for index := range layout.Fields {
		field := &layout.Fields[index]
		if field.Type == schema.TypeCounter {
			layout.counters = append(layout.counters, field)
		}
		if field.HalfLife > 0 {
			layout.decayedCounters = append(layout.decayedCounters, field)
		}
	}
	previous := cmp.Or(s.Layout(), &Layout{})
	s.addCounterIndexes(layout.counters[len(previous.counters):])
	s.addExactStates(layout.decayedCounters[len(previous.decayedCounters):])
	s.layout.Store(layout)
}

// SlotCount returns a number that exceeds every slot in use.
func (s *Store) SlotCount() Slot { return s.slotCount.Load() }

// Len returns the number of entities.
func (s *Store) Len() (count int) {
	for index := range s.stripes {
		count += int(s.stripes[index].entityCount.Load())
	}
	return count
}

// Record resolves a reference that was read within the caller's epoch or under the entity's lock.
func (s *Store) Record(reference Reference) Record { return s.arena.resolve(reference) }

// TypicalRecordBytes is the prefix to prefetch of a record that is read whole.
const TypicalRecordBytes = 192

// PrefetchRecord loads the cache lines of up to byteCount bytes of a record.
func (s *Store) PrefetchRecord(reference Reference, byteCount int) {
	record := s.Record(reference)
	prefetch.Slice(record[:min(len(record), byteCount)])
}

// PrefetchRecordOf reads the row of slot, and prefetches TypicalRecordBytes of its record, if any.
func (s *Store) PrefetchRecordOf(layout *Layout, slot Slot) {
	if reference := layout.LoadReference(slot); reference != 0 {
		s.PrefetchRecord(reference, TypicalRecordBytes)
	}
}

// WaitForWriters returns once every lock that is held at the time of the call has been released.
// It also frees the records that no reader can use any more.
func (s *Store) WaitForWriters() {
	for index := range s.stripes {
		stripe := &s.stripes[index]
		stripe.mutex.Lock()
		stripe.records.reclaim(&s.arena, &s.Epochs)
		stripe.mutex.Unlock()
	}
}

// MeasureSpace returns the resident memory that new entities will reuse, and the size of the scratch files.
func (s *Store) MeasureSpace() (reusableBytes, fileBytes int) {
	rowBytes := 8 * (headerWords + s.Layout().WordCount)
	for index := range s.stripes {
		stripe := &s.stripes[index]
		stripe.mutex.Lock()
		reusableBytes += stripe.records.freeBytes + rowBytes*len(stripe.freeSlots)
		stripe.mutex.Unlock()
	}
	s.arena.mutex.Lock()
	defer s.arena.mutex.Unlock()
	for _, mapping := range s.arena.largeMappings {
		fileBytes += len(mapping)
	}
	return reusableBytes, fileBytes
}

// Free releases all memory. There must be no reader or writer.
func (s *Store) Free() {
	for _, table := range s.tables {
		table.Free()
	}
	s.pages.table.Free()
	s.arena.free()
}

func (s *Store) appendNewSlots(slots []Slot) []Slot {
	s.tablesMutex.Lock()
	defer s.tablesMutex.Unlock()
	end := s.SlotCount() + slotsPerBlock
	s.raiseSlotCount(end)
	for offset := range Slot(slotsPerBlock) {
		slots = append(slots, end-1-offset)
	}
	return slots
}

// raiseSlotCount requires that the caller holds tablesMutex.
func (s *Store) raiseSlotCount(end Slot) {
	for _, table := range s.tables {
		table.coverSlots(end)
	}
	s.slotCount.Store(end)
}

// growTables makes the slots below end accessible, and gives them to no stripe.
func (s *Store) growTables(end Slot) {
	s.tablesMutex.Lock()
	defer s.tablesMutex.Unlock()
	s.raiseSlotCount(max(end, s.SlotCount()))
}

// Handle is exclusive write access to one id.
type Handle struct {
	Exists bool
	Slot   Slot // Valid if Exists is set.
	IDKey  uint64

	hash   uint32
	store  *Store
	stripe *stripe
	ids    *idTable
}

// Lock locks id and finds its slot.
//
// Ids are equal if their keys and 38 bits of a randomly seeded hash are equal. That makes an
// accidental collision negligible, and saves the cache miss of reading the record.
func (s *Store) Lock(id []byte) Handle {
	handle := Handle{IDKey: s.ComputeKey(id), store: s}
	stripeIndex, hash := s.hashID(id)
	handle.hash, handle.stripe, handle.ids = hash, &s.stripes[stripeIndex], &s.ids[stripeIndex]
	handle.stripe.mutex.Lock()
	for slot := range handle.ids.findSlots(hash) {
		if *s.Layout().rows.Word(slot, idKeyColumn) == handle.IDKey {
			handle.Exists, handle.Slot = true, slot
			break
		}
	}
	return handle
}

func (s *Store) hashID(id []byte) (stripeIndex uint8, hash uint32) {
	seeded := maphash.Bytes(s.seed, id)
	return uint8(seeded & s.stripeMask), skewHash(uint32(seeded >> 32))
}

// MaxPrefetchedIDs is the number of ids whose cache misses PrefetchIDs overlaps.
const MaxPrefetchedIDs = 64

// PrefetchIDs loads what Lock and ReadRow read for up to MaxPrefetchedIDs ids, in one pass for each
// dependent cache miss. It takes no lock, so the slots that it appends are only hints.
func (s *Store) PrefetchIDs(slots []Slot, ids [][]byte) []Slot {
	var (
		stripeIndexes [MaxPrefetchedIDs]uint8
		hashes        [MaxPrefetchedIDs]uint32
		pages         [MaxPrefetchedIDs]*idPage
	)
	for index, id := range ids {
		stripeIndexes[index], hashes[index] = s.hashID(id)
	}
	for index := range ids {
		prefetch.Line(&s.stripes[stripeIndexes[index]].mutex)
		if entry := s.ids[stripeIndexes[index]].findEntry(hashes[index]); entry != nil {
			pages[index] = entry.page.Load()
		}
	}
	for index, page := range pages[:len(ids)] {
		if page != nil {
			prefetch.Line(&page[hashes[index]%pageEntries])
			prefetch.Line(&page[(hashes[index]+7)%pageEntries])
		}
	}
	for index := range ids {
		for slot := range s.ids[stripeIndexes[index]].findSlots(hashes[index]) {
			slots = append(slots, slot)
			break
		}
	}
	// Loading the count orders this after the growth of the tables that hold the slots.
	layout, slotCount := s.Layout(), s.SlotCount()
	slots = slices.DeleteFunc(slots, func(slot Slot) bool { return slot >= slotCount })
	for _, slot := range slots {
		layout.PrefetchRow(slot)
	}
	return slots
}

// Unlock ends the access.
func (h *Handle) Unlock() { h.stripe.mutex.Unlock() }

// PrefetchInsertion prefetches the row and the record that the stripe's next new entity probably gets.
// Otherwise each of its atomic instructions would wait for one of them.
func (h *Handle) PrefetchInsertion() {
	if free := h.stripe.freeSlots; len(free) > 0 {
		h.store.Layout().PrefetchRow(free[len(free)-1])
	}
	if block := h.stripe.records.block; block.next < block.end {
		prefetch.Range(&h.store.Record(newReference(1, block.next))[0], TypicalRecordBytes)
	}
}

// AllocateSlot gives a slot to an id that does not exist. Readers see the entity after Replace.
// If isUnused is set, no entity has ever had the slot.
func (h *Handle) AllocateSlot() (isUnused bool) {
	stripe := h.stripe
	if len(stripe.freeSlots) == 0 {
		stripe.freeSlots = h.store.appendNewSlots(stripe.freeSlots)
		stripe.unusedCount = len(stripe.freeSlots)
	}
	last := len(stripe.freeSlots) - 1
	h.Exists, h.Slot, stripe.freeSlots = true, stripe.freeSlots[last], stripe.freeSlots[:last]
	h.ids.insert(&h.store.pages, h.hash, h.Slot)
	h.store.flipOccupancy(h.Slot)
	stripe.entityCount.Add(1)
	isUnused, stripe.unusedCount = last < stripe.unusedCount, min(last, stripe.unusedCount)
	return isUnused
}

// StoreRecord copies a result of Layout.Encode. The caller passes the reference to Replace.
func (h *Handle) StoreRecord(record Record) Reference {
	h.store.recordValueCounts(h.Slot, record)
	reference := h.stripe.records.allocate(&h.store.arena, len(record))
	copy(h.store.Record(reference), record)
	return reference
}

// Replace atomically replaces all values.
func (h *Handle) Replace(layout *Layout, words []uint64, reference Reference) {
	for _, counter := range layout.counters {
		counter.recordMagnitude(h.Slot, int64(words[counter.Position])) // The row of a new slot has zeros that no write has recorded.
		counter.recordCounter(h.Slot, layout.LoadCounter(h.Slot, counter), int64(words[counter.Position]))
	}
	h.replaceRow(layout, &Row{IDKey: h.IDKey, Record: reference, Words: words})
}

// Remove deletes an entity that exists.
func (h *Handle) Remove() {
	h.freeSlot()
	h.ids.remove(h.hash, h.Slot)
	h.stripe.entityCount.Add(-1)
	h.Exists = false
}

func (h *Handle) freeSlot() {
	h.replaceRow(h.store.Layout(), &Row{})
	h.store.removeOutlier(h.Slot)
	h.store.flipOccupancy(h.Slot)
	h.stripe.freeSlots = append(h.stripe.freeSlots, h.Slot)
}

func (h *Handle) replaceRow(layout *Layout, row *Row) {
	previous := layout.LoadReference(h.Slot)
	layout.writeRow(h.Slot, row)
	if previous != 0 {
		h.retireRecord(previous &^ blobsFlag)
	}
}

func (h *Handle) retireRecord(reference Reference) {
	records := &h.stripe.records
	records.retired = append(records.retired, retiredRecord{reference, h.store.Epochs.Current()})
	records.reclaim(&h.store.arena, &h.store.Epochs)
}
