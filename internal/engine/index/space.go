package index

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// indexBytesPerTextByte is what one ranking takes for a text in which no word repeats.
	indexBytesPerTextByte = 4
	// A distinct term takes indexBytesPerTerm in a dictionary, and up to segment.BuildBytesPerTerm more while that is built.
	indexBytesPerTerm = 20
	// A word of a fuzzy field takes up to vocabularyBytesPerTerm more, and as much again during a build.
	vocabularyBytesPerTerm = 100
	// emptyRankingBytes is the size of a memtable, and emptyStoreBytes that of the tables of a collection.
	emptyRankingBytes = 512 << 10
	emptyStoreBytes   = 1 << 20
)

// EstimateIndexBytes estimates from above the memory that the rankings of collection keep for a text or keywords,
// and what a build takes in addition until it ends.
func EstimateIndexBytes(collection *schema.Collection, value schema.Value) (indexBytes, buildBytes int) {
	termCount := text.EstimateDistinctTerms(value)
	indexBytes, buildBytes = max(indexBytesPerTextByte*len(value), indexBytesPerTerm*termCount), segment.BuildBytesPerTerm*termCount
	if len(collection.FuzzyFields) > 0 {
		indexBytes, buildBytes = indexBytes+vocabularyBytesPerTerm*termCount, buildBytes+vocabularyBytesPerTerm*termCount
	}
	return indexBytes * len(listDefinitions(collection)), buildBytes
}

// EstimateEmptyBytes returns about the memory of an index of collection without entities.
func EstimateEmptyBytes(collection *schema.Collection) int {
	return emptyStoreBytes + emptyRankingBytes*len(listDefinitions(collection))
}

// ComputeMaxHeadEntries returns the Options.MaxHeadEntries at which the heads of one rank profile, with about 500 bytes
// an entry, take a sixteenth of memoryLimitBytes. It returns 0 for 0.
func ComputeMaxHeadEntries(memoryLimitBytes int64) int {
	const limitBytesPerEntry = 8 << 10
	return int(min(memoryLimitBytes/limitBytesPerEntry, head.MaxTotalLength))
}

// ComputeMaxSegmentEntities returns the Options.MaxSegmentEntities at which the largest compaction, of entities that
// are mostly text, needs about an eighth of memoryLimitBytes beside its inputs. It returns 0 for 0.
func ComputeMaxSegmentEntities(memoryLimitBytes int64) int {
	const limitBytesPerEntity = 8 << 10
	return int(min(memoryLimitBytes/limitBytesPerEntity, segment.MaxLength))
}

// MeasureSpace returns the resident memory that new entities will reuse, and the size of the scratch files.
func (x *Index) MeasureSpace() (reusableBytes, fileBytes int) {
	reusableBytes, fileBytes = x.store.MeasureSpace()
	if deleted := x.deleted.Load(); deleted != nil {
		_, deletedFileBytes := deleted.store.MeasureSpace()
		fileBytes += deletedFileBytes
	}
	return reusableBytes, fileBytes
}

// EstimateGrowth returns about the memory that the index would add, if SetCollection received next, until every profile
// is indexed. It is 0 if next adds no profile, no fixed-width field and no fuzzy one.
func (x *Index) EstimateGrowth(next *schema.Collection) (sizeBytes int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if next.Version <= x.collection.Version {
		return 0
	}
	addedCount := 0
	for _, definition := range listDefinitions(next) {
		if x.findProfile(&definition) == nil {
			addedCount++
		}
	}
	for _, field := range next.Fields[min(len(x.collection.Fields), len(next.Fields)):] {
		if slices.Contains([]schema.Type{schema.TypeCounter, schema.TypeNumber, schema.TypeBoolean, schema.TypeTimestamp}, field.Type) {
			sizeBytes += 8 * int(x.store.SlotCount())
		}
		if field.IsDecayed() {
			sizeBytes += decay.CounterSize * int(x.store.SlotCount())
		}
	}
	if !x.collection.FuzzyFields.ContainsAll(next.FuzzyFields) {
		sizeBytes += x.estimateFuzzyGrowth()
	}
	if addedCount == 0 {
		return sizeBytes
	}
	rankingBytes, isReady := 0, x.readBuildStates()
	for _, profile := range *x.profiles.Load() {
		rankingBytes = max(rankingBytes, profile.EstimateSize())
		if isObsolete := x.isObsoleteIn(next, profile, isReady); isObsolete && profile.IsReady() {
			addedCount--
		} else if !isObsolete && !profile.IsReady() {
			addedCount++
		}
	}
	return sizeBytes + max(addedCount, 0)*rankingBytes
}
