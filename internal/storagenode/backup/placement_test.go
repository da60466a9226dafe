package backup

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
)

func TestRestoreFollowsAShardThatHasMoved(t *testing.T) {
	var hasMoved, isSuccessorCalled atomic.Bool
	startServer := func(status int, getReply func(*http.Request) any) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			reply := getReply(request)
			writer.WriteHeader(status)
			if err := json.NewEncoder(writer).Encode(reply); err != nil {
				t.Log(err)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	formerURL := startServer(http.StatusServiceUnavailable, func(*http.Request) any {
		hasMoved.Store(true)
		return map[string]any{"error": api.Errorf(api.CodeShardMissing, "the node is not serving shard 0")}
	})
	successorURL := startServer(http.StatusBadRequest, func(*http.Request) any {
		isSuccessorCalled.Store(true)
		return map[string]any{"error": api.Errorf(api.CodeLimitExceeded, "this error ends the restore")}
	})
	routerURL := startServer(http.StatusOK, func(request *http.Request) any {
		if request.URL.Path == "/v1/status" {
			return map[string]any{"nodes": []map[string]string{{"id": "former", "url": formerURL}, {"id": "successor", "url": successorURL}}}
		}
		replica := api.Replica{Node: "former", Kind: api.ReplicaFull}
		if hasMoved.Load() {
			replica.Node = "successor"
		}
		return api.ShardList{Shards: []api.Shard{{Replicas: []api.Replica{replica}}}}
	})
	_, err := Restore(t.Context(), Options{Location: t.TempDir(), Client: client.Options{URLs: []string{routerURL}}, Timeout: time.Minute})
	if !isSuccessorCalled.Load() {
		t.Errorf("Restore = %v, and it never called the shard's new replica", err)
	}
}
