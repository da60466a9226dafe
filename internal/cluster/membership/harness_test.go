package membership_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

const itemsPerRegion = 60

// regionLoad increments all items of one region in each round, and queries them after it.
type regionLoad struct {
	client     *client.Client
	ids        []string
	roundCount atomic.Int64 // Acknowledged rounds.
}

// loadedCluster is a cluster of real processes under writes and queries from every region.
type loadedCluster struct {
	*localcluster.Cluster
	t     *testing.T
	loads []*regionLoad
	// expectsOwnWrites makes it an error if a query does not show the round before it.
	expectsOwnWrites atomic.Bool
	calledNodes      sync.Map
	stopLoad         func()
}

func startLoadedCluster(t *testing.T, options localcluster.Options) *loadedCluster {
	options.ShardCount = 12
	c := &loadedCluster{Cluster: clustertest.Start(t, options), t: t}
	for _, region := range localcluster.Regions {
		load := &regionLoad{client: clustertest.NewClient(t, c.Cluster, region)}
		for index := range itemsPerRegion {
			load.ids = append(load.ids, fmt.Sprint(region, index))
		}
		c.loads = append(c.loads, load)
	}
	c.createCollection("items")
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	c.stopLoad = func() { cancel(); workers.Wait() }
	t.Cleanup(c.stopLoad)
	for _, load := range c.loads {
		assertion.RequireNoError(c.t, load.writeRound())
	}
	c.waitForDigests()
	for _, load := range c.loads {
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if err := c.runRound(load); err != nil {
					t.Errorf("%s: %v", time.Now().Format(time.StampMilli), err)
					return
				}
			}
		})
	}
	return c
}

func (l *regionLoad) writeRound() error {
	var ops []api.Op
	for _, id := range l.ids {
		ops = append(ops, api.Op{Collection: "items", ID: id, Set: map[string]any{"label": id}, Increment: map[string]int64{"views": 1}})
	}
	err := l.client.Write(context.Background(), ops...)
	if err == nil {
		l.roundCount.Add(1)
	}
	return err
}

func (c *loadedCluster) runRound(load *regionLoad) error {
	expectedOwnWrites := c.expectsOwnWrites.Load()
	if err := load.writeRound(); err != nil {
		return err
	}
	exactCount, err := c.countExactItems(load.client, load)
	if err == nil && expectedOwnWrites && c.expectsOwnWrites.Load() && exactCount != itemsPerRegion {
		return fmt.Errorf("%d of %d items show the write before the query", exactCount, itemsPerRegion)
	}
	return err
}

// countExactItems counts the items of load whose views equal its rounds. A degraded answer is an error.
func (c *loadedCluster) countExactItems(connection *client.Client, load *regionLoad) (exactCount int, err error) {
	answer, err := connection.Query(context.Background(), api.QueryRequest{Collection: "items", IDs: load.ids, Limit: itemsPerRegion, DeadlineMS: 10_000, Explain: true})
	if err != nil {
		return 0, err
	}
	if answer.Degraded || len(answer.Hits) != itemsPerRegion {
		return 0, fmt.Errorf("answer has %d of %d hits, coverage %+v, calls %+v", len(answer.Hits), itemsPerRegion, answer.Coverage, answer.Explain)
	}
	for _, call := range answer.Explain {
		if call.MergedShards > 0 {
			c.calledNodes.Store(call.Node, true)
		}
	}
	for _, hit := range answer.Hits {
		if hit.Fields.Int64("views") == load.roundCount.Load() {
			exactCount++
		}
	}
	return exactCount, nil
}

// expectNothingLost stops the load, and checks every counter in every region.
func (c *loadedCluster) expectNothingLost() {
	c.t.Helper()
	c.stopLoad()
	c.waitForDigests()
	for _, writer := range c.loads {
		for _, reader := range c.loads {
			if exactCount, err := c.countExactItems(reader.client, writer); exactCount != itemsPerRegion {
				c.t.Errorf("%d of %d counters equal their %d acknowledged increments (error: %v)", exactCount, itemsPerRegion, writer.roundCount.Load(), err)
			}
		}
	}
}

func (c *loadedCluster) waitForDigests() {
	c.t.Helper()
	c.waitUntil("the digests agree", func() bool {
		shards, err := c.loads[0].client.GetDigests(c.t.Context())
		return err == nil && len(shards.FindDivergent()) == 0
	})
}

func (c *loadedCluster) createCollection(name string) {
	c.t.Helper()
	c.waitUntil("the collection "+name+" is created", func() bool {
		_, err := c.loads[0].client.PutSchema(c.t.Context(), name, api.Schema{Fields: map[string]api.Field{"label": {Type: "keyword"}, "views": {Type: "counter"}}})
		return err == nil
	})
}

func (c *loadedCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) || c.t.Failed() {
			c.t.Fatalf("gave up before %s", description)
		}
	}
}

// tryNodeCommand runs 'feeddb node' and returns its standard output.
func (c *loadedCluster) tryNodeCommand(arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, clustertest.BuildBinary(c.t), append([]string{"node", "--url", strings.Join(c.GetRouterURLs("b"), ",")}, arguments...)...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("feeddb node %v: %w\n%s", arguments, err, &diagnostics)
	}
	return output, nil
}

func (c *loadedCluster) runNodeCommand(arguments ...string) []byte {
	c.t.Helper()
	output, err := c.tryNodeCommand(arguments...)
	assertion.RequireNoError(c.t, err)
	return output
}

// getMember returns the zero value for a node that 'feeddb node list' does not show.
func (c *loadedCluster) getMember(id string) api.Member {
	c.t.Helper()
	var list api.NodeList
	assertion.RequireNoError(c.t, json.Unmarshal(c.runNodeCommand("list", "--json"), &list))
	if index := slices.IndexFunc(list.Nodes, func(member api.Member) bool { return member.ID == id }); index >= 0 {
		return list.Nodes[index]
	}
	return api.Member{}
}

func (c *loadedCluster) startUnlistedNode(region string, role shardmap.Role) string {
	c.t.Helper()
	node, err := c.AddNode(region, role)
	assertion.RequireNoError(c.t, err)
	c.waitUntil(node.ID+" is shown as unlisted", func() bool { return c.getMember(node.ID).State == api.NodeUnlisted })
	return node.ID
}

// waitUntilQueried returns once each node has contributed to an answer after the call.
func (c *loadedCluster) waitUntilQueried(ids ...string) {
	c.t.Helper()
	c.calledNodes.Clear()
	for _, id := range ids {
		c.waitUntil(id+" serves a query", func() bool {
			_, isCalled := c.calledNodes.Load(id)
			return isCalled
		})
	}
}
