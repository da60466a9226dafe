// Package demo shows a local cluster serving a feed through a node failure and a network split.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/server/config"
)

const (
	homeRegion     = "a"
	isolatedRegion = "c"
	shownHitCount  = 5
	// checkDeadline is the deadline of reads that are not shown, so that a busy machine does not fail them.
	checkDeadline = 5 * time.Second
	waitTimeout   = time.Minute
	pollInterval  = 100 * time.Millisecond
)

// Options configures a run.
type Options struct {
	Data     *workload.Workload
	Deadline time.Duration // Of the queries whose answers are shown.
	Output   io.Writer
}

type demo struct {
	Options
	printer *display.Printer
	cluster *localcluster.Cluster
	clients map[string]*client.Client // By region.
	feed    api.QueryRequest

	// video is the first hit of the first feed. Every later step writes views of it.
	video             api.Hit
	acknowledgedViews int64
}

// Run performs the demo on a new cluster, and leaves it healthy.
// It fails if the replicas or the counters do not agree at the end.
func Run(ctx context.Context, cluster *localcluster.Cluster, options Options) error {
	d := &demo{Options: options, printer: display.NewPrinter(options.Output), cluster: cluster, clients: map[string]*client.Client{}}
	for _, region := range localcluster.Regions {
		clientOptions := cluster.GetClientOptions(region)
		clientOptions.AllowDegraded, clientOptions.ReadTimeoutMargin = true, checkDeadline
		regionClient, err := client.New(clientOptions)
		if err != nil {
			return err
		}
		defer regionClient.Close()
		d.clients[region] = regionClient
	}
	for index, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Load generated videos and viewers", d.loadData},
		{"Ask region " + homeRegion + " for a viewer's feed", d.showFirstFeed},
		{"Kill a storage node", d.killNode},
		{"Cut region " + isolatedRegion + " off from the others", d.splitNetwork},
		{"Heal the network", d.healNetwork},
	} {
		d.printer.Printf("\n%s\n", d.printer.ApplyStyle(display.StyleBold, fmt.Sprintf("== %d. %s", index+1, step.title)))
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("demo step %d: %w", index+1, err)
		}
	}
	return nil
}

// waitUntil polls until check returns nil. After a timeout it returns check's last error.
func waitUntil(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		err := check()
		if err == nil {
			return nil
		}
		if !concurrency.Sleep(ctx, pollInterval) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// waitForCoverage waits until a region's feed misses no shard, and has stale shards or none.
func (d *demo) waitForCoverage(ctx context.Context, region string, expectStale bool) error {
	query, expectedStaleCount := d.feed, 0
	if expectStale {
		expectedStaleCount = config.DefaultShardCount
	}
	query.DeadlineMS = int(checkDeadline.Milliseconds())
	return waitUntil(ctx, func() error {
		answer, err := d.clients[region].Query(ctx, query)
		if err == nil && (len(answer.MissingShards) > 0 || len(answer.StaleShards) != expectedStaleCount) {
			err = fmt.Errorf("region %s answers with %d missing and %d stale shards", region, len(answer.MissingShards), len(answer.StaleShards))
		}
		return err
	})
}

func (d *demo) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	return d.cluster.WaitUntilReady(ctx)
}
