package httpapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/server/request"
)

func TestRouterRelaysLookupWithinItsRegion(t *testing.T) {
	c := startCluster(t)
	parsed, parseErr := new(request.QueryParser).Parse([]byte(`{"collection": "videos", "viewer": {"collection": "videos", "id": "u7"},
		"exclude": {"viewer_fields": ["seen"]}}`), c.cache.Current().Catalog, shardCount)
	if parseErr != nil {
		t.Fatal(parseErr)
	}
	lookup := storageapi.QueryRequest{
		TimeLeft: time.Minute, Scope: query.Scope{Shards: shard.FullSet(shardCount), Limit: 20}, Viewer: parsed.Viewer, Plan: parsed.Plan.AppendTo(nil),
	}
	var reply storageapi.QueryReply
	callRelay := func() error {
		body, err := c.storage["b0"].transport.Call(t.Context(), "a-router", transport.ClassQuery, storageapi.MethodRelay, lookup.AppendTo(nil))
		if err != nil {
			return err
		}
		return reply.Decode(body)
	}
	if err := callRelay(); err != nil || reply.Coverage.Serving != lookup.Scope.Shards || len(reply.ViewerLists) != 1 || reply.Hits.Count != 20 {
		t.Fatalf("error %v and reply %+v, expected all shards, one list and 20 hits", err, reply)
	}
	for index, hit := range requireSuccess(reply.Hits.Decode(nil)) {
		if expected := fmt.Sprint("v", 10+index); string(hit.ID) != expected {
			t.Errorf("hit %d is %s, expected %s", index, hit.ID, expected)
		}
	}

	viewerNode, otherNode := c.storage["a0"], c.storage["a1"]
	if otherNode.shards.Contains(shard.ForEntity(lookup.Viewer.ID, shardCount)) {
		viewerNode, otherNode = otherNode, viewerNode
	}
	otherNode.unindexedVersion.Store(parsed.Plan.Profile.Version)
	if err := callRelay(); err != nil || reply.Refusal != storageapi.RefusalProfileNotReady {
		t.Errorf("with an unindexed profile: error %v and refusal %d", err, reply.Refusal)
	}
	_ = otherNode.transport.Close()
	if err := callRelay(); err != nil || reply.Coverage.Serving != viewerNode.shards {
		t.Errorf("with one node: error %v and %d shards, expected that node's", err, reply.Coverage.Serving.Len())
	}
	_ = viewerNode.transport.Close()
	if err := callRelay(); err != nil || reply.Refusal != storageapi.RefusalExpired {
		t.Errorf("with no node: error %v and refusal %d", err, reply.Refusal)
	}
	lookup.Scope.Limit = 0
	if callRelay() == nil {
		t.Error("limit 0 gave no error")
	}
}

func TestRelayReturnsAllCandidatesAndTheDrawOfTheViewersNode(t *testing.T) {
	c := startCluster(t)
	catalog := *c.cache.Current().Catalog
	catalog.OpFormat = schema.LatestOpFormat
	parsed, parseErr := new(request.QueryParser).Parse([]byte(`{"collection": "videos", "viewer": {"collection": "videos", "id": "u7"}, "limit": 5,
		"exclude": {"viewer_fields": ["seen"]}, "rerank": {"candidates": 60, "expression": "views"}, "explore": {"positions": [0, 3]}}`), &catalog, shardCount)
	if parseErr != nil {
		t.Fatal(parseErr)
	}
	lookup := storageapi.QueryRequest{
		TimeLeft: time.Minute, Scope: query.Scope{Shards: shard.FullSet(shardCount), Limit: parsed.Limit}, Viewer: parsed.Viewer, Plan: parsed.Plan.AppendTo(nil),
	}
	var reply storageapi.QueryReply
	body := requireSuccess(c.storage["b0"].transport.Call(t.Context(), "a-router", transport.ClassQuery, storageapi.MethodRelay, lookup.AppendTo(nil)))
	if err := reply.Decode(body); err != nil || reply.Hits.Count != 60 || reply.Drawn.Hits.Count != 2 {
		t.Fatalf("error %v, %d candidates and %d drawn hits; expected 60 and 2", err, reply.Hits.Count, reply.Drawn.Hits.Count)
	}
	if drawnShards := reply.Drawn.Coverage.Serving; !drawnShards.Contains(shard.ForEntity(lookup.Viewer.ID, shardCount)) || drawnShards.Len() != shardCount/2 {
		t.Errorf("the draw covers %d shards, expected those of the viewer's node", drawnShards.Len())
	}
}
