package api

// QueryRequest is the body of POST /v1/query. Only Collection is required.
// In every list of a query, nil means "not given", and an empty list matches nothing.
type QueryRequest struct {
	Collection  string  `json:"collection"`
	RankProfile string  `json:"rank_profile,omitzero"`
	Limit       int     `json:"limit,omitzero"`
	DeadlineMS  int     `json:"deadline_ms,omitzero"`
	Viewer      *Viewer `json:"viewer,omitzero"`
	// A candidate matches at least one of Sources, all of Filters, every word of Text,
	// one of IDs, and nothing in Exclude.
	Sources   []Source   `json:"sources,omitzero"`
	Filters   []Filter   `json:"filters,omitzero"`
	Text      string     `json:"text,omitzero"`
	TextMatch *TextMatch `json:"text_match,omitzero"`
	IDs       []string   `json:"ids,omitzero"`
	Exclude   *Exclude   `json:"exclude,omitzero"`
	PageAfter *PageAfter `json:"page_after,omitzero"`
	// BoostMode is BoostModeMax (the default) or BoostModeSum.
	BoostMode  string      `json:"boost_mode,omitzero"`
	Diversity  *Diversity  `json:"diversity,omitzero"`
	Rerank     *Rerank     `json:"rerank,omitzero"`
	Explore    *Explore    `json:"explore,omitzero"`
	Similarity *Similarity `json:"similarity,omitzero"`
	// Cursor is "" for the first page of a scroll, and then the NextCursor of the previous page.
	Cursor *string `json:"cursor,omitzero"`
	// Stale is StaleInclude (the default) or StaleExclude.
	Stale string `json:"stale,omitzero"`
	// Fields names the fields of each hit. The default is every field but sets, weights and vectors.
	Fields []string `json:"fields,omitzero"`
	// IncludeDeleted also returns deleted entities, each with Hit.Deleted. It needs the write token.
	IncludeDeleted bool `json:"include_deleted,omitzero"`
	// Count asks for QueryResponse.Count.
	Count bool `json:"count,omitzero"`
	// Explain asks for QueryResponse.Explain and, with IDs, for QueryResponse.Omitted.
	Explain bool `json:"explain,omitzero"`
}

// The values of QueryRequest.Stale.
const (
	StaleInclude = "include" // Stale shards contribute hits and are listed as stale.
	StaleExclude = "exclude" // Stale shards contribute nothing and are listed as missing.
)

// The values of QueryRequest.BoostMode.
const (
	BoostModeMax = "max" // A hit's score includes the highest Boost among the sources that it matches.
	BoostModeSum = "sum" // It includes the sum of those boosts.
)

// Viewer names the entity whose fields InViewer, NotInViewer, WeightedByViewer, ToViewer and ViewerFields refer to.
type Viewer struct {
	Collection string `json:"collection"`
	ID         string `json:"id"`
	// Required makes the query fail if the viewer's shard is missing.
	// The default is true if a filter has NotInViewer, and false otherwise.
	Required *bool `json:"required,omitzero"`
}

// Source selects candidates. One without Field matches everything.
// A hit belongs to its matching source with the highest Boost, or to the first of equals.
type Source struct {
	Field    string  `json:"field,omitzero"`
	In       []any   `json:"in,omitzero"`
	InViewer string  `json:"in_viewer,omitzero"`
	Boost    float64 `json:"boost,omitzero"`
	// Text matches if every word occurs in the text field Field.
	Text string `json:"text,omitzero"`
	// WeightedByViewer names a weights field of the viewer, and WeightedBy gives the weights instead. The source uses the MaxSourceWeights
	// of largest magnitude. An item with one of those keys gains Boost * clamp(sum of its keys' weights / largest magnitude, -1, 1).
	WeightedByViewer string             `json:"weighted_by_viewer,omitzero"`
	WeightedBy       map[string]float64 `json:"weighted_by,omitzero"`
	// Name is returned as the Source of each hit that belongs to the source.
	Name string `json:"name,omitzero"`
	// At most MaxHits hits of a page belong to the source, unless it is nil.
	MaxHits *int `json:"max_hits,omitzero"`
}

// Filter restricts candidates by one field, or has only Any. An absent value passes only NotIn, NotInViewer and an Exists of false.
// A bound is a number, a time.Time or an RFC 3339 string.
type Filter struct {
	Field       string `json:"field,omitzero"`
	In          []any  `json:"in,omitzero"`
	NotIn       []any  `json:"not_in,omitzero"`
	InViewer    string `json:"in_viewer,omitzero"`
	NotInViewer string `json:"not_in_viewer,omitzero"`
	GT          any    `json:"gt,omitzero"`
	GTE         any    `json:"gte,omitzero"`
	LT          any    `json:"lt,omitzero"`
	LTE         any    `json:"lte,omitzero"`
	// Exists tests whether a register has a value that is not an empty list.
	Exists *bool `json:"exists,omitzero"`
	// Any passes if one of its filters does.
	Any []Filter `json:"any,omitzero"`
}

// Values converts values to the type of In and NotIn. The result is never nil.
func Values[T any](values ...T) []any {
	converted := make([]any, len(values))
	for index, value := range values {
		converted[index] = value
	}
	return converted
}

// Exclude removes the given ids, and the ids in the given sets of the viewer.
type Exclude struct {
	IDs          []string `json:"ids,omitzero"`
	ViewerFields []string `json:"viewer_fields,omitzero"`
}

// PageAfter restricts a query to the hits that rank after the given one.
type PageAfter struct {
	Score float64 `json:"score"`
	ID    string  `json:"id"`
}
