package entity

import (
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/base/blockfile"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
	"golang.org/x/sync/errgroup"
)

// storeLoader fills a store in two passes: the rows and records by chunk, and then the id table by stripe.
// Neither pass takes a lock for an entity or misses the processor's cache for it.
type storeLoader struct {
	*Store
	reader *blockfile.Reader
	saved  *SavedStore
	// The words and decayed counters of the saved fields. Those of later fields stay zero.
	wordCount       int
	decayedCounters []*Field
	// idEntries has a range for each chunk, in which stripeEnds delimits the entries of each stripe.
	idEntries  offheap.Buffer[uint64]
	stripeEnds [][stripeCount + 1]uint16
}

// chunkLoader is the memory of one goroutine of a storeLoader.
type chunkLoader struct {
	*storeLoader
	data            []byte
	records         allocator
	idEntries       []uint64
	stripeIndexes   []uint8
	hasManyKeywords bool // The last record exceeds ValueLimits.Counts.
}

// Load fills a new store with saved, whose fields are its first ones. Every entity keeps its slot, and no entity
// will ever get emptySlot. After an error the caller frees the store.
func (s *Store) Load(reader *blockfile.Reader, saved *SavedStore) (emptySlot Slot, err error) {
	chunkCount := (int64(saved.SlotCount) + savedChunkSlots - 1) / savedChunkSlots
	isPlausible := saved.SlotCount%slotsPerBlock == 0 && int64(saved.SlotCount) < min(reader.Size(), offheap.MaxRows)
	if !isPlausible || int64(len(saved.Chunks)) != chunkCount {
		return 0, blockfile.NewMalformedError("a file of %d bytes has %d slots in %d chunks", reader.Size(), saved.SlotCount, len(saved.Chunks))
	}
	l := &storeLoader{Store: s, reader: reader, saved: saved, stripeEnds: make([][stripeCount + 1]uint16, chunkCount)}
	for index := range slices.Max(append([]int{0}, saved.FieldCounts...)) {
		field := &s.Layout().Fields[index]
		if field.IsFixedWidth() {
			l.wordCount++
		}
		if field.HalfLife > 0 {
			l.decayedCounters = append(l.decayedCounters, field)
		}
	}
	l.idEntries = offheap.NewBuffer[uint64](int(saved.SlotCount))
	defer l.idEntries.Free()
	err = runInParallel(len(saved.Chunks), func() func(int) error { return (&chunkLoader{storeLoader: l}).loadChunk })
	if err != nil {
		return 0, err
	}
	s.growTables(saved.SlotCount + slotsPerBlock)
	s.collectFreeSlots(saved.SlotCount)
	return saved.SlotCount, runInParallel(stripeCount, func() func(int) error { return (&stripeLoader{storeLoader: l}).loadStripe })
}

// CheckFields returns an error unless NewStore accepts fields with the FieldCounts.
func (s *SavedStore) CheckFields(fields []schema.Field) error {
	isOutOfRange := func(count int) bool { return count < 0 || count > len(fields) }
	if !slices.IsSorted(s.FieldCounts) || slices.ContainsFunc(s.FieldCounts, isOutOfRange) {
		return blockfile.NewMalformedError("field counts %d do not ascend to at most %d", s.FieldCounts, len(fields))
	}
	return nil
}

// runInParallel processes the numbers below count, roughly in ascending order, with one worker for each processor.
func runInParallel(count int, newWorker func() func(number int) error) error {
	var group errgroup.Group
	var next atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() (err error) {
			for process := newWorker(); err == nil; {
				number := int(next.Add(1)) - 1
				if number >= count {
					break
				}
				err = process(number)
			}
			return err
		})
	}
	return group.Wait()
}

func (c *chunkLoader) loadChunk(number int) (err error) {
	first := Slot(number) * savedChunkSlots
	end, layout := min(first+savedChunkSlots, c.saved.SlotCount), c.Layout()
	c.growTables(end)
	if c.data, err = c.reader.ReadBytes(c.data, c.saved.Chunks[number]); err != nil {
		return err
	}
	reader := codec.NewReader(c.data)
	c.idEntries, c.stripeIndexes = c.idEntries[:0], c.stripeIndexes[:0]
	for blockStart := first; blockStart < end; blockStart += slotsPerBlock {
		occupancy := uint64(0)
		for offset := range Slot(slotsPerBlock) {
			if record := reader.Bytes(); len(record) > 0 {
				c.loadEntity(reader, layout, blockStart+offset, record)
				occupancy |= 1 << offset
			}
		}
		*c.findOccupancyWord(blockStart) = occupancy
		for _, counter := range layout.counters {
			counter.indexBlock(layout, blockStart)
		}
	}
	c.groupIDEntries(number)
	return reader.Finish()
}

func (c *chunkLoader) loadEntity(reader *codec.Reader, layout *Layout, slot Slot, record Record) {
	row := layout.rows.Row(slot)
	row[idKeyColumn] = reader.Uint64()
	for position := range c.wordCount {
		row[headerWords+position] = reader.Uvarint()
	}
	for _, field := range c.decayedCounters {
		copy(field.viewExactState(slot), reader.Raw(decay.CounterSize))
	}
	if !c.checkRecord(layout, record, row[headerWords:]) {
		reader.Failf("the record of slot %d is malformed", slot)
		return
	}
	reference := c.records.allocate(&c.arena, len(record))
	copy(c.Record(reference), record)
	row[stateColumn] = uint64(reference)
	if c.hasManyKeywords {
		c.recordValueCounts(slot, record)
	}
	stripeIndex, hash := c.hashID(record.ID())
	c.idEntries, c.stripeIndexes = append(c.idEntries, newIDEntry(hash, slot)), append(c.stripeIndexes, stripeIndex)
}

// checkRecord reports whether readers, which check nothing, stay within record. It also sets hasManyKeywords.
func (c *chunkLoader) checkRecord(layout *Layout, record Record, words []uint64) bool {
	idLength, offset := readCheckedLength(record, 0)
	valueCount, offset := readCheckedLength(record, offset+idLength)
	if valueCount > len(layout.recordFields) {
		return false
	}
	limits, scoreTimeCount := c.LoadValueLimits(), 0
	c.hasManyKeywords = false
	for position := range valueCount {
		length, start := readCheckedLength(record, offset)
		if offset = start + max(length-1, 0); offset > len(record) {
			return false
		}
		switch field := &layout.recordFields[position]; field.Type {
		case schema.TypeKeywords:
			count := countKeywords(record[start:offset])
			if count < 0 {
				return false
			}
			c.hasManyKeywords = c.hasManyKeywords || count > int(limits.Counts[field.ID])
		case schema.TypeTimestamp:
			if offset-start == 8 && extractScoreTimeFlag(words[layout.Fields[field.ID].Position]) != 0 {
				scoreTimeCount++
			}
		}
	}
	for index := range layout.RangeFields {
		if field := &layout.RangeFields[index]; field.Type == schema.TypeTimestamp && extractScoreTimeFlag(words[field.Position]) != 0 {
			scoreTimeCount--
		}
	}
	return offset == len(record) && scoreTimeCount == 0
}

// countKeywords returns -1 if body is not that of a keywords value.
func countKeywords(body []byte) (count int) {
	for offset := 0; offset != len(body); count++ {
		length, next := readCheckedLength(body, offset)
		if offset = next + length; offset > len(body) {
			return -1
		}
	}
	return count
}

// groupIDEntries is a counting sort by stripe.
func (c *chunkLoader) groupIDEntries(number int) {
	ends, output := &c.stripeEnds[number], c.storeLoader.idEntries.Items[number*savedChunkSlots:]
	for _, stripeIndex := range c.stripeIndexes {
		ends[stripeIndex+1]++
	}
	for index := range stripeCount {
		ends[index+1] += ends[index]
	}
	positions := *ends
	for index, stripeIndex := range c.stripeIndexes {
		output[positions[stripeIndex]] = c.idEntries[index]
		positions[stripeIndex]++
	}
}

// collectFreeSlots divides the empty slots below end among the stripes.
func (s *Store) collectFreeSlots(end Slot) {
	for blockStart := Slot(0); blockStart < end; blockStart += slotsPerBlock {
		owner := &s.stripes[blockStart/slotsPerBlock%stripeCount]
		for free := ^s.LoadOccupancy(blockStart); free != 0; free &= free - 1 {
			owner.freeSlots = append(owner.freeSlots, blockStart+Slot(bits.TrailingZeros64(free)))
		}
	}
}

// stripeLoader is the memory of one goroutine of the second pass.
type stripeLoader struct {
	*storeLoader
	entries []uint64
}

// loadStripe fills the id table of one stripe. Of an entity that was saved twice, it keeps one slot.
func (l *stripeLoader) loadStripe(stripeIndex int) error {
	const prefetchDistance = 16
	owner, ids, layout := &l.stripes[stripeIndex], &l.ids[stripeIndex], l.Layout()
	l.entries = l.entries[:0]
	for number := range l.stripeEnds {
		ends := &l.stripeEnds[number]
		l.entries = append(l.entries, l.idEntries.Items[number*savedChunkSlots:][ends[stripeIndex]:ends[stripeIndex+1]]...)
	}
	if len(l.entries) == 0 {
		return nil
	}
	ids.reserve(&l.pages, l.entries)
	entityCount := len(l.entries)
	for index, entry := range l.entries {
		ahead := uint32(l.entries[min(index+prefetchDistance, len(l.entries)-1)] >> 32)
		prefetch.Line(&ids.findEntry(ahead).page.Load()[ahead%pageEntries])
		hash, slot, isRepeat := uint32(entry>>32), Slot(entry)-1, false
		for other := range ids.findSlots(hash) {
			isRepeat = isRepeat || layout.LoadIDKey(other) == layout.LoadIDKey(slot)
		}
		if isRepeat {
			(&Handle{Slot: slot, store: l.Store, stripe: owner}).freeSlot()
			entityCount--
		} else {
			ids.insert(&l.pages, hash, slot)
		}
	}
	owner.entityCount.Store(int64(entityCount))
	return nil
}
