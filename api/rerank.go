package api

import (
	"bytes"
	"encoding/json"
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
	// And holds further rules, and requires a Rerank. In JSON, all rules then form one list.
	And []Diversity `json:"-"`
}

// diversityRule is a Diversity without its methods.
type diversityRule Diversity

func (d Diversity) appendRules(rules []diversityRule) []diversityRule {
	rules = append(rules, diversityRule(d))
	for _, further := range d.And {
		rules = further.appendRules(rules)
	}
	return rules
}

// MarshalJSON writes one rule as an object, and several as a list.
func (d Diversity) MarshalJSON() ([]byte, error) {
	if len(d.And) == 0 {
		return json.Marshal(diversityRule(d))
	}
	return json.Marshal(d.appendRules(nil))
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
	*d = rules[0]
	d.And = append(d.And, rules[1:]...)
	return nil
}
