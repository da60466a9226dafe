package conformance

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
)

const postFields = `"fields": {"posted": {"type": "timestamp"}, "creator": {"type": "keyword"}, "views": {"type": "counter"}, "tags": {"type": "set"}},
	"rank_profiles": {"top": {"weights": {"views": 1}}}`

func formatRetention(maxAge string) string {
	return fmt.Sprintf(`{%s, "retention": {"field": "posted", "max_age": %q}}`, postFields, maxAge)
}

func formatPost(id string, age time.Duration) string {
	return fmt.Sprintf(`"id": %q, "set": {"posted": %q}`, id, time.Now().Add(-age).Format(time.RFC3339))
}

func (t tester) readEntityWith(id, parameters string) reply {
	t.Helper()
	return t.sendRequest("GET", fmt.Sprintf("/v1/collections/%s/entities/%s?deadline_ms=%d&%s", t.collection, id, deadlineMS, parameters), "")
}

// expectProvenHits is expectHits for the plain feed, once the top tier proves it.
func (t tester) expectProvenHits(expectedIDs string) {
	t.Helper()
	t.waitUntil("the top tier proves the feed", func() bool {
		traces := decodeJSON[api.QueryResponse](t.T, t.sendQuery(`"explain": true`).body).Explain
		return slices.ContainsFunc(traces, func(trace api.CallTrace) bool {
			return trace.Purpose == api.PurposeTopTier && trace.MergedShards == shardCount
		})
	})
	t.expectHits("", expectedIDs)
}

func checkRetention(t tester) {
	t = t.createCollection("posts", formatRetention("10h"))
	t.applyOps(formatPost("new", time.Hour), formatPost("middle", 5*time.Hour), formatPost("old", 20*time.Hour), `"id": "undated", "set": {"creator": "ada"}`,
		formatIncrement("old", client.NewOpID(), 7), `"id": "old", "add": {"tags": ["new"]}`)
	t.expectHits(`"include_deleted": true`, "middle new")
	t.expectProvenHits("middle new")
	for _, id := range []string{"old", "undated"} {
		t.readEntityWith(id, "include_deleted=true").expectError(404, api.CodeEntityNotFound)
	}
	const oldViewer = `"viewer": {"collection": "posts", "id": "old"}, "exclude": {"viewer_fields": ["tags"]}`
	t.sendQuery(oldViewer).expectJSON(200, `{"viewer_found": false, "hits": [{"id": "middle"}, {"id": "new"}]}`)
	for _, maxAge := range []string{"3h", "100h"} {
		t.sendRequest("PUT", "/v1/collections/posts", formatRetention(maxAge)).expectJSON(200, formatRetention(maxAge))
		t.expectProvenHits("new")
	}
	t.sendRequest("PUT", "/v1/collections/posts", "{"+postFields+"}").expectError(409, api.CodeSchemaConflict, "retention")
	t.sendRequest("PUT", "/v1/collections/posts", formatRetention("30d")).expectError(400, api.CodeInvalidSchema, "retention.max_age", "30d")
	if lines := t.runCommand(0, nil, "export", t.collection, "--allow-degraded"); !bytes.Contains(lines, []byte(`"new"`)) || bytes.Count(lines, []byte("\n")) != 1 {
		t.Errorf(`the export is %s, expected only "new"`, lines)
	}
	t.applyOps(formatPost("old", 0))
	t.readEntity("old").expectJSON(200, `{"fields": {"views": 7, "tags": ["new"]}}`)
	t.expectHits(oldViewer, "old")
	t.waitForEqualDigests()
}

func checkDeletedReads(t tester) {
	t = t.createCollection("takedowns", "{"+postFields+"}")
	t.applyOps(`"id": "a", "set": {"creator": "ada", "views": 3}`, `"id": "b", "set": {"creator": "ada", "views": 1}, "add": {"tags": ["x"]}`,
		`"id": "c", "set": {"creator": "bob", "views": 2}`, `"id": "d", "set": {"creator": "ada"}`)
	t.expectProvenHits("a c b d")
	t.applyOps(`"id": "b", "delete": true`, `"id": "c", "delete": true`, `"id": "d", "delete": true`, `"id": "d", "purge": true`,
		`"id": "unwritten", "delete": true`, formatIncrement("b", client.NewOpID(), 4))
	t.expectHits("", "a")
	t.sendQuery(`"include_deleted": true, "filters": [{"field": "creator", "in": ["ada"]}]`).
		expectJSON(200, `{"hits": [{"id": "b", "deleted": true, "fields": {"views": 5}}, {"id": "a", "deleted": null}]}`)
	t.expectHits(`"include_deleted": true, "limit": 2`, "b a")
	t.expectHits(`"include_deleted": true, "limit": 2, "diversity": {"field": "creator", "max_hits": 1}`, "b c")
	t.readEntity("b").expectError(404, api.CodeEntityNotFound)
	t.readEntityWith("b", "include_deleted=true&fields=tags,views").expectJSON(200, `{"deleted": true, "fields": {"tags": ["x"], "views": 5, "creator": null}}`)
	t.readEntityWith("a", "include_deleted=true&fields=creator").expectJSON(200, `{"deleted": null, "fields": {"creator": "ada", "views": null, "tags": null}}`)
	t.readEntityWith("d", "include_deleted=true").expectError(404, api.CodeEntityNotFound)
	t.readEntityWith("a", "fields=creator,title").expectError(400, api.CodeUnknownField, "fields", "title")
	t.readEntityWith("a", "include_deleted=maybe").expectError(400, api.CodeInvalidValue, "include_deleted", "maybe")
	t.applyOps(`"id": "b", "restore": true`)
	t.sendQuery(`"include_deleted": true`).expectJSON(200, `{"hits": [{"id": "b", "deleted": null}, {"id": "a"}, {"id": "c", "deleted": true}]}`)
}

func checkCollectionDeletion(t tester) {
	const path = "/v1/collections/drafts"
	t = t.createCollection("drafts", "{"+postFields+"}")
	t.waitForEqualDigests()
	emptyDigests := t.getDigests()
	t.applyOps(`"id": "a", "set": {"views": 3}`, `"id": "b", "add": {"tags": ["x"]}`, `"id": "c", "purge": true`)
	t.expectProvenHits("a b")
	t.sendRequest("DELETE", path+"?if_version=2", "").expectError(409, api.CodeVersionMismatch)
	t.sendRequest("DELETE", path+"?if_version=1", "").expectJSON(200, `{"collection": "drafts", "deleted": true}`)
	t.sendRequest("DELETE", path, "").expectError(404, api.CodeCollectionNotFound, "drafts")
	t.sendQuery("").expectError(400, api.CodeUnknownCollection)
	t.waitUntil("the digests are those from before the writes", func() bool { return fmt.Sprint(t.getDigests()) == fmt.Sprint(emptyDigests) })
	if names := decodeJSON[api.Status](t.T, t.sendRequest("GET", "/v1/status", "").body).Collections; slices.Contains(names, "drafts") || slices.Contains(names, "") {
		t.Errorf("the status lists the collections %q", names)
	}
	t.sendRequest("PUT", path+"?if_version=0", "{"+postFields+"}").expectJSON(200, `{"version": 1}`)
	t.applyOps(`"id": "c", "set": {"creator": "ada"}`)
	t.expectProvenHits("c")
	t.waitForEqualDigests()
	for _, region := range localcluster.Regions {
		t.inRegion(region).expectHits(`"include_deleted": true`, "c")
	}
}

// recreateDuringSplit deletes and creates the collection, while the isolated router still writes to the old one.
func (t tester) recreateDuringSplit(isolatedRegion string) {
	path := "/v1/collections/" + t.collection
	t.waitUntil("the collection is deleted", func() bool { return t.sendRequest("DELETE", path, "").status == 404 })
	t.waitUntil("the collection is created", func() bool { return t.sendRequest("PUT", path, "{"+postFields+"}").status == 200 })
	t.resendWrite("", `"id": "new", "set": {"views": 1}`)
	t.inRegion(isolatedRegion).resendWrite("", `"id": "late", "set": {"views": 2}`)
}
