package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func (d *demo) showFirstFeed(ctx context.Context) error {
	if err := d.waitForCoverage(ctx, homeRegion, false); err != nil {
		return err
	}
	d.printer.Printf("Ranked by engagement and age, boosted for %s's topics and follows, without hidden and seen videos. Deadline: %s.\n", d.feed.Viewer.ID, d.Deadline)
	return waitUntil(ctx, func() error {
		answer, err := d.showFeed(ctx, homeRegion)
		if err != nil {
			return err
		}
		if len(answer.Hits) == 0 {
			return fmt.Errorf("no shard answered within the deadline of %s; pass a longer --deadline", d.Deadline)
		}
		d.video = answer.Hits[0]
		return nil
	})
}

func (d *demo) killNode(ctx context.Context) error {
	shards, err := d.clients[homeRegion].GetShards(ctx)
	if err != nil {
		return err
	}
	replicas := shards.Shards[d.video.Shard].Replicas
	node := replicas[slices.IndexFunc(replicas, func(replica api.Replica) bool {
		return replica.Region == homeRegion && replica.Kind == api.ReplicaFull
	})].Node
	if err := d.cluster.Kill(node); err != nil {
		return err
	}
	d.printer.Printf("Sent SIGKILL to %s, which holds %s. The router now reads that node's shards from another region.\n", node, d.video.ID)
	if _, err := d.showFeed(ctx, homeRegion); err != nil {
		return err
	}
	if err := d.writeViews(ctx, 100, homeRegion); err != nil {
		return err
	}
	start := time.Now()
	if err := d.cluster.Restart(node); err != nil {
		return err
	}
	if err := d.waitUntilReady(ctx); err != nil {
		return err
	}
	d.printer.Printf("Restarted %s. It caught up in %.1f s.\n", node, time.Since(start).Seconds())
	return nil
}

func (d *demo) splitNetwork(ctx context.Context) error {
	if err := d.cluster.Partition(isolatedRegion); err != nil {
		return err
	}
	d.printer.Printf("Both sides keep writing.\n")
	for _, batch := range []struct {
		viewCount int
		regions   []string
	}{{1000, []string{homeRegion}}, {500, []string{isolatedRegion}}, {50, []string{homeRegion, isolatedRegion}}} {
		if err := d.writeViews(ctx, batch.viewCount, batch.regions...); err != nil {
			return err
		}
	}
	d.printer.Printf("After 5 s no shard can prove that it is current. Region %s still answers, and says so.\n", isolatedRegion)
	if err := d.waitForCoverage(ctx, isolatedRegion, true); err != nil {
		return err
	}
	if _, err := d.showFeed(ctx, isolatedRegion); err != nil {
		return err
	}
	_, err := d.clients[isolatedRegion].PutSchema(ctx, "drafts", workload.ItemSchema())
	if client.GetCode(err) != api.CodeSchemaLeaderUnreachable {
		return errors.Join(fmt.Errorf("a schema change in region %s did not fail with %s", isolatedRegion, api.CodeSchemaLeaderUnreachable), err)
	}
	d.printer.Printf("A schema change in region %s is refused, not forked: %s.\n", isolatedRegion, client.GetCode(err))
	_, err = d.showViews(ctx)
	return err
}

func (d *demo) healNetwork(ctx context.Context) error {
	start := time.Now()
	if err := d.cluster.Heal(); err != nil {
		return err
	}
	if err := waitUntil(ctx, func() error { return d.checkDigests(ctx) }); err != nil {
		return err
	}
	d.printer.Printf("The three replicas of every shard have equal digests after %.1f s.\n", time.Since(start).Seconds())
	if err := d.waitUntilReady(ctx); err != nil {
		return err
	}
	if _, err := d.showFeed(ctx, isolatedRegion); err != nil {
		return err
	}
	counts, err := d.showViews(ctx)
	if err != nil {
		return err
	}
	initial := d.video.Fields.Int64("views")
	if expected := initial + d.acknowledgedViews; slices.Min(counts) != expected || slices.Max(counts) != expected {
		return fmt.Errorf("the regions count %d views of %s; expected %d in each", counts, d.video.ID, expected)
	}
	d.printer.Printf("%s %d initial + %d acknowledged = %d.\n", d.printer.ApplyStyle(display.StyleHealthy, "The counters agree:"), initial, d.acknowledgedViews, counts[0])
	return nil
}

func (d *demo) checkDigests(ctx context.Context) error {
	shards, err := d.clients[homeRegion].GetDigests(ctx)
	if err != nil {
		return err
	}
	if divergent := shards.FindDivergent(); len(divergent) > 0 {
		return fmt.Errorf("the digests of the shards %s differ", display.FormatShards(divergent))
	}
	return nil
}

func (d *demo) showFeed(ctx context.Context, region string) (*api.QueryResponse, error) {
	answer, err := d.clients[region].Query(ctx, d.feed)
	if err == nil {
		d.printer.PrintAnswer(answer, d.feed.Fields)
	}
	return answer, err
}

// writeViews sends the same count views to each of regions.
func (d *demo) writeViews(ctx context.Context, count int, regions ...string) error {
	views := d.newViews(count)
	for _, region := range regions {
		if err := d.clients[region].Write(ctx, views...); err != nil {
			return err
		}
	}
	d.acknowledgedViews += int64(count)
	if len(regions) == 1 {
		d.printer.Printf("Region %s acknowledged %d views of %s.\n", regions[0], count, d.video.ID)
	} else {
		d.printer.Printf("Regions %s acknowledged the same %d views, as after a client's resend. They must count once.\n", strings.Join(regions, " and "), count)
	}
	return nil
}

// showViews prints and returns each region's count of the views of d.video.
func (d *demo) showViews(ctx context.Context) (counts []int64, err error) {
	var descriptions []string
	for _, region := range localcluster.Regions {
		entity, err := d.clients[region].GetEntity(ctx, d.feed.Collection, d.video.ID, checkDeadline)
		if err != nil {
			return nil, err
		}
		counts = append(counts, entity.Fields.Int64("views"))
		descriptions = append(descriptions, fmt.Sprintf("%d in region %s", entity.Fields.Int64("views"), region))
	}
	d.printer.Printf("Views of %s: %s.\n", d.video.ID, strings.Join(descriptions, ", "))
	return counts, nil
}
