package toptier

import (
	"testing"

	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestRuleLoadedDuringASnapshotInstallationGetsTheShardsEntities(t *testing.T) {
	const entityCount = 3000
	p := newSynchronousPair(0, 64<<10)
	defer p.close()
	views, _ := p.collection.FindField("views")
	best := newEntityKey(entityCount - 1)
	p.serving.Store(new(allShards.Subtract(shard.SetOf(best.getShard()))))
	bulk := p.indexes[0].BeginBulkLoad()
	for number := range entityCount {
		key, state := newEntityKey(number), make(entityState, len(p.collection.Fields))
		if state[views] = schema.CounterValue(int64(number)); key.getShard() == best.getShard() {
			bulk.Put([]byte(key.id), state)
		} else {
			p.setState(key, state)
		}
	}
	feed := p.demandRule("top")
	p.exchangeMessages(t, 10) // The rule's search finds no entity of bulk.
	bulk.Finish()
	p.serving.Store(&allShards)
	p.exchangeMessages(t, 10)
	answer, proven := p.searchCopy(new(tier.Search), feed, p.now)
	if proven != allShards {
		t.Fatalf("the copy proves %d shards, expected %d", proven.Len(), shardCount)
	}
	for rank, hit := range answer.hits {
		if expectedID := newEntityKey(entityCount - 1 - rank).id; string(hit.ID) != expectedID {
			t.Fatalf("hit %d is %q, expected %q", rank, hit.ID, expectedID)
		}
	}
}
