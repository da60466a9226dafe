package conformance

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
)

func checkSchemaDefaults(t tester) {
	const path, fields = "/v1/collections/defaults", `"fields": {"views": {"type": "number"}}`
	const top, bottom = `"top": {"weights": {"views": 1}}`, `"bottom": {"weights": {"views": -1}}`
	t = t.createCollection("defaults", `{`+fields+`, "rank_profiles": {`+top+`}}`)
	t.applyOps(`"id": "a", "set": {"views": -1}`, `"id": "b", "set": {"views": 1}`)
	t.sendRequest("PUT", path, `{`+fields+`}`).expectError(409, api.CodeSchemaConflict, "rank_profiles", "top")

	const both = fields + `, "rank_profiles": {` + top + `, ` + bottom + `}`
	t.sendRequest("PUT", path, `{"version": 1, `+both+`}`).expectJSON(200, `{"version": 2, "default_rank_profile": "top"}`)
	t.expectHits("", "b a")
	t.sendRequest("PUT", path, `{"version": 1, "default_rank_profile": "bottom", `+both+`}`).expectError(409, api.CodeVersionMismatch, "version is 1")
	t.sendRequest("PUT", path, `{"version": 2, "default_rank_profile": "bottom", `+both+`}`).expectJSON(200, `{"version": 3}`)
	t.waitUntil("the new default is indexed", func() bool { return t.sendQuery("").hasJSON(`{"degraded": false}`) })
	t.sendQuery("").expectJSON(200, formatScores("a=1 b=0"))
}

func checkFutureTimestamps(t tester) {
	const fields = `"fields": {"posted": {"type": "timestamp"}}`
	t = t.createCollection("future", `{`+fields+`}`)
	earliest := time.Now().Add(10 * time.Minute).UnixMilli()
	t.applyOps(`"id": "a", "set": {"posted": "2099-01-01T00:00:00Z"}`)
	latest := time.Now().Add(10 * time.Minute).UnixMilli()
	t.createCollection("future", `{`+fields+`, "rank_profiles": {"new": {"time_field": "posted", "half_life": "1ms"}}}`)
	for _, region := range localcluster.Regions {
		var answer reply
		t.waitUntil("the hit has its stored value in region "+region, func() bool {
			answer = t.inRegion(region).sendQuery(`"rank_profile": "new", "filters": [{"field": "posted", "gte": "2099-01-01T00:00:00Z"}]`)
			return answer.hasJSON(`{"hits": [{"fields": {"posted": "2099-01-01T00:00:00Z"}}]}`)
		})
		score := int64(decodeJSON[struct{ Hits []struct{ Score float64 } }](t.T, answer.body).Hits[0].Score)
		if score < earliest || score > latest {
			t.Fatalf("region %s: score = %d, expected %d to %d", region, score, earliest, latest)
		}
		earliest, latest = score, score // The other regions must agree exactly.
	}
}
