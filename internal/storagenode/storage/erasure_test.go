package storage

import (
	"encoding/json"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func TestUnmergedOpsOfADeletedCollectionAreErased(t *testing.T) {
	const path = "unmerged/shard-0-01-1-2.jsonl"
	videos := &schema.Collection{ID: 1, Name: "videos"}
	var lines []string
	for id := range schema.CollectionID(2) {
		op := operation.Op{CatalogVersion: 2, Collection: id, ID: []byte("e1"), Lifecycle: operation.LifecycleDelete}
		line, err := json.Marshal(describeEntry(stream.Entry{Payload: op.AppendTo(nil)}, &schema.Catalog{Version: 2, Collections: []*schema.Collection{{Name: "users"}, videos}}))
		assertion.RequireNoError(t, err)
		lines = append(lines, string(line)+"\n")
	}
	s := &Storage{options: Options{FS: vfs.NewMem(), Map: &shardmap.Map{Shards: make([]shardmap.Replicas, 1)}}}
	assertion.RequireNoError(t, s.writeUnmerged(path, []byte(lines[0]+lines[1])))
	recreated := &schema.Catalog{Version: 4, Collections: []*schema.Collection{{ClearedVersion: 3}, videos, {ID: 2, Name: "users"}}}
	assertion.RequireNoError(t, s.EraseUnmergedOps(recreated, func(_ shard.ID, keys [][]byte) ([]bool, error) { return make([]bool, len(keys)), nil }))
	if text, err := s.readUnmerged(path); string(text) != lines[1] {
		t.Errorf("the file holds %q (error %v), expected %q", text, err, lines[1])
	}
}

func TestUnmergedOpOfAnOldVersionIsErasedWithItsCollection(t *testing.T) {
	const path = "unmerged/shard-0-01-1-2.jsonl"
	// Versions 0.1.0 and 0.2.0 write no collection_id and no catalog_version.
	const erasedLine = `{"logged_at":"2027-01-01T00:00:00Z","op":{"collection":"users","id":"u1","add":{"seen":["v1"]}}}` + "\n"
	const keptLine = `{"logged_at":"2027-01-01T00:00:00Z","op":{"collection":"videos","id":"v1","increment":{"views":1}}}` + "\n"
	s := &Storage{options: Options{FS: vfs.NewMem(), Map: &shardmap.Map{Shards: make([]shardmap.Replicas, 1)}}}
	assertion.RequireNoError(t, s.writeUnmerged(path, []byte(erasedLine+keptLine)))
	expected := keptLine[:len(keptLine)-2] + `,"collection_id":1,"catalog_version":3}` + "\n"
	afterDeletion := &schema.Catalog{Version: 3, Collections: []*schema.Collection{{ClearedVersion: 3}, {ID: 1, Name: "videos"}}}
	assertion.RequireNoError(t, s.EraseUnmergedOps(afterDeletion, func(_ shard.ID, keys [][]byte) ([]bool, error) { return make([]bool, len(keys)), nil }))
	if text, err := s.readUnmerged(path); string(text) != expected {
		t.Errorf("the file holds %q (error %v), expected %q", text, err, expected)
	}
}

func TestUnmergedOpOfAnOldVersionIsErasedWithARecreatedCollection(t *testing.T) {
	const path = "unmerged/shard-0-01-1-1.jsonl"
	// Versions 0.1.0 and 0.2.0 write no collection_id and no catalog_version.
	const members = `{"logged_at":"2027-01-01T00:00:00Z","op":{"collection":"users","id":"u1","set":{"number":9007199254740993}}`
	s := &Storage{options: Options{FS: vfs.NewMem(), Map: &shardmap.Map{Shards: make([]shardmap.Replicas, 1)}}}
	assertion.RequireNoError(t, s.writeUnmerged(path, []byte(members+"}\n")))
	videos := &schema.Collection{Name: "videos"}
	assertion.RequireNoError(t, s.IdentifyUnmergedOps(&schema.Catalog{Version: 2, Collections: []*schema.Collection{videos, {ID: 1, Name: "users"}}}))
	if text, err := s.readUnmerged(path); string(text) != members+`,"collection_id":1,"catalog_version":2}`+"\n" {
		t.Errorf("the file holds %q (error %v), expected the op with collection 1 and catalog version 2", text, err)
	}
	recreated := &schema.Catalog{Version: 4, Collections: []*schema.Collection{videos, {ID: 1, ClearedVersion: 3}, {ID: 2, Name: "users"}}}
	assertion.RequireNoError(t, s.EraseUnmergedOps(recreated, findNoPurged))
	if s.CountUnmergedFiles() != 0 {
		t.Errorf("%s still holds an op of the deleted collection", path)
	}
}
