package request

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	videosSchema = `{"fields": {"creator": {"type": "keyword"}, "topics": {"type": "keywords"}, "language": {"type": "keyword"},
		"caption": {"type": "text"}, "created_at": {"type": "timestamp"}, "expires_at": {"type": "timestamp"}, "views": {"type": "counter"},
		"likes": {"type": "counter"}, "quality": {"type": "number"}, "public": {"type": "boolean"}, "extra": {"type": "json"}, "tags": {"type": "set"}},
		"rank_profiles": {"hot": {"weights": {"views": 1}, "time_field": "created_at", "half_life": "24h"}}}`
	usersSchema = `{"fields": {"follows": {"type": "set"}, "seen": {"type": "set", "ttl": "1h"}, "age": {"type": "number"}},
		"rank_profiles": {"first": {}, "second": {}}}`
	feedQuery = `{"collection":"videos","rank_profile":"hot","limit":50,"deadline_ms":50,"viewer":{"collection":"users","id":"u7"},` +
		`"sources":[{"field":"topics","in":["t0","t1","t2","t3","t4","t5","t6","t7","t8","t9"],"boost":2.5},` +
		`{"field":"creator","in_viewer":"follows","boost":4},{"boost":-8}],"filters":[{"field":"language","in":["en"]}],` +
		`"exclude":{"viewer_fields":["seen"]},"fields":["creator","views","likes"]}`
)

func newRules(t testing.TB) WriteRules {
	catalog := &schema.Catalog{OpFormat: schema.LatestOpFormat}
	for _, collection := range [][2]string{{"videos", videosSchema}, {"users", usersSchema}} {
		definition, invalid := ParseSchema([]byte(collection[1]))
		if invalid != nil {
			t.Fatal(invalid)
		}
		var err error
		catalog, err = catalog.Evolve(collection[0], definition, nil)
		if err != nil {
			t.Fatal(err)
		}
	}
	return WriteRules{Catalog: catalog, Now: time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), RetryWindow: 24 * time.Hour}
}

func parseVideosQuery(t *testing.T, members string) (*Query, *api.Error) {
	return new(QueryParser).Parse([]byte(`{`+members+`,"collection":"videos"}`), newRules(t).Catalog, 256)
}

func parseVideoOp(t *testing.T, members string) (*Batch, *api.Error) {
	batch, _, err := new(WriteParser).Parse([]byte(`{"ops":[{`+members+`,"collection":"videos","id":"v1"}]}`), newRules(t))
	return batch, err
}

type errorCase struct {
	input        string
	expectedCode api.Code
	expectedText string
}

func (c errorCase) check(t *testing.T, err *api.Error) {
	t.Helper()
	if err == nil || err.Code != c.expectedCode || !strings.Contains(err.Message, c.expectedText) || len(err.Message) > 600 {
		t.Errorf("input %.100s: error = %v, expected %s with %q", c.input, err, c.expectedCode, c.expectedText)
	}
}

func repeatElements(element string, count int) string {
	return "[" + strings.Repeat(element+",", count-1) + element + "]"
}

func TestMalformedBodies(t *testing.T) {
	for _, testCase := range []errorCase{
		{``, api.CodeInvalidJSON, "empty"},
		{`{"collection":"videos"`, api.CodeInvalidJSON, "unexpected EOF"},
		{`{"collection":"videos"} x`, api.CodeInvalidJSON, `"x"`},
		{`{"collection":"videos","limit":1,"limit":2}`, api.CodeInvalidJSON, "/limit"},
		{`{"collection":"videos","text":"` + "\xff" + `"}`, api.CodeInvalidJSON, "UTF-8"},
		{`{"collection":"videos","limit":NaN}`, api.CodeInvalidJSON, "/limit"},
		{strings.Repeat("[", 1<<20), api.CodeLimitExceeded, "nesting depth"},
		{`[]`, api.CodeInvalidValue, "the body is []"},
		{`null`, api.CodeInvalidValue, "the body is null"},
		{`{}`, api.CodeMissingKey, `"collection"`},
		{`{"collection":"clips"}`, api.CodeUnknownCollection, `collection is "clips"`},
		{`{"collection":"users"}`, api.CodeMissingKey, "rank_profile"},
	} {
		_, err := new(QueryParser).Parse([]byte(testCase.input), newRules(t).Catalog, 256)
		testCase.check(t, err)
	}
}

func TestInvalidQueries(t *testing.T) {
	const viewer = `"viewer":{"collection":"users","id":"u"},`
	halfList := repeatElements(`"a"`, api.MaxListValues/2+1)
	for _, testCase := range []errorCase{
		{`"limt":1`, api.CodeUnknownField, "limt is an unknown key"},
		{`"limit":0`, api.CodeInvalidValue, "limit is 0"},
		{`"limit":1001`, api.CodeInvalidValue, "limit is 1001"},
		{`"limit":1.5`, api.CodeInvalidValue, "limit is 1.5"},
		{`"limit":"5"`, api.CodeInvalidValue, `limit is "5"`},
		{`"deadline_ms":60001`, api.CodeInvalidValue, "deadline_ms is 60001"},
		{`"stale":"never"`, api.CodeInvalidValue, `stale is "never"`},
		{`"rank_profile":"cold"`, api.CodeUnknownRankProfile, `"cold"`},
		{`"fields":["views","vews"]`, api.CodeUnknownField, `fields[1] names the field "vews"`},
		{`"fields":["tags"]`, api.CodeInvalidValue, "set field"},
		{`"sources":[{"in":["a"]}]`, api.CodeMissingKey, "sources[0] lacks"},
		{`"sources":[{"field":"creator"}]`, api.CodeInvalidValue, "exactly one"},
		{`"sources":[{"boost":1e999}]`, api.CodeInvalidValue, "sources[0].boost is 1e999"},
		{`"sources":[{"field":"creator","in_viewer":"follows"}]`, api.CodeMissingKey, `"viewer"`},
		{viewer + `"exclude":{"viewer_fields":["age"]}`, api.CodeInvalidValue, `exclude.viewer_fields[0] is "age"`},
		{viewer + `"filters":[{"field":"views","not_in_viewer":"seen"}]`, api.CodeInvalidValue, "not a counter field"},
		{`"viewer":{"collection":"users","id":""}`, api.CodeInvalidValue, "viewer.id"},
		{`"filters":[{"field":"views"}]`, api.CodeMissingKey, "filters[0]"},
		{`"filters":[{"field":"creator","gt":"a"}]`, api.CodeInvalidValue, "not a keyword field"},
		{`"filters":[{"field":"caption","in":["a"]}]`, api.CodeInvalidValue, "text field"},
		{`"filters":[{"field":"creator","in":["a",7]}]`, api.CodeInvalidValue, "filters[0].in[1] is 7"},
		{`"filters":[{"field":"created_at","gte":"yesterday"}]`, api.CodeInvalidValue, "RFC 3339"},
		{`"page_after":{"id":"v1"}`, api.CodeMissingKey, `"score"`},
		{`"ids":` + halfList + `,"exclude":{"ids":` + halfList + `}`, api.CodeLimitExceeded, "50002 values"},
	} {
		_, err := parseVideosQuery(t, testCase.input)
		testCase.check(t, err)
	}
}

func TestQueryDefaultsAfterReuse(t *testing.T) {
	var parser QueryParser
	catalog := newRules(t).Catalog
	if _, err := parser.Parse([]byte(feedQuery), catalog, 256); err != nil {
		t.Fatal(err)
	}
	parsed, err := parser.Parse([]byte("\ufeff"+`{"collection":"videos","ids":null}`), catalog, 256)
	if err != nil {
		t.Fatal(err)
	}
	plan := &parsed.Plan
	if parsed.Limit != 20 || parsed.Deadline != 50*time.Millisecond || parsed.ExcludeStale || parsed.Viewer.ID != nil ||
		plan.Profile.Name != "hot" || len(plan.Fields) != 11 || plan.HasIDs || len(plan.Sources)+len(plan.Filters)+len(plan.ExcludedLists) != 0 {
		t.Errorf("query = %+v, expected the defaults", parsed)
	}
}

func TestViewerRequiredDefault(t *testing.T) {
	const blocked = `,"filters":[{"field":"creator","not_in_viewer":"follows"}]`
	for suffix, expected := range map[string]bool{`}`: false, `,"required":true}`: true, `}` + blocked: true, `,"required":false}` + blocked: false} {
		if parsed, err := parseVideosQuery(t, `"viewer":{"collection":"users","id":"u"`+suffix); err != nil || parsed.ViewerRequired != expected {
			t.Errorf("%s: query = %+v, error = %v, expected ViewerRequired = %t", suffix, parsed, err, expected)
		}
	}
}

func TestCounterBounds(t *testing.T) {
	values := []int64{math.MinInt64, -3, -2, 0, 2, 3, math.MaxInt64}
	for bounds, expected := range map[string][]int64{
		`"gt":2`: values[5:], `"gte":2`: values[4:], `"lt":-2`: values[:2], `"lte":-2`: values[:3], `"gt":2.0`: values[5:],
		`"gte":2.5`: values[5:], `"gt":-2.5`: values[2:], `"lt":2.5`: values[:5], `"lte":-2.5`: values[:2],
		`"gt":-3,"lte":2`: values[2:5], `"gt":2,"lt":3`: nil, `"lt":1e30,"gt":-1e30`: values, `"gte":1e30`: nil,
		`"gt":9223372036854775807`: nil, `"lt":-9223372036854775808`: nil, `"gte":9223372036854775807`: values[6:],
	} {
		parsed, err := parseVideosQuery(t, `"filters":[{"field":"views",`+bounds+`}]`)
		if err != nil {
			t.Fatal(err)
		}
		filter := parsed.Plan.Filters[0]
		matching := slices.DeleteFunc(slices.Clone(values), func(value int64) bool {
			key := query.IntegerKey(value)
			return filter.Operator != query.OperatorRange || key < filter.Minimum || key > filter.Maximum
		})
		if !slices.Equal(matching, expected) {
			t.Errorf("%s matches %v, expected %v", bounds, matching, expected)
		}
	}
}

func TestInvalidOps(t *testing.T) {
	now := newRules(t).Now
	increment := func(age time.Duration) string {
		return fmt.Sprintf(`"increment":{"views":1},"op_id":%q`, generateOpID(now.Add(-age)))
	}
	for _, testCase := range []errorCase{
		{`"delete":false`, api.CodeMissingKey, "an op requires"},
		{`"sett":{}`, api.CodeUnknownField, "ops[0].sett"},
		{`"set":{"titel":"a"}`, api.CodeUnknownField, "ops[0].set.titel"},
		{`"add":{"views":["a"]}`, api.CodeInvalidValue, `"set", "initial" or "increment"`},
		{`"set":{"views":1},"initial":{"views":2}`, api.CodeInvalidValue, `both set.views and initial.views`},
		{`"set":{"views":1.5}`, api.CodeInvalidValue, `set.views`},
		{`"set":{"topics":"cats"}`, api.CodeInvalidValue, `ops[0].set.topics is "cats"`},
		{`"set":{"public":1}`, api.CodeInvalidValue, "true or false"},
		{`"set":{"creator":"` + strings.Repeat("é", 513) + `"}`, api.CodeLimitExceeded, "1026 bytes"},
		{`"set":{"created_at":"2027-01-09T00:00:01Z"}`, api.CodeInvalidValue, "24 hours ahead"},
		{`"initial":{"views":9223372036854775808}`, api.CodeInvalidValue, "9223372036854775808"},
		{`"add":{"tags":["a","b"]},"remove":{"tags":["b"]}`, api.CodeInvalidValue, `"b" in both add.tags and remove.tags`},
		{`"add":{"tags":null}`, api.CodeInvalidValue, "array of strings"},
		{`"delete":true,"restore":true`, api.CodeInvalidValue, "no other change"},
		{`"purge":true,"set":{"creator":"a"}`, api.CodeInvalidValue, "no other change"},
		{`"delete":true,"op_id":"8c0e1f3a-52d7-4b9e-a1c6-7d2f90b3e415"`, api.CodeOpIDInvalid, "UUIDv7"},
		{increment(24*time.Hour + time.Second), api.CodeOpIDExpired, "2027-01-06T23:59:59Z"},
		{increment(-11 * time.Minute), api.CodeOpIDInFuture, "2027-01-08T00:11:00Z"},
	} {
		_, err := parseVideoOp(t, testCase.input)
		testCase.check(t, err)
	}
}

func TestInvalidBatches(t *testing.T) {
	const valid = `{"collection":"videos","id":"v1","delete":true}`
	for _, testCase := range []errorCase{
		{`{"ops":` + repeatElements(valid, api.MaxBatchOps+1) + `}`, api.CodeLimitExceeded, "ops has 10001 elements"},
		{`{"ops":[],"after":"later"}`, api.CodeInvalidToken, `after is "later"`},
		{`{"ops":[{"collection":"videos","delete":true,"id":"` + strings.Repeat("a", 257) + `"}]}`, api.CodeLimitExceeded, "257 bytes"},
	} {
		_, _, err := new(WriteParser).Parse([]byte(testCase.input), newRules(t))
		testCase.check(t, err)
	}
	batch, invalidOps, _ := new(WriteParser).Parse([]byte(`{"ops":[7,`+valid+`,{"id":"v1"}]}`), newRules(t))
	if batch != nil || len(invalidOps) != 2 || invalidOps[0].Index != 0 || invalidOps[1].Index != 2 {
		t.Errorf("batch = %v, invalid ops = %v, expected no batch and the indexes 0 and 2", batch, invalidOps)
	}
}

func TestOfferedOpIDIsAccepted(t *testing.T) {
	_, err := parseVideoOp(t, `"increment":{"views":1}`)
	errorCase{"no op_id", api.CodeOpIDRequired, "op_id"}.check(t, err)
	batch, err := parseVideoOp(t, `"increment":{"views":1},`+regexp.MustCompile(`"op_id": "\S+"`).FindString(err.Message))
	if err != nil || !batch.Ops[0].Commutes {
		t.Errorf("batch = %v, error = %v, expected one op that commutes", batch, err)
	}
}

func TestIdentityIgnoresSpelling(t *testing.T) {
	opID := generateOpID(newRules(t).Now).String()
	encode := func(opID, members string) []byte {
		batch, err := parseVideoOp(t, `"op_id":"`+opID+`",`+members)
		if err != nil {
			t.Fatal(err)
		}
		return batch.Ops[0].Payload
	}
	original := encode(opID, `"increment":{"views":10,"likes":2},"add":{"tags":["a","b"]},"set":{"extra":{"x":1,"y":"é"}}`)
	respelled := encode(strings.ToUpper(opID), `"set":{"extra":{ "y": "\u00e9", "x": 1 }},"add":{"tags":["b","\u0061","a"]},"increment":{"likes":2,"views":1e1}`)
	if !bytes.Equal(original, respelled) {
		t.Errorf("payload = %q, expected %q", respelled, original)
	}
}

func TestRegistersRoundTrip(t *testing.T) {
	for name, value := range map[string]string{
		"creator": `""`, "topics": `["b","a\n"]`, "caption": `"猫 \"x\""`, "expires_at": `"9999-12-31T23:59:59.5Z"`,
		"quality": `-0.25`, "public": `false`, "extra": `{"a":[12345678901234567890,null]}`, "language": `null`,
	} {
		batch, invalid := parseVideoOp(t, `"set":{"`+name+`":`+value+`}`)
		var op operation.Op
		if invalid != nil || op.Decode(batch.Ops[0].Payload) != nil {
			t.Fatalf("%s: error = %v", name, invalid)
		}
		rendered := "null"
		if stored := schema.Value(op.Changes[0].Bytes); !stored.IsAbsent() {
			rendered = string(stored.AppendJSON(nil))
		}
		if rendered != value {
			t.Errorf("%s is stored as %s, expected %s", name, rendered, value)
		}
	}
}

func newIncrementBatch(now time.Time, opCount int) []byte {
	op := fmt.Sprintf(`{"collection":"videos","id":"v1234567","op_id":%q,"increment":{"views":1}}`, generateOpID(now))
	return []byte(`{"ops":` + repeatElements(op, opCount) + `}`)
}

// FuzzParse checks that only valid JSON is accepted, and that storage nodes can decode the result.
func FuzzParse(f *testing.F) {
	rules := newRules(f)
	for _, seed := range []string{
		`{"collection":"videos","cursor":"AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"}`,
		`{"collection":"videos",` + rerankMembers + "," + exploreMembers + `}`,
		feedQuery, videosSchema, string(newIncrementBatch(rules.Now, 2)),
		`{"collection":"videos","text":"a","ids":["a"],"page_after":{"score":1,"id":"a"},"filters":[{"field":"views","gt":1.5,"not_in":[2]}]}`,
		`{"after":"00000000000000ff","ops":[{"collection":"videos","id":"a","set":{"extra":[{}],"topics":[],"quality":1},"remove":{"tags":["a"]}}]}`,
	} {
		f.Add([]byte(seed))
	}
	queryParser := QueryParser{Clock: fixedClock(rules.Now)}
	var writeParser WriteParser
	f.Fuzz(func(t *testing.T, body []byte) {
		_, schemaErr := ParseSchema(body)
		parsed, queryErr := queryParser.Parse(body, rules.Catalog, 256)
		batch, _, writeErr := writeParser.Parse(body, rules)
		for _, err := range []*api.Error{schemaErr, queryErr, writeErr} {
			if (err == nil && !json.Valid(bytes.TrimPrefix(body, []byte("\ufeff")))) || (err != nil && err.Code.HTTPStatus() != 400) {
				t.Fatalf("error = %v, expected one with status 400", err)
			}
		}
		if queryErr == nil && new(query.Plan).Decode(parsed.Plan.AppendTo(nil)) != nil {
			t.Errorf("plan %+v does not decode", parsed.Plan)
		}
		for index := 0; writeErr == nil && index < len(batch.Ops); index++ {
			if err := new(operation.Op).Decode(batch.Ops[index].Payload); err != nil {
				t.Error(err)
			}
		}
	})
}

func BenchmarkParseFeedQuery(b *testing.B) {
	var parser QueryParser
	oneTopicEach := strings.Repeat(`{"field":"topics","in":["t12"],"boost":1.375},`, 9) + `{"field":"topics","in":["t0"`
	standardFeed := strings.Replace(feedQuery, `{"field":"topics","in":["t0","t1","t2","t3","t4","t5","t6","t7","t8","t9"`, oneTopicEach, 1)
	for body, catalog := []byte(standardFeed), newRules(b).Catalog; b.Loop(); {
		if _, err := parser.Parse(body, catalog, 256); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkParse100Increments(b *testing.B) {
	var parser WriteParser
	rules := newRules(b)
	for body := newIncrementBatch(rules.Now, 100); b.Loop(); {
		if _, _, err := parser.Parse(body, rules); err != nil {
			b.Fatal(err)
		}
	}
}

func TestCursorOfDeletedCollectionIsRefusedByItsSuccessor(t *testing.T) {
	catalog, parser := newRules(t).Catalog, new(QueryParser)
	parseCursor := func(cursor []byte) *api.Error {
		_, err := parser.Parse(fmt.Appendf(nil, `{"collection":"videos","cursor":%q}`, cursor), catalog, 256)
		return err
	}
	firstError := parseCursor(nil)
	cursor := parser.AppendNextCursor(nil, []query.Hit{{ID: []byte("v1")}})
	if err := parseCursor(cursor); firstError != nil || err != nil {
		t.Fatalf("the errors of the first two pages are %v and %v, expected none", firstError, err)
	}
	catalog.FindCollection("videos").ClearedVersion++
	errorCase{string(cursor), api.CodeInvalidValue, "is not a next_cursor"}.check(t, parseCursor(cursor))
}
