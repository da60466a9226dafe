package conformance

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/feeddb/feeddb/api"
)

const postSchema = `{"fields": {"votes": {"type": "number"}, "creator": {"type": "keyword"}, "body": {"type": "json"}, "blocked": {"type": "set"}},
	"rank_profiles": {"top": {"weights": {"votes": 1}}}}`

func checkViewerLifecycle(t tester) {
	t = t.createCollection("viewer_lifecycle", postSchema)
	t.applyOps(`"id": "a", "set": {"creator": "ada"}`, `"id": "b", "set": {"creator": "bob"}`)
	const viewer = `"viewer": {"collection": "viewer_lifecycle", "id": "u"}, "ids": ["a", "b"]`
	const feed = viewer + `, "filters": [{"field": "creator", "not_in_viewer": "blocked"}]`
	for _, step := range []struct {
		op, expectedIDs string
		isFound         bool
	}{
		{`"remove": {"blocked": ["eve"]}`, "a b", false},
		{`"add": {"blocked": ["ada"]}`, "b", true},
		{`"delete": true`, "b", true},
		{`"add": {"blocked": ["bob"]}`, "", true},
		{`"purge": true`, "a b", false},
	} {
		t.applyOps(`"id": "u", ` + step.op)
		t.expectHits(feed, step.expectedIDs)
		for _, members := range []string{feed, viewer} {
			t.sendQuery(members).expectJSON(200, fmt.Sprintf(`{"viewer_found": %t}`, step.isFound))
		}
	}
}

func checkScrolling(t tester) {
	const postCount = 500
	t = t.createCollection("scrolling", postSchema)
	t.applyOps(formatEach(`"id": "p%d", "set": {"votes": %[1]d}`, postCount)...)
	random, returnCounts, cursor := rand.New(rand.NewPCG(1, 2)), map[string]int{}, ""
	for range postCount/50 + 1 {
		body := t.sendQuery(fmt.Sprintf(`"limit": 50, "exclude": {"ids": ["p7"]}, "cursor": %q`, cursor)).expectJSON(200, `{"degraded": false}`).body
		page := decodeJSON[api.QueryResponse](t.T, body)
		for _, hit := range page.Hits {
			returnCounts[hit.ID]++
		}
		cursor = page.NextCursor
		var votes []string
		for range 100 {
			votes = append(votes, fmt.Sprintf(`"id": "p%d", "set": {"votes": %d}`, random.IntN(postCount), random.IntN(postCount)))
		}
		t.applyOps(votes...)
	}
	returnCounts["p7"]++
	for _, id := range formatEach("p%d", postCount) {
		if returnCounts[id] != 1 {
			t.Errorf("%s is returned or excluded %d times, expected once", id, returnCounts[id])
		}
	}
	withCursor := fmt.Sprintf(`"cursor": %q`, cursor)
	t.waitForEqualDigests()
	t.inRegion("b").expectHits(withCursor, "p7")
	t.sendQuery(fmt.Sprintf(`"cursor": %q`, cursor[:len(cursor)-8])).expectError(400, api.CodeInvalidValue, "cursor")
	t.sendQuery(withCursor+`, "page_after": {"score": 1, "id": "a"}`).expectError(400, api.CodeInvalidValue, "cursor", "page_after")
	t.createCollection("scrolling_other", postSchema).sendQuery(withCursor).expectError(400, api.CodeInvalidValue, "cursor", "scrolling_other")
}

func checkAnswerSize(t tester) {
	t = t.createCollection("answer_size", postSchema)
	for batchIndex := range 8 {
		t.applyOps(formatEach(fmt.Sprintf(`"id": "p%d-%%d", "set": {"body": %q}`, batchIndex, strings.Repeat("x", 1_000_000)), 10)...)
	}
	// The first limit exceeds the size on each node, and the second only in the merged answer.
	for _, members := range []string{`"limit": 1000`, `"limit": 40, "page_after": {"score": 0, "id": "p4"}`} {
		t.sendQuery(members).expectError(400, api.CodeLimitExceeded, "32 MiB", "fields")
	}
	t.expectHits(`"limit": 2`, "p0-0 p0-1")
	t.sendQuery(`"limit": 1000, "fields": ["votes"]`).expectJSON(200, `{"degraded": false}`)
}

func checkLongValuesOfEachType(t tester) {
	t = t.createCollection("long_values", `{"fields": {"k": {"type": "keyword"}, "tags": {"type": "keywords"}, "t": {"type": "text"}, "j": {"type": "json"}}}`)
	for _, letter := range []string{"a", "b"} {
		text := fmt.Sprintf("%q", strings.Repeat(letter, api.MaxKeywordBytes))
		for _, member := range []string{`"tags": [` + strings.Join(formatEach(`"`+letter+`%0999d"`, api.MaxKeywords), ",") + `]`, `"k": ` + text, `"t": ` + text, `"j": ` + text} {
			t.applyOps(`"id": "v", "set": {` + member + `}`)
			t.readEntity("v").expectJSON(200, `{"fields": {`+member+`}}`)
		}
		t.expectHits(fmt.Sprintf(`"filters": [{"field": "tags", "in": ["%s%0999d"]}]`, letter, 7), "v")
	}
}
