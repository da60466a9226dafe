package audit

import (
	"maps"
	"math"
	"net/http"
	"path"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// weightsTolerance covers the decay of a day.
const weightsTolerance = 1e-4

// weightsOp is an op of the collection with weights: a viewer's, or the upload of an item.
type weightsOp struct {
	ID   string `json:"id"`
	OpID string `json:"op_id"`
	Set  struct {
		Interests map[string]float64 `json:"interests"`
		Topics    []string           `json:"topics"`
		Serial    float64            `json:"serial"`
	} `json:"set"`
	Initial   map[string]api.Weights        `json:"initial_weights"`
	Increment map[string]map[string]float64 `json:"increment_weights"`
	// acknowledgement is the first attempt with status 200, or nil.
	acknowledgement *history.Event
}

// weightsHistory holds the distinct ops of each entity, in the order of their tokens.
type weightsHistory map[string][]*weightsOp

func (a *auditor) checkWeights(exchanges map[history.Kind][]*history.Event) weightsHistory {
	opsByID := weightsHistory{}
	for _, event := range exchanges[history.KindWriteWeights] {
		var request struct{ Ops []*weightsOp }
		a.decodeBody(event, event.Exchange.Request, &request)
		for _, sent := range request.Ops {
			opsByID.addAttempt(sent, event)
		}
	}
	for _, event := range exchanges[history.KindGetWeights] {
		var response api.EntityResponse
		isAnswered := event.Exchange.Status == http.StatusOK || event.Exchange.Status == http.StatusNotFound
		if !isAnswered || !a.decodeBody(event, event.Exchange.Response, &response) || response.Degraded {
			continue
		}
		actual, possible := response.Fields.Weights(history.FieldInterests), opsByID.listPossibleMaps(path.Base(event.Exchange.Path), event)
		isEqual := func(expected map[string]float64) bool { return maps.EqualFunc(actual, expected, isNearWeight) }
		if possible != nil {
			a.assert(Weights, slices.ContainsFunc(possible, isEqual), event, "the weights are %v; the viewer's ops give one of %v", actual, possible)
		}
	}
	for _, event := range exchanges[history.KindQueryWeights] {
		r := &read{Event: event}
		if a.decodeQuery(r) {
			a.checkWeightedPage(r, opsByID)
		}
	}
	return opsByID
}

// listItems returns the upload of each item.
func (h weightsHistory) listItems() (items []*weightsOp) {
	for _, ops := range h {
		if ops[0].Set.Topics != nil {
			items = append(items, ops[0])
		}
	}
	return items
}

func (h weightsHistory) addAttempt(sent *weightsOp, event *history.Event) {
	index := slices.IndexFunc(h[sent.ID], func(known *weightsOp) bool { return known.OpID == sent.OpID })
	if index < 0 {
		index, h[sent.ID] = len(h[sent.ID]), append(h[sent.ID], sent)
	}
	if known := h[sent.ID][index]; known.acknowledgement == nil && event.Exchange.Status == http.StatusOK {
		known.acknowledgement = event
	}
}

func isNearWeight(a, b float64) bool { return math.Abs(a-b) <= weightsTolerance }

// isSettled reports whether every shard that read does not name has the op.
func (o *weightsOp) isSettled(read *history.Event) bool {
	return o.acknowledgement != nil && o.acknowledgement.End+history.StalenessBound < read.Start
}

// listPossibleMaps returns the map of a viewer without and with its failed last op. It returns nil while an acknowledged op is not settled.
func (h weightsHistory) listPossibleMaps(id string, read *history.Event) (possible []map[string]float64) {
	ops := h[id]
	if slices.ContainsFunc(ops, func(o *weightsOp) bool { return o.acknowledgement != nil && !o.isSettled(read) }) {
		return nil
	}
	if last := len(ops) - 1; last >= 0 && ops[last].acknowledgement == nil {
		possible = append(possible, computeWeights(ops[:last]))
	}
	return append(possible, computeWeights(ops))
}

func computeWeights(ops []*weightsOp) map[string]float64 {
	var base map[string]float64
	sums := map[string]float64{}
	for _, next := range ops {
		if next.Set.Interests != nil {
			base, sums = next.Set.Interests, map[string]float64{}
		}
		if initial, found := next.Initial[history.FieldInterests]; found {
			base = initial.Value
		}
		for key, value := range next.Increment[history.FieldInterests] {
			sums[key] += value
		}
	}
	for key, value := range base {
		sums[key] += value
	}
	return sums
}

// checkWeightedPage compares a page with brute force, unless a shard is stale. A missing viewer has no weights.
func (a *auditor) checkWeightedPage(r *read, opsByID weightsHistory) {
	possible := opsByID.listPossibleMaps(r.request.Viewer.ID, r.Event)
	if r.isMissing(a.computeShard(r.request.Viewer.ID)) {
		possible = []map[string]float64{nil}
	}
	var items []*weightsOp
	for _, item := range opsByID.listItems() {
		if !item.isSettled(r.Event) {
			return
		} else if !r.isMissing(a.computeShard(item.ID)) {
			items = append(items, item)
		}
	}
	if possible == nil || len(r.StaleShards) > 0 {
		return
	}
	isExact := func(weights map[string]float64) bool {
		scores := computeWeightedScores(items, weights, r.request.Sources[0].Boost)
		best := slices.Sorted(maps.Values(scores))
		slices.Reverse(best)
		return slices.EqualFunc(r.Hits, best[:min(len(best), r.request.Limit)], func(hit api.Hit, score float64) bool {
			expected, matches := scores[hit.ID]
			return matches && isNearWeight(hit.Score, expected) && isNearWeight(hit.Score, score)
		})
	}
	a.assert(Ranking, slices.ContainsFunc(possible, isExact), r.Event, "the hits %.400s are not the best by one of the weights %v", r.Exchange.Response, possible)
}

// computeWeightedScores returns the score of each item that matches.
func computeWeightedScores(items []*weightsOp, weights map[string]float64, boost float64) map[string]float64 {
	scores, largest := map[string]float64{}, 0.0
	for _, weight := range weights {
		largest = max(largest, math.Abs(weight))
	}
	for _, item := range items {
		sum, matches := 0.0, false
		for key, weight := range weights {
			if slices.Contains(item.Set.Topics, key) {
				sum, matches = sum+weight, true
			}
		}
		if matches {
			scores[item.ID] = math.Log2(1+item.Set.Serial) + boost*min(max(sum/largest, -1), 1)
		}
	}
	return scores
}
