package toptier

import (
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/textmatch"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// startTextMatchQuery often keeps the text of a recurring query, so that the rule of its exact words exists.
// No schema has a fuzzy field, so prefixes are matched as while one is being indexed.
func (s *simulation) startTextMatchQuery() {
	recurring := pickOne(s.generator, s.templates...)
	varied := s.varyRequest(recurring.request, recurring.shown)
	match := query.TextMatch{MinWords: s.IntN(2), Weight: pickOne(s.generator, 0, 0.5, 3, 20)}
	if len(varied.plan.Text) == 0 || s.drawOneIn(3) {
		varied.plan.Text = []byte(strings.TrimSpace(string(varied.plan.Text) + " " + pickOne(s.generator, "w0", "w1", "w01")))
	}
	if s.drawOneIn(2) {
		match.Prefix, match.FuzzyFields = true, schema.FieldList{s.drawField(varied.fields, schema.TypeText)}
	}
	if !match.IsSet() {
		match.MinWords = 1
	}
	varied.plan.TextMatch = match
	s.startVariation(varied, recurring)
}

// matchText returns what the text of the request adds to the score of an entity, and whether that matches.
func (r *request) matchText(state entityState) (bonus float64, isMatch bool) {
	planned := &r.plan.TextMatch
	if !planned.IsSet() {
		return 0, state.containsText(r.plan.Text)
	}
	var fields []textmatch.Field
	for id, value := range state {
		if !value.IsAbsent() && value.Type() == schema.TypeText {
			fields = append(fields, textmatch.Field{Text: string(value.Bytes()), IsFuzzy: planned.FuzzyFields.Contains(schema.FieldID(id))})
		}
	}
	options := api.TextMatch{Prefix: planned.Prefix, MinWords: planned.MinWords, Weight: planned.Weight}
	return textmatch.NewQuery(string(r.plan.Text), options).ComputeBonus(fields...)
}
