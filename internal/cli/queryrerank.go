package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/spf13/pflag"
)

const defaultRerankCandidates = 200

// pageFlags are the flags of a query that order and space the hits of its page, and add explored ones.
type pageFlags struct {
	expression                            string
	candidates                            int
	parameters, valueCaps, gaps, explored []string
	positions                             []int
}

func (f *pageFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.valueCaps, "diversity", nil, "`FIELD=MAX_HITS`: the most hits that share a value of a keyword field; several need --rerank")
	flags.StringArrayVar(&f.gaps, "min-gap", nil, "`FIELD=HITS`: the fewest hits between two that share a value of a keyword field; needs --rerank")
	flags.StringVar(&f.expression, "rerank", "", "`expression` that orders the best candidates, such as 'score + 2 * log2(1 + likes)'")
	flags.IntVar(&f.candidates, "candidates", 0, "`number` of candidates for --rerank (default 200, or the limit if that is more)")
	flags.StringArrayVar(&f.parameters, "parameter", nil, "`NAME=NUMBER` that the expression of --rerank reads")
	flags.IntSliceVar(&f.positions, "explore", nil, "`positions`, counted from 0, to fill with random items")
	flags.StringArrayVar(&f.explored, "explore-filter", nil, "`condition` of the items for --explore, as for --filter")
}

func (f *pageFlags) applyFlags(query *api.QueryRequest, getSchema schemaGetter) error {
	return cmp.Or(f.setDiversity(query), f.setRerank(query), f.setExplore(query, getSchema))
}

func (f *pageFlags) setDiversity(query *api.QueryRequest) error {
	var rules []api.Diversity
	for _, text := range f.valueCaps {
		field, maxHits, isValid := parseFieldCount(text)
		if !isValid {
			return fmt.Errorf("--diversity is %q; expected FIELD=MAX_HITS with a positive number, such as creator=2", text)
		}
		rules = append(rules, api.Diversity{Field: field, MaxHits: maxHits})
	}
	for _, text := range f.gaps {
		field, minGap, isValid := parseFieldCount(text)
		if !isValid {
			return fmt.Errorf("--min-gap is %q; expected FIELD=HITS with a positive number, such as creator=3", text)
		}
		rules = append(rules, api.Diversity{Field: field, MinGap: minGap})
	}
	if len(rules) > 0 {
		query.Diversity = api.JoinRules(rules...)
	}
	return nil
}

func parseFieldCount(text string) (field string, count int, isValid bool) {
	field, number, _ := strings.Cut(text, "=")
	count, err := strconv.Atoi(strings.TrimSpace(number))
	return strings.TrimSpace(field), count, err == nil && count > 0
}

func (f *pageFlags) setRerank(query *api.QueryRequest) error {
	if f.expression != "" {
		query.Rerank = cmp.Or(query.Rerank, &api.Rerank{Candidates: max(defaultRerankCandidates, query.Limit)})
		query.Rerank.Expression = f.expression
	}
	if query.Rerank == nil {
		if f.candidates != 0 || len(f.parameters) > 0 {
			return errors.New(`--candidates and --parameter need --rerank, or a --file with "rerank"`)
		}
		return nil
	}
	query.Rerank.Candidates = cmp.Or(f.candidates, query.Rerank.Candidates)
	for _, text := range f.parameters {
		name, number, _ := strings.Cut(text, "=")
		value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
			return fmt.Errorf("--parameter is %q; expected NAME=NUMBER with a finite number, such as w=2.5", text)
		}
		if query.Rerank.Parameters == nil {
			query.Rerank.Parameters = map[string]float64{}
		}
		query.Rerank.Parameters[strings.TrimSpace(name)] = value
	}
	return nil
}

func (f *pageFlags) setExplore(query *api.QueryRequest, getSchema schemaGetter) (err error) {
	if f.positions != nil {
		query.Explore = cmp.Or(query.Explore, &api.Explore{})
		query.Explore.Positions = f.positions
	}
	switch {
	case len(f.explored) == 0:
	case query.Explore == nil:
		err = errors.New(`--explore-filter needs --explore, or a --file with "explore"`)
	default:
		query.Explore.Filters, err = appendFilters(query.Explore.Filters, "--explore-filter", f.explored, getSchema)
	}
	return err
}
