package storage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// The node learned of the recreation before its upgrade.
func TestKnownIssueUnmergedOpOfAnOldVersionOutlivesARecreatedCollection(t *testing.T) {
	const path = "unmerged/shard-0-01-1-1.jsonl"
	// Versions 0.1.0 and 0.2.0 write no collection_id and no catalog_version.
	const line = `{"logged_at":"2027-01-01T00:00:00Z","op":{"collection":"users","id":"u1","add":{"seen":["v1"]}}}` + "\n"
	s := &Storage{options: Options{FS: vfs.NewMem(), Map: &shardmap.Map{Shards: make([]shardmap.Replicas, 1)}}}
	assertion.RequireNoError(t, s.writeUnmerged(path, []byte(line)))
	recreated := &schema.Catalog{Version: 4, Collections: []*schema.Collection{{ClearedVersion: 3}, {ID: 1, Name: "users"}}}
	assertion.RequireNoError(t, s.EraseUnmergedOps(recreated, func(_ shard.ID, keys [][]byte) ([]bool, error) { return make([]bool, len(keys)), nil }))
	var violation error
	if text, _ := s.readUnmerged(path); strings.Contains(string(text), `"seen":["v1"]`) {
		violation = fmt.Errorf("%s still holds an op of the deleted collection", path)
	}
	assertion.ExpectFailure(t, violation)
}
