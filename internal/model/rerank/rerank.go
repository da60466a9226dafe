// Package rerank describes the rerank of a query, and selects its page from scored candidates.
package rerank

import (
	"github.com/feeddb/feeddb/internal/model/expression"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Request is the part of a query that only the router needs. Nodes get a query.Projection.
type Request struct {
	Program    *expression.Program // Nil if the query has no rerank.
	Inputs     []Input             // Parallel to Program.Variables.
	NowSeconds float64             // The Unix time that age_seconds counts up to.
	Collection *schema.Collection
	Limit      int    // Of the page.
	Rules      []Rule // Parallel to Projection.ValueFields.
	GroupHits  []int  // The cap of each Source.RerankGroup. That of group 0 is Limit.
}

// InputKind says where the values of a variable come from.
type InputKind uint8

// The kinds of inputs.
const (
	InputScore InputKind = iota
	InputParameter
	InputField
	InputSimilarity
)

// Input is the meaning of one variable of the expression.
type Input struct {
	Kind      InputKind
	Field     schema.FieldID
	Parameter float64
}

// Rule limits the hits of a page that share a value of one field.
type Rule struct {
	MaxHits int
	MinGap  int // The least number of hits between two with one value.
}
