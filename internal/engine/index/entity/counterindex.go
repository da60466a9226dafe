package entity

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
)

const (
	// GroupSlots is the number of consecutive slots whose bits for one threshold are adjacent.
	GroupSlots = 64 * groupWords
	groupWords = 64
)

// counterThresholds are the round numbers that filters usually name, and then powers of ten.
var counterThresholds = [...]int64{0, 1, 2, 5, 10, 20, 50, 100, 200, 500, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

// counterIndex finds the slots whose counter may be in a range. Counters change too often for the posting lists of
// segments, so it is in the order of slots, changes in place, and serves all rank profiles.
//
// It has a bitmap of the slots for each threshold. An increment seldom crosses one, and then changes one bit.
//
// Invariant, outside a write: the bit of a slot is set if the counter in its row and 0 are on different
// sides of the threshold. So the bits of new slots and new fields start as zeros.
type counterIndex struct {
	thresholds []int64
	// bitmaps has rowsPerGroup rows for each group of slots. Those of thresholds start at firstRow.
	bitmaps                *offheap.Table
	firstRow, rowsPerGroup uint32
	// groupMagnitudes holds for each group the magnitudes that the counter has ever had there.
	groupMagnitudes Column
	// unrecorded may occur in any group. It holds that of 0 if entities existed before the field did.
	unrecorded magnitudes
}

// addCounterIndexes gives new counters their parts of shared tables.
func (s *Store) addCounterIndexes(added []*Field) {
	if len(added) == 0 {
		return
	}
	rowCount := 0
	for _, field := range added {
		field.counterIndex = counterIndex{thresholds: counterThresholds[:], firstRow: uint32(rowCount)}
		if field.HalfLife > 0 {
			field.thresholds = counterThresholds[:2] // The word of a decayed counter is no count, but has its sign.
		}
		rowCount += len(field.thresholds)
	}
	bitmaps, summaries := s.addGroupedTable(groupWords, GroupSlots, rowCount), s.addGroupedTable(len(added), GroupSlots, 1)
	for position, field := range added {
		field.bitmaps, field.rowsPerGroup, field.groupMagnitudes = bitmaps, uint32(rowCount), Column{summaries, position}
		if s.Layout() != nil {
			field.unrecorded = listMagnitudes(0, 0)
		}
	}
}

// magnitudes is a set of classes of counter values, one for each sign and bit length.
type magnitudes uint64

// findMagnitude is monotonic in value. The classes at both ends hold all values beyond them.
func findMagnitude(value int64) int {
	const zeroClass = 16
	if value < 0 {
		return max(0, zeroClass-1-bits.Len64(uint64(^value)))
	}
	return min(63, zeroClass+bits.Len64(uint64(value)))
}

// listMagnitudes returns the classes of the values from minimum to maximum.
func listMagnitudes(minimum, maximum int64) magnitudes {
	return 2<<findMagnitude(maximum) - 1<<findMagnitude(minimum)
}

// recordMagnitude precedes the write of a value whose magnitude may be new for its slot.
func (x *counterIndex) recordMagnitude(slot Slot, value int64) {
	if summary, magnitude := x.groupMagnitudes.Word(slot/GroupSlots), uint64(1)<<findMagnitude(value); atomic.LoadUint64(summary)&magnitude == 0 {
		atomic.OrUint64(summary, magnitude)
	}
}

// countThresholds returns the number of thresholds that value reaches.
func (x *counterIndex) countThresholds(value int64) (count int) {
	for count < len(x.thresholds) && value >= x.thresholds[count] {
		count++
	}
	return count
}

func (x *counterIndex) findWord(slot Slot, threshold int) *uint64 {
	return x.bitmaps.Word(slot/GroupSlots*x.rowsPerGroup+x.firstRow+uint32(threshold), int(slot/64%groupWords))
}

// recordCounter precedes the write that changes the counter in the row of slot from previous to next.
// A bit whose threshold lies outside of the two does not change, so a search finds an entity that matches with both.
func (x *counterIndex) recordCounter(slot Slot, previous, next int64) {
	if findMagnitude(next) != findMagnitude(previous) {
		x.recordMagnitude(slot, next)
	}
	lower, higher := min(previous, next), max(previous, next)
	for threshold := x.countThresholds(lower); threshold < len(x.thresholds) && x.thresholds[threshold] <= higher; threshold++ {
		flipBit(x.findWord(slot, threshold), slot)
	}
}

// thresholdSteps has for each magnitude the number of thresholds that all its values reach, and the only one that some may.
var thresholdSteps = func() (steps [64]struct {
	reachedCount int
	next         int64
}) {
	for magnitude := range steps {
		step := &steps[magnitude]
		for step.reachedCount < len(counterThresholds)-1 && findMagnitude(counterThresholds[step.reachedCount]) < magnitude {
			step.reachedCount++
		}
		step.next = counterThresholds[step.reachedCount]
	}
	return steps
}()

// indexBlock sets the bits of the slotsPerBlock slots from first, whose rows have just been loaded.
func (f *Field) indexBlock(layout *Layout, first Slot) {
	var slotsByCount [len(counterThresholds) + 1]uint64 // By the number of thresholds that their counters reach.
	found := uint64(0)
	for offset := range Slot(slotsPerBlock) {
		value := int64(*layout.rows.Word(first+offset, headerWords+f.Position))
		magnitude := findMagnitude(value)
		step := &thresholdSteps[magnitude]
		_, isBelow := bits.Sub64(uint64(value)^1<<63, uint64(step.next)^1<<63, 0) // A branch would be mispredicted.
		slotsByCount[min(step.reachedCount+1-int(isBelow), len(f.thresholds))] |= 1 << offset
		found |= 1 << magnitude
	}
	*f.groupMagnitudes.Word(first / GroupSlots) |= found
	below := uint64(0)
	for threshold, limit := range f.thresholds {
		below |= slotsByCount[threshold]
		if limit <= 0 {
			*f.findWord(first, threshold) = below
		} else {
			*f.findWord(first, threshold) = ^below
		}
	}
}

// CounterSelector selects a superset of the slots whose counters are in some ranges. The zero value has no range.
type CounterSelector struct {
	bitmaps   []thresholdBitmap
	summaries []magnitudeSummary
}

// thresholdBitmap is the set of the slots on one side of a threshold.
type thresholdBitmap struct {
	*counterIndex
	threshold int
	inversion uint64 // All ones if the set has the slots whose bits are 0.
}

// magnitudeSummary is the set of the groups that have had one of some magnitudes.
type magnitudeSummary struct {
	Column
	accepted magnitudes
}

// Reset removes all ranges.
func (c *CounterSelector) Reset() { c.bitmaps, c.summaries = c.bitmaps[:0], c.summaries[:0] }

// IsEmpty reports whether the selector selects every slot.
func (c *CounterSelector) IsEmpty() bool { return len(c.bitmaps)+len(c.summaries) == 0 }

// AddRange requires that a counter field is from minimum to maximum.
func (c *CounterSelector) AddRange(field *Field, minimum, maximum int64) {
	addBitmap := func(threshold int, isReached bool) {
		added := thresholdBitmap{counterIndex: &field.counterIndex, threshold: threshold}
		if isReachedByZero := field.thresholds[threshold] <= 0; isReached == isReachedByZero {
			added.inversion = math.MaxUint64
		}
		c.bitmaps = append(c.bitmaps, added)
	}
	if count := field.countThresholds(minimum); count > 0 {
		addBitmap(count-1, true)
	}
	if count := field.countThresholds(maximum); count < len(field.thresholds) {
		addBitmap(count, false)
	}
	if accepted := listMagnitudes(minimum, maximum); accepted&field.unrecorded == 0 {
		c.summaries = append(c.summaries, magnitudeSummary{field.groupMagnitudes, accepted})
	}
}

// KeepSelected removes from slots, and from the parallel items, those that are not selected. It returns the remaining number.
func (c *CounterSelector) KeepSelected(slots []Slot, items []uint32) (count int) {
	for index := range c.bitmaps {
		slots = slots[:c.bitmaps[index].keepMembers(slots, items)]
	}
	return len(slots)
}

// keepMembers is KeepSelected for one bitmap. The loop that loads the words does nothing else, so that most cache misses overlap.
func (b *thresholdBitmap) keepMembers(slots []Slot, items []uint32) (count int) {
	const batchLength = 128
	var addresses [batchLength]*uint64
	var words [batchLength]uint64
	for start := 0; start < len(slots); start += batchLength {
		batch := slots[start:min(start+batchLength, len(slots))]
		for position, slot := range batch {
			addresses[position] = b.findWord(slot, b.threshold)
		}
		for position, address := range addresses[:len(batch)] {
			words[position] = atomic.LoadUint64(address)
		}
		for position, slot := range batch {
			slots[count], items[count] = slot, items[start+position]
			count += int((words[position] ^ b.inversion) >> (slot % 64) & 1)
		}
	}
	return count
}

// CountBitmaps returns the number of bitmaps that ReadGroup reads.
func (c *CounterSelector) CountBitmaps() int { return len(c.bitmaps) }

// MaySelectGroup reports false if no slot of the group that starts at first is selected. It reads no bitmap.
func (c *CounterSelector) MaySelectGroup(first Slot) bool {
	return !slices.ContainsFunc(c.summaries, func(summary magnitudeSummary) bool {
		return magnitudes(atomic.LoadUint64(summary.Word(first/GroupSlots)))&summary.accepted == 0
	})
}

// PrefetchGroup prefetches what ReadGroup reads.
func (c *CounterSelector) PrefetchGroup(first Slot) {
	for index := range c.bitmaps {
		prefetch.Value(c.bitmaps[index].findGroup(first))
	}
}

// GroupBitmap has a bit for each slot of a group.
type GroupBitmap [groupWords]uint64

func (b *thresholdBitmap) findGroup(first Slot) *GroupBitmap {
	return (*GroupBitmap)(b.bitmaps.Row(first/GroupSlots*b.rowsPerGroup + b.firstRow + uint32(b.threshold)))
}

// ReadGroup sets selected to the selected entities of store in the group that starts at the slot first.
// It may return false if there are none, and then leaves selected undefined.
func (c *CounterSelector) ReadGroup(store *Store, selected *GroupBitmap, first Slot) bool {
	partial, inversion, rest := &allSlots, uint64(0), c.bitmaps
	if len(rest) > 1 {
		partial, inversion, rest = rest[0].findGroup(first), rest[0].inversion, rest[1:]
	}
	for index := range rest {
		if !intersectGroups(selected, partial, rest[index].findGroup(first), inversion, rest[index].inversion) {
			return false
		}
		partial, inversion = selected, 0
	}
	return intersectGroups(selected, partial, (*GroupBitmap)(store.occupiedSlots.Row(first/GroupSlots)), inversion, 0)
}

var allSlots = GroupBitmap(slices.Repeat([]uint64{math.MaxUint64}, groupWords))

// intersectGroups sets output to the AND of two bitmaps, each XORed with its inversion, and reports whether it has any bit.
//
//go:noinline
func intersectGroups(output, left, right *GroupBitmap, leftInversion, rightInversion uint64) bool {
	union := uint64(0)
	for offset := 0; offset < groupWords; offset += 2 {
		even := (atomic.LoadUint64(&left[offset]) ^ leftInversion) & (atomic.LoadUint64(&right[offset]) ^ rightInversion)
		odd := (atomic.LoadUint64(&left[offset|1]) ^ leftInversion) & (atomic.LoadUint64(&right[offset|1]) ^ rightInversion)
		output[offset], output[offset|1], union = even, odd, union|even|odd
	}
	return union != 0
}

// flipOccupancy records that slot has gained or lost its entity. The caller holds the lock of its stripe.
func (s *Store) flipOccupancy(slot Slot) { flipBit(s.findOccupancyWord(slot), slot) }

func (s *Store) findOccupancyWord(slot Slot) *uint64 {
	return s.occupiedSlots.Word(slot/GroupSlots, int(slot/64%groupWords))
}

// LoadOccupancy returns a bit for each of the 64 slots from first, which is a multiple of 64. It is set if the slot has an entity.
func (s *Store) LoadOccupancy(first Slot) uint64 {
	return atomic.LoadUint64(s.findOccupancyWord(first))
}

// flipBit requires the lock of slot. After a load, the other slots of word may belong to other stripes.
func flipBit(word *uint64, slot Slot) {
	if bit := uint64(1) << (slot % 64); atomic.LoadUint64(word)&bit == 0 {
		atomic.OrUint64(word, bit)
	} else {
		atomic.AndUint64(word, ^bit)
	}
}
