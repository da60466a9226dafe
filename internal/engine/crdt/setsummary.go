package crdt

import (
	"encoding/binary"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
)

// Summary is what queries need of a set at one time.
type Summary struct {
	Keys     query.KeyList // The hashes of the present elements.
	Validity Interval      // No element expires within it.
	// LastAdd and LastRemove have the highest Timestamp of the set's adds and removes.
	LastAdd, LastRemove hlc.Timestamp
	Weights             *WeightsState // Only a weights field may have one.
}

// Clone returns a copy that does not share the memory of Keys.
func (s Summary) Clone() Summary {
	s.Keys = append(query.KeyList(nil), s.Keys...)
	return s
}

// SummarizeForQueries evaluates the set at the Unix millisecond asOf. Keys uses the memory of buffer.
// It does not check the order of the elements.
func (s Set) SummarizeForQueries(hasher *shard.Hasher, buffer []byte, ttl time.Duration, asOf int64) (Summary, error) {
	summary := Summary{Keys: buffer[:0], Validity: UnboundedInterval()}
	sorter := query.AcquireHashSorter()
	defer sorter.Release()
	var locationMemory [locationBatchSize]elementLocation
	var spans [locationBatchSize]shard.Span
	var timestamp hlc.Timestamp
	var yielder concurrency.Yielder
	for len(s) > 0 {
		yielder.Advance(locationBatchSize / 4)
		locations, presentCount := locateElements(s, &locationMemory), 0
		if len(locations) == 0 {
			return summary, newTruncatedError(s)
		}
		for index := range locations {
			location := &locations[index]
			if location.flags&hasTimestampFlag != 0 {
				timestamp = hlc.Timestamp(binary.LittleEndian.Uint64(s[location.stampStart:])) &^ provisionalBit
			}
			if location.flags&removedFlag != 0 {
				summary.LastRemove = max(summary.LastRemove, timestamp)
				continue
			}
			summary.LastAdd = max(summary.LastAdd, timestamp)
			if summary.Validity.narrowAtExpiry(computeExpiry(timestamp, ttl), asOf) {
				spans[presentCount] = shard.Span{Start: location.valueStart, Length: location.end - location.valueStart}
				presentCount++
			}
		}
		hasher.ComputeKeys(sorter.AddKeys(presentCount), s, spans[:presentCount])
		s = s[locations[len(locations)-1].end:]
	}
	summary.Keys = sorter.AppendSorted(summary.Keys)
	return summary, nil
}

// SummarizeField is SummarizeForQueries for the record of a set or a weights field. The Keys of the latter are a weights.List.
func (s Set) SummarizeField(hasher *shard.Hasher, buffer []byte, field *schema.Field, asOf int64) (Summary, error) {
	if field.Type != schema.TypeWeights {
		return s.SummarizeForQueries(hasher, buffer, field.TTL, asOf)
	}
	reader := AcquireWeightsReader()
	defer reader.Release()
	entries, err := reader.ReadMap(s, field.HalfLife)
	return Summary{Keys: weights.AppendAmountList(buffer[:0], hasher, entries), Validity: UnboundedInterval(), Weights: reader.newWeightsState(hasher, entries)}, err
}
