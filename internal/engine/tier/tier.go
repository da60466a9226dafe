// Package tier keeps the top tier: a router's partial replica of every shard, with bounds that prove
// most pages exact without a call. docs/internals/top-tier.md describes the design.
//
// A router's Copy derives rules from the queries that it could not prove. A rule asks for the best entities that have
// some terms, up to a size. A storage node's Publisher sends those entities, their later changes, and for each rule a bound on
// the matching entities that it has not sent, the tail.
//
// The package performs no I/O and reads no clock. Times passed to it must come from a monotonic clock.
package tier

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// entityOverheadBytes is the memory of an indexed entity apart from its values and their postings.
	entityOverheadBytes = 128
	// An entity of over maxEntityBytes is never copied. It raises the bounds instead.
	maxEntityBytes = 128 << 10
)

// estimateSize returns the memory that an entity takes in a Copy.
func estimateSize(record entity.Record) int { return entityOverheadBytes + 2*record.MeasureValues() }

// bound is a position in the order of base scores. No entity of a rule's tail precedes its bound.
type bound struct {
	score float64
	id    string
}

var (
	emptyTail   = bound{score: math.Inf(-1)}
	unknownTail = bound{score: math.Inf(1)}
)

// follows reports whether the bound is after the given position.
func (b bound) follows(score float64, id []byte) bool {
	return score > b.score || (score == b.score && string(id) < b.id)
}

func selectHigher(a, b bound) bound {
	if a.follows(b.score, []byte(b.id)) {
		return b
	}
	return a
}

// mayPrecede reports whether an entity of the tail, with boost, could precede last. A nil last is the end of a short page.
// No base score is below minScore.
func (b bound) mayPrecede(last *query.Hit, boost, minScore float64) bool {
	switch score := b.score + boost; {
	case b.score == emptyTail.score:
		return false
	case last == nil || score > last.Score:
		return true
	case score < last.Score:
		return false
	default: // A lower base score with any id also ties, if the addition rounds it up.
		return !b.follows(b.score, last.ID) || (b.score > minScore && math.Nextafter(b.score, minScore)+boost == score)
	}
}

// termParser finds the terms that every match of a plan has. The zero value is ready.
type termParser struct {
	analyzer text.Analyzer
	text     text.Query
}

// appendRequiredTerms appends the terms of the plan's text and of its filters with one value.
func (p *termParser) appendRequiredTerms(terms []uint64, plan *query.Plan, fields []entity.Field, secret shard.Secret) []uint64 {
	for index := range plan.Filters {
		if filter := &plan.Filters[index]; isSingleTerm(filter, fields) {
			terms = append(terms, entity.TermKey(filter.Field, filter.Keys.At(0)))
		}
	}
	p.analyzer.ParseQuery(secret, &p.text, plan.GetRequiredText())
	for _, term := range p.text.Terms {
		terms = append(terms, entity.TermKey(entity.TextField, term))
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

// hasTerms reports whether every match of condition has the term of one of its keys.
func hasTerms(condition *query.Condition, fields []entity.Field) bool {
	return condition.Operator == query.OperatorIn && int(condition.Field) < len(fields) && fields[condition.Field].HasTerms()
}

func isSingleTerm(condition *query.Condition, fields []entity.Field) bool {
	return hasTerms(condition, fields) && !condition.FromViewer && condition.Keys.Len() == 1
}

// termTrie maps sets of terms to values. Terms are ascending and distinct. The zero value is empty.
type termTrie[T any] struct {
	values   []T
	children map[uint64]*termTrie[T]
}

func (t *termTrie[T]) insert(terms []uint64, value T) {
	for _, term := range terms {
		if t.children == nil {
			t.children = map[uint64]*termTrie[T]{}
		}
		if t.children[term] == nil {
			t.children[term] = new(termTrie[T])
		}
		t = t.children[term]
	}
	t.values = append(t.values, value)
}

// appendSubsets appends the values of all sets that terms contains.
func (t *termTrie[T]) appendSubsets(values []T, terms []uint64) []T {
	values = append(values, t.values...)
	for index := 0; index < len(terms) && len(t.children) > 0; index++ {
		if child := t.children[terms[index]]; child != nil {
			values = child.appendSubsets(values, terms[index+1:])
		}
	}
	return values
}
