package demo

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func (d *demo) loadData(ctx context.Context) error {
	start, home := time.Now(), d.clients[homeRegion]
	for name, definition := range map[string]api.Schema{d.Data.ItemCollection: workload.ItemSchema(), d.Data.ViewerCollection: workload.ViewerSchema()} {
		putSchema := func() error { _, err := home.PutSchema(ctx, name, definition); return err }
		if err := waitUntil(ctx, putSchema); err != nil {
			return err
		}
	}
	writer := home.NewWriter(ctx, client.WriterOptions{})
	if err := cmp.Or(d.addEntities(writer), writer.Close()); err != nil {
		return err
	}
	d.printer.Printf("Wrote %d videos and %d viewers in %.1f s.\n", d.Data.ItemCount, d.Data.ViewerCount, time.Since(start).Seconds())
	return d.chooseFeed()
}

func (d *demo) addEntities(writer *client.Writer) (err error) {
	addOp := func(generated workload.Op) error {
		var op api.Op
		if err := json.Unmarshal(d.Data.AppendOpJSON(nil, &generated), &op); err != nil {
			return err
		}
		return writer.Add(op)
	}
	for item := 0; item < d.Data.ItemCount && err == nil; item++ {
		err = addOp(workload.Op{Kind: workload.OpUpload, Entity: uint32(item)})
	}
	for viewer := 0; viewer < d.Data.ViewerCount && err == nil; viewer++ {
		op := d.Data.NewCreateViewerOp(uint32(viewer))
		// In so small a data set, a complete seen list would leave no popular video in the feed.
		op.Lists.Seen = op.Lists.Seen[:min(len(op.Lists.Seen), shownHitCount)]
		err = addOp(op)
	}
	return err
}

// chooseFeed sets d.feed to the benchmark's feed query, for a viewer of the most common language.
func (d *demo) chooseFeed() error {
	viewer := uint32(0)
	for int(viewer) < d.Data.ViewerCount-1 && d.Data.Interests(viewer).Language != 0 {
		viewer++
	}
	query := d.Data.NewFeedQuery(viewer)
	query.Limit, query.Deadline = shownHitCount, d.Deadline
	err := json.Unmarshal(d.Data.AppendQueryJSON(nil, &query), &d.feed)
	d.feed.Fields = []string{"creator", "views", "likes", "caption"}
	return err
}

// newViews returns count distinct views of d.video.
func (d *demo) newViews(count int) []api.Op {
	ops := make([]api.Op, count)
	for index := range ops {
		ops[index] = api.Op{Collection: d.feed.Collection, ID: d.video.ID, OpID: client.NewOpID(), Increment: map[string]int64{"views": 1}}
	}
	return ops
}
