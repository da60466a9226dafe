package store

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/blockfile"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	deltaBlockBytes = 1 << 20
	// The costs of replaying a delta, in units of one entity's values.
	deltaFileCost, deltaShardCost, rereadCost = 200, 10, 16
)

// deltaManifest describes the delta of one checkpoint.
type deltaManifest struct {
	savedHeader
	Number int          `json:"number"`
	Shards []deltaShard `json:"shards"`
	Cost   int          `json:"cost"`
}

// deltaShard is what a checkpoint changes in one shard. Its blocks hold for each entity its length-prefixed key, the number
// of its values plus one, and those length-prefixed values. The number is 0 if the entity must be read from Pebble instead.
type deltaShard struct {
	entitySummary
	Shard  shard.ID          `json:"shard"`
	Before stateID           `json:"before"`
	After  stateID           `json:"after"`
	Blocks []blockfile.Block `json:"blocks"`
}

// writeDelta precedes the ingestion of frozen. If it fails, the files are discarded. The caller holds checkpointMutex.
func (x *savedIndexes) writeDelta(frozen []*frozenChanges) {
	s, current := x.store, x.series.Load()
	if current == nil {
		return
	}
	if slices.ContainsFunc(frozen, func(f *frozenChanges) bool { return f.metadata.evictedAsOf < s.shards[f.shard].saved.evictedAsOf }) {
		x.discardOrWarn("they may lack entities that are no longer evicted")
		return
	}
	manifest := &deltaManifest{savedHeader: newSavedHeader(current.id), Number: current.getNextDelta(), Cost: deltaFileCost}
	sizeBytes, err := x.writeSavedFile(x.joinPath(formatDeltaName(manifest.Number)), func(int64) error { return nil }, func(writer *blockfile.Writer) (any, error) {
		encoder := deltaEncoder{writer: writer, manifest: manifest, collections: s.collections.Load()}
		for _, changes := range frozen {
			encoder.writeShard(s.shards[changes.shard], changes)
		}
		return manifest, nil
	})
	if err == nil {
		err = durable.SyncDirectory(s.options.FS, x.joinPath(""))
	}
	if err != nil {
		s.options.Logger.Warn("the indexes are not saved, so a restart would rebuild them", "reason", err)
		x.discardOrWarn("writing a delta has failed")
		return
	}
	current.deltas = append(current.deltas, deltaUsage{sizeBytes, manifest.Cost, time.Now()})
	x.adoptSeries(current)
}

type deltaEncoder struct {
	writer      *blockfile.Writer
	manifest    *deltaManifest
	collections *collections
	keys, ids   [][]byte // Of the entities that are not encoded yet.
	values      index.Values
	buffer      []byte
	blockBytes  int
}

func (e *deltaEncoder) writeShard(state *shardState, frozen *frozenChanges) {
	saved := deltaShard{entitySummary: frozen.summary, Shard: state.id, Before: state.saved.computeStateID(), After: frozen.metadata.computeStateID()}
	for record := range frozen.entities.Records() {
		if e.keys = append(e.keys, frozen.entities.Key(record)); len(e.keys) < windowSize {
			continue
		}
		e.writeWindow(state)
		if e.blockBytes >= deltaBlockBytes {
			saved.Blocks, e.blockBytes = append(saved.Blocks, e.writer.FinishBlock()), 0
		}
	}
	e.writeWindow(state)
	for _, key := range frozen.evictedKeys {
		e.appendReread(key)
	}
	saved.Blocks, e.buffer, e.blockBytes = append(saved.Blocks, blockfile.WriteArray(e.writer, e.buffer)), e.buffer[:0], 0
	e.manifest.Shards, e.manifest.Cost = append(e.manifest.Shards, saved), e.manifest.Cost+deltaShardCost
}

// writeWindow writes and removes keys. The index has the checkpoint's values of an entity unless that has changed again.
func (e *deltaEncoder) writeWindow(state *shardState) {
	e.ids = e.collections.prefetchKeys(e.ids, e.keys)
	state.mutex.Lock()
	state.drainQueue()
	for _, key := range e.keys {
		target, id, err := e.collections.parseEntitySuffix(key)
		hasSimpleState := err == nil && state.active.entities.Find(key) == 0 && state.findOutline(key) == nil
		if hasSimpleState && target.index.ReadValues(id, &e.values) {
			e.appendValues(key)
		} else {
			e.appendReread(key)
		}
	}
	state.mutex.Unlock()
	e.writer.Append(e.buffer)
	e.keys, e.buffer, e.blockBytes = e.keys[:0], e.buffer[:0], e.blockBytes+len(e.buffer)
}

func (e *deltaEncoder) appendValues(key []byte) {
	e.buffer = codec.AppendUvarint(codec.AppendBytes(e.buffer, key), 1+len(e.values.ByField))
	for _, value := range e.values.ByField {
		e.buffer = codec.AppendBytes(e.buffer, []byte(value))
	}
	e.manifest.Cost++
}

func (e *deltaEncoder) appendReread(key []byte) {
	e.buffer, e.manifest.Cost = append(codec.AppendBytes(e.buffer, key), 0), e.manifest.Cost+rereadCost
}

// deltaEntity is one entity of a deltaShard. It aliases a block.
type deltaEntity struct {
	key       []byte
	hasValues bool
	values    []schema.Value
}

func (d *deltaEntity) decode(reader *codec.Reader) {
	d.key, d.values = reader.Bytes(), d.values[:0]
	count := reader.Bounded(1 + schema.MaxFields)
	for d.hasValues = count > 0; len(d.values) < count-1; {
		d.values = append(d.values, reader.Bytes())
	}
}
