package store

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/pack/packtest"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const viewerCollection = 1

// workloadLog turns the standard workload into the log entries of the first shards. It queues them
// in pointer-free memory, so that neither generating nor holding them distorts a measurement.
type workloadLog struct {
	*workload.Workload
	catalog    *schema.Catalog
	shardCount int
	origin     stream.Origin
	timestamp  hlc.Timestamp
	sequences  []uint64 // By shard.
	openBatch  [][]byte // By shard.
	openCount  int
	batches    [][]byte // Each is grouped by shard.
	op         operation.Op
}

func newWorkloadLog(b *testing.B, shardCount, origin, heldShardCount int) *workloadLog {
	generated, err := workload.New(workload.Config{Seed: 1, ItemCount: *itemCountFlag, Epoch: time.Now()})
	assertion.RequireNoError(b, err)
	items := workload.ItemSchema()
	if *halfLifeFlag != "" {
		items.Fields["views"] = api.Field{Type: "counter", HalfLife: *halfLifeFlag}
		items.RankProfiles["hot"] = api.RankProfile{Weights: map[string]float64{"views": 1}}
	}
	catalog, err := new(schema.Catalog).Evolve(generated.ItemCollection, items, nil)
	assertion.RequireNoError(b, err)
	catalog, err = catalog.Evolve(generated.ViewerCollection, workload.ViewerSchema(), nil)
	assertion.RequireNoError(b, err)
	catalog.OpFormat = *opFormatFlag
	return &workloadLog{
		Workload: generated, catalog: catalog, shardCount: shardCount, origin: stream.Origin(origin + 1),
		timestamp: hlc.FromTime(generated.Epoch.Add(-time.Minute)),
		sequences: make([]uint64, heldShardCount), openBatch: make([][]byte, heldShardCount),
	}
}

func (l *workloadLog) holdsEntity(id []byte) bool {
	return int(shard.ForEntity(id, l.shardCount)) < len(l.sequences)
}

// queueTraffic queues the node's share of a cluster-wide rate, with one batch for each batchInterval.
func (l *workloadLog) queueTraffic(seed uint64, opsPerSecond int, duration, batchInterval time.Duration) {
	random, nextUpload := l.NewRandom(seed), uint32(l.ItemCount)*uint32(seed)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second / time.Duration(opsPerSecond) {
		now := l.Epoch.Add(elapsed)
		op := l.DrawOp(&random, now)
		if op.Kind == workload.OpUpload {
			op.Entity, nextUpload = nextUpload, nextUpload+1
		}
		l.timestamp = hlc.FromTime(now) + hlc.Timestamp(now.Nanosecond()%1e6)
		l.queueOp(&op)
		if elapsed%batchInterval == 0 {
			l.closeBatch()
		}
	}
}

func (l *workloadLog) queueOp(source *workload.Op) {
	l.op = operation.Op{CatalogVersion: l.catalog.Version, Changes: l.op.Changes[:0], ID: workload.AppendID(l.op.ID[:0], workload.ItemPrefix, source.Entity)}
	if source.Kind.IsViewerOp() {
		l.op.Collection, l.op.ID[0] = viewerCollection, workload.ViewerPrefix
	}
	if !l.holdsEntity(l.op.ID) {
		return
	}
	l.convertChanges(source)
	l.op.Canonicalize()
	if source.HasID() {
		l.op.SetIdentity(source.ID)
		if !source.Kind.IsIncrement() {
			l.op.WindowMillis = 5000
		}
	}
	l.timestamp++
	id := shard.ForEntity(l.op.ID, l.shardCount)
	l.openBatch[id] = codec.AppendBytes(codec.AppendUint64(codec.AppendUvarint(l.openBatch[id], id), l.timestamp), l.op.AppendTo(make([]byte, 0, 256)))
	l.openCount += len(l.op.Changes)
	if l.openCount >= 100_000 {
		l.closeBatch()
	}
}

func (l *workloadLog) addChange(kind operation.Kind, name string, integer int64, value []byte) {
	field, _ := l.catalog.Collections[l.op.Collection].FindField(name)
	if halfLife := l.catalog.Collections[l.op.Collection].Fields[field].HalfLife; halfLife > 0 {
		integer = int64(decay.NewFactor(l.timestamp.UnixMilli(), halfLife).ToAmount(float64(integer)))
		if kind == operation.KindIncrement {
			kind = operation.KindDecayedIncrement
		}
	}
	l.op.Changes = append(l.op.Changes, operation.Change{Kind: kind, Field: field, Integer: integer, Bytes: value})
}

func (l *workloadLog) addElements(kind operation.Kind, name string, prefix byte, numbers ...uint32) {
	for _, number := range numbers {
		l.addChange(kind, name, 0, workload.AppendID(nil, prefix, number))
	}
}

func (l *workloadLog) addRevision(item uint32, revision workload.Revision) {
	topics, caption, keywords := l.Topics(item, revision), l.Caption(item, revision), schema.KeywordsValue()
	for _, topic := range topics.Values() {
		keywords = codec.AppendBytes(keywords, workload.AppendTopic(nil, topic))
	}
	l.addChange(operation.KindSet, "topics", 0, keywords)
	l.addChange(operation.KindSet, "caption", 0, workload.AppendCaption(schema.StringValue(schema.TypeText, ""), 0, caption.Values()))
}

func (l *workloadLog) convertChanges(source *workload.Op) {
	switch source.Kind {
	case workload.OpView, workload.OpLike, workload.OpHideCount:
		l.addChange(operation.KindIncrement, workload.CounterNames[source.Kind], 1, nil)
	case workload.OpUpload:
		item := l.Item(source.Entity)
		l.addRevision(source.Entity, workload.Original)
		l.addChange(operation.KindSet, "creator", 0, schema.StringValue(schema.TypeKeyword, workload.FormatID(workload.CreatorPrefix, item.Creator)))
		l.addChange(operation.KindSet, "language", 0, schema.StringValue(schema.TypeKeyword, workload.LanguageName(item.Language)))
		l.addChange(operation.KindSet, "created_at", 0, schema.TimestampValue(time.UnixMilli(item.CreatedAtMs)))
		for counter, initial := range l.InitialCounters(source.Entity) {
			l.addChange(operation.KindInitial, workload.CounterNames[counter], initial, nil)
		}
	case workload.OpEdit:
		l.addRevision(source.Entity, workload.Edited)
	case workload.OpDelete:
		l.op.Lifecycle = operation.LifecycleDelete
	case workload.OpAddSeen:
		l.addElements(operation.KindAdd, "seen", workload.ItemPrefix, source.Element)
	case workload.OpAddHidden:
		l.addElements(operation.KindAdd, "hidden", workload.ItemPrefix, source.Element)
	case workload.OpFollow:
		l.addElements(operation.KindAdd, "follows", workload.CreatorPrefix, source.Element)
	case workload.OpUnfollow:
		l.addElements(operation.KindRemove, "follows", workload.CreatorPrefix, source.Element)
	case workload.OpCreateViewer:
		l.addElements(operation.KindAdd, "follows", workload.CreatorPrefix, source.Lists.Follows...)
		l.addElements(operation.KindAdd, "hidden", workload.ItemPrefix, source.Lists.Hidden...)
		l.addElements(operation.KindAdd, "seen", workload.ItemPrefix, source.Lists.Seen...)
	}
}

func (l *workloadLog) closeBatch() {
	var batch []byte
	for id, entries := range l.openBatch {
		batch, l.openBatch[id] = append(batch, entries...), entries[:0]
	}
	l.batches, l.openCount = append(l.batches, batch), 0
}

// applyQueued applies and discards the queued entries, and returns their number.
func (l *workloadLog) applyQueued(applyBatch func([]stream.Entry) error) (count int, err error) {
	l.closeBatch()
	var entries []stream.Entry
	for _, batch := range l.batches {
		entries = entries[:0]
		for reader := codec.NewReader(batch); reader.Len() > 0; count++ {
			id := shard.ID(reader.Uvarint())
			l.sequences[id]++
			entries = append(entries, stream.Entry{Shard: id, Origin: l.origin, Sequence: l.sequences[id], Timestamp: hlc.Timestamp(reader.Uint64()), Payload: reader.Bytes()})
		}
		if err := applyBatch(entries); err != nil {
			return count, err
		}
	}
	l.batches = nil
	return count, nil
}

// packQueued discards the queued entries and returns them as packs, by shard.
func (l *workloadLog) packQueued(b *testing.B, packLength int) (packs [][]pack.Pack) {
	byShard := make([][]stream.Entry, len(l.sequences))
	count, _ := l.applyQueued(func(entries []stream.Entry) error {
		for _, entry := range entries {
			byShard[entry.Shard] = append(byShard[entry.Shard], entry)
		}
		return nil
	})
	size := 0
	measurePhase(b, "packed-op", func() int {
		for _, entries := range byShard {
			packs = append(packs, packtest.BuildPacks(b, entries, packLength))
			for _, built := range packs[len(packs)-1] {
				size += len(built.Data)
			}
		}
		return count
	})
	b.ReportMetric(float64(size)/float64(count), "pack-B/op")
	return packs
}
