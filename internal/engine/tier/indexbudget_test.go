package tier

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/lab/mutation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func measureLiveHeap() int {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return int(memory.HeapAlloc)
}

func TestManySmallCollectionsKeepToTheSize(t *testing.T) {
	const sizeBytes, lastID = 80 << 20, schema.MaxCollections - 1
	c, catalog, now := NewCopy(CopyOptions{ShardCount: 1, SizeBytes: sizeBytes}), &schema.Catalog{Version: 1}, time.Now()
	defer c.Close()
	for id := range schema.MaxCollections {
		catalog.Collections = append(catalog.Collections, &schema.Collection{ID: schema.CollectionID(id), Name: fmt.Sprint("c", id)})
	}
	c.SetCatalog(catalog)
	demandRule := func(id int) (hasIndex bool) {
		for range minMissCount {
			new(Search).Begin(c, &query.Plan{Collection: schema.CollectionID(id)}, false, false, now)
		}
		return c.collections.Load().indexes[id] != nil
	}

	heapBytes := measureLiveHeap()
	for id := range schema.MaxCollections {
		demandRule(id)
	}
	statistics := c.GetStatistics(now)
	if usedBytes := measureLiveHeap() - heapBytes + statistics.RuleBytes; usedBytes > sizeBytes || statistics.RuleCount < 16 {
		t.Fatalf("%d rules and their empty indexes take %d bytes, expected at least 16 within %d", statistics.RuleCount, usedBytes, sizeBytes)
	}

	now = now.Add(replacementTimeout + time.Second)
	demandRule(0)
	c.ExpireRules(now)
	demandRule(lastID)
	c.ExpireRules(now)
	if indexCount := len(c.collections.Load().listIndexes()); indexCount != 1 || !demandRule(lastID) {
		t.Errorf("%d indexes remain after another collection has asked for their memory, expected the one in use and room for a second", indexCount)
	}
}

func TestPlantedBugThatKeepsUnusedIndexesIsCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the tests again")
	}
	bug := mutation.NewBug("never drop an unused index", "engine/tier/indexbudget.go", "held.Len() == 0", "held.Len() < 0")
	bug.ExpectTestFailure(t, "./internal/engine/tier", "TestManySmallCollectionsKeepToTheSize", "indexes remain")
}
