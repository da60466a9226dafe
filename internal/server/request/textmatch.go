package request

import (
	"bytes"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/query"
)

// readTextMatch follows the reading of the text. A search box sends the same text_match while its text is still empty, so that is valid.
func (p *QueryParser) readTextMatch(value jsontree.Value) {
	var prefix, typos, minWords, weight jsontree.Value
	if !value.IsPresent() || !p.bindObject(value, optional("prefix", &prefix), optional("typos", &typos), optional("min_words", &minWords), optional("weight", &weight)) {
		return
	}
	p.requireOpFormat4(value, p.catalog)
	match := query.TextMatch{Prefix: p.readFuzzyFlag(prefix), Typos: p.readFuzzyFlag(typos)}
	if match.Prefix || match.Typos {
		match.FuzzyFields = p.collection.FuzzyFields
	}
	if minWords.IsPresent() {
		match.MinWords = int(p.readInteger(minWords, 1, api.MaxQueryTextBytes))
	}
	if weight.IsPresent() {
		match.Weight = p.readNumber(weight)
	}
	if match.Weight < 0 || match.Weight > api.MaxBoost {
		p.rejectf(api.CodeInvalidValue, weight, "expected a number from 0 to %g", api.MaxBoost)
	}
	if len(bytes.TrimSpace(p.query.Plan.Text)) > 0 {
		p.query.Plan.TextMatch = match
	}
}

func (p *QueryParser) readFuzzyFlag(value jsontree.Value) bool {
	isSet := p.readFlag(value)
	if isSet && len(p.collection.FuzzyFields) == 0 {
		p.rejectf(api.CodeInvalidValue, value, `it requires a text field with "fuzzy": true, and the schema of collection %q has none`, p.collection.Name)
	}
	return isSet
}
