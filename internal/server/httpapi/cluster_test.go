package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/router"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/storagenode/readservice"
	"github.com/prometheus/client_golang/prometheus"
)

const (
	shardCount  = 8
	entityCount = 100
	heldLimit   = 1
)

// fakeStorage stands in for a node's store and replica. Entity "vN" has the score -N, and
// its fields name the profile version that scored it.
type fakeStorage struct {
	transport        *transport.Transport
	shards           shard.Set
	unindexedVersion atomic.Uint64
	writeFailure     atomic.Pointer[storageapi.WriteFailure]
	// isSearchHeld keeps the searches for heldLimit hits running, and heldCount counts them.
	isSearchHeld atomic.Bool
	heldCount    atomic.Int64
	paddingBytes atomic.Int64 // Spaces that precede the fields of an entity.
}

var hasher = shard.Hasher{ShardCount: shardCount}

func (f *fakeStorage) Search(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	if plan.Profile.Version == f.unindexedVersion.Load() {
		return query.ErrProfileNotReady
	}
	if scope.Limit == heldLimit && f.isSearchHeld.Load() {
		for f.heldCount.Add(1); f.isSearchHeld.Load(); time.Sleep(50 * time.Microsecond) {
			scope.Yield()
		}
	}
	limit := scope.Limit
	if plan.Draw.ReplacesSearch {
		limit = plan.Draw.Count
	}
	for rank := 0; rank < entityCount && hits.Count < limit; rank++ {
		id := fmt.Appendf(nil, "v%d", rank)
		if entityShard := shard.ForEntity(id, shardCount); scope.Shards.Contains(entityShard) && !scope.ViewerList(0).Contains(hasher.ComputeKey(id)) {
			hits.Append(query.Hit{Score: float64(-rank), ID: id,
				JSON: fmt.Appendf(nil, `{"id":%q,"shard":%d,"score":%d,"fields":{"version":%d}}`, id, entityShard, -rank, plan.Profile.Version)})
		}
	}
	return nil
}

func (f *fakeStorage) ReadLists(_ schema.CollectionID, _ []byte, _ []schema.FieldID, lists []query.KeyList, _ func()) ([]query.KeyList, error) {
	var keys []uint64
	for rank := range 10 {
		keys = append(keys, hasher.ComputeKey(fmt.Append(nil, "v", rank)))
	}
	return append(lists, query.NewKeyList(keys...)), nil
}

func (f *fakeStorage) AppendEntity(buffer []byte, read *query.EntityRead, _ func() error) ([]byte, bool, error) {
	buffer = append(buffer, strings.Repeat(" ", int(f.paddingBytes.Load()))...)
	return append(buffer, `{"views":1}`...), string(read.ID) != "absent", nil
}

func (f *fakeStorage) Digest(id shard.ID, _ time.Time) ([16]byte, error) {
	return [16]byte{byte(id)}, nil
}
func (f *fakeStorage) Catalog() *schema.Catalog                      { return new(schema.Catalog) }
func (f *fakeStorage) Coverage() stream.Coverage                     { return stream.Coverage{Serving: f.shards} }
func (f *fakeStorage) Status() (status storageapi.ReplicationStatus) { return status }
func (f *fakeStorage) ReportQueryDelay(time.Duration)                {}

func (f *fakeStorage) handleWrite(request *transport.Request) {
	reply := storageapi.WriteReply{Timestamp: 0xabc}
	if failure := f.writeFailure.Load(); failure != nil {
		reply.Failures = append(reply.Failures, *failure)
	}
	request.Reply(reply.AppendTo(nil))
}

// testCluster is a real router, whose clock is five hours slow, and two regions of two fake storage nodes.
type testCluster struct {
	*testing.T
	url     string
	server  *Server
	cache   *meta.Cache
	storage map[shardmap.NodeID]*fakeStorage
}

func requireSuccess[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// startCluster calls adjustments before the server accepts connections.
func startCluster(t *testing.T, adjustments ...func(*Server)) *testCluster {
	logger := slog.New(slog.DiscardHandler)
	c := &testCluster{T: t, cache: requireSuccess(meta.OpenCache(meta.CacheOptions{Directory: t.TempDir()})), storage: map[shardmap.NodeID]*fakeStorage{}}
	loop := requireSuccess(eventloop.New(time.Millisecond))
	t.Cleanup(func() { _ = loop.Close() })
	var nodes []shardmap.Node
	startTransport := func(id shardmap.NodeID, role shardmap.Role) *transport.Transport {
		node := shardmap.Node{ID: id, Region: string(id[:1]), Machine: string(id), Roles: []shardmap.Role{role}, Address: "127.0.0.1:0"}
		endpoint := requireSuccess(transport.New(transport.Options{Self: node, Resolve: c.cache.ResolveNode, Loop: loop}))
		t.Cleanup(func() { _ = endpoint.Close() })
		endpoint.Start()
		node.Address = endpoint.Address()
		nodes = append(nodes, node)
		return endpoint
	}
	routerTransport := startTransport("a-router", shardmap.RoleRouter)
	for _, id := range []shardmap.NodeID{"a0", "a1", "b0", "b1"} {
		c.storage[id] = &fakeStorage{transport: startTransport(id, shardmap.RoleStorage)}
	}
	shardMap := requireSuccess(placement.NewMap(nodes, shardCount))
	for id, replicas := range shardMap.Shards {
		for _, node := range replicas.Full {
			c.storage[node].shards.Add(shard.ID(id))
		}
	}
	for _, storage := range c.storage {
		storage.transport.Handle(storageapi.MethodWrite, storage.handleWrite)
		t.Cleanup(readservice.Start(readservice.Options{
			Transport: storage.transport, Replica: storage, GetStore: func() readservice.Store { return storage },
			ShardCount: shardCount, Now: time.Now, Logger: logger,
		}).Close)
	}
	c.installProfile(&meta.State{Catalog: &schema.Catalog{}, Map: shardMap})
	registry := prometheus.NewRegistry()
	nodeRouter := router.New(router.Options{
		Self: nodes[0], Transport: routerTransport, Meta: c.cache, RetryWindow: time.Hour, Logger: logger, Registry: registry,
		Now: func() time.Time { return time.Now().Add(-5 * time.Hour) },
	})
	t.Cleanup(nodeRouter.Close)
	c.server = New(Options{Router: nodeRouter, Loop: loop, Ready: nodeRouter.Ready, Registry: registry, Logger: logger})
	for _, adjust := range adjustments {
		adjust(c.server)
	}
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	c.url = "http://" + listener.Addr().String()
	go func() { _ = c.server.Serve(listener) }()
	t.Cleanup(func() { _ = c.server.Shutdown(context.Background()) })
	for c.send("GET", "/readyz", "", new(any)).StatusCode != http.StatusOK {
		time.Sleep(10 * time.Millisecond)
	}
	return c
}

// installProfile installs the successor of state, in which the rank profile has a new definition.
func (c *testCluster) installProfile(state *meta.State) {
	catalog := requireSuccess(state.Catalog.Evolve("videos", api.Schema{
		Fields:       map[string]api.Field{"views": {Type: "counter"}, "seen": {Type: "set"}},
		RankProfiles: map[string]api.RankProfile{"hot": {Weights: map[string]float64{"views": float64(state.Version)}}},
	}, nil))
	if err := c.cache.Install(&meta.State{Version: state.Version + 1, Catalog: catalog, Map: state.Map}); err != nil {
		c.Fatal(err)
	}
}

// send makes a request with the content type that curl sends by default, and decodes the response into result.
func (c *testCluster) send(method, path, body string, result any) *http.Response {
	c.Helper()
	request := requireSuccess(http.NewRequest(method, c.url, strings.NewReader(body)))
	request.URL.Opaque = path
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response := requireSuccess(http.DefaultClient.Do(request))
	defer response.Body.Close()
	if text := requireSuccess(io.ReadAll(response.Body)); json.Unmarshal(text, result) != nil {
		c.Fatalf("%s %s: body %q is not the expected JSON", method, path, text)
	}
	return response
}
