package entity

import (
	"iter"
	"math/bits"
	"sync/atomic"
)

const (
	// ZoneSlots is the number of consecutive slots whose counters share a summary.
	ZoneSlots     = 16
	zonesPerGroup = 64
)

// Magnitudes is a set of classes of counter values, one for each sign and bit length.
type Magnitudes uint64

// findMagnitude is monotonic in value. The classes at both ends hold all values beyond them.
func findMagnitude(value int64) int {
	const zeroClass = 16
	if value < 0 {
		return max(0, zeroClass-1-bits.Len64(uint64(^value)))
	}
	return min(63, zeroClass+bits.Len64(uint64(value)))
}

// NewMagnitudes returns the classes of the values from minimum to maximum.
func NewMagnitudes(minimum, maximum int64) Magnitudes {
	return 2<<findMagnitude(maximum) - 1<<findMagnitude(minimum)
}

// zoneMap records the magnitudes that a counter has ever had in each zone, and in each group of zones.
// Counters change too often for posting lists. This finds the few entities with an extreme value.
type zoneMap struct {
	zones, groups Column
	// unrecorded may occur in any zone. It holds 0 if entities existed before the field did.
	unrecorded Magnitudes
}

// addZoneMaps gives new counters their columns in shared tables.
func (s *Store) addZoneMaps(added []*Field) {
	if len(added) == 0 {
		return
	}
	zones, groups := s.addTable(len(added), ZoneSlots), s.addTable(len(added), ZoneSlots*zonesPerGroup)
	for index, field := range added {
		field.zoneMap = zoneMap{zones: Column{zones, index}, groups: Column{groups, index}}
		if s.Layout() != nil {
			field.unrecorded = NewMagnitudes(0, 0)
		}
	}
}

func (z *zoneMap) mayContain(summary *uint64, magnitudes Magnitudes) bool {
	return (Magnitudes(atomic.LoadUint64(summary))|z.unrecorded)&magnitudes != 0
}

// recordCounter must precede the write of a counter whose magnitude may be new for its slot.
func (f *Field) recordCounter(slot Slot, word uint64) {
	magnitude := uint64(1) << findMagnitude(int64(word))
	for _, summary := range [...]*uint64{f.zones.Word(slot / ZoneSlots), f.groups.Word(slot / (ZoneSlots * zonesPerGroup))} {
		if atomic.LoadUint64(summary)&magnitude == 0 {
			atomic.OrUint64(summary, magnitude)
		}
	}
}

// FindZones iterates over the first slots of the zones below slotCount in which a counter field
// may have one of magnitudes.
func (f *Field) FindZones(magnitudes Magnitudes, slotCount Slot) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		zoneCount := slotCount / ZoneSlots
		for start := Slot(0); start < zoneCount; start += zonesPerGroup {
			if !f.mayContain(f.groups.Word(start/zonesPerGroup), magnitudes) {
				continue
			}
			for offset := range min(zonesPerGroup, zoneCount-start) {
				if f.mayContain(f.zones.Word(start+offset), magnitudes) && !yield((start+offset)*ZoneSlots) {
					return
				}
			}
		}
	}
}
