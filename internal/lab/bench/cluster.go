package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// The roles by which server usage is reported.
const (
	roleRouter  = "router"
	roleStorage = "storage"
	roleReader  = "reader"
)

// Cluster is a feeddb cluster as a System. It uses only the public HTTP API.
type Cluster struct {
	local      *localcluster.Cluster // Nil for a remote cluster.
	options    client.Options
	client     *client.Client
	httpClient *http.Client
	nodes      []api.NodeStatus
	topology   Topology
	routerURLs []*url.URL    // Indexed by endpoint.
	routers    []routerState // Indexed by endpoint.
}

// NewCluster returns the cluster that the routers in options belong to.
func NewCluster(options client.Options) (*Cluster, error) {
	options.AllowDegraded, options.RequestTimeout = true, offlineTimeout
	apiClient, err := client.New(options)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: options.TLS, DisableCompression: true}
	return &Cluster{options: options, client: apiClient, httpClient: &http.Client{Transport: transport}}, nil
}

// NewLocalCluster is NewCluster for a cluster on this machine, into which scenarios can inject faults.
func NewLocalCluster(local *localcluster.Cluster) (*Cluster, error) {
	cluster, err := NewCluster(local.GetClientOptions(""))
	if err == nil {
		cluster.local = local
	}
	return cluster, err
}

// Close releases the idle connections.
func (c *Cluster) Close() {
	c.client.Close()
	c.httpClient.CloseIdleConnections()
}

// Describe discovers the cluster's nodes. Every router is an endpoint.
func (c *Cluster) Describe(ctx context.Context) (Topology, error) {
	status, err := c.client.GetStatus(ctx)
	if err != nil {
		return Topology{}, fmt.Errorf("discover the cluster: %w", err)
	}
	c.nodes, c.topology.ShardCount = status.Nodes, status.ShardCount
	for _, node := range c.listNodes(roleRouter) {
		routerURL, err := url.Parse(node.URL)
		if err != nil {
			return Topology{}, fmt.Errorf("router %s: %w", node.ID, err)
		}
		roundTrip, err := c.findNearestRoundTrip(ctx, &node)
		if err != nil {
			return Topology{}, fmt.Errorf("router %s: %w", node.ID, err)
		}
		c.routerURLs = append(c.routerURLs, routerURL)
		c.topology.Endpoints = append(c.topology.Endpoints, Endpoint{node.ID, node.Region, roundTrip})
	}
	if len(c.routerURLs) == 0 {
		return Topology{}, errors.New("discover the cluster: its status lists no router")
	}
	c.topology.StorageNodesPerRegion, c.topology.TLS = c.countStorageNodesPerRegion(), c.routerURLs[0].Scheme == "https"
	c.routers = make([]routerState, len(c.routerURLs))
	for endpoint, routerURL := range c.routerURLs {
		address := net.JoinHostPort(routerURL.Hostname(), cmp.Or(routerURL.Port(), routerURL.Scheme))
		c.routers[endpoint].address, err = net.ResolveTCPAddr("tcp", address)
		if err != nil {
			return Topology{}, fmt.Errorf("router %s: %w", routerURL, err)
		}
	}
	err = c.detectVisibilitySupport()
	return c.topology, err
}

func (c *Cluster) detectVisibilitySupport() error {
	for endpoint, routerURL := range c.routerURLs {
		connection := c.connectWith(dialBlockingSocket, nil, endpoint)
		isRefused, err := connection.refusesVisibility()
		connection.Close()
		if err != nil {
			return fmt.Errorf("router %s: %w", routerURL, err)
		}
		c.topology.LacksVisibility = c.topology.LacksVisibility || isRefused
	}
	return nil
}

// routerState is what all connections know about a router.
type routerState struct {
	address *net.TCPAddr
	// isAvoided is set from a failed dial, or the failure of a new socket, until /readyz succeeds, and isProbed while a goroutine asks for that.
	isAvoided, isProbed atomic.Bool
	// refusedAt is when a dial was last refused, and resumedAt when a scenario last ended a pause. Both may be nil.
	refusedAt, resumedAt atomic.Pointer[time.Time]
}

// isRouterReady is false from a failed dial until the router's /readyz succeeds, which it checks in the background.
func (c *Cluster) isRouterReady(endpoint int) bool {
	const probeTimeout, probeInterval = time.Second, 200 * time.Millisecond
	state := &c.routers[endpoint]
	if !state.isAvoided.Load() {
		return true
	}
	if !state.isProbed.Swap(true) {
		time.AfterFunc(probeInterval, func() {
			ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
			defer cancel()
			_, err := c.fetchPath(ctx, &api.NodeStatus{URL: c.routerURLs[endpoint].String()}, "/readyz")
			state.isAvoided.Store(err != nil)
			state.isProbed.Store(false)
		})
	}
	return false
}

func (c *Cluster) listNodes(role string) []api.NodeStatus {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node api.NodeStatus) bool { return !slices.Contains(node.Roles, role) })
}

func (c *Cluster) countStorageNodesPerRegion() float64 {
	nodes, regions := c.listNodes(roleStorage), map[string]bool{}
	for _, node := range nodes {
		regions[node.Region] = true
	}
	return divide(float64(len(nodes)), float64(len(regions)))
}

func (c *Cluster) findNearestRoundTrip(ctx context.Context, router *api.NodeStatus) (nearest time.Duration, err error) {
	if c.local != nil {
		return c.findConfiguredRoundTrip(router.Region)
	}
	// A status probes all nodes at once, so the first one of a large cluster includes their handshakes.
	const statusCount = 5
	for range statusCount {
		status, err := c.fetchStatus(ctx, router)
		if err != nil {
			return 0, err
		}
		for _, node := range status.Nodes {
			roundTrip := time.Duration(node.RoundTripMS * float64(time.Millisecond))
			isRemote := node.Reachable && node.Region != router.Region
			if isRemote && (nearest == 0 || roundTrip < nearest) {
				nearest = roundTrip
			}
		}
	}
	return nearest, nil
}

func (c *Cluster) findConfiguredRoundTrip(region string) (nearest time.Duration, err error) {
	faults, err := c.local.GetFaults()
	if err != nil {
		return 0, err
	}
	for _, roundTrip := range faults.RoundTrips {
		if slices.Contains(roundTrip.Regions[:], region) && (nearest == 0 || roundTrip.Duration < nearest) {
			nearest = roundTrip.Duration
		}
	}
	return nearest, nil
}

// listShards returns the shards of which a node is a full replica.
func (c *Cluster) listShards(ctx context.Context, nodeID string) (shards []int, err error) {
	list, err := c.client.GetShards(ctx)
	if err != nil {
		return nil, err
	}
	for _, shard := range list.Shards {
		if slices.ContainsFunc(shard.Replicas, func(replica api.Replica) bool { return replica.Node == nodeID && replica.Kind == api.ReplicaFull }) {
			shards = append(shards, shard.Shard)
		}
	}
	return shards, nil
}

// CreateCollections is idempotent, so every load generator calls it.
func (c *Cluster) CreateCollections(ctx context.Context, generator *workload.Workload) error {
	if err := c.putSchema(ctx, generator.ItemCollection, generator.BuildItemSchema()); err != nil {
		return err
	}
	return c.putSchema(ctx, generator.ViewerCollection, workload.ViewerSchema())
}

// putSchema retries while a new cluster elects its schema leader.
func (c *Cluster) putSchema(ctx context.Context, collection string, schema api.Schema) error {
	for start := time.Now(); ; {
		_, err := c.client.PutSchema(ctx, collection, schema)
		code := client.GetCode(err)
		isFinal := code != api.CodeSchemaLeaderUnreachable && code != api.CodeOutcomeUnknown
		if isFinal || time.Since(start) > time.Minute || !concurrency.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// RequireUnused returns an error if an earlier run has used the collection suffix. Its writes
// would be absent from this run's history.
func (c *Cluster) RequireUnused(ctx context.Context, collectionSuffix string) error {
	status, err := c.client.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("discover the cluster: %w", err)
	}
	if name := "videos" + collectionSuffix; slices.Contains(status.Collections, name) {
		return fmt.Errorf("collection %q holds the data of an earlier run; use another directory or, with a remote cluster, another seed", name)
	}
	return nil
}

// Exchange passes the values through a collection of the cluster, so the load generators need no
// connections to each other.
func (c *Cluster) Exchange(ctx context.Context, key string, partition workload.Partition, value []byte) ([][]byte, error) {
	const collection, field, timeout = "bench_generators", "value", time.Hour
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := c.putSchema(ctx, collection, api.Schema{Fields: map[string]api.Field{field: {Type: "json"}}}); err != nil {
		return nil, err
	}
	formatID := func(index int) string { return fmt.Sprintf("%s-%d", key, index) }
	if err := c.client.Write(ctx, api.Op{Collection: collection, ID: formatID(int(partition.Index)), Set: map[string]any{field: json.RawMessage(value)}}); err != nil {
		return nil, err
	}
	var values [][]byte
	for len(values) < int(partition.Count) {
		entity, err := c.client.GetEntity(ctx, collection, formatID(len(values)), offlineDeadline)
		if err == nil && entity.Fields != nil {
			values = append(values, entity.Fields[field])
		} else if !concurrency.Sleep(ctx, 20*time.Millisecond) {
			return nil, fmt.Errorf("generator %d: %w", len(values), errors.Join(ctx.Err(), err))
		}
	}
	return values, nil
}
