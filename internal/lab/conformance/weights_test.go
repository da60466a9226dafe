package conformance

import (
	"fmt"
	"maps"
	"math"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
)

const weightsSchema = `{"fields": {"interests": {"type": "weights", "half_life": "1000h"}, "seen": {"type": "set"},
	"votes": {"type": "number"}, "topics": {"type": "keywords"}, "creator": {"type": "keyword"}}, "rank_profiles": {"top": {"weights": {"votes": 1}}}}`

func formatWeightsIncrement(id, weights string) string {
	return fmt.Sprintf(`"id": %q, "op_id": %q, "increment_weights": {"interests": %s}`, id, client.NewOpID(), weights)
}

// formatManyWeights gives each key from k0 to before k{count} the weight 1.
func formatManyWeights(prefix string, count int) string {
	var members []string
	for index := range count {
		members = append(members, fmt.Sprintf(`"%s%d": 1`, prefix, index))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func (t tester) readWeights(id string) map[string]float64 {
	t.Helper()
	return decodeJSON[api.EntityResponse](t.T, t.readEntity(id).expectJSON(200, `{"fields": {"interests": {}}}`).body).Fields.Weights("interests")
}

func (t tester) expectWeights(id string, expected map[string]float64) {
	t.Helper()
	if actual := t.readWeights(id); !maps.EqualFunc(actual, expected, func(a, b float64) bool { return math.Abs(a-b) < 1e-3 }) {
		t.Errorf("the weights of %s are %.300s, expected %.300s", id, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func checkWeights(t tester) {
	t = t.createCollection("weights", weightsSchema)
	t.sendRequest("GET", "/v1/collections/weights", "").expectJSON(200, weightsSchema)
	swipe := formatWeightsIncrement("u", `{"cats": 1.5, "golf": -1, "": 2}`)
	t.applyOps(swipe, swipe, formatWeightsIncrement("u", `{"cats": 1}`), `"id": "other", "add": {"seen": ["v"]}`)
	t.expectWeights("u", map[string]float64{"cats": 2.5, "golf": -1, "": 2})
	t.expectWeights("other", nil)
	t.applyOps(fmt.Sprintf(`"id": "u", "initial": {"interests": {"value": {"cats": 8, "tea": 4}, "at": %q}}`, time.Now().Add(-2000*time.Hour).Format(time.RFC3339)))
	t.expectWeights("u", map[string]float64{"cats": 4.5, "golf": -1, "": 2, "tea": 1})
	t.applyOps(formatWeightsIncrement("u", `{"golf": 1}`)+`, "set": {"interests": {"value": 3}}`, swipe)
	t.expectWeights("u", map[string]float64{"value": 3, "golf": 1})
	t.sendQuery(`"ids": ["u"]`).expectJSON(200, `{"hits": [{"fields": {"interests": null}}]}`)
	t.applyOps(`"id": "cleared", "set": {"interests": {"a": 1}}`, formatWeightsIncrement("cleared", `{"b": 1}`), `"id": "cleared", "set": {"interests": null}`)
	t.expectWeights("cleared", nil)

	t.applyOps(formatWeightsIncrement("large", formatManyWeights("a", api.MaxWeightKeys)), formatWeightsIncrement("large", formatManyWeights("b", 1000)))
	imported, text := t.createCollection("weights_copy", weightsSchema), t.runCommand(0, nil, "export", t.collection, "--allow-degraded")
	for range 2 {
		t.runCommand(0, text, "import", "-", "--collection", imported.collection)
		for _, id := range []string{"u", "other", "cleared", "large"} {
			imported.expectWeights(id, t.readWeights(id))
		}
	}
	t.runCommand(0, nil, "write", t.collection, "u", "--set", "interests=a=1,b=2", "--increment-weights", "interests=b=0.5", "--increment-weights", "interests=c=-1")
	t.runCommand(0, []byte(`{"collection": "weights", "id": "u", "initial": {"interests": {"value": {"d": 4}}}, "increment_weights": {"interests": {"c": 3}}}`), "write", "--file", "-")
	t.expectWeights("u", map[string]float64{"b": 0.5, "c": 2, "d": 4})
	checkInvalidWeights(t)
	t.expectWeights("u", map[string]float64{"b": 0.5, "c": 2, "d": 4})
	t.applyOps(`"id": "large", "purge": true`)
	t.readEntity("large").expectError(404, api.CodeEntityNotFound)
}

func checkInvalidWeights(t tester) {
	opID := fmt.Sprintf(`"op_id": %q, `, client.NewOpID())
	for _, input := range []invalidInput{
		{`"increment_weights": {"interests": {"a": 1}}`, api.CodeOpIDRequired, "increment_weights"},
		{opID + `"increment_weights": {"interests": {"a": "NaN"}}`, api.CodeInvalidValue, "interests.a NaN"},
		{opID + `"increment_weights": {"interests": {"a": 1e999}}`, api.CodeInvalidValue, "1e999"},
		{opID + `"increment_weights": {"interests": {"a": 1e19}}`, api.CodeInvalidValue, "1e19"},
		{opID + `"increment_weights": {"interests": {"a": null}}`, api.CodeInvalidValue, "interests.a"},
		{opID + `"increment_weights": {"interests": null}`, api.CodeInvalidValue, "interests"},
		{opID + `"increment_weights": {"absent": {}}`, api.CodeUnknownField, "absent"},
		{opID + `"increment_weights": {"seen": {"a": 1}}`, api.CodeInvalidValue, "seen set"},
		{opID + `"increment_weights": {"interests": ` + formatManyWeights("a", api.MaxWeightKeys+1) + `}`, api.CodeLimitExceeded, "100000"},
		{opID + `"increment": {"interests": 1}`, api.CodeInvalidValue, "increment_weights"},
		{`"set": {"interests": {"` + strings.Repeat("k", api.MaxKeywordBytes+1) + `": 1}}`, api.CodeLimitExceeded, "1025"},
		{`"add": {"interests": ["a"]}`, api.CodeInvalidValue, "increment_weights"},
		{`"set": {"interests": ["a"]}`, api.CodeInvalidValue, "object"},
		{`"set": {"interests": {"value": {"a": 1}, "at": "2999-01-01T00:00:00Z"}}`, api.CodeInvalidValue, "2999"},
		{`"set": {"interests": null}, "initial": {"interests": {}}`, api.CodeInvalidValue, "initial"},
	} {
		t.sendOps(`"id": "u", ` + input.text).expectRefusalOf(input)
	}
	const viewer = `"viewer": {"collection": "weights", "id": "u"}, `
	for _, input := range []invalidInput{
		{`"sources": [{"field": "topics", "weighted_by_viewer": "interests"}]`, api.CodeMissingKey, "viewer"},
		{viewer + `"sources": [{"field": "topics", "weighted_by_viewer": "seen"}]`, api.CodeInvalidValue, "weights set"},
		{viewer + `"sources": [{"field": "topics", "weighted_by_viewer": "absent"}]`, api.CodeUnknownField, "absent"},
		{viewer + `"sources": [{"field": "topics", "in_viewer": "interests"}]`, api.CodeInvalidValue, "set weights"},
		{viewer + `"sources": [{"field": "topics", "weighted_by_viewer": "interests", "weighted_by": {}}]`, api.CodeInvalidValue, "exactly"},
		{`"sources": [{"field": "topics", "weighted_by": {"a": 1}, "in": ["a"]}]`, api.CodeInvalidValue, "exactly"},
		{`"sources": [{"field": "topics", "weighted_by": {"a": 1}, "boost": -1}]`, api.CodeInvalidValue, "boost -1"},
		{`"sources": [{"field": "votes", "weighted_by": {"a": 1}}]`, api.CodeInvalidValue, "number"},
		{`"sources": [{"weighted_by": {"a": 1}}]`, api.CodeMissingKey, "field"},
		{`"sources": [{"field": "topics", "weighted_by": ` + formatManyWeights("a", api.MaxListValues+1) + `}]`, api.CodeLimitExceeded, "50000"},
		{`"filters": [{"field": "interests", "in": ["a"]}]`, api.CodeInvalidValue, "weights"},
		{`"fields": ["interests"]`, api.CodeInvalidValue, "weights"},
	} {
		t.sendQuery(input.text).expectRefusalOf(input)
	}
	t.sendRequest("PUT", "/v1/collections/undecayed", `{"fields": {"interests": {"type": "weights"}}}`).expectError(400, api.CodeInvalidSchema, "half_life")
}

func checkWeightedSources(t tester) {
	t = t.createCollection("weighted", weightsSchema)
	const weights = `{"cats": 4, "dogs": 2, "tea": 1, "golf": -4, "none": 0}`
	// The digit of an id is its base score.
	t.applyOps(`"id": "golf7", "set": {"votes": 127, "topics": ["golf"], "creator": "ada"}`, `"id": "none6", "set": {"votes": 63, "topics": ["none"]}`,
		`"id": "dogs5", "set": {"votes": 31, "topics": ["dogs", "dogs"], "creator": "ada"}`, `"id": "all4", "set": {"votes": 15, "topics": ["cats", "dogs", "tea"]}`,
		`"id": "mixed3", "set": {"votes": 7, "topics": ["cats", "golf", "tea"]}`, formatWeightsIncrement("u0", weights))
	expectScores := func(members, expected string) (cursor string) {
		t.Helper()
		page := decodeJSON[api.QueryResponse](t.T, t.sendQuery(`"viewer": {"collection": "weighted", "id": "u0"}, `+members).expectJSON(200, `{"degraded": false}`).body)
		var hits []string
		for _, hit := range page.Hits {
			hits = append(hits, fmt.Sprintf("%s=%.6g%s", hit.ID, hit.Score, hit.Source))
		}
		if actual := strings.Join(hits, " "); actual != expected {
			t.Errorf("%s gives %q, expected %q", members, actual, expected)
		}
		return page.NextCursor
	}
	const byViewer = `"sources": [{"field": "topics", "boost": 6, "weighted_by_viewer": "interests"`
	for _, source := range []string{byViewer, `"sources": [{"field": "topics", "boost": 6, "weighted_by": ` + weights} {
		expectScores(source+`}], "explain": true`, "all4=10 dogs5=8 mixed3=4.5 golf7=1")
		expectScores(source+`, "name": "w"}, {}]`, "all4=10w dogs5=8w golf7=7w none6=6 mixed3=4.5w u0=0")
		expectScores(source+`}, {}], "boost_mode": "sum"`, "all4=10 dogs5=8 none6=6 mixed3=4.5 golf7=1 u0=0")
		expectScores(source+`}, {"field": "topics", "in": ["golf"], "boost": 2}], "ids": ["golf7", "mixed3"]`, "golf7=9 mixed3=5")
		expectScores(source+`}], "rerank": {"candidates": 3, "expression": "-score"}, "limit": 2`, "mixed3=-4.5 dogs5=-8")
		capped := source + `, "max_hits": 2}, {"max_hits": 1}], "boost_mode": "sum", "diversity": {"field": "creator", "max_hits": 1}, "cursor": `
		cursor := expectScores(capped+`""`, "all4=10 dogs5=8 none6=6")
		expectScores(capped+fmt.Sprintf("%q", cursor), "mixed3=4.5 golf7=1 u0=0")
	}
	expectScores(`"sources": [{"field": "creator", "weighted_by": {"ada": -1}, "boost": 1}, {"field": "topics", "weighted_by": {}}]`, "golf7=6 dogs5=4")
	output := t.runCommand(0, nil, "query", "weighted", "--viewer", "weighted/u0", "--source", "topics%interests^6", "--source", "creator%ada=-1,bob=2^2",
		"--boost-mode", "sum", "--deadline", "20s", "--limit", "2", "--json")
	if hits := decodeJSON[api.QueryResponse](t.T, output).Hits; len(hits) != 2 || math.Abs(hits[1].Score-7) > 1e-6 {
		t.Errorf("feeddb query prints %s, expected all4 and then dogs5 with the score 7", output)
	}
	t.applyOps(formatWeightsIncrement("u0", `{"none": 8}`), `"id": "u0", "delete": true`)
	expectScores(byViewer+`}], "limit": 1`, "none6=12")
	t.applyOps(`"id": "u0", "purge": true`)
	expectScores(byViewer+`}]`, "")
}
