package router

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	// exportCallTimeout is long because a busy node renders pages slowly. The call to a silent node ends sooner.
	exportCallTimeout = 110 * time.Second
	// exportRetryTimeout covers the handover of a shard that moves, and a short loss of its freshness proof.
	exportRetryTimeout = 3 * time.Second
	exportPollInterval = 200 * time.Millisecond
)

var errNodeUnreachable = errors.New("the node is unreachable")

// ExportPage is a reply that owns its memory until Release.
type ExportPage struct {
	storageapi.ExportReply
	body []byte
}

// Release recycles the memory of Lines.
func (p *ExportPage) Release() {
	transport.Release(p.body)
	p.Lines, p.body = nil, nil
}

// CheckExportable returns the error of a shard at which an export would fail if it reached it now. It blocks the calling goroutine.
func (r *Router) CheckExportable(ctx context.Context, request storageapi.ExportRequest) *api.Error {
	for id := range shard.ID(len(r.Meta.Current().Map.Shards)) {
		if _, state := r.tracker.ListReachableReplicas(id); state == routing.ReplicaNotServing || state == routing.ReplicaStale && request.ExcludeStale {
			request.Position = query.ExportPosition{Shard: id}
			page, err := r.ReadExportPage(ctx, request) // The tracker may be out of date, so only calls decide.
			page.Release()
			return err
		}
	}
	return nil
}

// ReadExportPage reads a page from the first replica that can supply it. It blocks the calling goroutine.
func (r *Router) ReadExportPage(ctx context.Context, request storageapi.ExportRequest) (ExportPage, *api.Error) {
	id, encoded := request.Position.Shard, request.AppendTo(nil)
	for deadline := time.Now().Add(exportRetryTimeout); ; {
		var failures []string
		nodes, _ := r.tracker.ListReachableReplicas(id)
		hasStaleReplica := false
		for _, node := range nodes {
			page, err := r.callExport(ctx, node, encoded)
			switch {
			case err != nil:
				failures = append(failures, fmt.Sprintf("; %s: %v", node, err))
			case page.IsStale && request.ExcludeStale:
				hasStaleReplica = true
			default:
				return page, nil
			}
		}
		switch {
		case time.Now().Before(deadline) && concurrency.Sleep(ctx, exportPollInterval):
		case ctx.Err() != nil:
			return ExportPage{}, api.Errorf(api.CodeNotReady, "the router is shutting down")
		case hasStaleReplica:
			return ExportPage{}, api.Errorf(api.CodeShardMissing, "every reachable replica of shard %d is stale, so it may lack acknowledged writes; pass stale=include to export it anyway", id)
		default:
			return ExportPage{}, api.Errorf(api.CodeShardMissing, "no replica of shard %d answered%s", id, strings.Join(failures, ""))
		}
	}
}

func (r *Router) callExport(ctx context.Context, node shardmap.NodeID, request []byte) (page ExportPage, err error) {
	ctx, cancel := context.WithTimeout(ctx, exportCallTimeout)
	defer cancel()
	go func() {
		defer cancel()
		for concurrency.Sleep(ctx, exportPollInterval) && !r.tracker.IsUnreachable(node) {
		}
	}()
	page.body, err = r.Transport.Call(ctx, node, transport.ClassBulk, storageapi.MethodExport, request)
	if errors.Is(err, context.Canceled) {
		err = errNodeUnreachable
	}
	if err == nil {
		err = page.Decode(page.body)
	}
	return page, err
}
