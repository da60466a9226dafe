package storagenode

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

var testCatalog = &schema.Catalog{Version: 1, Collections: []*schema.Collection{{
	Name: "videos", Version: 1, Fields: []schema.Field{{Name: "views", Type: schema.TypeCounter}, {Name: "title", Type: schema.TypeKeyword}},
}}}

// testCluster runs one node in each of three regions, in this process, on real sockets and files.
type testCluster struct {
	testing.TB
	directory  string
	state      *meta.State
	addresses  sync.Map // From shardmap.NodeID to string.
	client     *transport.Transport
	nodes      [3]*Node
	transports [3]*transport.Transport
	loops      [3]*eventloop.Loop
	random     *rand.Rand
}

func startTestCluster(t testing.TB, shardCount int) *testCluster {
	return startTestNodes(t, shardCount, [...]string{"a", "b", "c"})
}

// startTestNodes puts each node of ids in the region named by its first letter.
func startTestNodes(t testing.TB, shardCount int, ids [3]string) *testCluster {
	c := &testCluster{TB: t, directory: t.TempDir(), random: rand.New(rand.NewPCG(1, 2))}
	var members []shardmap.Node
	for _, id := range ids {
		members = append(members, shardmap.Node{ID: shardmap.NodeID(id), Region: id[:1], Machine: id, Roles: []shardmap.Role{shardmap.RoleStorage}})
	}
	shardMap, err := placement.NewMap(members, shardCount)
	assertion.RequireNoError(c, err)
	c.state, c.client = &meta.State{Version: 1, Catalog: testCatalog, Map: shardMap}, c.newTransport(shardmap.Node{ID: "client"}, nil)
	t.Cleanup(func() {
		c.client.Close()
		for index := range c.nodes {
			c.stopNode(index)
		}
	})
	for index := range c.nodes {
		c.startNode(index, Options{})
	}
	c.waitUntilConverged()
	return c
}

func (c *testCluster) newTransport(self shardmap.Node, loop *eventloop.Loop) *transport.Transport {
	created, err := transport.New(transport.Options{Self: self, StorageLoop: loop, ListenAddress: "127.0.0.1:0", Resolve: func(id shardmap.NodeID) (shardmap.Node, bool) {
		address, found := c.addresses.Load(id)
		return shardmap.Node{ID: id, Address: fmt.Sprint(address)}, found
	}})
	assertion.RequireNoError(c, err)
	c.addresses.Store(self.ID, created.Address())
	created.Start()
	return created
}

func (c *testCluster) getDirectory(index int) string {
	return filepath.Join(c.directory, fmt.Sprint(index))
}

func (c *testCluster) startNode(index int, options Options) {
	cache, err := meta.OpenCache(meta.CacheOptions{Directory: filepath.Join(c.getDirectory(index), "meta")})
	assertion.RequireNoError(c, err)
	assertion.RequireNoError(c, cache.Install(c.state))
	options.Loop, err = eventloop.NewWithWatchdog()
	assertion.RequireNoError(c, err)
	c.loops[index], c.transports[index] = options.Loop, c.newTransport(c.state.Map.Nodes[index], options.Loop)
	options.Self, options.Directory, options.Transport, options.Meta = c.state.Map.Nodes[index], c.getDirectory(index), c.transports[index], cache
	c.nodes[index], err = Open(options)
	assertion.RequireNoError(c, err)
}

func (c *testCluster) stopNode(index int) {
	if c.nodes[index] != nil {
		c.addresses.Delete(c.state.Map.Nodes[index].ID)
		assertion.RequireNoError(c, c.nodes[index].Close())
		assertion.RequireNoError(c, c.transports[index].Close())
		assertion.RequireNoError(c, c.loops[index].Close())
		c.nodes[index] = nil
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	assertion.WaitUntil(c, time.Minute, description, condition)
}

func (c *testCluster) waitUntilConverged() {
	c.Helper()
	c.waitUntil("all nodes are ready and have applied the same entries", func() bool {
		for index, node := range c.nodes {
			for id := range shard.ID(len(c.state.Map.Shards)) {
				if node.Ready() != nil || !node.Store().Applied(id).Covers(c.nodes[(index+1)%len(c.nodes)].Store().Applied(id)) {
					return false
				}
			}
		}
		return true
	})
}

func (c *testCluster) newIncrement(entity int, changes ...operation.Change) []byte {
	op := operation.Op{
		CatalogVersion: 1, ID: fmt.Append(nil, "v", entity),
		Identity: operation.Identity{High: uint64(time.Now().UnixMilli()) << 16, Low: c.random.Uint64()},
		Changes:  append([]operation.Change{{Kind: operation.KindIncrement, Integer: 1}}, changes...),
	}
	return op.AppendTo(nil)
}

func (c *testCluster) tryWrite(index int, ops [][]byte) (reply storageapi.WriteReply, err error) {
	request := storageapi.WriteRequest{TimeLeft: 2 * time.Second, Ops: ops}
	body, err := c.client.Call(context.Background(), c.state.Map.Nodes[index].ID, transport.ClassWrite, storageapi.MethodWrite, request.AppendTo(nil))
	if err == nil {
		err = reply.Decode(body)
	}
	return reply, err
}

// write sends ops until all are acknowledged, as a client does.
func (c *testCluster) write(index int, ops [][]byte) {
	c.waitUntil("a write is acknowledged", func() bool {
		reply, err := c.tryWrite(index, ops)
		return err == nil && len(reply.Failures) == 0
	})
}
