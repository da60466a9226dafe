package toptier

import (
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/query"
)

func newLargePair(t *testing.T) *synchronousPair {
	p := newSynchronousPair(20_000, 1<<30)
	t.Cleanup(p.close)
	return p
}

// checkInterruptedSearch calls interrupt, which changes no entity, in the middle of a long search of a complete copy.
func (p *synchronousPair) checkInterruptedSearch(t *testing.T, long request, interrupt func()) {
	const matchCount = 200
	p.exchangeMessages(t, 40)
	var keys []uint64
	for number := matchCount; number < len(p.initialStates); number++ {
		keys = append(keys, hasher.ComputeKey([]byte(newEntityKey(number).id)))
	}
	long.plan.ExcludedIDs, long.limit = query.NewKeyList(keys...), matchCount+1
	isInterrupted := false
	search := &tier.Search{Yield: sync.OnceFunc(func() {
		isInterrupted = true
		interrupt()
	})}
	answer, proven := p.searchCopy(search, long, p.now)
	if !isInterrupted {
		t.Fatal("the search did not yield")
	}
	if !proven.IsEmpty() && len(answer.hits) != matchCount {
		t.Errorf("the copy proves a page of %d hits, expected %d hits or no proof", len(answer.hits), matchCount)
	}
}

func TestRuleIsRemovedDuringSearch(t *testing.T) {
	p := newLargePair(t)
	long := p.demandRule("top")
	// A rule of another collection, which is in use, keeps the subscription open.
	p.adoptCatalog(p.evolveCatalog(p.catalog, 1))
	p.copy.SetCatalog(p.catalog)
	p.collection = p.catalog.Collection(1)
	other := p.demandRule("top")
	p.checkInterruptedSearch(t, long, func() {
		p.copy.ExpireRules(p.now)
		p.searchCopy(new(tier.Search), other, p.now)
		p.copy.ExpireRules(p.now.Add(time.Hour))
		p.exchangeMessages(t, 40)
		if entityCount := p.copy.GetStatistics(p.now).EntityCount; entityCount > 0 {
			t.Errorf("the copy holds %d entities of the removed rule", entityCount)
		}
	})
}

// The node replaces a shard between two updates, so that neither sees it out of service.
func TestShardIsReplacedDuringSearch(t *testing.T) {
	p := newLargePair(t)
	p.checkInterruptedSearch(t, p.demandRule("top"), func() {
		p.replaceShard(0, func(number int) entityState { return p.initialStates[number] })
		p.exchangeMessages(t, 4)
		if servedCount := p.copy.GetStatistics(p.now).ShardCount; servedCount != shardCount {
			t.Errorf("the copy serves %d shards after the replacement, expected %d", servedCount, shardCount)
		}
	})
}

func TestSubscriptionEndsWhenChangesOverflow(t *testing.T) {
	p := newSynchronousPair(fuzzEntityCount, fuzzCopyBytes)
	defer p.close()
	top := p.demandRule("top")
	p.exchangeMessages(t, 4)
	for range index.MaxWatchedChanges + 1 {
		p.indexes[0].AddToCounters([]byte("v0"), nil)
	}
	if update := p.answerPoll(p.follower.AppendPoll(nil, p.now)); update != nil {
		t.Error("the node sent an update although it has lost changes, expected an error")
	}
	p.requireNewSubscriptionToWork(t, top)
}
