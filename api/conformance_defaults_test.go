package api_test

import "github.com/feeddb/feeddb/api"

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
