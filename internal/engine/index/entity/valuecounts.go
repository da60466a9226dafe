package entity

import (
	"cmp"
	"math"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

var initialValueCounts query.ValueCounts

// LoadValueCounts returns bounds that hold for every record that was stored so far.
// The result is immutable, and is the same pointer until a bound rises.
func (s *Store) LoadValueCounts() *query.ValueCounts {
	return cmp.Or(s.valueCounts.Load(), &initialValueCounts)
}

func (s *Store) recordValueCounts(record Record) {
	fields := s.Layout().recordFields
	for position, body := range record.values() {
		if position >= len(fields) || fields[position].Type != schema.TypeKeywords {
			continue
		}
		count := 0
		for range fields[position].Keywords(body) {
			count++
		}
		s.raiseValueCount(fields[position].ID, uint8(min(count, math.MaxUint8)))
	}
}

func (s *Store) raiseValueCount(field schema.FieldID, count uint8) {
	for {
		previous := s.valueCounts.Load()
		counts := cmp.Or(previous, &initialValueCounts)
		if count <= counts[field] {
			return
		}
		raised := *counts
		raised[field] = count
		s.valueCounts.CompareAndSwap(previous, &raised)
	}
}
