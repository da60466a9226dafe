package workload

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/feeddb/feeddb/api"
)

// The shape of a personalised page: the viewer's weights and follows boost the candidates, a rerank favours likes per
// view and spaces the creators, and two positions explore the last day's items that have few views.
const (
	InterestCount    = 40
	InterestBoost    = 3
	RerankCandidates = 200
	CreatorGap       = 3
	ExploreViewLimit = 500

	likeRateWeight = 2
)

// ExploredPositions are the positions of a personalised page that explore.
var ExploredPositions = [...]int{4, 14}

// InterestWeights is the weights field of a viewer.
type InterestWeights struct {
	Field  string
	Topics []uint16
	Values []float64
}

// InterestWeights returns a viewer's weights: the boosts of its standard feed, and weaker ones, a quarter of which are dislikes.
func (w *Workload) InterestWeights(viewer uint32) *InterestWeights {
	return w.drawInterestWeights(viewer, InterestCount)
}

func (w *Workload) drawInterestWeights(viewer uint32, weightCount int) *InterestWeights {
	interests, random := w.Interests(viewer), w.deriveRandom(purposeInterestWeights, uint64(viewer))
	weights := &InterestWeights{interestsField, make([]uint16, weightCount), make([]float64, weightCount)}
	if weightCount == ManyInterestCount {
		weights.Field = manyInterestsField
	}
	copy(weights.Values, interests.Boosts[:])
	for count := copy(weights.Topics, interests.Topics.Values()); count < weightCount; {
		if topic := uint16(w.topics.drawRank(&random)); !slices.Contains(weights.Topics[:count], topic) {
			weights.Topics[count], weights.Values[count] = topic, float64(1+random.Uint32N(8))/8
			if random.Uint32N(4) == 0 {
				weights.Values[count] *= -1
			}
			count++
		}
	}
	return weights
}

// ComputeGain returns what the weighted source adds to the score of an item with topics.
func (i *InterestWeights) ComputeGain(topics []uint16) float64 {
	sum, largest := 0.0, 0.0
	for position, value := range i.Values {
		if largest = max(largest, math.Abs(value)); slices.Contains(topics, i.Topics[position]) {
			sum += value
		}
	}
	return InterestBoost * min(max(sum/largest, -1), 1)
}

// ComputeRerankTerm returns what the expression of a personalised page adds to the usual score.
func ComputeRerankTerm(counters Counters) float64 {
	return likeRateWeight * math.Log2(1+100*float64(counters[OpLike])/float64(counters[OpView]+100))
}

// GetExploreStartMs returns the creation time from which items are explored.
func (w *Workload) GetExploreStartMs() int64 { return w.epochMs - dayMs }

// BuildPersonalisedViewerSchema returns ViewerSchema with the fields that OpSetInterests writes.
func (w *Workload) BuildPersonalisedViewerSchema() api.Schema {
	schema := ViewerSchema()
	for _, name := range []string{interestsField, manyInterestsField} {
		schema.Fields[name] = api.Field{Type: "weights", HalfLife: "72h"}
	}
	if w.ExtraFields&EmbeddingField != 0 {
		schema.Fields["taste"] = api.Field{Type: "vector", Dimensions: EmbeddingDimensions}
	}
	return schema
}

// NewPersonalisedQuery returns the query for a viewer's personalised page. It requires the viewer's OpSetInterests.
func (w *Workload) NewPersonalisedQuery(viewer uint32) Query {
	query := w.NewFeedQuery(viewer)
	query.Kind, query.Weights = QueryPersonalised, w.InterestWeights(viewer)
	if w.ExtraFields&EmbeddingField != 0 {
		query.Taste = new(w.ViewerTaste(viewer).Quantize())
	}
	return query
}

// appendInterests appends any "set" object, and an unclosed "initial" object.
func (w *Workload) appendInterests(buffer []byte, viewer uint32) []byte {
	if w.ExtraFields&EmbeddingField != 0 {
		buffer = append(closeList(appendEmbedding(append(buffer, `"set":{`...), "taste", w.ViewerTaste(viewer)), '}'), ',')
	}
	buffer = append(buffer, `"initial":{`...)
	for _, weights := range []*InterestWeights{w.InterestWeights(viewer), w.drawInterestWeights(viewer, ManyInterestCount)} {
		buffer = appendStrings(buffer, `"`, weights.Field, `":{"value":{`)
		for position, topic := range weights.Topics {
			buffer = append(AppendTopic(append(buffer, '"'), topic), `":`...)
			buffer = append(strconv.AppendFloat(buffer, weights.Values[position], 'f', -1, 64), ',')
		}
		buffer = append(closeList(buffer, '}'), `},`...)
	}
	return buffer
}

var personalisedMembers = fmt.Sprintf(`"boost_mode":"sum","sources":[{"field":"creator","in_viewer":"follows","boost":%d},`+
	`{"field":"topics","weighted_by_viewer":"interests","boost":%d},{}],`+
	`"rerank":{"candidates":%d,"expression":"score + w * log2(1 + 100 * likes / (views + 100))","parameters":{"w":%d}},`+
	`"diversity":[{"field":"creator","max_hits":%d,"min_gap":%d}],`+
	`"explore":{"positions":[%d,%d],"filters":[{"field":"views","lt":%d},{"field":"created_at","gte":"`,
	FollowBoost, InterestBoost, RerankCandidates, likeRateWeight, MaxCreatorHits, CreatorGap, ExploredPositions[0], ExploredPositions[1], ExploreViewLimit)

var similarityMember = fmt.Sprintf(`"similarity":{"field":"embedding","to_viewer":"taste","weight":%d},`, SimilarityWeight)

// appendPersonalisation appends the members that a personalised query has instead of a feed's sources.
func (w *Workload) appendPersonalisation(buffer []byte, query *Query) []byte {
	if query.Taste != nil {
		buffer = append(buffer, similarityMember...)
	}
	return append(appendTimestamp(append(buffer, personalisedMembers...), w.GetExploreStartMs()), `"}]},`...)
}
