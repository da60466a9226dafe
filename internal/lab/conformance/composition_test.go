package conformance

import (
	"fmt"
	"strings"

	"github.com/feeddb/feeddb/api"
)

func checkComposedPages(t tester) {
	t = t.createCollection("composed_pages", `{"fields": {"votes": {"type": "number"}, "creator": {"type": "keyword"}, "topics": {"type": "keywords"},
		"title": {"type": "text"}, "body": {"type": "text"}, "follows": {"type": "set"}}, "rank_profiles": {"top": {"weights": {"votes": 1}}}}`)
	// The digit of an id is its base score.
	t.applyOps(
		`"id": "a9", "set": {"votes": 511, "creator": "ada", "title": "dog", "body": "black cat"}`,
		`"id": "a8", "set": {"votes": 255, "creator": "ada", "topics": ["cats"]}`,
		`"id": "a7", "set": {"votes": 127, "creator": "ada", "title": "black", "body": "cat"}`,
		`"id": "b6", "set": {"votes": 63, "creator": "bob", "topics": ["cats", "ads"]}`,
		`"id": "b5", "set": {"votes": 31, "creator": "bob", "topics": ["cats"]}`,
		`"id": "b4", "set": {"votes": 15, "creator": "bob", "title": "Cat, black"}`,
		`"id": "n3", "set": {"votes": 7}`, `"id": "n2", "set": {"votes": 3}`, `"id": "u0", "add": {"follows": ["bob"]}`)
	const cats, ads = `{"field": "topics", "in": ["cats"], "boost": 2`, `{"field": "topics", "in": ["ads"], "boost": -10}`
	for members, expectedIDs := range map[string]string{
		`"diversity": {"field": "creator", "max_hits": 1}`:                                                            "a9 b6 n3 n2 u0",
		`"diversity": {"field": "creator", "max_hits": 1}, "ids": ["a7", "a8", "b4"]`:                                 "a8 b4",
		`"sources": [` + cats + `}, ` + ads + `], "boost_mode": "max"`:                                                "a8 b6 b5",
		`"sources": [` + cats + `}, ` + ads + `], "boost_mode": "sum"`:                                                "a8 b5 b6",
		`"sources": [` + cats + `, "max_hits": 1}, {"max_hits": 2}]`:                                                  "a8 a9 a7",
		`"sources": [` + cats + `, "max_hits": 0}, {}], "limit": 3`:                                                   "a9 a7 b4",
		`"sources": [{"boost": 2, "max_hits": 1}, ` + cats + `}]`:                                                     "a9",
		`"sources": [` + cats + `, "max_hits": 1}, {}], "diversity": {"field": "creator", "max_hits": 1}, "limit": 3`: "a8 b4 n3",
		`"text": "black cat", "sources": [{"field": "title", "text": "black cat", "boost": 4}, {}]`:                   "a9 b4 a7",
		`"sources": [{"field": "title", "text": "?!"}]`:                                                               "",
	} {
		t.expectHits(members, expectedIDs)
	}
	forYou := `"viewer": {"collection": "composed_pages", "id": "u0"}, "boost_mode": "sum", "diversity": {"field": "creator", "max_hits": 2}, "limit": 4,
		"sources": [{"name": "follows", "field": "creator", "in_viewer": "follows", "boost": 3, "max_hits": 1}, ` + cats + `, "name": "\"cats\""}, {}]`
	cursor := ""
	for _, expected := range []string{`b6 11 follows, a8 10 "cats", a9 9 , n3 3 `, `b5 10 follows, a7 7 , n2 2 , u0 0 `, `b4 7 follows`, ``} {
		page := decodeJSON[api.QueryResponse](t.T, t.sendQuery(fmt.Sprintf(`%s, "cursor": %q`, forYou, cursor)).expectJSON(200, `{"degraded": false}`).body)
		var hits []string
		for _, hit := range page.Hits {
			hits = append(hits, fmt.Sprintf("%s %v %s", hit.ID, hit.Score, hit.Source))
		}
		if actual := strings.Join(hits, ", "); actual != expected {
			t.Errorf("the page is %q, expected %q", actual, expected)
		}
		cursor = page.NextCursor
	}
	checkInvalidCompositions(t)
}

func checkInvalidCompositions(t tester) {
	longText := fmt.Sprintf(`{"field": "title", "text": "%4000d"},`, 1)
	for _, testCase := range []struct {
		members string
		code    api.Code
		cause   string
	}{
		{`"boost_mode": "mean"`, api.CodeInvalidValue, "sum"},
		{`"diversity": {"field": "topics", "max_hits": 2}`, api.CodeInvalidValue, "keywords"},
		{`"diversity": {"field": "author", "max_hits": 2}`, api.CodeUnknownField, "author"},
		{`"diversity": {"field": "creator", "max_hits": 0}`, api.CodeInvalidValue, "diversity.max_hits"},
		{`"diversity": {"field": "creator"}`, api.CodeMissingKey, "max_hits"},
		{`"sources": [{"max_hits": -1}]`, api.CodeInvalidValue, "sources[0].max_hits"},
		{`"sources": [{"text": "cat"}]`, api.CodeMissingKey, "field"},
		{`"sources": [{"field": "creator", "text": "ada"}]`, api.CodeInvalidValue, "keyword"},
		{`"sources": [{"field": "title", "text": "cat", "in": ["cat"]}]`, api.CodeInvalidValue, "exactly one"},
		{fmt.Sprintf(`"sources": [{"name": "%257d"}]`, 1), api.CodeLimitExceeded, "name"},
		{`"sources": [` + strings.Repeat(longText, 17) + `{}]`, api.CodeLimitExceeded, "sources[16].text"},
	} {
		t.sendQuery(testCase.members).expectError(400, testCase.code, testCase.cause)
	}
}
