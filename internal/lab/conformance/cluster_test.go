package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func (t tester) getDigests() *api.ShardList {
	t.Helper()
	return decodeJSON[*api.ShardList](t.T, t.sendRequest("GET", "/v1/shards?digest=true", "").expectJSON(200, `{}`).body)
}

func (t tester) waitForEqualDigests() {
	t.Helper()
	t.waitUntil("the digests are equal", func() bool { return len(t.getDigests().FindDivergent()) == 0 })
}

func (t tester) getShard(id string) int {
	t.Helper()
	return decodeJSON[api.EntityResponse](t.T, t.readEntity(id).body).Shard
}

func checkCluster(t tester) {
	t = t.createCollection("cluster", videoSchema)
	shard := t.getShard("v1")
	t.waitForEqualDigests()
	before := t.getDigests().Shards[shard].Replicas[0].Digest
	t.applyOps(`"id": "v1", "set": {"live": true}`)
	t.waitForEqualDigests()
	if after := t.getDigests().Shards[shard].Replicas[0].Digest; after == before {
		t.Errorf("a write left the digest of shard %d at %s", shard, after)
	}
	const full, log = `{"kind": "full", "digest": null}`, `{"kind": "log"}`
	shards := formatEach(`{"shard": %d, "replicas": [`+strings.Join([]string{full, full, full, log, log, log}, ",")+`]}`, shardCount)
	t.sendRequest("GET", "/v1/shards", "").expectJSON(200, `{"shards": [`+strings.Join(shards, ",")+`]}`)
	t.sendRequest("GET", "/v1/status", "").expectJSON(200, `{"router": "a-router-0", "shard_count": 16}`)
	for _, name := range []string{"feeddb_router_calls_total", "feeddb_router_hedges_total"} {
		if !bytes.Contains(t.sendRequest("GET", "/metrics", "").body, []byte("\n"+name)) {
			t.Errorf("the router's metrics lack %s", name)
		}
	}
	t.sendRequest("GET", "/v1/nodes", "").expectJSON(200, `{"moving_shards": 0}`)
	t.sendRequest("GET", "/v1/nodes/a-storage-1/safe-to-stop", "").expectJSON(200, `{}`)
	for _, action := range []string{"add", "drain", "trust-disk"} {
		t.sendRequest("POST", "/v1/nodes/absent/"+action, "").expectError(404, api.CodeNotFound, "absent")
	}
	for _, node := range t.cluster.Nodes() {
		t.url = node.URL
		for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
			t.waitUntil(node.ID+path+" gives 200", func() bool { return t.sendRequest("GET", path, "").status == 200 })
		}
	}
}

func (t tester) healCluster() {
	assertion.RequireNoError(t.T, t.cluster.Heal())
	assertion.RequireNoError(t.T, t.cluster.WaitUntilReady(t.Context()))
	t.waitForEqualDigests()
}

// resendWrite sends a body until it is acknowledged, as a client does during a fault, and returns the token.
func (t tester) resendWrite(afterToken, op string) (token string) {
	body := fmt.Sprintf(`{"after": %q, "ops": [{"collection": %q, %s}]}`, afterToken, t.collection, op)
	t.waitUntil("the write is acknowledged", func() bool {
		answer := decodeJSON[api.WriteResponse](t.T, t.sendRequest("POST", "/v1/write", body).body)
		token = answer.Token
		return answer.Error == nil
	})
	return token
}

// checkSplit cuts off region c, whose clocks are slow, so that only "after" can order a write there after one in a.
func checkSplit(t tester) {
	t.createCollection("trends", trendSchema)
	recreated := t.createCollection("recreated", "{"+postFields+"}")
	recreated.applyOps(`"id": "old", "set": {"views": 3}`)
	t = t.createCollection("split", videoSchema)
	isolated, view := t.inRegion("c"), formatIncrement("v1", client.NewOpID(), 1)
	assertion.RequireNoError(t.T, t.cluster.SetClockOffset("c", -500*time.Millisecond))
	assertion.RequireNoError(t.T, t.cluster.Partition("c"))
	splitAt := time.Now()
	t.resendWrite("", view)
	isolated.resendWrite("", view)
	checkHeat := writeHeatOnBothSides(t, isolated)

	// Until the split is 5 s old, a stale shard can become current again: region b may hold a newer proof than a, and pass it on.
	time.Sleep(time.Until(splitAt.Add(stream.StaleAfter + 100*time.Millisecond)))
	allShards := "[" + strings.Join(formatEach("%d", shardCount), ",") + "]"
	for _, side := range []tester{t, isolated} {
		side.waitUntil("every shard is stale", func() bool { return side.sendQuery("").hasJSON(`{"stale_shards": ` + allShards + `}`) })
	}
	isolated.resendWrite(t.resendWrite("", `"id": "v1", "set": {"caption": "first"}`), `"id": "v1", "set": {"caption": "second"}`)
	for _, side := range []tester{t, isolated} {
		stale := side.sendQuery("").expectJSON(200, `{"hits": [{"id": "v1"}], "degraded": true, "missing_shards": []}`)
		if coverage := decodeJSON[api.Coverage](t.T, stale.body); coverage.MaxLagMS < 4000 || len(coverage.Reasons) == 0 {
			t.Errorf("%s\nexpected a reason and max_lag_ms of about 5000 or more", stale.description)
		}
		side.sendQuery(`"stale": "exclude"`).expectJSON(200, `{"hits": [], "degraded": true, "stale_shards": [], "missing_shards": `+allShards+`}`)
		side.sendQuery(`"limit": 1, "count": true`).expectJSON(200, `{"count": {"value": 1, "exact": true}}`)
		side.sendQuery(`"stale": "exclude", "ids": ["v1"], "explain": true, "count": true`).
			expectJSON(200, `{"count": {"value": 0, "exact": true}, "omitted": [{"id": "v1", "reason": "shard_missing"}]}`)
		side.readEntity("v1").expectJSON(200, fmt.Sprintf(`{"degraded": true, "stale_shards": [%d]}`, side.getShard("v1")))
	}
	isolated.expectStaleExport()
	isolated.sendRequest("PUT", "/v1/collections/forked", videoSchema).expectError(503, api.CodeSchemaLeaderUnreachable)
	recreated.recreateDuringSplit("c")

	t.healCluster()
	checkHeat()
	for _, region := range localcluster.Regions {
		t.waitUntil("only the new collection's entity is found", func() bool { return recreated.inRegion(region).sendQuery("").hasJSON(`{"hits": [{"id": "new"}]}`) })
		t.inRegion(region).readEntity("v1").expectJSON(200, `{"fields": {"views": 1, "caption": "second"}}`)
		t.inRegion(region).sendRequest("GET", "/v1/collections/forked", "").expectError(404, api.CodeCollectionNotFound)
	}
}

// killFullReplicas kills the nodes that serve a shard, and returns all shards that then have no full replica.
func (t tester) killFullReplicas(shard int) (lostShards []int) {
	for _, replica := range t.getDigests().Shards[shard].Replicas {
		if replica.Kind == api.ReplicaFull {
			assertion.RequireNoError(t.T, t.cluster.Kill(replica.Node))
		}
	}
	for _, entry := range t.getDigests().Shards {
		if !slices.ContainsFunc(entry.Replicas, func(replica api.Replica) bool { return replica.Kind == api.ReplicaFull && replica.Error == "" }) {
			lostShards = append(lostShards, entry.Shard)
		}
	}
	return lostShards
}

// checkMissingShards leaves nodes dead, so it is the last step.
func checkMissingShards(t tester) {
	users := t.createCollection("users", userSchema)
	users.applyOps(`"id": "u1", "add": {"seen": ` + formatIDs(40) + `}`)
	t = t.createCollection("missing", videoSchema)
	t.applyOps(formatEach(`"id": "v%05d", "set": {"live": true}`, 40)...)
	hits := decodeJSON[api.QueryResponse](t.T, t.sendQuery(`"limit": 40`).body).Hits
	viewerShard := users.getShard("u1")
	checkMissingTarget := prepareMissingTarget(t, "u1")
	lostShards := t.killFullReplicas(viewerShard)
	checkMissingTarget()
	hits = slices.DeleteFunc(hits, func(hit api.Hit) bool { return slices.Contains(lostShards, hit.Shard) })

	partialAnswer, err := json.Marshal(map[string]any{"hits": hits, "degraded": true, "missing_shards": lostShards})
	assertion.RequireNoError(t.T, err)
	t.sendQuery(`"limit": 40`).expectJSON(200, string(partialAnswer)).expectJSON(200, `{"viewer_missing": false}`)
	t.sendQuery(viewer+`"limit": 40, "exclude": {"viewer_fields": ["seen"]}`).expectJSON(200, string(partialAnswer)).expectJSON(200, `{"viewer_missing": true}`)
	t.expectHits(fmt.Sprintf(`"ids": [%q]`, hits[0].ID), hits[0].ID)

	t.sendQuery(viewer+`"limit": 1, "count": true, "exclude": {"viewer_fields": ["seen"]}`).expectJSON(200, fmt.Sprintf(`{"count": {"value": %d, "exact": true}}`, len(hits)))
	explained := t.sendQuery(`"ids": `+formatIDs(40)+`, "limit": 1, "explain": true`).expectJSON(200, `{"omitted": [`+strings.Repeat(`{}, `, 38)+`{}]}`)
	for _, omission := range decodeJSON[api.QueryResponse](t.T, explained.body).Omitted {
		isServed := slices.ContainsFunc(hits, func(hit api.Hit) bool { return hit.ID == omission.ID })
		if expected := map[bool]string{true: api.OmittedLimit, false: api.OmittedShardMissing}[isServed]; omission.Reason != expected {
			t.Errorf("%+v with missing shards %v; expected the reason %s", omission, lostShards, expected)
		}
	}

	var ranked, positions []string
	for position, hit := range hits {
		ranked, positions = append(ranked, fmt.Sprintf(`{"id": %q}`, hit.ID)), append(positions, fmt.Sprint(position))
	}
	coverage := fmt.Sprintf(`"degraded": true, "missing_shards": %s`, strings.ReplaceAll(fmt.Sprint(lostShards), " ", ","))
	t.sendQuery(viewer+`"limit": 40, "rerank": {"candidates": 40, "expression": "live"}`).expectJSON(200, `{"hits": [`+strings.Join(ranked, ", ")+`], `+coverage+`}`)
	t.sendQuery(viewer+`"limit": 40, "explore": {"positions": [`+strings.Join(positions, ", ")+`, 39]}`).
		expectJSON(200, `{"hits": [`+strings.Repeat(`{"explored": true}, `, len(hits)-1)+`{"explored": true}], `+coverage+`}`)

	const blocking = `"filters": [{"field": "creator", "not_in_viewer": "follows"}]`
	t.sendQuery(viewer+blocking).expectError(503, api.CodeShardMissing, "u1")
	t.sendQuery(`"viewer": {"collection": "users", "id": "u1", "required": false}, `+blocking).expectJSON(200, `{"viewer_missing": true}`)
	t.sendQuery(`"viewer": {"collection": "users", "id": "u1", "required": true}`).expectError(503, api.CodeShardMissing, "u1")
	users.readEntity("u1").expectError(503, api.CodeShardMissing, "u1").expectJSON(503, fmt.Sprintf(`{"missing_shards": [%d]}`, viewerShard))

	t.sendOps(fmt.Sprintf(`"id": %q, "delete": true`, hits[0].ID), `"id": "u1", "delete": true`).
		expectJSON(503, `{"acknowledged": 1, "failures": [{"index": 1, "outcome": "refused", "retryable": true}]}`)
	t.sendRequest("GET", "/v1/status", "").expectJSON(200, `{"healthy": false}`)
}
