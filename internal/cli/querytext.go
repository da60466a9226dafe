package cli

import (
	"cmp"
	"errors"

	"github.com/feeddb/feeddb/api"
	"github.com/spf13/pflag"
)

// textMatchFlags override the keys of a query's text_match.
type textMatchFlags struct {
	values api.TextMatch
	flags  *pflag.FlagSet
}

func (f *textMatchFlags) addFlags(flags *pflag.FlagSet) {
	f.flags = flags
	flags.BoolVar(&f.values.Prefix, "prefix", false, "let the last word of --text match the words that start with it, in fuzzy fields")
	flags.BoolVar(&f.values.Typos, "typos", false, "let the words of --text match with typos, in fuzzy fields")
	flags.IntVar(&f.values.MinWords, "min-words", 0, "`number` of the words of --text that must match (default all)")
	flags.Float64Var(&f.values.Weight, "text-weight", 0, "add this `weight` times the quality of the match, from 0 to 1, to each score")
}

func (f *textMatchFlags) applyFlags(query *api.QueryRequest) error {
	if f.flags.Changed("min-words") && f.values.MinWords == 0 {
		return errors.New("--min-words is 0; expected at least 1")
	}
	match := *cmp.Or(query.TextMatch, &api.TextMatch{})
	match.MinWords = cmp.Or(f.values.MinWords, match.MinWords)
	if f.flags.Changed("prefix") {
		match.Prefix = f.values.Prefix
	}
	if f.flags.Changed("typos") {
		match.Typos = f.values.Typos
	}
	if f.flags.Changed("text-weight") {
		match.Weight = f.values.Weight
	}
	if query.TextMatch = nil; match != (api.TextMatch{}) {
		query.TextMatch = &match
	}
	return nil
}
