package conformance

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/feeddb/feeddb/api"
)

const (
	userSchema = `{"fields": {"follows": {"type": "set"}, "hidden": {"type": "set"}, "seen": {"type": "set", "ttl": "168h"}}}`
	viewer     = `"viewer": {"collection": "users", "id": "u1"}, `
)

func checkMatching(t tester) {
	t.createCollection("users", userSchema).applyOps(`"id": "u1", "add": {"follows": ["c2"], "hidden": ["a"], "seen": ["c"]}`)
	t = t.createCollection("matching", videoSchema)
	t.applyOps(
		`"id": "a", "set": {"creator": "c1", "topics": ["cats", "music"], "live": true, "created_at": "2024-03-27T00:00:00Z"}`,
		`"id": "b", "set": {"creator": "c2", "topics": ["cats"], "live": false, "created_at": "2024-03-25T00:00:00Z"}`,
		`"id": "c", "set": {"creator": "c2", "quality": -1.5}, "initial": {"views": 10}`,
		`"id": "d", "set": {"caption": "no other field"}`)
	const absentViewer = `"viewer": {"collection": "users", "id": "absent", "required": true}, `
	for members, expectedIDs := range map[string]string{
		``:           "a b c d",
		`"limit": 2`: "a b",
		`"sources": [{"field": "topics", "in": ["music", "dogs"]}, {"field": "creator", "in": ["c2"]}]`: "a b c",
		`"sources": [{"field": "topics", "in": []}]`:                                                    "",
		`"sources": [{"field": "topics", "in": []}, {}]`:                                                "a b c d",
		`"filters": [{"field": "topics", "in": ["cats"]}, {"field": "creator", "in": ["c2"]}]`:          "b",

		`"filters": [{"field": "creator", "in": []}]`:                             "",
		`"filters": [{"field": "topics", "not_in": ["music"]}]`:                   "b c d",
		`"filters": [{"field": "topics", "not_in": []}]`:                          "a b c d",
		`"filters": [{"field": "live", "in": [false]}]`:                           "b",
		`"filters": [{"field": "quality", "lte": 0}]`:                             "c",
		`"filters": [{"field": "views", "gte": 10}]`:                              "c",
		`"filters": [{"field": "views", "gt": 10}]`:                               "",
		`"filters": [{"field": "views", "lt": 10}]`:                               "a b d",
		`"filters": [{"field": "created_at", "lt": "2024-03-27T09:00:00+09:00"}]`: "b",
		`"ids": ["d", "b", "b", "absent"]`:                                        "b d",
		`"sources": []`:                                                           "",
		`"ids": []`:                                                               "",
		`"ids": ["a", "b"], "exclude": {"ids": ["a"]}`:                            "b",

		viewer + `"sources": [{"field": "creator", "in_viewer": "follows"}]`:       "b c",
		viewer + `"filters": [{"field": "creator", "not_in_viewer": "follows"}]`:   "a d",
		viewer + `"exclude": {"viewer_fields": ["hidden", "seen"], "ids": ["d"]}`:  "b",
		viewer + `"sources": [], "exclude": {"viewer_fields": ["seen"]}`:           "",
		absentViewer + `"sources": [{"field": "creator", "in_viewer": "follows"}]`: "",
		absentViewer + `"exclude": {"viewer_fields": ["seen"]}, "explain": true`:   "a b c d",
	} {
		t.expectHits(members, expectedIDs)
	}
}

func checkRanking(t tester) {
	const fields = `{"fields": {"views": {"type": "counter"}, "hides": {"type": "number"}, "at": {"type": "timestamp"}, "topics": {"type": "keywords"}}`
	ops := []string{
		`"id": "a", "set": {"at": "1970-01-02T12:00:00Z", "topics": ["x", "y"]}, "initial": {"views": 3}`,
		`"id": "b", "set": {"hides": 0.5}, "initial": {"views": 8}`,
		`"id": "é", "set": {"hides": 9}`, `"id": "Z", "set": {"topics": ["y"]}`,
	}
	unranked := t.createCollection("unranked", fields+`}`)
	unranked.applyOps(ops...)
	unranked.sendQuery("").expectJSON(200, formatScores("Z=0 a=0 b=0 é=0"))

	t = t.createCollection("ranked", fields+`, "rank_profiles": {"top": {"weights": {"views": 1, "hides": -2}}, "new": {"time_field": "at", "half_life": "1h"},
		"hot": {"weights": {"views": 1, "hides": -2}, "time_field": "at", "half_life": "24h"}}}`)
	t.applyOps(ops...)
	t.sendQuery("").expectError(400, api.CodeMissingKey, "rank_profile")
	const sources = `"sources": [{"field": "topics", "in": ["x"], "boost": 2.5}, {"field": "topics", "in": ["y"], "boost": 1}, {"boost": -8}]`
	for members, expectedScores := range map[string]string{
		`"rank_profile": "top"`:                                                      "b=3 a=2 Z=0 é=0",
		`"rank_profile": "new"`:                                                      "a=36 Z=0 b=0 é=0",
		`"rank_profile": "hot"`:                                                      "a=3.5 b=3 Z=0 é=0",
		`"rank_profile": "top", ` + sources:                                          "a=4.5 Z=1 b=-5 é=-8",
		`"rank_profile": "top", "page_after": {"score": 0, "id": "Z"}`:               "é=0",
		`"rank_profile": "top", "page_after": {"score": 4.5, "id": "a"}, ` + sources: "Z=1 b=-5 é=-8",
	} {
		t.sendQuery(members).expectJSON(200, formatScores(expectedScores))
	}
}

// formatScores converts "a=2 b=1" to the pattern of an answer.
func formatScores(pairs string) string {
	return `{"hits": [{"id": "` + strings.NewReplacer("=", `", "score": `, " ", `}, {"id": "`).Replace(pairs) + `}]}`
}

func checkText(t tester) {
	t = t.createCollection("text", videoSchema)
	t.applyOps(
		`"id": "en", "set": {"caption": "Cat🐱plays,PIANO at the Café", "summary": "ｗｉｄｅ", "creator": "keyword"}`,
		`"id": "ja", "set": {"caption": "東京の黒猫がピアノを弾くcat動画"}`, `"id": "zh", "set": {"caption": "小猫弹钢琴 京东"}`,
		`"id": "th", "set": {"caption": "แมวเล่นเปียโน"}`, `"id": "tags", "set": {"caption": "Don't #chess C++ 고양이가"}`)
	for text, expectedIDs := range map[string]string{
		"cat": "en ja", "piano CAT": "en", "ＰＬＡＹＳ": "en", "cafe wide": "en", "cát!": "en ja", "cat dog": "", "pian": "", "keyword": "",
		"猫": "ja zh", "黒猫が": "ja", "ﾋﾟｱﾉ": "ja", "猫黒": "", "東京 動画": "ja", "钢琴": "zh", "เล่น": "th", "ม": "th",
		"🐱": "en", "🔥": "", "?!": "", " ": "en ja tags th zh", "#cat": "", "chess": "tags", "#chess": "tags", "c++": "tags", "c#": "", "dont": "tags", "고양이를": "tags",
	} {
		t.expectHits(fmt.Sprintf(`"text": %q`, text), expectedIDs)
	}
}

func checkInvalidQueries(t tester) {
	t = t.createCollection("users", userSchema).createCollection("invalid_queries", videoSchema)
	for _, input := range []invalidInput{
		{`"offset": 5`, api.CodeUnknownField, "offset"},
		{`"limit": 0`, api.CodeInvalidValue, "limit 0"},
		{`"limit": 1001`, api.CodeInvalidValue, "limit 1001"},
		{`"limit": "ten"`, api.CodeInvalidValue, "limit ten"},
		{`"deadline_ms": 0`, api.CodeInvalidValue, "deadline_ms 0"},
		{`"deadline_ms": 60001`, api.CodeInvalidValue, "deadline_ms 60001"},
		{`"rank_profile": "cold"`, api.CodeUnknownRankProfile, "rank_profile cold"},
		{`"stale": "maybe"`, api.CodeInvalidValue, "stale maybe"},
		{`"fields": ["title"]`, api.CodeUnknownField, "fields title"},
		{`"sources": [{"field": "title", "in": []}]`, api.CodeUnknownField, "sources title"},
		{`"sources": [{"in": ["cats"]}]`, api.CodeMissingKey, "sources field"},
		{`"sources": [{"field": "creator", "in_viewer": "follows"}]`, api.CodeMissingKey, "in_viewer follows"},
		{`"filters": [{"field": "creator"}]`, api.CodeMissingKey, "filters"},
		{`"filters": [{"field": "creator", "equals": "c1"}]`, api.CodeUnknownField, "equals"},
		{`"filters": [{"field": "views", "gte": "many"}]`, api.CodeInvalidValue, "gte many"},
		{`"filters": [{"field": "extra", "in": ["a"]}]`, api.CodeInvalidValue, "field extra"},
		{viewer + `"exclude": {"viewer_fields": ["liked"]}`, api.CodeUnknownField, "viewer_fields liked"},
		{`"viewer": {"collection": "absent", "id": "u1"}`, api.CodeUnknownCollection, "viewer absent"},
		{`"page_after": {"id": "a"}`, api.CodeMissingKey, "page_after score"},
		{"\"text\": \"\xff\"", api.CodeInvalidJSON, "UTF-8"},
		{`"limit": 1} {`, api.CodeInvalidJSON, ""},
	} {
		t.sendRequest("POST", "/v1/query", `{"collection": "invalid_queries", `+input.text+`}`).expectRefusalOf(input)
	}
	t.sendRequest("POST", "/v1/query", `{}`).expectError(400, api.CodeMissingKey, "collection")
}

// formatEach returns format with each of 0 to count-1.
func formatEach(format string, count int) []string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = fmt.Sprintf(format, index)
	}
	return elements
}

func formatIDs(count int) string { return "[" + strings.Join(formatEach(`"v%05d"`, count), ",") + "]" }

func checkLimits(t tester) {
	t = t.createCollection("limits", videoSchema)
	t.sendOps(formatEach(`"id": "w%d", "set": {"live": true}`, 10_001)...).expectError(400, api.CodeLimitExceeded, "ops", "10001")
	t.applyOps(formatEach(`"id": "v%05d", "set": {"live": true}`, 10_000)...)
	t.expectHits("", strings.Join(formatEach("v%05d", 20), " "))
	t.expectHits(`"limit": 1000, "ids": `+formatIDs(10_000), strings.Join(formatEach("v%05d", 1000), " "))
	t.expectHits(`"exclude": {"ids": `+formatIDs(10_000)+`}`, "")
	t.sendQuery(`"ids": `+formatIDs(api.MaxListValues+1)).expectError(400, api.CodeLimitExceeded, "ids")
	for _, deadline := range []int{1, 60_000} {
		t.sendRequest("POST", "/v1/query", fmt.Sprintf(`{"collection": "limits", "deadline_ms": %d}`, deadline)).expectJSON(200, `{}`)
	}

	longID := strings.Repeat("x", 256)
	t.applyOps(fmt.Sprintf(`"id": %q, "add": {"labels": %s}`, longID, formatIDs(100_000)))
	t.readEntity(longID).expectJSON(200, `{"fields": {"labels": `+formatIDs(100_000)+`}}`)
	t.expectHits(fmt.Sprintf(`"viewer": {"collection": "limits", "id": %q}, "exclude": {"viewer_fields": ["labels"]}`, longID), longID)
	t.sendOps(`"id": "x`+longID+`", "delete": true`).expectError(400, api.CodeLimitExceeded, "id", "257")
	t.readEntity("x"+longID).expectError(400, api.CodeLimitExceeded, "id", "257")

	t.sendOps(`"id": "v", "set": {"extra": `+strings.Repeat("[", 100_000)+strings.Repeat("]", 100_000)+`}`).expectError(400, api.CodeLimitExceeded)
	fullBody := `{"ops": []}` + strings.Repeat(" ", 16<<20-len(`{"ops": []}`))
	t.sendRequest("POST", "/v1/write", fullBody).expectJSON(200, `{"acknowledged": 0}`)
	t.sendRequest("POST", "/v1/write", fullBody+" ").expectError(413, api.CodeBodyTooLarge)
}

func checkPaths(t tester) {
	t = t.createCollection("paths", videoSchema)
	for _, id := range []string{"a/b", "..", "a b+c", "100%", "a?b#c", "猫"} {
		t.applyOps(fmt.Sprintf(`"id": %q, "set": {"creator": %[1]q}`, id))
		t.readEntity(url.PathEscape(id)).expectJSON(200, fmt.Sprintf(`{"id": %q, "fields": {"creator": %[1]q}}`, id))
	}
	t.sendRequest("GET", "/v1/collections/absent/entities/v1", "").expectError(404, api.CodeCollectionNotFound, "absent")
	t.sendRequest("GET", "/v1/collections/paths/entities/v1?deadline_ms=soon", "").expectError(400, api.CodeInvalidValue, "deadline_ms", "soon")
	t.sendRequest("GET", "/v1/shards?verbose=1", "").expectError(400, api.CodeUnknownField, "verbose")
	t.sendRequest("GET", "/v1/absent", "").expectError(404, api.CodeNotFound, "/v1/absent")
	t.sendRequest("GET", "/v1/query", "").expectError(405, api.CodeMethodNotAllowed, "GET")
}
