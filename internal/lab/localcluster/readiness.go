package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	readinessPollInterval = 100 * time.Millisecond
	readinessLogInterval  = 10 * time.Second
	maxConcurrentChecks   = 16
)

// WaitUntilReady waits until every member of the cluster is ready, and every router sees every shard current
// in every region. It fails at once if the process of a member has exited.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	var lastError error
	logTicker := time.NewTicker(readinessLogInterval)
	defer logTicker.Stop()
	for {
		members, err := c.listMembers(ctx)
		if index := slices.IndexFunc(members, func(node Node) bool { return node.State == StateExited }); index >= 0 {
			return fmt.Errorf("node %s has exited; the end of %s:\n%s", members[index].ID, members[index].LogFile, members[index].ReadLogTail())
		}
		if err == nil {
			err = c.checkNodes(ctx, members)
			if err == nil {
				return nil
			}
		}
		if ctx.Err() == nil || lastError == nil {
			lastError = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster in %s is not ready (%v): %w", c.directory, lastError, ctx.Err())
		case <-logTicker.C:
			if c.launcher != nil {
				c.launcher.options.Logger.Info("waiting for the cluster", "reason", lastError)
			}
		case <-time.After(readinessPollInterval):
		}
	}
}

// listMembers returns the nodes that are in the shard map. If no router answers, it returns an error
// and the nodes that the last answer did not exclude: a drained node may have been stopped.
func (c *Cluster) listMembers(ctx context.Context) ([]Node, error) {
	var status api.Status
	if err := c.getJSON(ctx, "/v1/status", &status, c.GetRouterURLs("")...); err != nil {
		return slices.DeleteFunc(c.Nodes(), func(node Node) bool {
			isMember, isKnown := c.memberships.Load(node.ID)
			return isKnown && isMember == false
		}), err
	}
	isMember := map[string]bool{}
	for _, node := range status.Nodes {
		isMember[node.ID] = true
	}
	for _, node := range c.Nodes() {
		c.memberships.Store(node.ID, isMember[node.ID])
	}
	return slices.DeleteFunc(c.Nodes(), func(node Node) bool { return !isMember[node.ID] }), checkStatus(&status)
}

func (c *Cluster) checkNodes(ctx context.Context, nodes []Node) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentChecks)
	for _, node := range nodes {
		checks.Go(func() error {
			if err := c.checkNode(ctx, node); err != nil {
				return fmt.Errorf("%s: %w", node.ID, err)
			}
			return nil
		})
	}
	return checks.Wait()
}

func (c *Cluster) checkNode(ctx context.Context, node Node) error {
	if err := c.getJSON(ctx, "/readyz", nil, node.URL); err != nil || !node.HasRole(shardmap.RoleRouter) {
		return err
	}
	var status api.Status
	if err := c.getJSON(ctx, "/v1/status", &status, node.URL); err != nil {
		return err
	}
	return checkStatus(&status)
}

func checkStatus(status *api.Status) error {
	if status.Healthy {
		return nil
	}
	for _, node := range status.Nodes {
		if !node.Reachable {
			return fmt.Errorf("%s cannot reach %s: %s", status.Router, node.ID, node.Error)
		}
	}
	missingCount, staleCount := 0, 0
	for _, region := range status.Regions {
		missingCount, staleCount = missingCount+len(region.MissingShards), staleCount+len(region.StaleShards)
	}
	return fmt.Errorf("%s reports %d missing and %d stale replicas", status.Router, missingCount, staleCount)
}

func (c *Cluster) getJSON(ctx context.Context, path string, result any, urls ...string) error {
	options := c.credentials
	options.URLs = urls
	connection, err := client.New(options)
	if err != nil {
		return err
	}
	defer connection.Close()
	return connection.Call(ctx, http.MethodGet, path, nil, result)
}
