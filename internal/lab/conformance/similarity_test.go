package conformance

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

// A value of 59 dimensions has the size of the store's reference to a long value.
const vectorSchema = `{"fields": {"embedding": {"type": "vector", "dimensions": 2}, "medium": {"type": "vector", "dimensions": 59}, "large": {"type": "vector", "dimensions": 1024},
	"seen": {"type": "set"}, "votes": {"type": "number"}, "creator": {"type": "keyword"}, "note": {"type": "text"}}, "rank_profiles": {"top": {"weights": {"votes": 1}}}}`

func newWave(dimensions int) (wave api.Vector) {
	for index := range dimensions {
		wave = append(wave, float32(1e20*math.Sin(float64(1+index))))
	}
	return wave
}

func (t tester) readFields(id string) api.Fields {
	t.Helper()
	return decodeJSON[api.EntityResponse](t.T, t.readEntity(id).expectJSON(200, `{}`).body).Fields
}

func checkVectors(t tester) {
	t = t.createCollection("vectors", vectorSchema)
	t.sendRequest("GET", "/v1/collections/vectors", "").expectJSON(200, vectorSchema)
	for _, name := range []string{"medium", "large"} {
		wave := newWave(map[string]int{"medium": 59, "large": 1024}[name])
		array, err := json.Marshal(wave)
		assertion.RequireNoError(t.T, err)
		t.applyOps(fmt.Sprintf(`"id": "array", "set": {%q: %s}`, name, array), fmt.Sprintf(`"id": "base64", "set": {%q: %q, "note": %q}`, name, wave.Base64(), strings.Repeat("long ", 50_000)))
		t.applyOps(`"id": "base64", "set": {"votes": 1}`)
		stored, dot, squaredLength := t.readFields("array").Vector(name), 0.0, 0.0
		for index := range stored {
			dot, squaredLength = dot+float64(stored[index])*float64(wave[index]), squaredLength+float64(wave[index])*float64(wave[index])
		}
		if cosine := dot / math.Sqrt(squaredLength); math.Abs(cosine-1) > 1e-4 || !slices.Equal(stored, t.readFields("base64").Vector(name)) {
			t.Errorf("the stored vector %s has the product %v with the written direction, or differs between the two notations", name, cosine)
		}
		t.expectHits(fmt.Sprintf(`"similarity": {"field": %q, "to_id": "array", "weight": 1}`, name), "base64")
	}
	t.applyOps(`"id": "v", "set": {"embedding": [0, -5], "votes": 1}`, `"id": "cleared", "set": {"embedding": [1, 1]}`, `"id": "cleared", "set": {"embedding": null}`)
	t.sendQuery(`"ids": ["v"]`).expectJSON(200, `{"approximate": null, "hits": [{"fields": {"embedding": null, "votes": 1}}]}`)
	t.sendQuery(`"ids": ["v"], "fields": ["embedding"]`).expectJSON(200, `{"hits": [{"fields": {"embedding": [0, -1]}}]}`)
	t.expectHits(`"filters": [{"field": "embedding", "exists": true}]`, "v")

	imported, text := t.createCollection("vectors_copy", vectorSchema), t.runCommand(0, nil, "export", t.collection, "--allow-degraded")
	t.runCommand(0, text, "import", "-", "--collection", imported.collection)
	for _, id := range []string{"array", "base64", "v", "cleared"} {
		if actual, expected := fmt.Sprintf("%s", imported.readFields(id)), fmt.Sprintf("%s", t.readFields(id)); actual != expected {
			t.Errorf("the import of %s has %.300s, expected %.300s", id, actual, expected)
		}
	}
	t.runCommand(0, nil, "write", t.collection, "v", "--set", "embedding=[2, 0]")
	checkInvalidVectors(t)
	t.readEntity("v").expectJSON(200, `{"fields": {"embedding": [1, 0]}}`)
}

func checkInvalidVectors(t tester) {
	for _, input := range []invalidInput{
		{`[1, 2, 3]`, api.CodeInvalidValue, "3 2 dimensions"}, {`[]`, api.CodeInvalidValue, "0 2 dimensions"}, {`[0, -0]`, api.CodeInvalidValue, "direction"},
		{`[1, 1e39]`, api.CodeInvalidValue, "[1] float32"}, {`[1, "NaN"]`, api.CodeInvalidValue, "[1] number"}, {`[1, null]`, api.CodeInvalidValue, "[1] number"},
		{`{"a": 1}`, api.CodeInvalidValue, "array base64"}, {`"[1, 2]"`, api.CodeInvalidValue, "base64"}, {`"AACAPw=="`, api.CodeInvalidValue, "4 8 bytes"},
		{fmt.Sprintf("%q", api.Vector{1, float32(math.NaN())}.Base64()), api.CodeInvalidValue, "NaN"},
	} {
		t.sendOps(`"id": "v", "set": {"embedding": ` + input.text + `}`).expectRefusalOf(input)
		t.sendQuery(`"similarity": {"field": "embedding", "weight": 1, "to": ` + input.text + `}`).expectRefusalOf(input)
	}
	const viewer, weighted = `"viewer": {"collection": "vectors", "id": "v"}, `, `"similarity": {"field": "embedding", "weight": 1`
	for _, input := range []invalidInput{
		{weighted + `}`, api.CodeMissingKey, "to_viewer"},
		{weighted + `, "to": [1, 0], "to_id": "v"}`, api.CodeInvalidValue, "more"},
		{weighted + `, "to_viewer": "embedding"}`, api.CodeMissingKey, "viewer"},
		{viewer + weighted + `, "to_viewer": "medium"}`, api.CodeInvalidValue, "59 2 dimensions"},
		{viewer + weighted + `, "to_viewer": "seen"}`, api.CodeInvalidValue, "vector set"},
		{viewer + `"exclude": {"viewer_fields": ["embedding"]}`, api.CodeInvalidValue, "set vector"},
		{`"similarity": {"field": "embedding", "to": [1, 0]}`, api.CodeMissingKey, "weight"},
		{`"similarity": {"field": "embedding", "to": [1, 0], "weight": 0}`, api.CodeInvalidValue, "weight positive"},
		{`"similarity": {"field": "embedding", "to": [1, 0], "weight": 1e300}`, api.CodeInvalidValue, "weight 1e300"},
		{`"similarity": {"field": "votes", "to": [1, 0], "weight": 1}`, api.CodeInvalidValue, "vector number"},
		{`"similarity": {"field": "absent", "to": [1, 0], "weight": 1}`, api.CodeUnknownField, "absent"},
		{`"filters": [{"field": "embedding", "in": ["a"]}]`, api.CodeInvalidValue, "vector"},
		{`"rerank": {"candidates": 20, "expression": "embedding"}`, api.CodeInvalidValue, "vector"},
	} {
		t.sendQuery(input.text).expectRefusalOf(input)
	}
	for _, id := range []string{"cleared", "absent"} {
		t.sendQuery(weighted+`, "to_id": "`+id+`"}`).expectError(404, api.CodeEntityNotFound, id)
	}
	for _, field := range []string{`"type": "vector"`, `"type": "vector", "dimensions": 1025`, `"type": "text", "dimensions": 2`} {
		if reply := t.sendRequest("PUT", "/v1/collections/invalid", `{"fields": {"f": {`+field+`}}}`).expectJSON(400, `{}`); !strings.Contains(string(reply.body), "dimensions") {
			t.Errorf("%s gives %s, expected an error about dimensions", field, reply.body)
		}
	}
	t.sendRequest("PUT", "/v1/collections/vectors", strings.Replace(vectorSchema, "59", "60", 1)).expectError(409, api.CodeSchemaConflict, "59", "60")
}

func checkSimilarity(t tester) {
	t = t.createCollection("similar", vectorSchema)
	// The digit of an id is its base score. The notes of those without an embedding have the size of one, and follow it in their records.
	t.applyOps(`"id": "west7", "set": {"votes": 127, "embedding": [-1, 0], "creator": "ada"}`, `"id": "none6", "set": {"votes": 63, "creator": "new", "note": "AAAAAA"}`,
		`"id": "north5", "set": {"votes": 31, "embedding": [0, 1], "creator": "bob"}`, `"id": "east4", "set": {"votes": 15, "embedding": [1, 0], "creator": "bob"}`,
		`"id": "east1", "set": {"votes": 1, "embedding": [9, 0], "creator": "ada"}`)
	viewers := t.createCollection("similar_viewers", vectorSchema)
	viewers.applyOps(`"id": "east", "set": {"embedding": [1, 0]}, "add": {"seen": ["east4"]}`, `"id": "plain", "set": {"note": "AAAAAA"}, "add": {"seen": ["east4"]}`)
	expectScores := func(members, expected string, isUsed bool) (cursor string) {
		t.Helper()
		reply := t.sendQuery(members).expectJSON(200, fmt.Sprintf(`{"degraded": false, "approximate": false, "similarity_used": %t}`, isUsed))
		page := decodeJSON[api.QueryResponse](t.T, reply.body)
		var hits []string
		for _, hit := range page.Hits {
			hits = append(hits, fmt.Sprintf("%s=%.5g", hit.ID, hit.Score))
		}
		if actual := strings.Join(hits, " "); actual != expected {
			t.Errorf("%s gives %q, expected %q", members, actual, expected)
		}
		return page.NextCursor
	}
	formatViewer := func(id string) string {
		return `"viewer": {"collection": "similar_viewers", "id": "` + id + `"}, "similarity": {"field": "embedding", "weight": 10, "to_viewer": "embedding"}`
	}
	const toID, seen = `"similarity": {"field": "embedding", "weight": 10, "to_id": "east4"}`, `, "exclude": {"viewer_fields": ["seen"]}`
	for range 4 { // The later rounds may use the top tier.
		for _, east := range []string{`"similarity": {"field": "embedding", "weight": 10, "to": [2, 0], "exact": true}`, formatViewer("east")} {
			expectScores(east, "east4=14 east1=11 north5=5 west7=-3", true)
			expectScores(east+`, "ids": ["west7", "none6"]`, "west7=-3", true)
			expectScores(east+`, "page_after": {"score": 12, "id": "a"}, "limit": 2`, "east1=11 north5=5", true)
			expectScores(east+`, "sources": [{"field": "creator", "in": ["ada"], "boost": 9}, {}]`, "east1=20 east4=14 west7=6 north5=5", true)
			expectScores(east+`, "limit": 3, "rerank": {"candidates": 4, "expression": "score - 20 * similarity"}`, "west7=17 north5=5 east4=-6", true)
			expectScores(east+`, "limit": 2, "explore": {"filters": [{"field": "creator", "in": ["new"]}], "positions": [0]}`, "none6=6 east4=14", true)
			expectScores(east+`, "limit": 2, "explore": {"filters": [{"field": "votes", "gt": 100}], "positions": [1]}`, "east4=14 west7=-3", true)
			capped := east + `, "diversity": {"field": "creator", "max_hits": 1}, "cursor": `
			expectScores(capped+fmt.Sprintf("%q", expectScores(capped+`""`, "east4=14 east1=11", true)), "north5=5 west7=-3", true)
		}
		expectScores(formatViewer("east")+seen, "east1=11 north5=5 west7=-3", true)
		expectScores(formatViewer("plain")+seen, "west7=7 north5=5 east1=1", false)
		expectScores(formatViewer("unknown"), "west7=7 north5=5 east4=4 east1=1", false)
		expectScores(toID+`, "exclude": {"ids": ["north5"]}`, "east1=11 west7=-3", true)
	}
	output := t.runCommand(0, nil, "query", "similar", "--similar-to", "0,1", "--similarity-field", "embedding", "--similarity-weight", "3", "--deadline", "20s", "--limit", "1", "--json")
	if hits := decodeJSON[api.QueryResponse](t.T, output).Hits; len(hits) != 1 || hits[0].ID != "north5" {
		t.Errorf("feeddb query prints %s, expected north5", output)
	}
	viewers.applyOps(`"id": "east", "set": {"embedding": [-1, 0]}`, `"id": "east", "delete": true`)
	t.applyOps(`"id": "east1", "set": {"embedding": [-1, 0]}`, `"id": "north5", "set": {"embedding": null}`, `"id": "east4", "delete": true`)
	expectScores(formatViewer("east"), "west7=17 east1=11", true)
	expectScores(formatViewer("east")+`, "include_deleted": true`, "west7=17 east1=11 east4=-6", true)
	t.sendQuery(toID).expectError(404, api.CodeEntityNotFound, "east4")
}

// checkShortSimilarPage has enough vectors for an approximate search, whose page the router must then have proven.
func checkShortSimilarPage(t tester) {
	const itemCount, batchLength = 20_000, 1000
	t = t.createCollection("short_similar", vectorSchema)
	for start := 0; start < itemCount; start += batchLength {
		var ops []string
		for number := start; number < start+batchLength; number++ {
			sine, cosine := math.Sincos(float64(number))
			ops = append(ops, fmt.Sprintf(`"id": "v%d", "set": {"embedding": [%f, %f], "creator": "c%d"}`, number, cosine, sine, number%3))
		}
		t.applyOps(ops...)
	}
	for range 20 { // The later rounds may use the inverted files.
		reply := t.sendQuery(`"limit": 20, "diversity": {"field": "creator", "max_hits": 2}, "similarity": {"field": "embedding", "weight": 100, "to": [1, 0]}`)
		if hits := decodeJSON[api.QueryResponse](t.T, reply.expectJSON(200, `{"degraded": false, "approximate": false}`).body).Hits; len(hits) != 6 {
			t.Fatalf("the page has %d hits, expected 6", len(hits))
		}
	}
}

// prepareMissingTarget returns the check of a collection in which the shard of id, which is also the viewer, has since been lost.
func prepareMissingTarget(t tester, id string) (check func()) {
	t = t.createCollection("lost_target", vectorSchema)
	t.applyOps(append(formatEach(`"id": "v%05d", "set": {"embedding": [1, 0]}`, 40), fmt.Sprintf(`"id": %q, "set": {"embedding": [1, 0]}`, id))...)
	return func() {
		const weighted = `"similarity": {"field": "embedding", "weight": 1, `
		t.sendQuery(fmt.Sprintf(weighted+`"to_id": %q}`, id)).expectError(503, api.CodeShardMissing, id)
		t.sendQuery(fmt.Sprintf(`"viewer": {"collection": "lost_target", "id": %q}, "limit": 1, `+weighted+`"to_viewer": "embedding"}`, id)).
			expectJSON(200, `{"viewer_missing": true, "similarity_used": false, "approximate": false, "hits": [{"score": 0}]}`)
	}
}
