package cli

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/feeddb/feeddb/internal/cli/importer"
	"github.com/spf13/cobra"
)

func init() { register(newQueryCommand) }

// queryFlags override and extend the query in file.
type queryFlags struct {
	pageFlags
	similarity                                 similarityFlags
	textMatch                                  textMatchFlags
	file, viewer, cursor                       string
	overrides                                  api.QueryRequest
	deadline                                   time.Duration
	sources, filters, anyFilters, excludedSets []string
}

func newQueryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "query [COLLECTION]",
		Short: "Run a feed or search query",
		Long: `Run a feed or search query. Flags override and extend the query in --file.
A degraded answer is printed with its missing and stale shards, and the exit code is 3.`,
		Example: `  feeddb query videos --text 'cat piano' --filter language=en,de --filter 'views>=1000'
  feeddb query videos --text 'funy cat pia' --prefix --typos --text-weight 100
  feeddb query videos --viewer users/u7 --source 'topics=cats^2.5' --source 'creator@follows^4' --source '*^-8' --exclude hidden,seen
  feeddb query videos --source 'cats:topics=cats^2/14' --source 'explore:*^0/6' --diversity creator=2 --cursor ''
  feeddb query videos --rerank 'score + w * likes / (views + 100)' --parameter w=2 --min-gap creator=3 --explore 4,14 --explore-filter 'views<500'
  feeddb query videos --similar-to-id v42 --similarity-weight 20
  feeddb query --file feed.json --json`,
		Args: cobra.MaximumNArgs(1),
	}
	connection, output, options, flags := addConnectionFlags(command), addAnswerFlags(command), &queryFlags{}, command.Flags()
	flags.StringVarP(&options.file, "file", "f", "", "JSON `file` with the body of POST /v1/query; - is standard input")
	flags.StringVar(&options.overrides.Text, "text", "", "`words` that every hit contains")
	flags.StringVar(&options.overrides.RankProfile, "rank-profile", "", "`name` of the rank profile (default the schema's default_rank_profile, or its only profile)")
	flags.IntVar(&options.overrides.Limit, "limit", 0, "most hits (default 20, or the number of ids if that is more)")
	flags.StringSliceVar(&options.overrides.Fields, "fields", nil, "`fields` to return (default all but sets, weights and vectors)")
	flags.StringVar(&options.overrides.Stale, "stale", "", "include or exclude stale shards (default include)")
	flags.BoolVar(&options.overrides.IncludeDeleted, "include-deleted", false, "also return deleted entities; needs the write token")
	flags.StringArrayVar(&options.overrides.IDs, "id", nil, "consider only this `id`; may be repeated")
	flags.BoolVar(&options.overrides.Count, "count", false, "also count the matches")
	flags.BoolVar(&options.overrides.Explain, "explain", false, "show the time and the candidates of each storage node, and why each --id is no hit")
	flags.DurationVar(&options.deadline, "deadline", 0, "time after which the router answers with what it has (default 50ms)")
	flags.StringVar(&options.cursor, "cursor", "", "scroll: '' for the first page, then the `cursor` that the previous page printed")
	flags.StringVar(&options.viewer, "viewer", "", "`COLLECTION/ID` of the viewer")
	flags.StringArrayVar(&options.sources, "source", nil, "`source` of candidates: "+sourceSyntax)
	flags.StringVar(&options.overrides.BoostMode, "boost-mode", "", "max or sum of the boosts of the matching sources (default max)")
	options.addFlags(flags)
	options.similarity.addFlags(flags)
	options.textMatch.addFlags(flags)
	flags.StringArrayVar(&options.filters, "filter", nil, "`condition`: FIELD=A,B, FIELD!=A,B, FIELD!@VIEWER_SET, FIELD? or FIELD!? for whether it has a value, or FIELD with >, >=, < or <= and a value")
	flags.StringArrayVar(&options.anyFilters, "filter-any", nil, "`conditions` as for --filter, separated by ||, of which one must hold")
	flags.StringSliceVar(&options.excludedSets, "exclude", nil, "the viewer's `sets` of ids to leave out")
	command.RunE = connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		query, err := options.buildQuery(command, arguments)
		if err != nil {
			return err
		}
		getSchema := sync.OnceValues(func() (*api.Schema, error) { return cluster.GetSchema(command.Context(), query.Collection) })
		if err := options.addConditions(&query, getSchema); err != nil {
			return err
		}
		answer, err := cluster.Query(command.Context(), query)
		if err != nil {
			return err
		}
		err = output.printResult(command, answer, func(printer *display.Printer) { printer.PrintAnswer(answer, query.Fields) })
		return cmp.Or(err, output.checkCoverage(answer.Coverage))
	})
	return command
}

func (f *queryFlags) buildQuery(command *cobra.Command, arguments []string) (query api.QueryRequest, err error) {
	if f.file != "" {
		value, err := readJSONFile(command, f.file)
		if err != nil {
			return query, err
		}
		if err := decodeQuery(value, &query); err != nil {
			return query, fmt.Errorf("%s: %w", describeInput(f.file), err)
		}
	}
	query.Collection = cmp.Or(append(arguments, query.Collection)...)
	if query.Collection == "" {
		return query, fmt.Errorf("no collection is named; expected COLLECTION or --file (see '%s --help')", command.CommandPath())
	}
	if command.Flags().Changed("limit") && f.overrides.Limit == 0 {
		return query, fmt.Errorf("--limit is 0; expected 1 to %d", api.MaxLimit)
	}
	query.Text = cmp.Or(f.overrides.Text, query.Text)
	query.RankProfile = cmp.Or(f.overrides.RankProfile, query.RankProfile)
	query.Limit = cmp.Or(f.overrides.Limit, query.Limit)
	query.Stale = cmp.Or(f.overrides.Stale, query.Stale)
	query.BoostMode = cmp.Or(f.overrides.BoostMode, query.BoostMode)
	query.IncludeDeleted = f.overrides.IncludeDeleted || query.IncludeDeleted
	query.IDs, query.Count = append(query.IDs, f.overrides.IDs...), f.overrides.Count || query.Count
	query.Explain = f.overrides.Explain || query.Explain
	query.DeadlineMS = cmp.Or(int((f.deadline + time.Millisecond - 1).Milliseconds()), query.DeadlineMS)
	if f.overrides.Fields != nil {
		query.Fields = f.overrides.Fields
	}
	if command.Flags().Changed("cursor") {
		query.Cursor = &f.cursor
	}
	if f.viewer != "" {
		collection, id, hasID := strings.Cut(f.viewer, "/")
		if !hasID {
			return query, fmt.Errorf("--viewer is %q; expected COLLECTION/ID, such as users/u7", f.viewer)
		}
		query.Viewer = cmp.Or(query.Viewer, &api.Viewer{})
		query.Viewer.Collection, query.Viewer.ID = collection, id
	}
	if f.excludedSets != nil {
		query.Exclude = cmp.Or(query.Exclude, &api.Exclude{})
		query.Exclude.ViewerFields = append(query.Exclude.ViewerFields, f.excludedSets...)
	}
	err = f.textMatch.applyFlags(&query)
	return query, err
}

type schemaGetter func() (*api.Schema, error)

func (f *queryFlags) addConditions(query *api.QueryRequest, getSchema schemaGetter) (err error) {
	for _, text := range f.sources {
		source, err := parseSource(text, getSchema)
		if err != nil {
			return fmt.Errorf("--source is %q: %w", text, err)
		}
		query.Sources = append(query.Sources, source)
	}
	for _, text := range f.anyFilters {
		alternatives, err := appendFilters(nil, "a part of --filter-any", alternativeSeparator.Split(text, -1), getSchema)
		if err != nil {
			return err
		}
		query.Filters = append(query.Filters, api.Filter{Any: alternatives})
	}
	query.Filters, err = appendFilters(query.Filters, "--filter", f.filters, getSchema)
	return cmp.Or(err, f.applyFlags(query, getSchema), f.similarity.applyFlags(query, getSchema))
}

func appendFilters(filters []api.Filter, flagName string, texts []string, getSchema schemaGetter) ([]api.Filter, error) {
	for _, text := range texts {
		filter, err := parseFilter(text, getSchema)
		if err != nil {
			return nil, fmt.Errorf("%s is %q: %w", flagName, text, err)
		}
		filters = append(filters, filter)
	}
	return filters, nil
}

const sourceSyntax = "optionally NAME:, then FIELD=A,B or FIELD@VIEWER_SET or FIELD~WORDS or FIELD%VIEWER_WEIGHTS or FIELD%KEY=NUMBER,... or *, then optionally ^BOOST or ^BOOST/MAX_HITS"

var (
	sourcePattern        = regexp.MustCompile(`^(?:([^=@~:]+):\s*)?(?:\*|([^=@~:%]+?)\s*(==?|@|~|%)\s*(.+?))(?:\s*\^\s*([+-]?[\d.][\d.,]*(?:[eE][+-]?\d+)?)(?:\s*/\s*(-?\d+))?\s*)?$`)
	existsPattern        = regexp.MustCompile(`^([^=!<>?]+?)\s*(!?)\?\s*$`)
	alternativeSeparator = regexp.MustCompile(`\s*\|\|\s*`)
	filterPattern        = regexp.MustCompile(`^([^=!<>]+?)\s*(==?|!==?|!@|>=|<=|>|<)\s*(.+)$`)
)

func parseSource(text string, getSchema schemaGetter) (source api.Source, err error) {
	match := sourcePattern.FindStringSubmatch(text)
	if match == nil {
		return source, errors.New("expected " + sourceSyntax)
	}
	source.Name, source.Field = match[1], match[2]
	source.Boost, err = strconv.ParseFloat(cmp.Or(match[5], "0"), 64)
	if err == nil && match[6] != "" {
		source.MaxHits = new(int)
		*source.MaxHits, err = strconv.Atoi(match[6])
	}
	if err != nil {
		return source, err
	}
	switch operator, operand := match[3], match[4]; operator {
	case "@":
		source.InViewer = operand
	case "%":
		err = setSourceWeights(&source, operand)
	case "~":
		source.Text = operand
	case "=", "==":
		source.In, err = parseOperands(source.Field, splitList(operand), getSchema)
	}
	return source, err
}

func parseFilter(text string, getSchema schemaGetter) (filter api.Filter, err error) {
	if match := existsPattern.FindStringSubmatch(text); match != nil {
		return api.Filter{Field: match[1], Exists: new(match[2] == "")}, nil
	}
	match := filterPattern.FindStringSubmatch(text)
	if match == nil {
		return filter, errors.New("expected a field, one of =, !=, !@, >, >=, < and <=, and a value; or a field and ? or !?")
	}
	filter.Field = match[1]
	switch operator, operand := match[2], match[3]; operator {
	case "!@":
		filter.NotInViewer = operand
	case "=", "==":
		filter.In, err = parseOperands(filter.Field, splitList(operand), getSchema)
	case "!=", "!==":
		filter.NotIn, err = parseOperands(filter.Field, splitList(operand), getSchema)
	default:
		values, err := parseOperands(filter.Field, []string{operand}, getSchema)
		if err != nil {
			return filter, err
		}
		bounds := map[string]*any{">": &filter.GT, ">=": &filter.GTE, "<": &filter.LT, "<=": &filter.LTE}
		*bounds[operator] = values[0]
	}
	return filter, err
}

// parseOperands gives each operand the JSON type of the named field.
func parseOperands(fieldName string, operands []string, getSchema schemaGetter) ([]any, error) {
	definition, err := getSchema()
	if err != nil {
		return nil, err
	}
	values := api.Values(operands...)
	field := definition.Fields[fieldName]
	if field.HalfLife != "" {
		field = api.Field{Type: "number"}
	}
	switch field.Type {
	case "counter", "number", "boolean", "timestamp":
		for index, operand := range operands {
			hasLeadingZero := index > 0 && len(operand) > 2 && operand[0] == '0'
			if hasLeadingZero && !strings.Contains(operand[:3], ".") && field.Type != "timestamp" {
				return nil, fmt.Errorf("a comma separates values, but %q looks like part of a number; write it without a comma", operand)
			}
			values[index], err = (importer.Format{}).ParseValue(field, operand)
			if err != nil {
				return nil, err
			}
		}
	}
	return values, nil
}
