package conformance

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
)

// createRerankedItems returns a tester for a collection in which the digit of an id is its base score.
func createRerankedItems(t tester, name string) tester {
	t = t.createCollection(name, `{"fields": {"votes": {"type": "number"}, "creator": {"type": "keyword"}, "topic": {"type": "keyword"},
		"tags": {"type": "keywords"}, "title": {"type": "text"}, "likes": {"type": "counter"}, "recent": {"type": "counter", "half_life": "1000h"},
		"live": {"type": "boolean"}, "posted": {"type": "timestamp"}, "score": {"type": "number"}, "watch-time": {"type": "number"},
		"seen": {"type": "set"}, "blocked": {"type": "set"}}, "rank_profiles": {"top": {"weights": {"votes": 1}}}}`)
	t.applyOps(
		`"id": "a9", "set": {"votes": 511, "creator": "ada", "topic": "cats", "likes": 1, "score": -2.5}`,
		`"id": "a8", "set": {"votes": 255, "creator": "ada", "topic": "dogs", "likes": 2, "live": true, "title": "a \"quoted\" title"}`,
		`"id": "a7", "set": {"votes": 127, "creator": "ada", "topic": "golf", "likes": 3, "watch-time": 4}`,
		`"id": "b6", "set": {"votes": 63, "creator": "bob", "topic": "cats", "likes": 4, "live": false, "recent": 64}`,
		`"id": "b5", "set": {"votes": 31, "creator": "bob", "topic": "dogs", "tags": ["x", "y"], "posted": "2020-01-01T00:00:00.5Z"}`,
		`"id": "c4", "set": {"votes": 15, "creator": "cy", "topic": "cats", "title": "piano"}`,
		`"id": "n3", "set": {"votes": 7}`, `"id": "n2", "set": {"votes": 3}`, `"id": "u0", "add": {"seen": ["n3", "u0"], "blocked": ["bob"]}`)
	return t
}

func (t tester) readPage(members string) api.QueryResponse {
	t.Helper()
	return decodeJSON[api.QueryResponse](t.T, t.sendQuery(members).expectJSON(200, `{"degraded": false}`).body)
}

func formatRerank(candidates int, expression string) string {
	return fmt.Sprintf(`"rerank": {"candidates": %d, "expression": %q, "parameters": {"w": 2, "votes": -1}}`, candidates, expression)
}

func checkRerankedPages(t tester) {
	t = createRerankedItems(t, "reranked_pages")
	byScore := formatRerank(20, "score")
	for members, expectedIDs := range map[string]string{
		`"limit": 3, ` + formatRerank(4, "likes"):                                                                       "b6 a7 a8",
		`"limit": 3, ` + formatRerank(3, "likes"):                                                                       "a7 a8 a9",
		`"limit": 3, ` + formatRerank(2000, "-score"):                                                                   "u0 n2 n3",
		`"limit": 4, ` + formatRerank(20, "0"):                                                                          "a7 a8 a9 b5",
		`"limit": 2, ` + formatRerank(20, "votes * field('votes')"):                                                     "u0 n2",
		`"ids": ["a9", "a7", "n2"], ` + formatRerank(20, `field("watch-time") + field("score")`):                        "a7 n2 a9",
		formatRerank(20, "1 / likes"):                                                                                   "a9 a8 a7 b6",
		byScore + `, "diversity": {"field": "creator", "max_hits": 1}`:                                                  "a9 b6 c4 n3 n2 u0",
		byScore + `, "diversity": [{"field": "creator", "max_hits": 2}, {"field": "topic", "max_hits": 1}], "limit": 4`: "a9 a8 n3 n2",
		byScore + `, "diversity": {"field": "creator", "min_gap": 2}`:                                                   "a9 b6 c4 a8 b5 n3 a7 n2 u0",
		byScore + `, "diversity": [{"field": "creator", "min_gap": 1, "max_hits": 2}], "limit": 5`:                      "a9 b6 a8 b5 c4",
		byScore + `, "diversity": [{"field": "creator", "min_gap": 3}], "filters": [{"field": "votes", "gt": 10}]`:      "a9 b6 c4",
		byScore + `, "diversity": [], "limit": 2`:                                                                       "a9 a8",
		// The caps do not apply to the candidates, so all three are by ada.
		`"limit": 3, "sources": [{"field": "creator", "in": ["ada"], "max_hits": 1}, {}], ` + formatRerank(3, "likes"): "a7",
	} {
		t.expectHits(members, expectedIDs)
	}
	for expression, expectedHit := range map[string]string{
		"score + w * log2(min(likes, 2))": `{"id": "a8", "score": 10}`,
		"live ? 7 : 0":                    `{"id": "a8", "score": 7}`,
		"posted":                          `{"id": "b5", "score": 1577836800.5}`,
		"recent > 63 && recent <= 64":     `{"id": "b6", "score": 1}`,
		"-likes * (score == 9 ? 0 : 9)":   `{"id": "a9", "score": 0}`,
	} {
		t.sendQuery(`"limit": 1, `+formatRerank(20, expression)).expectJSON(200, `{"hits": [`+expectedHit+`]}`)
	}
	age := t.readPage(`"ids": ["b5"], ` + formatRerank(20, "age_seconds(posted)")).Hits[0].Score
	if expected := time.Since(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)).Seconds(); math.Abs(age-expected) > 60 {
		t.Errorf("age_seconds is %v, expected about %v", age, expected)
	}
	checkRerankedRendering(t)
	checkRerankedScroll(t)
	checkInvalidReranks(t)
}

// checkRerankedRendering compares the hits that a router renders with those that a node does.
func checkRerankedRendering(t tester) {
	t.applyOps(`"id": "d\"1\n", "set": {"votes": 1, "title": "`+strings.Repeat("long ", 100)+`"}`, `"id": "d\"1\n", "delete": true`)
	const members = `"include_deleted": true, "fields": ["title", "likes", "tags", "live", "posted", "score"], "sources": [{"name": "\"ada\"", "field": "creator", "in": ["ada"]}, {}]`
	expected, actual := t.readPage(members).Hits, t.readPage(members+", "+formatRerank(20, "score")).Hits
	if len(expected) != 10 || fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("the reranked hits are %v, expected the 10 hits %v", actual, expected)
	}
}

// checkRerankedScroll has a short first page, whose three candidates without likes leave the scroll.
func checkRerankedScroll(t tester) {
	cursor := ""
	for _, expected := range []string{"a9", "a8 a7 b6", ""} {
		page := t.readPage(fmt.Sprintf(`"limit": 4, "cursor": %q, "sources": [{"field": "votes", "in": [31, 15, 7], "boost": 9}, {}], %s`, cursor, formatRerank(4, "1 / likes")))
		if actual := listIDs(page.Hits); actual != expected {
			t.Errorf("the page is %q, expected %q", actual, expected)
		}
		cursor = page.NextCursor
	}
}

func listIDs(hits []api.Hit) string {
	var ids []string
	for _, hit := range hits {
		ids = append(ids, hit.ID)
	}
	return strings.Join(ids, " ")
}

func checkInvalidReranks(t tester) {
	byScore := formatRerank(20, "score")
	for _, input := range []invalidInput{
		{formatRerank(19, "score"), api.CodeInvalidValue, "rerank.candidates 20 2000"},
		{formatRerank(2001, "score"), api.CodeInvalidValue, "rerank.candidates 2001"},
		{`"rerank": {"candidates": 20}`, api.CodeMissingKey, "expression"},
		{formatRerank(20, "score +"), api.CodeInvalidValue, "rerank.expression character"},
		{formatRerank(20, "shares"), api.CodeUnknownField, "shares parameter"},
		{formatRerank(20, "field('w')"), api.CodeUnknownField, `"w"`},
		{formatRerank(20, "creator"), api.CodeInvalidValue, "keyword creator"},
		{formatRerank(20, "similarity"), api.CodeInvalidValue, "similarity reserved"},
		{formatRerank(20, "sin(score)"), api.CodeInvalidValue, "sin"},
		{formatRerank(20, strings.Repeat("1+", 3000)+"1"), api.CodeLimitExceeded, "4096"},
		{formatRerank(20, strings.Repeat("1+", 1000)+"1"), api.CodeLimitExceeded, "nested"},
		{`"rerank": {"candidates": 20, "expression": "w", "parameters": {"w": "NaN"}}`, api.CodeInvalidValue, "rerank.parameters.w NaN"},
		{`"rerank": {"candidates": 20, "expression": "w", "parameters": {"w": 1e999}}`, api.CodeInvalidValue, "rerank.parameters.w float64"},
		{`"rerank": {"candidates": 20, "expression": "1", "parameters": {"score": 1}}`, api.CodeInvalidValue, "rerank.parameters.score reserved"},
		{byScore + `, "page_after": {"score": 1, "id": "a"}`, api.CodeInvalidValue, "page_after cursor"},
		{byScore + `, "diversity": [{"field": "creator"}]`, api.CodeMissingKey, "diversity[0] min_gap"},
		{byScore + `, "diversity": [{"field": "tags", "min_gap": 1}]`, api.CodeInvalidValue, "diversity[0].field keywords"},
		{byScore + `, "diversity": {"field": "creator", "min_gap": -1}`, api.CodeInvalidValue, "diversity.min_gap -1"},
		{byScore + `, "diversity": [` + strings.Repeat(`{}, `, 8) + `{}]`, api.CodeLimitExceeded, "diversity 8"},
		{`"diversity": [{"field": "creator", "max_hits": 1}]`, api.CodeInvalidValue, "list rerank"},
		{`"diversity": {"field": "creator", "min_gap": 1}`, api.CodeInvalidValue, "min_gap rerank"},
	} {
		t.sendQuery(input.text).expectRefusalOf(input)
	}
}

func checkExploredPages(t tester) {
	t = createRerankedItems(t, "explored_pages")
	const viewer, onlyC4 = `"viewer": {"collection": "explored_pages", "id": "u0"}, `, `"explore": {"positions": [1], "filters": [{"field": "creator", "in": ["cy"]}]}`
	const onlyAda = `"sources": [{"name": "ada", "field": "creator", "in": ["ada"], "boost": 1}], `
	for members, expectedIDs := range map[string]string{
		`"limit": 3, ` + onlyC4:                                                                  "a9 c4 a8",
		`"limit": 7, ` + viewer + onlyC4:                                                         "a9 c4 a8 a7 b6 b5 n3",
		`"sources": [], ` + viewer + onlyC4:                                                      "c4",
		`"limit": 2, "exclude": {"ids": ["c4"]}, ` + viewer + onlyC4:                             "a9 a8",
		`"text": "title", ` + onlyC4:                                                             "a8",
		`"limit": 3, "page_after": {"score": 3, "id": "n3"}, ` + onlyC4:                          "n2 c4 u0",
		`"limit": 2, "explore": {"positions": []}`:                                               "a9 a8",
		`"limit": 3, "diversity": {"field": "topic", "max_hits": 1}, ` + onlyC4:                  "a9 c4 a8",
		onlyAda + `"explore": {"positions": [9, 7], "filters": [{"field": "votes", "in": [3]}]}`: "a9 a8 a7 n2",
		onlyAda + viewer + `"exclude": {"viewer_fields": ["seen"]}, "explore": {"positions": [0, 1, 2], "filters": [{"field": "votes", "lt": 10}]}`:           "n2 a9 a8 a7",
		onlyAda + viewer + `"explore": {"positions": [0], "filters": [{"field": "topic", "in": ["dogs"]}, {"field": "creator", "not_in_viewer": "blocked"}]}`: "a8 a9 a7",
	} {
		t.expectHits(members, expectedIDs)
	}
	// An explored hit has its usual score, with the boost of its source if it has one.
	const boosted = `"sources": [{"field": "creator", "in": ["ada"]}, {"name": "rare", "field": "creator", "in": ["cy"], "boost": -1.5, "max_hits": 0}], `
	for _, rerank := range []string{"", formatRerank(20, "score") + ", "} {
		t.sendQuery(`"limit": 2, `+viewer+rerank+boosted+onlyC4).expectJSON(200, `{"hits": [{"id": "a9", "explored": null}, {"id": "c4", "score": 2.5, "source": "rare", "explored": true, "fields": {"title": "piano"}}]}`)
		t.sendQuery(`"limit": 2, `+rerank+onlyAda+onlyC4).expectJSON(200, `{"hits": [{"id": "a9", "score": 10}, {"id": "c4", "score": 4, "source": null, "explored": true}]}`)
	}
	var shownIDs []string
	for cursor, hitCount := "", 1; hitCount > 0; {
		page := t.readPage(fmt.Sprintf(`%s"limit": 3, "cursor": %q, "explore": {"positions": [0, 2]}`, viewer, cursor))
		shownIDs, cursor, hitCount = append(shownIDs, strings.Fields(listIDs(page.Hits))...), page.NextCursor, len(page.Hits)
	}
	if slices.Sort(shownIDs); strings.Join(shownIDs, " ") != "a7 a8 a9 b5 b6 c4 n2 n3 u0" {
		t.Errorf("a scroll returned %v, expected each item once", shownIDs)
	}
	for _, input := range []invalidInput{
		{`"explore": {"filters": []}`, api.CodeMissingKey, "positions"},
		{`"explore": {"positions": [4, 20]}`, api.CodeInvalidValue, "explore.positions[1] limit 20"},
		{`"explore": {"positions": [-1]}`, api.CodeInvalidValue, "explore.positions[0] -1"},
		{`"explore": {"positions": [1.5]}`, api.CodeInvalidValue, "explore.positions[0] 1.5"},
		{`"explore": {"positions": [3, 3]}`, api.CodeInvalidValue, "explore.positions[1] same"},
		{`"explore": {"positions": [` + strings.Repeat("1, ", 100) + `1]}`, api.CodeLimitExceeded, "explore.positions 100"},
		{`"explore": {"positions": [1], "filters": [{"field": "age", "lt": 1}]}`, api.CodeUnknownField, "explore.filters[0].field age"},
		{`"explore": {"positions": [1]}, "ids": ["a9"]`, api.CodeInvalidValue, "explore ids"},
		{`"page_after": {"score": 4, "id": "c4", "explored": true}`, api.CodeInvalidValue, "page_after explored"},
	} {
		t.sendQuery(input.text).expectRefusalOf(input)
	}
}
