package audit

import (
	"math"
	"net/http"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// cosineTolerance covers the rounding of a stored norm.
const cosineTolerance = 1e-4

// vectorWrite is the only attempt of an op of the collection with vectors.
type vectorWrite struct {
	event *history.Event
	ID    string `json:"id"`
	Set   struct {
		Embedding api.Vector `json:"embedding"`
		Serial    float64    `json:"serial"`
	} `json:"set"`
}

// similarPage is a page, and the writes of each entity in the order of their tokens.
type similarPage struct {
	*read
	writesByID map[string][]vectorWrite
}

func (a *auditor) checkSimilarity(exchanges map[history.Kind][]*history.Event) {
	writesByID := map[string][]vectorWrite{}
	for _, event := range exchanges[history.KindWriteVector] {
		var request struct{ Ops []vectorWrite }
		a.decodeBody(event, event.Exchange.Request, &request)
		for _, write := range request.Ops {
			write.event = event
			writesByID[write.ID] = append(writesByID[write.ID], write)
		}
	}
	for _, event := range exchanges[history.KindQuerySimilar] {
		page := similarPage{&read{Event: event}, writesByID}
		if a.decodeQuery(page.read) && a.assert(AnswerFormat, page.Approximate != nil && page.SimilarityUsed != nil, event, "approximate or similarity_used is absent") {
			a.checkSimilarPage(page)
		}
	}
}

// listPossibleVectors returns the vectors that the page may have read for an entity. An element is nil for no vector.
func (a *auditor) listPossibleVectors(page similarPage, id string) []api.Vector {
	possible := []api.Vector{nil}
	if page.isMissing(a.computeShard(id)) {
		return possible
	}
	isStale := slices.Contains(page.StaleShards, a.computeShard(id))
	for _, write := range page.writesByID[id] {
		isSettled := write.event.Exchange.Status == http.StatusOK && write.event.End+history.StalenessBound < page.Start
		if isSettled && !isStale {
			possible = possible[:0]
		}
		if write.event.Start < page.End {
			possible = append(possible, write.Set.Embedding)
		}
	}
	return possible
}

func (a *auditor) checkSimilarPage(page similarPage) {
	similarity := page.request.Similarity
	a.assert(AnswerFormat, !similarity.Exact || !*page.Approximate, page.Event, "the answer to an exact query is approximate")
	targets := []api.Vector{similarity.To}
	if similarity.ToID != "" {
		targets = a.listPossibleVectors(page, similarity.ToID)
	} else if similarity.ToViewer != "" {
		targets = a.listPossibleVectors(page, page.request.Viewer.ID)
	}
	if page.ViewerMissing {
		targets = []api.Vector{nil}
	}
	isExplained := slices.ContainsFunc(targets, func(target api.Vector) bool {
		return (target != nil) == *page.SimilarityUsed && a.isBestForTarget(page, target)
	})
	a.assert(Similarity, isExplained, page.Event, "the hits %.400s are not the best for one of the targets %v", page.Exchange.Response, targets)
}

// isBestForTarget reports whether each hit has a possible score, and no entity that must precede the last hit is absent.
func (a *auditor) isBestForTarget(page similarPage, target api.Vector) bool {
	similarity, lastScore := page.request.Similarity, math.Inf(-1)
	tolerance := cosineTolerance * max(similarity.Weight, 1)
	for _, hit := range page.Hits {
		isNear := func(score float64) bool { return math.Abs(score-hit.Score) <= tolerance }
		if !slices.ContainsFunc(a.listPossibleScores(page, hit.ID, target), isNear) {
			return false
		}
	}
	if len(page.Hits) == page.request.Limit {
		lastScore = page.Hits[len(page.Hits)-1].Score
	}
	for id := range page.writesByID {
		isShown := slices.ContainsFunc(page.Hits, func(hit api.Hit) bool { return hit.ID == id })
		if !isShown && slices.Min(a.listPossibleScores(page, id, target)) > lastScore+tolerance {
			return *page.Approximate
		}
	}
	return true
}

// listPossibleScores has -Inf for a state in which the entity does not match.
func (a *auditor) listPossibleScores(page similarPage, id string, target api.Vector) (scores []float64) {
	similarity := page.request.Similarity
	for _, numbers := range a.listPossibleVectors(page, id) {
		score := math.Inf(-1)
		if numbers != nil && id != similarity.ToID {
			score = math.Log2(1+page.writesByID[id][0].Set.Serial) + similarity.Weight*computeCosine(target, numbers)
		}
		scores = append(scores, score)
	}
	return scores
}

// computeCosine returns 0 if target is nil.
func computeCosine(target, numbers api.Vector) float64 {
	if target == nil {
		return 0
	}
	var product, targetSquares, squares float32
	for index, number := range numbers {
		product, targetSquares, squares = product+target[index]*number, targetSquares+target[index]*target[index], squares+number*number
	}
	return float64(product) / math.Sqrt(float64(targetSquares*squares))
}
