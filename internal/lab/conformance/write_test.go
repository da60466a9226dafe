package conformance

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
)

const videoSchema = `{
	"fields": {"creator": {"type": "keyword"}, "topics": {"type": "keywords"}, "caption": {"type": "text"}, "summary": {"type": "text"},
		"quality": {"type": "number"}, "live": {"type": "boolean"}, "created_at": {"type": "timestamp"}, "extra": {"type": "json"},
		"views": {"type": "counter"}, "hides": {"type": "counter"}, "labels": {"type": "set"}, "recent": {"type": "set", "ttl": "500ms"}},
	"rank_profiles": {"hot": {"weights": {"views": 1, "hides": -30, "quality": 2}, "time_field": "created_at", "half_life": "24h"}}}`

func checkSchemas(t tester) {
	const path, field, counter = "/v1/collections/schemas", `"creator": {"type": "keyword"}`, `"views": {"type": "counter"}`
	t.sendRequest("GET", path, "").expectError(404, api.CodeCollectionNotFound, "schemas")
	t.sendRequest("PUT", path+"?if_version=0", `{"fields": {`+field+`}}`).expectJSON(200, `{"version": 1, "fields": {`+field+`}}`)
	t.sendRequest("PUT", path, `{"fields": {`+field+`}}`).expectJSON(200, `{"version": 1}`)
	for index, profiles := range []string{`{"top": {"weights": {"views": 1}}}`, `{"top": {"weights": {"views": 2}}}`, `null`} {
		members := fmt.Sprintf(`"fields": {%s, %s}, "rank_profiles": %s}`, field, counter, profiles)
		body, expected := "{"+strings.Replace(members, "null", "{}", 1), fmt.Sprintf(`{"version": %d, %s`, index+2, members)
		t.sendRequest("PUT", fmt.Sprintf("%s?if_version=%d", path, index), body).expectError(409, api.CodeVersionMismatch, "if_version")
		t.sendRequest("PUT", fmt.Sprintf("%s?if_version=%d", path, index+1), body).expectJSON(200, expected)
		for _, region := range localcluster.Regions {
			t.inRegion(region).sendRequest("GET", path, "").expectJSON(200, expected)
		}
	}
	t.sendRequest("PUT", path, `{"fields": {`+field+`}}`).expectError(409, api.CodeSchemaConflict, "views")
	t.sendRequest("PUT", path, `{"fields": {"creator": {"type": "text"}, `+counter+`}}`).expectError(409, api.CodeSchemaConflict, "creator", "text")
	t.sendRequest("PUT", path, string(t.sendRequest("GET", path, "").body)).expectJSON(200, `{"version": 4}`)
}

func checkInvalidSchemas(t tester) {
	const fields = `{"fields": {"a": {"type": "keyword"}, "t": {"type": "timestamp"}}, `
	for _, input := range []invalidInput{
		{`{"fields": `, api.CodeInvalidJSON, ""},
		{`{}`, api.CodeMissingKey, "fields"},
		{`{"fields": {"a": {"type": "tensor"}}}`, api.CodeInvalidSchema, "type vector"},
		{`{"fields": {"a": {"type": "text", "stemming": true}}}`, api.CodeUnknownField, "stemming"},
		{`{"fields": {"a": {"type": "text", "ttl": "1h"}}}`, api.CodeInvalidSchema, "ttl 1h"},
		{`{"fields": {"a": {"type": "set", "ttl": "soon"}}}`, api.CodeInvalidSchema, "ttl soon"},
		{fields + `"rank_profiles": {"p": {"weights": {"a": 1}}}}`, api.CodeInvalidSchema, "weights"},
		{fields + `"rank_profiles": {"p": {"time_field": "a", "half_life": "1h"}}}`, api.CodeInvalidSchema, "time_field"},
		{fields + `"rank_profiles": {"p": {"time_field": "t", "half_life": "0s"}}}`, api.CodeInvalidSchema, "half_life 0s"},
	} {
		t.sendRequest("PUT", "/v1/collections/invalid", input.text).expectRefusalOf(input)
	}
	t.sendRequest("GET", "/v1/collections/invalid", "").expectError(404, api.CodeCollectionNotFound)
}

func checkFieldTypes(t tester) {
	t = t.createCollection("types", videoSchema)
	const registers = `"creator": "c9", "topics": ["b", "a"], "caption": "\"<猫>\n", "quality": -0.5, "live": false, "extra": {"n": [9007199254740993]}`
	t.applyOps(fmt.Sprintf(`"id": "v1", "op_id": %q, "set": {%s, "created_at": "2024-03-25T09:00:00.5+09:00"}, "initial": {"views": 5},
		"increment": {"views": 2}, "add": {"labels": ["y", "x", "y"]}, "remove": {"labels": ["z"]}`, client.NewOpID(), registers))
	const fields = registers + `, "created_at": "2024-03-25T00:00:00.5Z", "views": 7, "hides": 0`
	t.readEntity("v1").expectJSON(200, `{"id": "v1", "degraded": false, "fields": {`+fields+`, "labels": ["x", "y"]}}`)
	t.sendQuery("").expectJSON(200, `{"hits": [{"fields": {`+fields+`, "labels": null}}]}`)
	t.sendQuery(`"fields": ["views"]`).expectJSON(200, `{"hits": [{"fields": {"views": 7, "creator": null}}]}`)

	t.applyOps(`"id": "v1", "set": {"creator": "first", "caption": null}, "remove": {"labels": ["x", "y"]}`,
		`"id": "v1", "set": {"creator": "second"}, "add": {"labels": ["y"], "recent": ["r"]}`)
	t.readEntity("v1").expectJSON(200, `{"fields": {"creator": "second", "caption": null, "labels": ["y"]}}`)
	t.waitUntil("the element expires", func() bool { return !t.readEntity("v1").hasJSON(`{"fields": {"recent": ["r"]}}`) })
}

func formatIncrement(id, opID string, amount int64) string {
	return fmt.Sprintf(`"id": %q, "op_id": %q, "increment": {"views": %d}`, id, opID, amount)
}

func checkCounters(t tester) {
	t = t.createCollection("counters", videoSchema)
	refusal := t.sendOps(`"id": "v1", "increment": {"views": 1}`).expectError(400, api.CodeOpIDRequired, "op_id")
	offeredOpID := string(regexp.MustCompile(`[0-9a-f-]{36}`).Find(refusal.body))
	for _, region := range []string{"a", "a", "b", "c"} {
		t.inRegion(region).applyOps(`"id": "v1", "set": {"live": true}, "initial": {"views": 100}`, `"id": "v2", "set": {"live": true}`,
			formatIncrement("v1", offeredOpID, 1), formatIncrement("v1", offeredOpID, -20), formatIncrement("v2", offeredOpID, 1))
	}
	t.waitForEqualDigests()
	for _, region := range localcluster.Regions {
		t.inRegion(region).sendQuery("").expectJSON(200, `{"hits": [{"fields": {"views": 81}}, {"fields": {"views": 1}}]}`)
	}
	t.applyOps(`"id": "v2", "initial": {"views": 9223372036854775807}`)
	t.readEntity("v2").expectJSON(200, `{"fields": {"views": 9223372036854775807}}`)
	t.applyOps(formatIncrement("v2", client.NewOpID(), -3))
	t.sendQuery(`"ids": ["v2"]`).expectJSON(200, `{"hits": [{"fields": {"views": 9223372036854775805}}]}`)
}

func checkLifecycle(t tester) {
	t = t.createCollection("lifecycle", videoSchema)
	for _, step := range []struct{ op, expectedFields string }{
		{formatIncrement("v1", client.NewOpID(), 1), ""},
		{`"id": "v1", "initial": {"views": 10}`, ""},
		{`"id": "v1", "add": {"labels": ["x"]}`, `{"views": 11}`},
		{`"id": "v1", "delete": true`, ""},
		{`"id": "v1", "set": {"caption": "edit"}`, ""},
		{formatIncrement("v1", client.NewOpID(), 1), ""},
		{`"id": "v1", "restore": true`, `{"views": 12, "caption": "edit", "labels": ["x"]}`},
		{`"id": "v1", "purge": true`, ""},
		{`"id": "v1", "restore": true`, ""},
		{`"id": "v1", "set": {"caption": "again"}`, ""},
	} {
		t.applyOps(step.op)
		if step.expectedFields == "" {
			t.readEntity("v1").expectError(404, api.CodeEntityNotFound, "v1").expectJSON(404, `{"degraded": false, "missing_shards": [], "stale_shards": []}`)
			t.expectHits("", "")
		} else {
			t.readEntity("v1").expectJSON(200, `{"fields": `+step.expectedFields+`}`)
			t.expectHits("", "v1")
		}
	}
}

func checkLateAttempts(t tester) {
	t = t.createCollection("late_attempts", videoSchema)
	late := fmt.Sprintf(`"id": "v1", "op_id": %q, "set": {"caption": "old"}, "remove": {"labels": ["x"]}`, client.DeriveOpID(time.Now().Add(-time.Second), "late"))
	t.applyOps(`"id": "v1", "set": {"caption": "new"}, "add": {"labels": ["x"]}`)
	t.waitForEqualDigests()
	t.sendOps(late, `"id": "v2", "set": {"caption": "other"}`).expectError(503, api.CodeResendRequired, "op_id").
		expectJSON(503, `{"acknowledged": 1, "failures": [{"index": 0, "outcome": "refused", "retryable": true}]}`)
	t.readEntity("v1").expectJSON(200, `{"fields": {"caption": "new", "labels": ["x"]}}`)
	t.waitUntil("a resend is acknowledged", func() bool { return t.sendOps(late).hasJSON(`{"acknowledged": 1}`) })
	t.waitUntil("the resend shows", func() bool { return t.readEntity("v1").hasJSON(`{"fields": {"caption": "old", "labels": []}}`) })
}

func checkIncrements(t tester) {
	t = t.createCollection("increments", videoSchema)
	t.applyOps(`"id": "v1", "set": {"caption": "a"}, "initial": {"views": 100, "hides": 3}`, formatIncrement("v1", client.NewOpID(), 50),
		`"id": "v2", "set": {"caption": "b"}, "initial": {"views": 7}`, formatIncrement("invisible", client.NewOpID(), -2))
	t.sendRequest("POST", "/v1/increments", `{"collection": "increments", "ids": ["v1", "v2", "absent", "invisible", "v1"]}`).expectJSON(200, `{"counters": [
		{"id": "invisible", "field": "views", "initial": 0, "increments": -2}, {"id": "v1", "field": "views", "initial": 100, "increments": 50}]}`)
	t.sendRequest("POST", "/v1/increments", `{"collection": "increments", "ids": []}`).expectJSON(200, `{"counters": []}`)
	t.sendRequest("POST", "/v1/increments", `{"collection": "absent", "ids": ["v1"]}`).expectError(400, api.CodeUnknownCollection, "absent")
	t.sendRequest("POST", "/v1/increments", `{"collection": "increments", "ids": [`+strings.Repeat(`"v1", `, api.MaxIncrementsIDs)+`"v1"]}`).
		expectError(400, api.CodeLimitExceeded, "ids")
}

func checkHiddenOps(t tester) {
	t = t.createCollection("hidden_ops", videoSchema)
	const edit = `, "set": {"caption": "edit"}`
	t.sendOps(`"id": "kept"`+edit, `"id": "deleted"`+edit, `"id": "purged"`+edit, `"id": "unwritten", "initial": {"views": 1}`).expectJSON(200, `{"ignored": 0, "hidden": null}`)
	t.sendOps(`"id": "deleted", "delete": true`, `"id": "purged"`+edit, `"id": "purged", "purge": true`, `"id": "purged"`+edit).
		expectJSON(200, `{"acknowledged": 4, "ignored": 1, "hidden": [{"index": 3, "entity": "purged"}]}`)
	for range 2 {
		t.sendOps(`"id": "kept"`+edit, `"id": "purged", "restore": true`, formatIncrement("deleted", client.NewOpID(), 1),
			formatIncrement("unwritten", client.NewOpID(), 1), formatIncrement("purged", client.NewOpID(), 1)).
			expectJSON(200, `{"acknowledged": 5, "ignored": 2,
				"hidden": [{"index": 1, "entity": "purged"}, {"index": 2, "entity": "deleted"}, {"index": 4, "entity": "purged"}]}`)
	}
	t.sendOps(`"id": "deleted", "restore": true`, `"id": "deleted"`+edit).expectJSON(200, `{"ignored": 0, "hidden": null}`)
	t.sendOps(`"id": "deleted"`+edit).expectJSON(200, `{"ignored": 0, "hidden": null}`)
}

func checkInvalidWrites(t tester) {
	t = t.createCollection("invalid_writes", videoSchema)
	incrementAt := func(offset time.Duration) string {
		return formatIncrement("v", client.DeriveOpID(time.Now().Add(offset), ""), 1)
	}
	createAt := func(offset time.Duration) string {
		return fmt.Sprintf(`"id": "v", "set": {"created_at": %q}`, time.Now().Add(offset).Format(time.RFC3339))
	}
	for _, input := range []invalidInput{
		{`"delete": true`, api.CodeMissingKey, "id"},
		{`"id": "v"`, api.CodeMissingKey, "set"},
		{`"id": "", "delete": true`, api.CodeInvalidValue, "id"},
		{`"id": 17, "delete": true`, api.CodeInvalidValue, "id 17"},
		{`"id": "v", "upsert": true`, api.CodeUnknownField, "upsert"},
		{`"id": "v", "delete": true, "restore": true`, api.CodeInvalidValue, "restore"},
		{`"id": "v", "set": {"title": "a"}`, api.CodeUnknownField, "title"},
		{`"id": "v", "add": {"views": ["a"]}`, api.CodeInvalidValue, "views increment"},
		{`"id": "v", "set": {"creator": 17}`, api.CodeInvalidValue, "creator 17"},
		{`"id": "v", "set": {"topics": "cats"}`, api.CodeInvalidValue, "topics cats"},
		{`"id": "v", "set": {"quality": 1e999}`, api.CodeInvalidValue, "quality 1e999"},
		{`"id": "v", "set": {"created_at": "2024-03-25"}`, api.CodeInvalidValue, "created_at 2024-03-25"},
		{`"id": "v", "initial": {"views": 1.5}`, api.CodeInvalidValue, "views 1.5"},
		{`"id": "v", "initial": {"views": 9223372036854775808}`, api.CodeInvalidValue, "views 9223372036854775808"},
		{`"id": "v", "add": {"labels": ["x"]}, "remove": {"labels": ["x"]}`, api.CodeInvalidValue, `labels "x"`},
		{formatIncrement("v", "9f1c2d3e-0000-4000-8000-000000000000", 1), api.CodeOpIDInvalid, "op_id 9f1c2d3e"},
		{incrementAt(-25 * time.Hour), api.CodeOpIDExpired, "op_id"},
		{incrementAt(15 * time.Minute), api.CodeOpIDInFuture, "op_id"},
		{createAt(25 * time.Hour), api.CodeInvalidValue, "created_at"},
	} {
		failure := fmt.Sprintf(`"outcome": "refused", "retryable": false, "code": %q`, input.code)
		t.sendOps(input.text, `"id": "valid", "set": {"live": true}`, input.text).expectRefusalOf(input).
			expectJSON(400, fmt.Sprintf(`{"failures": [{"index": 0, %s}, {"index": 2, %[1]s}]}`, failure))
	}
	for _, input := range []invalidInput{
		{``, api.CodeInvalidJSON, ""},
		{`{"ops": [], "ops": []}`, api.CodeInvalidJSON, "ops"},
		{`{}`, api.CodeMissingKey, "ops"},
		{`{"ops": [], "after": "later"}`, api.CodeInvalidToken, "after later"},
		{`{"ops": [{"collection": "absent", "id": "v", "delete": true}]}`, api.CodeUnknownCollection, "collection absent"},
	} {
		t.sendRequest("POST", "/v1/write", input.text).expectRefusalOf(input)
	}
	t.expectHits("", "")
	t.applyOps(incrementAt(-23*time.Hour), incrementAt(9*time.Minute), createAt(23*time.Hour))
}
