package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/model/shard"
	"golang.org/x/sync/errgroup"
)

// Options configures Create, Verify and Restore.
type Options struct {
	Location string // A directory, or s3://BUCKET/PREFIX.
	// Client names a router. Its token and TLS settings are also used for the storage nodes.
	Client      client.Options
	Parallelism int // The number of shards that are transferred at a time.
	// AllowStale lets Create read a replica that is not proven to be within 5 s of every acknowledged write.
	AllowStale bool
	// Timeout is how long one step of one shard, or one request to S3, is retried.
	Timeout time.Duration
	// ReportProgress, if set, is called, also concurrently, after a phase has finished with a shard.
	ReportProgress func(phase string, shardCount int)

	// beforeRetry, if set, ends the retries of a step by returning an error.
	beforeRetry func(context.Context) error
}

func (o *Options) runForEachShard(ctx context.Context, phase string, shardCount int, run func(context.Context, shard.ID) error) error {
	if o.Parallelism < 1 || o.Parallelism > MaxParallelism {
		return fmt.Errorf("--parallelism is %d; expected 1 to %d", o.Parallelism, MaxParallelism)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(o.Parallelism)
	for id := shard.ID(0); int(id) < shardCount && groupContext.Err() == nil; id++ {
		group.Go(func() error {
			if err := run(groupContext, id); err != nil {
				return fmt.Errorf("shard %d: %w", id, err)
			}
			if o.ReportProgress != nil {
				o.ReportProgress(phase, shardCount)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// retryStep repeats step until it succeeds, fails permanently, or has been failing for Timeout.
func (o *Options) retryStep(ctx context.Context, step func() error) error {
	return retryUntilTimeout(ctx, o.getRetryTimeout, o.beforeRetry, step)
}

// retryUntilTimeout repeats step until it succeeds, or has been failing for the timeout of its error. beforeRetry may be nil.
func retryUntilTimeout(ctx context.Context, getTimeout func(error) time.Duration, beforeRetry func(context.Context) error, step func() error) error {
	const initialDelay, maximumDelay = 50 * time.Millisecond, 2 * time.Second
	err := step()
	start := time.Now()
	for delay := initialDelay; err != nil && time.Since(start) < getTimeout(err); delay = min(2*delay, maximumDelay) {
		if !concurrency.Sleep(ctx, delay) {
			return ctx.Err()
		}
		if beforeRetry != nil {
			if err := beforeRetry(ctx); err != nil {
				return err
			}
		}
		err = step()
	}
	return err
}

// shortageRetryTimeout lets a full node finish its index builds and collect its garbage. After that it needs an operator.
const shortageRetryTimeout = 15 * time.Second

func (o *Options) getRetryTimeout(err error) time.Duration {
	if !isRetryable(err) {
		return 0
	}
	if code := client.GetCode(err); code == api.CodeMemoryFull || code == api.CodeDiskFull {
		return min(o.Timeout, shortageRetryTimeout)
	}
	return o.Timeout
}

// nodeError is the failure of a call, as opposed to that of a location.
type nodeError struct{ error }

func (e nodeError) Unwrap() error { return e.error }

func isRetryable(err error) bool {
	if isConflict(err) {
		return true
	}
	_, isNodeError := errors.AsType[nodeError](err)
	code := client.GetCode(err)
	// A node that is still loading its data has not registered its endpoints.
	isTransient := code == "" || code == api.CodeNotFound || code.IsRetryable()
	return isNodeError && isTransient
}

type storageNode struct {
	id       string
	client   *client.Client
	isSilent *atomic.Bool
}

func (n storageNode) wrapError(err error) error {
	return nodeError{fmt.Errorf("node %s: %w", n.id, err)}
}

func (n storageNode) callEndpoint(ctx context.Context, path string, call *request, reply any) error {
	err := n.client.Call(ctx, http.MethodPost, path, call, reply)
	n.isSilent.Store(err != nil && client.GetCode(err) == "")
	if err != nil {
		return n.wrapError(err)
	}
	return nil
}

// probeTimeout is how long a node that was silent has to show that it is back.
const probeTimeout = 3 * time.Second

// probeIfSilent fails if the node still hangs, which a call of a transfer would show only after chunkTimeout.
func (n storageNode) probeIfSilent(ctx context.Context) error {
	if !n.isSilent.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := n.client.Call(ctx, http.MethodGet, "/healthz", nil, nil); err != nil && ctx.Err() != nil {
		return n.wrapError(err)
	}
	return nil
}

// cluster holds a client of each node.
type cluster struct {
	router *client.Client
	nodes  map[string]storageNode
	// replicas lists the full replicas of each shard, that of the router's region first.
	replicas  [][]storageNode
	placement []api.Shard // The list from which replicas was built.
}

func connectCluster(ctx context.Context, options *Options) (*cluster, error) {
	router, err := client.New(options.Client)
	if err != nil {
		return nil, err
	}
	connected := &cluster{router: router, nodes: map[string]storageNode{}}
	if err := connected.discoverNodes(ctx, options); err != nil {
		connected.closeClients()
		return nil, err
	}
	return connected, nil
}

func (c *cluster) discoverNodes(ctx context.Context, options *Options) error {
	shards, err := c.router.GetShards(ctx)
	if err != nil {
		return err
	}
	status, err := c.router.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		nodeOptions := options.Client
		nodeOptions.URLs, nodeOptions.FallbackURLs, nodeOptions.RequestTimeout = []string{node.URL}, nil, max(chunkTimeout, options.Timeout)
		nodeClient, err := client.New(nodeOptions)
		if err != nil {
			return fmt.Errorf("node %s: %w", node.ID, err)
		}
		c.nodes[node.ID] = storageNode{node.ID, nodeClient, new(atomic.Bool)}
		c.nodes[node.ID].isSilent.Store(!node.Reachable)
	}
	c.placement = shards.Shards
	for _, listed := range shards.Shards {
		var local, remote []storageNode
		for _, replica := range listed.Replicas {
			switch node, isKnown := c.nodes[replica.Node]; {
			case !isKnown || replica.Kind != api.ReplicaFull:
			case replica.Region == status.Region:
				local = append(local, node)
			default:
				remote = append(remote, node)
			}
		}
		if len(local)+len(remote) == 0 {
			return fmt.Errorf("shard %d has no full replica", listed.Shard)
		}
		c.replicas = append(c.replicas, append(local, remote...))
	}
	return nil
}

var errPlacementChanged = errors.New("the shards have moved")

// checkPlacement returns errPlacementChanged if the router lists other replicas than it did for discoverNodes.
func (c *cluster) checkPlacement(ctx context.Context) error {
	hasSameReplicas := func(a, b api.Shard) bool { return slices.Equal(a.Replicas, b.Replicas) }
	if current, err := c.router.GetShards(ctx); err == nil && !slices.EqualFunc(current.Shards, c.placement, hasSameReplicas) {
		return errPlacementChanged
	}
	return nil
}

func (c *cluster) closeClients() {
	c.router.Close()
	for _, node := range c.nodes {
		node.client.Close()
	}
}
