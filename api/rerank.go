package api

import (
	"bytes"
	"encoding/json"
	"slices"
)

// Rerank orders the best Candidates hits by Expression instead of their score. Caps and the limit then apply.
type Rerank struct {
	Candidates int                `json:"candidates"`
	Expression string             `json:"expression"`
	Parameters map[string]float64 `json:"parameters,omitzero"`
}

// Explore fills Positions of the page, counted from 0, with random entities that pass Filters
// and the query's filters, text and exclusions.
type Explore struct {
	Filters   []Filter `json:"filters,omitzero"`
	Positions []int    `json:"positions"`
}

// Diversity is a rule for the hits of a page that share a value of the keyword field Field. An absent value is not limited.
type Diversity struct {
	Field string `json:"field"`
	// At most MaxHits hits share a value. With a MinGap it may be 0, for no limit.
	MaxHits int `json:"max_hits,omitzero"`
	// At least MinGap hits lie between two with one value. It requires a Rerank.
	MinGap int `json:"min_gap,omitzero"`
	// And is the next rule, and requires a Rerank. In JSON, all rules then form one list. A slice would make Diversity incomparable.
	And *Diversity `json:"-"`
}

// diversityRule is a Diversity without its methods.
type diversityRule Diversity

// JoinRules returns the rules as one Diversity, or nil if there is none. It replaces their And.
func JoinRules(rules ...Diversity) (first *Diversity) {
	for _, rule := range slices.Backward(rules) {
		rule.And = first
		first = &rule
	}
	return first
}

// ListRules is the inverse of JoinRules.
func (d *Diversity) ListRules() (rules []Diversity) {
	for ; d != nil; d = d.And {
		rules = append(rules, Diversity{Field: d.Field, MaxHits: d.MaxHits, MinGap: d.MinGap})
	}
	return rules
}

// MarshalJSON writes one rule as an object, and several as a list.
func (d Diversity) MarshalJSON() ([]byte, error) {
	if d.And == nil {
		return json.Marshal(diversityRule(d))
	}
	return json.Marshal(d.ListRules())
}

// UnmarshalJSON reads a rule, or a list of at least one. It refuses unknown keys.
func (d *Diversity) UnmarshalJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if !bytes.HasPrefix(text, []byte("[")) {
		return decoder.Decode((*diversityRule)(d))
	}
	var rules []Diversity
	if err := decoder.Decode(&rules); err != nil {
		return err
	}
	if len(rules) == 0 {
		return Errorf(CodeInvalidValue, "diversity is an empty list; expected at least one rule")
	}
	*d = *JoinRules(rules...)
	return nil
}
