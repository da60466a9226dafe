package httpapi

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/google/uuid"
)

type queryResult struct {
	api.QueryResponse
	Error api.Error `json:"error"`
}

func (c *testCluster) runQuery(members string) (result queryResult) {
	c.Helper()
	c.send("POST", "/v1/query", `{"collection":"videos","deadline_ms":20000`+members+`}`, &result)
	return result
}

func TestErrorsAreJSON(t *testing.T) {
	c := startCluster(t)
	for _, testCase := range []struct {
		method, path, body string
		expectedStatus     int
		expectedCode       api.Code
	}{
		{"GET", "/v2/query", "", 404, api.CodeNotFound},
		{"GET", "/v1/query", "", 405, api.CodeMethodNotAllowed},
		{"PATCH", "/v1/collections/videos", "", 405, api.CodeMethodNotAllowed},
		{"GET", "/v1/collections/clips", "", 404, api.CodeCollectionNotFound},
		{"GET", "/v1/collections/videos/entities/absent?deadline_ms=20000", "", 404, api.CodeEntityNotFound},
		{"GET", "/v1/collections/videos/entities/100%", "", 400, api.CodeInvalidValue},
		{"GET", "/v1/collections/videos/entities/v1?deadline_ms=0", "", 400, api.CodeInvalidValue},
		{"GET", "/v1/collections/videos/entities/" + strings.Repeat("a", 257), "", 400, api.CodeLimitExceeded},
		{"GET", "/" + strings.Repeat("a", 2*bufferBytes), "", 400, api.CodeLimitExceeded},
		{"GET", "/v1/shards?digests=true", "", 400, api.CodeUnknownField},
		{"GET", "/v1/shards?digest=maybe", "", 400, api.CodeInvalidValue},
		{"PUT", "/v1/collections/videos?if_version=-1", "{}", 400, api.CodeInvalidValue},
		{"PUT", "/v1/collections/videos", `{"fields":{"a":{"kind":"set"}}}`, 400, api.CodeUnknownField},
		{"POST", "/v1/query", "", 400, api.CodeInvalidJSON},
		{"POST", "/v1/write", strings.Repeat(" ", api.MaxBodyBytes), 400, api.CodeInvalidJSON},
		{"POST", "/v1/write", strings.Repeat(" ", api.MaxBodyBytes+1), 413, api.CodeBodyTooLarge},
	} {
		var result queryResult
		if status := c.send(testCase.method, testCase.path, testCase.body, &result).StatusCode; status != testCase.expectedStatus || result.Error.Code != testCase.expectedCode {
			t.Errorf("%s %.60s: %d %v, expected %d %s", testCase.method, testCase.path, status, &result.Error, testCase.expectedStatus, testCase.expectedCode)
		}
	}
}

func TestSilentConnectionGetsNoResponse(t *testing.T) {
	server := New(Options{Logger: slog.New(slog.DiscardHandler)})
	server.server.ReadTimeout = 10 * time.Millisecond
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() { _ = server.Serve(listener) }()
	connection := requireSuccess(net.Dial("tcp", listener.Addr().String()))
	defer connection.Close()
	if received := requireSuccess(io.ReadAll(connection)); len(received) > 0 {
		t.Errorf("received %q, expected nothing", received)
	}
}

func TestEntityIDsInPaths(t *testing.T) {
	c := startCluster(t)
	for _, id := range []string{"a/b", "100%", "%2F", "..", "a+b c", "猫?#", "//"} {
		var entity api.EntityResponse
		c.send("GET", "/v1/collections/videos/entities/"+url.PathEscape(id)+"?deadline_ms=20000", "", &entity)
		if entity.ID != id || entity.Fields.Int64("views") != 1 || entity.MissingShards == nil {
			t.Errorf("id %q: response = %+v", id, entity)
		}
	}
}

func TestViewerListsReachEveryNode(t *testing.T) {
	result := startCluster(t).runQuery(`,"limit":50,"explain":true,"viewer":{"collection":"videos","id":"u"},"exclude":{"viewer_fields":["seen"]}`)
	if len(result.Hits) != 50 || result.Degraded || len(result.Explain) < 2 || !result.Explain[0].ViewerLookup {
		t.Fatalf("result = %+v, expected 50 hits and the calls", result)
	}
	for index, hit := range result.Hits {
		if expected := fmt.Sprint("v", 10+index); hit.ID != expected {
			t.Errorf("hit %d is %s, expected %s", index, hit.ID, expected)
		}
	}
}

func TestOneProfileDefinitionPerQuery(t *testing.T) {
	c := startCluster(t)
	c.installProfile(c.cache.Current())
	for unindexedVersion, expected := range map[uint64]int64{2: 1, 1: 2} {
		c.storage["a1"].unindexedVersion.Store(unindexedVersion)
		result := c.runQuery("")
		if len(result.Hits) != 20 || result.Degraded || slices.ContainsFunc(result.Hits, func(hit api.Hit) bool { return hit.Fields.Int64("version") != expected }) {
			t.Errorf("result = %+v, expected 20 hits of version %d", result, expected)
		}
	}
}

func TestLossOfOneReplicaAndOfAll(t *testing.T) {
	c := startCluster(t)
	viewerShard := shard.ForEntity([]byte("u"), shardCount)
	replicas := c.cache.Current().Map.Shards[viewerShard].Full
	_ = c.storage[replicas[0]].transport.Close()
	const viewer = `,"viewer":{"collection":"videos","id":"u"`
	if result := c.runQuery(viewer + "}"); result.Degraded || len(result.Hits) != 20 {
		t.Errorf("with one replica: result = %+v, expected a complete answer", result)
	}
	var shards api.ShardList
	var status api.Status
	c.send("GET", "/v1/shards?digest=true", "", &shards)
	c.send("GET", "/v1/status", "", &status)
	lostShards := shards.FindDivergent()
	if len(lostShards) != shardCount/2 || shards.Shards[viewerShard].Replicas[0].Error == "" || status.Healthy || !slices.Equal(status.Regions[0].MissingShards, lostShards) {
		t.Errorf("shards = %+v, status = %+v, expected half of region a to be missing", shards, status)
	}

	_ = c.storage[replicas[1]].transport.Close()
	result := c.runQuery(viewer + "}")
	if !slices.Equal(result.MissingShards, lostShards) || !result.Degraded || !result.ViewerMissing || len(result.Hits) != 20 ||
		slices.ContainsFunc(result.Hits, func(hit api.Hit) bool { return slices.Contains(lostShards, hit.Shard) }) {
		t.Errorf("with no replica: result = %+v, expected shards %v to be missing", result, lostShards)
	}
	if result := c.runQuery(viewer + `,"required":true}`); result.Error.Code != api.CodeShardMissing || result.Hits != nil {
		t.Errorf("with a required viewer: result = %+v, expected shard_missing", result)
	}
	c.send("GET", "/v1/collections/videos/entities/u", "", &result)
	if result.Error.Code != api.CodeShardMissing {
		t.Errorf("entity read: error = %v, expected shard_missing", &result.Error)
	}
}

func TestWriteResponses(t *testing.T) {
	c := startCluster(t)
	increment := fmt.Sprintf(`{"collection":"videos","id":"v1","op_id":%q,"increment":{"views":1}}`, uuid.Must(uuid.NewV7()))
	check := func(ops, expected string) {
		t.Helper()
		var result api.WriteResponse
		summary := fmt.Sprint(c.send("POST", "/v1/write", `{"ops":[`+ops+`]}`, &result).StatusCode, " ", result.Acknowledged, " ", result.Token)
		for _, failure := range result.Failures {
			summary += fmt.Sprintf(" %d:%s:%t", failure.Index, failure.Outcome, failure.Retryable)
		}
		if summary != expected {
			t.Errorf("response = %q (%v), expected %q", summary, result.Error, expected)
		}
	}
	check(increment, "200 1 0000000000000abc")
	check(increment+`,{}`, "400 0  1:refused:false")
	for isUnknown, outcome := range map[bool]string{false: "refused", true: "unknown"} {
		for _, storage := range c.storage {
			storage.writeFailure.Store(&storageapi.WriteFailure{Unknown: isUnknown, Code: api.CodeOverloaded})
		}
		check(increment, "503 0 0000000000000abc 0:"+outcome+":true")
	}
}

func TestDrainingServerStillAnswers(t *testing.T) {
	c := startCluster(t)
	c.server.BeginDrain()
	if response := c.send("GET", "/readyz", "", new(any)); response.StatusCode != http.StatusServiceUnavailable || !response.Close || response.Header.Get(api.HeaderReady) != "false" {
		t.Errorf("/readyz: status %d, close %t, headers %v; expected 503, a closed connection and %s", response.StatusCode, response.Close, response.Header, api.HeaderReady)
	}
	if result := c.runQuery(""); len(result.Hits) != 20 {
		t.Errorf("result = %+v, expected 20 hits", result)
	}
}

func TestExportNeedsChunkedEncoding(t *testing.T) {
	client := startCluster(t).dialRouter()
	requireSuccess(io.WriteString(client, "GET /v1/collections/videos/export HTTP/1.0\r\nHost: localhost\r\n\r\n"))
	client.checkError(t, api.CodeInvalidRequest)
}
