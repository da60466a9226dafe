package workload

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/feeddb/feeddb/api"
)

// ManyInterestCount is the size of a viewer's second weights field. It exceeds what a source uses.
const ManyInterestCount = 120

// The weights fields of a viewer.
const (
	interestsField     = "interests"
	manyInterestsField = "many_interests"
)

// NewWeightedQuery returns a viewer's feed by its follows and its field of InterestCount or ManyInterestCount weights.
func (w *Workload) NewWeightedQuery(viewer uint32, weightCount int) Query {
	query := w.NewFeedQuery(viewer)
	query.Weights = w.drawInterestWeights(viewer, weightCount).selectLargest()
	return query
}

// selectLargest returns the weights that a source uses.
func (i *InterestWeights) selectLargest() *InterestWeights {
	if len(i.Topics) <= api.MaxSourceWeights {
		return i
	}
	var magnitudes, values [TopicCount]float64
	for position, topic := range i.Topics {
		magnitudes[topic], values[topic] = math.Abs(i.Values[position]), i.Values[position]
	}
	topics := slices.SortedFunc(slices.Values(i.Topics), func(a, b uint16) int {
		var first, second [16]byte
		return cmp.Or(cmp.Compare(magnitudes[b], magnitudes[a]), bytes.Compare(AppendTopic(first[:0], a), AppendTopic(second[:0], b)))
	})
	selected := &InterestWeights{Field: i.Field, Topics: topics[:api.MaxSourceWeights]}
	for _, topic := range selected.Topics {
		selected.Values = append(selected.Values, values[topic])
	}
	return selected
}

// NewSwipeOp returns an increment of three keys of a viewer's interests. They are no topics, and stay far
// below its weights. So a swipe costs what a real one does, also in the next query, and changes no page.
func NewSwipeOp(random *Random, viewer uint32, now time.Time) Op {
	return Op{Kind: OpSwipe, Entity: viewer, Element: random.Uint32N(10), ID: drawOpID(random, now)}
}

// appendSwipe appends an unclosed "increment_weights" object.
func appendSwipe(buffer []byte, firstKey uint32) []byte {
	buffer = appendStrings(buffer, `"increment_weights":{"`, interestsField, `":{`)
	for key := firstKey; key < firstKey+3; key++ {
		buffer = append(strconv.AppendUint(append(buffer, `"swiped`...), uint64(key), 10), `":1e-7,`...)
	}
	return closeList(buffer, '}')
}

// appendWeightedSources appends the sources of a feed with Weights: the follows, the weights and a catch-all source, summed.
func appendWeightedSources(buffer []byte, weights *InterestWeights) []byte {
	buffer = closeSource(append(buffer, `"boost_mode":"sum","sources":[{"field":"creator","in_viewer":"follows",`...), FollowBoost)
	buffer = closeSource(appendStrings(buffer, `{"field":"topics","weighted_by_viewer":"`, weights.Field, `",`), InterestBoost)
	return append(buffer, `{}],`...)
}
