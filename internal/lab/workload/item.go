package workload

import (
	"math"
	"slices"
)

// Counters holds an item's views, likes and hides, indexed by OpView, OpLike and OpHideCount.
type Counters [3]int64

// Engagement returns the weighted sum of the counters under the profile "hot", at least 0.
func (c Counters) Engagement() int64 {
	return max(0, viewWeight*c[OpView]+likeWeight*c[OpLike]+hideWeight*c[OpHideCount])
}

// ComputeTimeScore returns the part of the base score that depends on the creation time.
func ComputeTimeScore(createdAtMs int64) float64 { return float64(createdAtMs) / dayMs }

// ComputeBaseScore returns the score under the profile "hot", without a boost.
func ComputeBaseScore(counters Counters, createdAtMs int64) float64 {
	return math.Log2(1+float64(counters.Engagement())) + ComputeTimeScore(createdAtMs)
}

// Item holds the fields of an item that no write changes. Indexes below ItemCount are the
// initial items, oldest first; uploads start at FirstUpload.
type Item struct {
	Creator     uint32
	Language    uint8
	CreatedAtMs int64
}

// Revision selects an item's topics and caption. An item has one edited revision, so edits are
// idempotent and their outcome does not depend on their order.
type Revision uint8

// The revisions of an item.
const (
	Original Revision = iota
	Edited
)

// TermList is a short list of numbers that stand for keywords or words.
type TermList[Term uint16 | uint32] struct {
	values [12]Term
	count  uint8
}

type (
	// Terms holds topics or hashtags.
	Terms = TermList[uint16]
	// Words holds the words of a caption or a search.
	Words = TermList[uint32]
)

// Values returns the terms in order.
func (t *TermList[Term]) Values() []Term { return t.values[:t.count] }

// Contains reports whether term is in the list.
func (t *TermList[Term]) Contains(term Term) bool { return slices.Contains(t.Values(), term) }

// ContainsAll reports whether every term of other is in the list.
func (t *TermList[Term]) ContainsAll(other *TermList[Term]) bool {
	for _, term := range other.Values() {
		if !t.Contains(term) {
			return false
		}
	}
	return true
}

// addTerm appends term unless it is in the list.
func (t *TermList[Term]) addTerm(term Term) {
	if !t.Contains(term) {
		t.values[t.count] = term
		t.count++
	}
}

func drawDistinctTerms[Term uint16 | uint32](random *Random, distribution zipf, count uint32) (terms TermList[Term]) {
	for uint32(terms.count) < count {
		terms.addTerm(Term(distribution.drawRank(random)))
	}
	return terms
}

// Item returns the immutable fields of an item.
func (w *Workload) Item(index uint32) Item {
	random := w.deriveRandom(purposeItem, uint64(index)<<1)
	item := Item{
		Creator:     w.creators.drawRank(&random),
		Language:    uint8(w.languages.drawRank(&random)),
		CreatedAtMs: w.CreatedAtMs(index),
	}
	if w.isExtraItem(index) {
		item.Language = getExtraLanguage(index)
	}
	return item
}

// CreatedAtMs returns an item's creation time. Uploads are 0.5 ms apart,
// which is about real time at 300,000 ops/s.
func (w *Workload) CreatedAtMs(index uint32) int64 {
	if index >= w.FirstUpload() {
		return w.epochMs + int64(index-w.FirstUpload())/2
	}
	offset := int64(index) - int64(w.ItemCount)
	if w.isExtraItem(index) {
		offset *= -extraItemDivisor
	}
	return w.epochMs + offset*(dayCount*dayMs)/int64(w.ItemCount)
}

// InitialCounters returns the counters that an item is created with. Views are inversely
// proportional to the item's popularity rank; likes are 2% to 18% and hides up to 2% of them.
func (w *Workload) InitialCounters(index uint32) Counters {
	random := w.deriveRandom(purposeItem, uint64(index)<<1|1)
	itemCount := uint64(w.ItemCount)
	rank := (uint64(index) + itemCount - w.rankOffset) * w.inverseRankStride % itemCount
	views := w.computeInitialViews(uint32(rank))
	return Counters{int64(views), int64(views * (0.02 + 0.16*random.Float64())), int64(views * 0.02 * random.Float64())}
}

func (w *Workload) computeInitialViews(rank uint32) float64 {
	return 2 * float64(w.ItemCount) / float64(rank+1)
}

// maxEngagementPerView bounds the initial engagement of an item, divided by its views.
const maxEngagementPerView = viewWeight + 0.18*likeWeight

// Topics returns an item's 1 to 3 topics.
func (w *Workload) Topics(index uint32, revision Revision) Terms {
	random := w.deriveRandom(purposeTopics, uint64(index)<<1|uint64(revision))
	return drawDistinctTerms[uint16](&random, w.topics, 1+random.Uint32N(MaxItemTopicCount))
}

// Caption returns the 4 to 12 words of an item's caption.
func (w *Workload) Caption(index uint32, revision Revision) Words {
	random := w.deriveRandom(purposeCaption, uint64(index)<<1|uint64(revision))
	count := 4 + random.Uint32N(9)
	if w.HasRealText && !w.isExtraItem(index) {
		return w.drawRealCaption(&random, w.Item(index).Language, count)
	}
	return drawDistinctTerms[uint32](&random, w.words, count)
}

func (w *Workload) getItemAtRank(rank uint32) uint32 {
	return uint32((uint64(rank)*w.rankStride + w.rankOffset) % uint64(w.ItemCount))
}
