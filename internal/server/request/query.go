package request

import (
	"bytes"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/rerank"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// Query is a validated body of POST /v1/query.
type Query struct {
	Plan           query.Plan // Plan.Profile.Previous is kept, for nodes that have not indexed the new profile.
	Limit          int        // Of the read. With a rerank it is the number of candidates.
	Deadline       time.Duration
	ExcludeStale   bool
	Viewer         storageapi.ViewerLookup // ID is empty if the query has no viewer.
	ViewerRequired bool
	Explain        bool
	HasCursor      bool
	// UsesDefaultProfile is set if the query names no rank profile.
	UsesDefaultProfile bool
	// RetentionChangedAt is that of the retention whose cutoff the caller has added to Plan, or 0.
	RetentionChangedAt int64
	Rerank             rerank.Request
	ExploredPositions  []int // Ascending.
	// TargetID is the "to_id" of a similarity, or empty. The caller reads that item, and sets the target and the staleness of its replica.
	TargetID       []byte
	IsTargetStale  bool
	IsTargetRemote bool
	TargetLag      time.Duration

	Count        bool
	ExcludedIDs  query.KeyList // Plan.ExcludedIDs without those of the cursor.
	DiagnosedIDs [][]byte      // Plan.IDs in the order of the request, if Plan.Diagnosis is set.
	filterEnds   []int         // For each filter of the request, the index in Plan.Filters that follows its conditions.
}

// HasPageSteps reports whether the query has a rerank, explored positions or a count.
func (q *Query) HasPageSteps() bool {
	return q.Rerank.Program != nil || len(q.ExploredPositions) > 0 || q.Count
}

// QueryParser parses queries and reuses its memory. The zero value is ready to use.
type QueryParser struct {
	// Clock is required only for a collection with a decayed counter, and for an expression with age_seconds.
	Clock interface{ GetClusterTime() time.Time }
	reader
	query            Query
	collection       *schema.Collection
	viewerCollection *schema.Collection // Nil if the query has no viewer.
	hasher           shard.Hasher
	listValueCount   int
	filterCount      int // Of the list that is being read, with nested ones.
	sourceTextBytes  int
	keys             []uint64      // The list that is being read.
	returnedKeys     query.KeyList // The content of the cursor, in the order of its pages.
	keyLists         []byte        // Backs every query.KeyList of the plan.
	weightEntries    []weights.Entry[float64]
	target           []byte // Backs the target of the plan's similarity.
	catalog          *schema.Catalog
}

// Parse validates body. The result aliases body and is valid until the next call.
func (p *QueryParser) Parse(body []byte, catalog *schema.Catalog, shardCount int) (*Query, *api.Error) {
	p.hasher = shard.Hasher{Secret: catalog.Secret, ShardCount: shardCount}
	p.catalog = catalog
	var collection, includeDeleted, profile, limit, deadline, viewer, sources, filters, exclude, text, ids, stale, fields, pageAfter, cursor, explain jsontree.Value
	var textMatch, boostMode, diversity, reranking, explore, similarity, count jsontree.Value
	if !p.parseBody(body) || !p.bindObject(p.root,
		required("collection", &collection), optional("rank_profile", &profile), optional("limit", &limit), optional("include_deleted", &includeDeleted),
		optional("deadline_ms", &deadline), optional("viewer", &viewer), optional("sources", &sources),
		optional("filters", &filters), optional("exclude", &exclude), optional("text", &text), optional("text_match", &textMatch), optional("ids", &ids),
		optional("boost_mode", &boostMode), optional("diversity", &diversity), optional("rerank", &reranking), optional("explore", &explore), optional("similarity", &similarity),
		optional("stale", &stale), optional("fields", &fields), optional("page_after", &pageAfter), optional("cursor", &cursor), optional("explain", &explain), optional("count", &count)) {
		return nil, p.err
	}
	p.collection = p.readCollection(collection, catalog)
	if p.err != nil {
		return nil, p.err
	}
	p.resetQuery()
	p.setDecayTime()
	p.requireOpFormat4(reranking, catalog)
	p.requireOpFormat4(explore, catalog)
	p.query.Plan.Projection.IsSet = reranking.IsPresent()
	if limit.IsPresent() {
		p.query.Limit = int(p.readInteger(limit, 1, api.MaxLimit))
	}
	if deadline.IsPresent() {
		p.query.Deadline = time.Duration(p.readInteger(deadline, 1, api.MaxDeadline.Milliseconds())) * time.Millisecond
	}
	if text.IsPresent() {
		p.query.Plan.Text = p.readString(text, api.MaxQueryTextBytes)
	}
	p.readTextMatch(textMatch)
	p.query.Explain, p.query.Plan.IncludesDeleted = p.readFlag(explain), p.readFlag(includeDeleted)
	p.readProfile(profile)
	p.readStale(stale)
	viewerRequired := p.readViewer(viewer, catalog)
	p.readSources(sources)
	p.readBoostMode(boostMode)
	p.readDiversity(diversity)
	p.readFilters(filters)
	p.readExplore(explore, ids)
	if viewerRequired.IsPresent() { // Overrides the default, which depends on the filters.
		p.query.ViewerRequired = p.readBoolean(viewerRequired)
	}
	p.readExclude(exclude)
	p.readIDs(ids)
	if !limit.IsPresent() {
		p.raiseLimitToIDs(ids)
	}
	if plan := &p.query.Plan; p.needsDiagnosis() {
		plan.Diagnosis = query.Diagnosis{IsSet: true, FilterCount: len(plan.Filters), MatchesNoSource: sources.IsPresent() && len(plan.Sources) == 0}
	} else if sources.IsPresent() && len(plan.Sources) == 0 {
		plan.HasIDs, plan.IDs = true, plan.IDs[:0] // Matches nothing, and needs no shard.
	}
	p.readFields(fields)
	p.readPageAfter(pageAfter)
	p.readSimilarity(similarity)
	p.readCount(count)
	p.readCursor(cursor)
	p.readRerank(reranking, pageAfter)
	if p.err != nil {
		return nil, p.err
	}
	return &p.query, nil
}

func (p *QueryParser) resetQuery() {
	plan := &p.query.Plan
	reranking, projection := resetRerank(&p.query)
	p.query = Query{
		Plan: query.Plan{
			Collection: p.collection.ID, ClearedVersion: p.collection.ClearedVersion, Sources: plan.Sources[:0], Filters: plan.Filters[:0],
			IDs: plan.IDs[:0], ExcludedLists: plan.ExcludedLists[:0], Fields: plan.Fields[:0],
			Caps: query.Caps{GroupHits: plan.Caps.GroupHits[:0]}, Projection: projection, Draw: query.Draw{Filters: plan.Draw.Filters[:0]},
		},
		Rerank: reranking, ExploredPositions: p.query.ExploredPositions[:0], filterEnds: p.query.filterEnds[:0],
		Limit:    api.DefaultLimit,
		Deadline: api.DefaultDeadline,
		Viewer:   storageapi.ViewerLookup{Fields: p.query.Viewer.Fields[:0]},
	}
	p.viewerCollection, p.listValueCount, p.sourceTextBytes, p.keyLists = nil, 0, 0, p.keyLists[:0]
}

// raiseLimitToIDs sets the default limit of a query with ids, which would otherwise drop hits without a sign.
func (p *QueryParser) raiseLimitToIDs(ids jsontree.Value) {
	idCount := len(p.query.Plan.IDs)
	if idCount > api.MaxLimit {
		p.failf(api.CodeLimitExceeded, ids, `has %d ids, and an answer has at most %d hits; split them, or pass "limit" to get the best`, idCount, api.MaxLimit)
	}
	p.query.Limit = max(p.query.Limit, idCount)
}

func (p *QueryParser) readProfile(value jsontree.Value) {
	profile := p.collection.FindDefaultProfile()
	p.query.UsesDefaultProfile = !value.IsPresent()
	if value.IsPresent() {
		profile = p.collection.FindProfile(string(p.readKeyword(value)))
	}
	switch {
	case profile != nil:
		p.query.Plan.Profile = *profile
	case value.IsPresent():
		p.rejectf(api.CodeUnknownRankProfile, value, "collection %q has the rank profiles %q", p.collection.Name, p.collection.ListProfileNames())
	case len(p.collection.Profiles) > 0:
		p.failf(api.CodeMissingKey, p.root, `lacks "rank_profile"; collection %q has no default_rank_profile among %q`,
			p.collection.Name, p.collection.ListProfileNames())
	}
}

func (p *QueryParser) readStale(value jsontree.Value) {
	if !value.IsPresent() {
		return
	}
	switch string(p.readKeyword(value)) {
	case "include":
	case "exclude":
		p.query.ExcludeStale = true
	default:
		p.rejectf(api.CodeInvalidValue, value, `expected "include" or "exclude"`)
	}
}

// readViewer returns the value of the viewer's "required" key.
func (p *QueryParser) readViewer(value jsontree.Value, catalog *schema.Catalog) (isRequired jsontree.Value) {
	var collection, id jsontree.Value
	if value.IsPresent() && p.bindObject(value, required("collection", &collection), required("id", &id), optional("required", &isRequired)) {
		p.viewerCollection = p.readCollection(collection, catalog)
		if p.err == nil {
			p.query.Viewer.Collection, p.query.Viewer.ID = p.viewerCollection.ID, p.readID(id)
			p.query.Plan.ViewerClearedVersion = p.viewerCollection.ClearedVersion
		}
	}
	return isRequired
}

// readViewerList returns the index, in the viewer lookup, of the set that value names.
func (p *QueryParser) readViewerList(value jsontree.Value) int {
	return p.readViewerField(value, schema.TypeSet)
}

func (p *QueryParser) readViewerField(value jsontree.Value, expectedType schema.Type) int {
	if p.viewerCollection == nil {
		p.rejectf(api.CodeMissingKey, value, `it requires the key "viewer" in the query`)
		return 0
	}
	field, fieldType := p.readField(value, p.viewerCollection)
	if fieldType != expectedType {
		p.rejectf(api.CodeInvalidValue, value, "expected a %s field, not a %s field", expectedType, fieldType)
	}
	lookup := &p.query.Viewer
	if !slices.Contains(lookup.Fields, field) {
		lookup.Fields = append(lookup.Fields, field)
	}
	return slices.Index(lookup.Fields, field)
}

func (p *QueryParser) readExclude(value jsontree.Value) {
	var ids, viewerFields jsontree.Value
	if !value.IsPresent() || !p.bindObject(value, optional("ids", &ids), optional("viewer_fields", &viewerFields)) {
		return
	}
	plan := &p.query.Plan
	plan.ExcludedIDs = p.readKeyList(ids, schema.TypeKeyword)
	if !p.hasElements(viewerFields, schema.MaxFields) {
		return
	}
	for _, name := range viewerFields.Elements {
		if list := p.readViewerList(name); !slices.Contains(plan.ExcludedLists, list) {
			plan.ExcludedLists = append(plan.ExcludedLists, list)
		}
	}
}

// hasListValues is hasElements for a list that counts toward api.MaxListValues.
func (p *QueryParser) hasListValues(list jsontree.Value) bool {
	if !p.hasElements(list, api.MaxListValues) {
		return false
	}
	return p.countListValues(list, list.Len())
}

// countListValues reports whether the query is valid so far.
func (p *QueryParser) countListValues(list jsontree.Value, valueCount int) bool {
	p.listValueCount += valueCount
	if p.listValueCount > api.MaxListValues {
		p.failf(api.CodeLimitExceeded, list, "brings the query's lists to %d values; the limit is %d", p.listValueCount, api.MaxListValues)
	}
	return p.err == nil
}

func (p *QueryParser) readIDs(list jsontree.Value) {
	plan := &p.query.Plan
	plan.HasIDs = p.hasListValues(list)
	if !plan.HasIDs {
		return
	}
	for _, id := range list.Elements {
		plan.IDs = append(plan.IDs, p.readID(id))
	}
	if p.needsDiagnosis() {
		p.query.DiagnosedIDs = slices.Clone(plan.IDs)
	}
	slices.SortFunc(plan.IDs, bytes.Compare)
	plan.IDs = slices.CompactFunc(plan.IDs, bytes.Equal)
}

func (p *QueryParser) readFields(list jsontree.Value) {
	plan := &p.query.Plan
	if !p.hasElements(list, schema.MaxFields) {
		for index := range p.collection.Fields {
			if fieldType := p.collection.Fields[index].Type; !fieldType.HasSetRecord() && fieldType != schema.TypeVector {
				plan.Fields = append(plan.Fields, schema.FieldID(index))
			}
		}
		return
	}
	for _, name := range list.Elements {
		field, fieldType := p.readField(name, p.collection)
		if fieldType.HasSetRecord() {
			p.rejectf(api.CodeInvalidValue, name, "a hit cannot include a %s field; read the entity instead", fieldType)
		}
		if !slices.Contains(plan.Fields, field) {
			plan.Fields = append(plan.Fields, field)
		}
	}
}

// readPageAfter ignores the other keys of a hit, so that a whole hit can be passed.
func (p *QueryParser) readPageAfter(value jsontree.Value) {
	var score, id, explored, ignored jsontree.Value
	if value.IsPresent() && p.bindObject(value, required("score", &score), required("id", &id), optional("shard", &ignored), optional("fields", &ignored), optional("deleted", &ignored), optional("source", &ignored), optional("explored", &explored)) {
		if p.readFlag(explored) {
			p.failf(api.CodeInvalidValue, value, `is an explored hit, which is outside the order of scores; pass the last hit without "explored"`)
		}
		p.query.Plan.PageAfter = &query.Cursor{Score: p.readNumber(score), ID: p.readID(id)}
	}
}
