// Package reranking turns the candidates of a query into its page: it evaluates the expression over columns of their values,
// selects the hits, and renders only those. It performs no I/O.
package reranking

import (
	"errors"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/jsonformat"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/expression"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/rerank"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	yieldNanoseconds   = 100_000 // The estimated work between two calls of the yield function.
	renderNanoseconds  = 150     // For each hit, beside the time that its bytes take.
	bytesPerNanosecond = 4
)

var errMalformedCandidate = errors.New("a storage node returned a malformed candidate for a rerank")

// Reranker reranks one query at a time, and reuses its memory. The zero value is ready to use.
type Reranker struct {
	request    *rerank.Request
	plan       *query.Plan
	candidates []query.Hit
	values     []float64 // Of candidates.

	yield           func() bool
	workNanoseconds int // Since the last yield.

	evaluator expression.Evaluator
	selector  rerank.Selector

	layoutCollection *schema.Collection // That of layout.
	layout           *entity.Layout
	format           entity.HitFormat
	words            []uint64
	template         entity.Template
	rendered         []byte // Backs the JSON of the hits that have been rendered since Rerank began.
	page, discarded  []query.Hit
}

// EstimateRenderNanoseconds returns the cost of rendering a page of candidates.
func EstimateRenderNanoseconds(request *rerank.Request, candidates []query.Hit) int {
	sizeBytes := 0
	for index := range candidates {
		sizeBytes += len(candidates[index].JSON)
	}
	return min(request.Limit, len(candidates)) * (renderNanoseconds + sizeBytes/max(len(candidates), 1)/bytesPerNanosecond)
}

// Rerank returns the page of candidates, which is valid until the next call. yield, if not nil, is called about every 100 µs.
// If it returns false, Rerank stops with query.ErrDeadlineExceeded.
func (r *Reranker) Rerank(request *rerank.Request, plan *query.Plan, candidates []query.Hit, yield func() bool) ([]query.Hit, error) {
	r.reset(request, plan, candidates, yield)
	if slices.ContainsFunc(candidates, r.isMalformed) {
		return nil, errMalformedCandidate
	}
	values, isComplete := r.evaluator.Evaluate(request.Program, r, len(candidates), request.NowSeconds)
	if !isComplete {
		return nil, query.ErrDeadlineExceeded
	}
	r.values = values
	selected, isComplete := r.selector.SelectPage(request, candidates, values, r.ChargeTime)
	if !isComplete {
		return nil, query.ErrDeadlineExceeded
	}
	for _, index := range selected {
		hit := candidates[index]
		hit.Score = values[index] + 0 // The sum turns -0 into 0.
		if err := r.renderHit(&hit); err != nil {
			return nil, err
		}
		if r.page = append(r.page, hit); !r.ChargeTime(renderNanoseconds + len(hit.JSON)/bytesPerNanosecond) {
			return nil, query.ErrDeadlineExceeded
		}
	}
	for index, value := range values {
		if !rerank.IsFinite(value) {
			r.discarded = append(r.discarded, candidates[index])
		}
	}
	return r.page, nil
}

// Values returns the value of each candidate of the last Rerank.
func (r *Reranker) Values() []float64 { return r.values }

// Discarded returns the candidates of the last Rerank whose value is not finite.
func (r *Reranker) Discarded() []query.Hit { return r.discarded }

func (r *Reranker) reset(request *rerank.Request, plan *query.Plan, candidates []query.Hit, yield func() bool) {
	r.request, r.plan, r.candidates, r.yield, r.workNanoseconds = request, plan, candidates, yield, 0
	r.rendered, r.page, r.discarded = r.rendered[:0], r.page[:0], r.discarded[:0]
	if r.layoutCollection != request.Collection {
		r.layoutCollection, r.layout = request.Collection, entity.NewDetachedLayout(request.Collection.Fields)
		r.words = make([]uint64, r.layout.WordCount)
	}
	r.format.Reset(r.layout, plan.Fields, plan.DecayTime)
}

func (r *Reranker) isMalformed(hit query.Hit) bool {
	candidate := query.Candidate(hit.JSON)
	return !candidate.IsValid(len(r.request.Rules)) || candidate.Group() >= len(r.request.GroupHits)
}

// ChargeTime is a method of expression.Inputs.
func (r *Reranker) ChargeTime(nanoseconds int) bool {
	if r.workNanoseconds += nanoseconds; r.yield == nil || r.workNanoseconds < yieldNanoseconds {
		return true
	}
	r.workNanoseconds = 0
	return r.yield()
}

// LoadColumn is a method of expression.Inputs.
func (r *Reranker) LoadColumn(column []float64, variable int) {
	switch input := r.request.Inputs[variable]; input.Kind {
	case rerank.InputScore:
		for row := range column {
			column[row] = r.candidates[row].Score
		}
	case rerank.InputSimilarity:
		for row := range column {
			column[row] = query.Candidate(r.candidates[row].JSON).Cosine()
		}
	case rerank.InputParameter:
		expression.Fill(column, input.Parameter)
	case rerank.InputField:
		r.loadField(column, &r.layout.Fields[input.Field])
	}
}

// loadField stores a decayed counter as hits show it, a timestamp in Unix seconds, and a boolean as 0 or 1.
func (r *Reranker) loadField(column []float64, field *entity.Field) {
	var factor decay.Factor
	if field.HalfLife > 0 {
		factor = decay.NewFactor(r.plan.DecayTime, field.HalfLife)
	}
	for row := range column {
		word := query.Candidate(r.candidates[row].JSON).Word(field.Position)
		switch r.words[field.Position] = word; {
		case field.HalfLife > 0:
			column[row] = factor.ToValue(decay.Amount(word))
		case field.Type == schema.TypeTimestamp:
			column[row] = float64(field.Int64(r.words)) / 1e6
		case field.Type == schema.TypeBoolean:
			column[row] = float64(field.Int64(r.words))
		default:
			column[row] = field.Float64(r.words)
		}
	}
}

// RenderDrawnHit renders, with its usual score, a hit of the draw of the plan of the last Rerank.
func (r *Reranker) RenderDrawnHit(hit *query.Hit) error {
	if r.isMalformed(*hit) {
		return errMalformedCandidate
	}
	hit.Score = query.Candidate(hit.JSON).Score()
	return r.renderHit(hit)
}

// renderHit replaces the JSON of hit, a valid query.Candidate, with the hit as it appears in an answer.
func (r *Reranker) renderHit(hit *query.Hit) error {
	candidate := query.Candidate(hit.JSON)
	sourceName, template := candidate.SplitText(len(r.request.Rules))
	if template = r.format.TrimTemplate(template); template == nil {
		return errMalformedCandidate
	}
	for position := range r.words {
		r.words[position] = candidate.Word(position)
	}
	r.template = entity.AppendPaddedTemplate(r.template[:0], template)
	start := len(r.rendered)
	r.rendered = jsonformat.AppendSourceName(r.format.AppendJSON(r.rendered, r.template, hit.Score, r.words), sourceName)
	if candidate.IsDeleted() {
		r.rendered = append(r.rendered[:len(r.rendered)-1], query.DeletedMember+"}"...)
	}
	hit.JSON = r.rendered[start:]
	return nil
}
