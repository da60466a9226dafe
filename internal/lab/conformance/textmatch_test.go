package conformance

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/textmatch"
)

const fuzzySchema = `{"fields": {"title": {"type": "text", "fuzzy": true}, "note": {"type": "text"}, "votes": {"type": "number"}, "creator": {"type": "keyword"}},
	"rank_profiles": {"top": {"weights": {"votes": 1}}}}`

func checkTextMatch(t tester) {
	const box = `"text_match": {"prefix": true, "typos": true, "weight": 100}, "text": `
	plainSchema := strings.Replace(fuzzySchema, `, "fuzzy": true`, "", 1)
	t = t.createCollection("titles", plainSchema)
	t.applyOps(`"id": "exact", "set": {"title": "Star War", "votes": 1, "creator": "ada"}`, `"id": "longer", "set": {"title": "A star at war", "votes": 3, "creator": "ada"}`,
		`"id": "prefix", "set": {"title": "Star Wars", "votes": 7}`, `"id": "typo", "set": {"title": "Tsar war", "votes": 15}`, `"id": "half", "set": {"title": "War", "votes": 31}`,
		`"id": "note", "set": {"note": "star wars", "votes": 63}`, `"id": "greek", "set": {"title": "Καλημέρα 黒猫がピアノ #piano_cat"}`)
	t.expectHits(`"text": "star war", "text_match": {"min_words": 1, "weight": 1000}`, "exact longer note prefix half typo")
	t.sendQuery(box + `"star"`).expectRefusalOf(invalidInput{"", api.CodeInvalidValue, "prefix fuzzy titles"})

	t.sendRequest("PUT", "/v1/collections/titles", fuzzySchema).expectJSON(200, fuzzySchema)
	t.expectHits(box+`"star war"`, "exact longer prefix typo")
	t.expectHits(box+`"star war", "diversity": {"field": "creator", "max_hits": 1}`, "exact prefix typo")
	t.expectHits(box+`"star war", "ids": ["typo", "half"]`, "typo")
	t.expectHits(box+`"star war", "limit": 1, "rerank": {"candidates": 3, "expression": "-score"}`, "prefix")
	t.expectHits(box+`"star war", "limit": 2, "explore": {"filters": [{"field": "votes", "gt": 10}], "positions": [0]}`, "typo exact")
	t.expectHits(box+`"ΚΑΛΜΗΕΡΑ 猫がピ #piano_c"`, "greek")
	t.expectHits(box+`" ", "limit": 1`, "note")
	t.expectHits(box+`"?!"`, "")
	t.sendQuery(box+`"star war", "limit": 1`).expectJSON(200, `{"hits": [{"score": 101}]}`)
	t.sendQuery(box+`"star war", "limit": 1, "count": true`).expectJSON(200, `{"count": {"value": 4, "exact": true}}`)
	t.sendQuery(box+`"star war", "limit": 1, "explain": true, "ids": ["exact", "half", "typo"]`).
		expectJSON(200, `{"omitted": [{"id": "half", "reason": "text"}, {"id": "typo", "reason": "limit"}]}`)
	for _, input := range []invalidInput{
		{`{"prefix": "yes"}`, api.CodeInvalidValue, "prefix yes"}, {`{"min_words": 0}`, api.CodeInvalidValue, "min_words 0"},
		{`{"weight": -1}`, api.CodeInvalidValue, "weight -1"}, {`{"weight": 1e16}`, api.CodeInvalidValue, "weight 1e16"},
		{`{"typo": true}`, api.CodeUnknownField, "typo"}, {`true`, api.CodeInvalidValue, "text_match object"},
	} {
		t.sendQuery(`"text": "star", "text_match": ` + input.text).expectRefusalOf(input)
	}
	t.sendRequest("PUT", "/v1/collections/invalid", `{"fields": {"tag": {"type": "keyword", "fuzzy": true}}}`).expectError(400, api.CodeInvalidSchema, "tag", "fuzzy", "keyword")

	t.sendRequest("PUT", "/v1/collections/titles", plainSchema).expectJSON(200, `{"fields": {"title": {"fuzzy": null}}}`)
	t.sendQuery(`"text_match": {"typos": true}`).expectRefusalOf(invalidInput{"", api.CodeInvalidValue, "typos fuzzy"})
}

// checkTextMatchEqualsBruteForce repeats its queries, so that the top tier answers some.
func checkTextMatchEqualsBruteForce(t tester) {
	const itemCount, limit = 400, 10
	t = t.createCollection("random_titles", fuzzySchema)
	random := rand.New(rand.NewPCG(1, 2))
	drawText := func(maxWordCount int) string {
		words := make([]string, 1+random.IntN(maxWordCount))
		for index := range words {
			for range 2 + random.IntN(8) {
				words[index] += string([]rune("aя")[random.IntN(2)])
			}
		}
		return strings.Join(words, " ")
	}
	var ops []string
	var items [][]textmatch.Field
	for number := range itemCount {
		items = append(items, []textmatch.Field{{Text: drawText(4), IsFuzzy: true}, {Text: drawText(2)}})
		ops = append(ops, fmt.Sprintf(`"id": "v%03d", "set": {"title": %q, "note": %q, "votes": %d}`, number, items[number][0].Text, items[number][1].Text, number))
	}
	t.applyOps(ops...)
	for range 150 {
		text, options := drawText(3), api.TextMatch{Prefix: random.IntN(2) == 0, Typos: random.IntN(2) == 0, MinWords: random.IntN(3), Weight: []float64{0, 2, 500}[random.IntN(3)]}
		var expected []api.Hit
		for number, fields := range items {
			if bonus, isMatch := textmatch.NewQuery(text, options).ComputeBonus(fields...); isMatch {
				expected = append(expected, api.Hit{ID: fmt.Sprintf("v%03d", number), Score: math.Log2(1+float64(number)) + bonus})
			}
		}
		slices.SortStableFunc(expected, func(a, b api.Hit) int { return cmp.Compare(b.Score, a.Score) })
		encoded, err := json.Marshal(options)
		assertion.RequireNoError(t.T, err)
		reply := t.sendQuery(fmt.Sprintf(`"text": %q, "text_match": %s, "limit": %d, "count": true`, text, encoded, limit))
		reply.expectJSON(200, fmt.Sprintf(`{"degraded": false, "count": {"value": %d, "exact": true}}`, len(expected)))
		isSame := func(a, b api.Hit) bool { return a.ID == b.ID && math.Abs(a.Score-b.Score) < 1e-9 }
		if expected = expected[:min(len(expected), limit)]; !slices.EqualFunc(decodeJSON[api.QueryResponse](t.T, reply.body).Hits, expected, isSame) {
			t.Fatalf("%s\nexpected %v", reply.description, expected)
		}
	}
}
