package router

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/server/request"
	"github.com/feeddb/feeddb/internal/storagenode/readservice"
)

const (
	frameNodeCount  = 18
	frameShardCount = 64
	frameQueryLimit = 10
)

// frameCase is a search whose text says how each node treats it. Entity N has the score -N.
type frameCase struct {
	matchCount                       int // The entities below it match.
	failingNode, longNode, largeNode int // Indexes of nodes, which need not exist.
	// If bestNode exists, only its entities match among the first half, so its reply is cut off within the page.
	bestNode int
}

func (c *frameCase) listFields() []any {
	return []any{&c.matchCount, &c.failingNode, &c.longNode, &c.largeNode, &c.bestNode}
}

func (c *frameCase) isMatch(number int, holder *frameNode) bool {
	return c.bestNode >= frameNodeCount || holder.index == c.bestNode || 2*number >= c.matchCount
}

func getEntityID(number int) []byte { return fmt.Append(nil, "v", number) }

// frameNode is the store and the replica of one node.
type frameNode struct {
	readservice.Store
	readservice.Replica
	index  int
	shards shard.Set
}

func (n *frameNode) getLag() time.Duration {
	return time.Duration(1+n.index*7%frameNodeCount) * time.Millisecond
}

func (n *frameNode) Catalog() *schema.Catalog       { return &schema.Catalog{OpFormat: 4} }
func (n *frameNode) ReportQueryDelay(time.Duration) {}
func (n *frameNode) Coverage() stream.Coverage {
	return stream.Coverage{Serving: n.shards, MaxLag: n.getLag()}
}

func (n *frameNode) Search(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	var search frameCase
	if _, err := fmt.Sscan(string(plan.Text), search.listFields()...); err != nil || search.failingNode == n.index {
		return query.ErrProfileNotReady
	}
	if search.longNode == n.index {
		scope.Yield()
		time.Sleep(time.Duration(search.matchCount) * time.Millisecond / 2)
	}
	for number := 0; number < search.matchCount && hits.Count < scope.Limit; number++ {
		hit := query.Hit{Score: float64(-number), ID: getEntityID(number), JSON: []byte("{}")}
		if search.largeNode == n.index && hits.Count == 0 {
			hit.JSON = make([]byte, storageapi.MaxFrameAnswerBytes)
		}
		if scope.Shards.Contains(shard.ForEntity(hit.ID, frameShardCount)) && search.isMatch(number, n) {
			hits.Append(hit)
		}
	}
	return nil
}

// startFrameCluster returns a router with one region of real read services.
func startFrameCluster(t *testing.T) (*Router, []*frameNode) {
	cache, err := meta.OpenCache(meta.CacheOptions{Directory: t.TempDir()})
	assertion.RequireNoError(t, err)
	var members []shardmap.Node
	startTransport := func(id string, role shardmap.Role) *transport.Transport {
		member := shardmap.Node{ID: shardmap.NodeID(id), Region: "a", Machine: id, Roles: []shardmap.Role{role}, Address: "127.0.0.1:0"}
		endpoint, err := transport.New(transport.Options{Self: member, Resolve: cache.ResolveNode})
		assertion.RequireNoError(t, err)
		t.Cleanup(func() { _ = endpoint.Close() })
		endpoint.Start()
		member.Address = endpoint.Address()
		members = append(members, member)
		return endpoint
	}
	var endpoints []*transport.Transport
	for index := range frameNodeCount {
		endpoints = append(endpoints, startTransport(fmt.Sprint("a", index), shardmap.RoleStorage))
	}
	routerEndpoint, logger := startTransport("router", shardmap.RoleRouter), slog.New(slog.DiscardHandler)
	shardMap, err := placement.NewMap(members, frameShardCount)
	assertion.RequireNoError(t, err)
	var nodes []*frameNode
	for index, endpoint := range endpoints {
		node := &frameNode{index: index, shards: shardMap.ListReadableShards(members[index].ID)}
		nodes = append(nodes, node)
		t.Cleanup(readservice.Start(readservice.Options{
			Transport: endpoint, Replica: node, GetStore: func() readservice.Store { return node }, ShardCount: frameShardCount, Now: time.Now, Logger: logger,
		}).Close)
	}
	assertion.RequireNoError(t, cache.Install(&meta.State{Version: 1, Catalog: &schema.Catalog{OpFormat: 4}, Map: shardMap}))
	router := New(Options{
		Self: members[frameNodeCount], Transport: routerEndpoint, Meta: cache, Now: time.Now, Logger: logger, Registry: prometheus.NewRegistry(),
		HasPolicy: func(name string) bool { return name == "no_admission" },
	})
	t.Cleanup(router.Close)
	return router, nodes
}

// checkAnswer compares an answer with brute force. A loaded machine may make any shard missing.
func (c *frameCase) checkAnswer(answer *Answer, nodes []*frameNode) error {
	var expectedIDs, ids []string
	for number := 0; number < c.matchCount && len(expectedIDs) < frameQueryLimit; number++ {
		id := getEntityID(number)
		holder := nodes[slices.IndexFunc(nodes, func(n *frameNode) bool { return n.shards.Contains(shard.ForEntity(id, frameShardCount)) })]
		if !answer.Missing.Contains(shard.ForEntity(id, frameShardCount)) && c.isMatch(number, holder) {
			expectedIDs = append(expectedIDs, string(id))
		}
	}
	for _, hit := range answer.Hits {
		ids = append(ids, string(hit.ID))
	}
	var expectedLag time.Duration
	for _, node := range nodes {
		isMerged := !node.shards.Subtract(answer.Missing).IsEmpty()
		if isMerged && node.index == c.failingNode {
			return fmt.Errorf("the shards of node %d, which has failed, are not missing", node.index)
		} else if isMerged {
			expectedLag = max(expectedLag, node.getLag())
		}
	}
	if !slices.Equal(ids, expectedIDs) || answer.MaxLag != expectedLag {
		return fmt.Errorf("the hits are %v with a lag of %v, expected %v with %v", ids, answer.MaxLag, expectedIDs, expectedLag)
	}
	return nil
}

func TestFramesGiveExactAnswersWhateverEachNodeDoes(t *testing.T) {
	router, nodes := startFrameCluster(t)
	// Each counts answers whose calls were delegated. Only those of failedCount are incomplete.
	var plainCount, longCount, largeCount, skewedCount, failedCount atomic.Int64
	hasSeenAll := func() bool {
		return min(plainCount.Load()/20, longCount.Load()/5, largeCount.Load(), skewedCount.Load()/10, failedCount.Load()/2) >= 2
	}
	var clients sync.WaitGroup
	for seed := range uint64(16) {
		clients.Go(func() {
			random, task := rand.New(rand.NewPCG(seed, 0)), (*eventloop.Loop)(nil).NewTask()
			for start := time.Now(); !hasSeenAll() && !t.Failed() && time.Since(start) < time.Minute; {
				search := frameCase{random.IntN(1 << random.IntN(8)), random.IntN(40 * frameNodeCount), random.IntN(4 * frameNodeCount), random.IntN(10 * frameNodeCount), frameNodeCount}
				if random.IntN(8) == 0 {
					search.bestNode, search.matchCount, search.longNode = random.IntN(frameNodeCount), 600, frameNodeCount
				}
				text := fmt.Appendln(nil, search.matchCount, search.failingNode, search.longNode, search.largeNode, search.bestNode)
				answer := router.BeginQuery(&request.Query{Plan: query.Plan{Text: text}, Limit: frameQueryLimit, Deadline: 200 * time.Millisecond, Explain: seed == 0}, Caller{Task: task, ReceivedAt: time.Now()})
				wasDelegated := false
				for wakeAt, isDone := answer.Resume(); !isDone; wakeAt, isDone = answer.Resume() {
					wasDelegated = wasDelegated || answer.delegation.read != nil
					task.Wait(wakeAt)
				}
				if err := search.checkAnswer(answer, nodes); err != nil && !answer.IsRefused {
					t.Errorf("seed %d, search %+v: %v", seed, search, err)
				}
				switch {
				case wasDelegated && search.failingNode < frameNodeCount:
					failedCount.Add(1)
				case !wasDelegated || !answer.Missing.IsEmpty():
				case search.bestNode < frameNodeCount:
					skewedCount.Add(1)
				case slices.ContainsFunc(answer.Hits, func(hit query.Hit) bool { return len(hit.JSON) == storageapi.MaxFrameAnswerBytes }):
					largeCount.Add(1)
				case search.longNode < frameNodeCount:
					longCount.Add(1)
				default:
					plainCount.Add(1)
				}
				answer.Release()
			}
		})
	}
	clients.Wait()
	if !hasSeenAll() && !t.Failed() {
		t.Errorf("%d plain, %d long, %d large, %d skewed and %d failing searches were delegated, expected some of each",
			plainCount.Load(), longCount.Load(), largeCount.Load(), skewedCount.Load(), failedCount.Load())
	}
}

// FuzzHandlePart requires one outcome for each read of a frame, whatever the node sends.
func FuzzHandlePart(f *testing.F) {
	header := storageapi.QueryFrameHeader{Shards: shard.SetOf(0)}
	part := header.AppendAnswer(nil, 0, &storageapi.QueryReply{Coverage: stream.Coverage{Serving: header.Shards}})
	f.Add(part, header.AppendAnswer(storageapi.AppendTooLargeAnswer(nil, 2), 1, &storageapi.QueryReply{IsViewerUnknown: true}))
	f.Add(part, part)
	f.Add(header.AppendAnswer(nil, 0, &storageapi.QueryReply{Coverage: stream.Coverage{Serving: header.Shards}, Hits: query.Hits{Count: 1, Data: make([]byte, 14)}}), part)
	shardMap := &shardmap.Map{Nodes: []shardmap.Node{{ID: "a", Region: "a"}}, Shards: []shardmap.Replicas{{Full: []shardmap.NodeID{"a"}}}}
	f.Fuzz(func(t *testing.T, firstPart, lastPart []byte) {
		router := &Router{tracker: routing.NewTracker("a", 1)}
		router.tracker.SetMap(shardMap)
		var members batchMembers
		now := time.Now()
		for index := range 3 {
			read := &delegatedRead{task: (*eventloop.Loop)(nil).NewTask(), mergesHits: index == 0, Delegation: routing.Delegation{IsLookup: index == 1, LatestSendTime: now}}
			members.reads, members.delegations = append(members.reads, read), append(members.delegations, &read.Delegation)
		}
		frames, _ := router.buildFrames(members.reads, router.tracker.PlanRoutes(members.delegations, now))
		frames[0].HandlePart(firstPart, false)
		frames[0].HandlePart(lastPart, true)
		frames[0].HandleFailure(transport.ErrTimeout)
		for index, read := range members.reads {
			if read.pendingCount != 0 || read.state != delegationDue || read.IsLookup && read.slots[0].hasPlainReply() {
				t.Errorf("read %d has %d pending calls in state %d, expected one valid outcome", index, read.pendingCount, read.state)
			}
		}
	})
}
