package toptier

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/tier"
)

func TestRuleIsLoadedAgainOnceItsEntitiesExpire(t *testing.T) {
	p := newSynchronousPair(3000, 1<<20)
	defer p.close()
	feed := p.demandRule("top")
	p.exchangeMessages(t, 10)
	everything := feed
	everything.limit = len(p.initialStates)
	copied, _ := p.searchCopy(new(tier.Search), everything, p.now)
	for _, hit := range copied.hits {
		p.setState(entityKey{id: string(hit.ID)}, nil)
	}
	p.exchangeMessages(t, 10)
	if answer, proven := p.searchCopy(new(tier.Search), feed, p.now); proven != allShards || len(answer.hits) != feed.limit {
		t.Errorf("after all %d copied entities have left, the copy proves %d shards, expected all with a full page", len(copied.hits), proven.Len())
	}
}

func TestDeletedCollectionLeavesTheCopy(t *testing.T) {
	p := newSynchronousPair(100, 1<<20)
	defer p.close()
	feed := p.demandRule("top")
	p.exchangeMessages(t, 10)
	p.setState(newEntityKey(0), p.initialStates[1])
	lateUpdate := p.answerPoll(p.follower.AppendPoll(nil, p.now))
	deleted, err := p.catalog.DeleteCollection(p.collection.Name, nil)
	assertion.RequireNoError(t, err)
	p.copy.SetCatalog(deleted)
	if err := p.follower.ApplyUpdate(lateUpdate); err == nil {
		t.Error("an update from before the deletion was applied, expected an error")
	}
	_, proven := p.searchCopy(new(tier.Search), feed, p.now)
	if statistics := p.copy.GetStatistics(p.now); statistics.EntityCount+statistics.RuleCount > 0 || !proven.IsEmpty() {
		t.Errorf("the copy has %+v and proves %d shards, expected no entity, rule or proof", statistics, proven.Len())
	}
}

// A node still sends the changes of the entities that the copy holds, and those of a rule that is not loaded yet.
func TestIndexOutlastsItsRulesAndEntities(t *testing.T) {
	p := newSynchronousPair(100, 1<<20)
	defer p.close()
	p.demandRule("top")
	p.copy.ExpireRules(p.now)
	p.exchangeMessages(t, 10)
	loadedCount := p.copy.GetStatistics(p.now).EntityCount
	if p.copy.ExpireRules(p.now.Add(time.Hour)) {
		t.Fatal("the rule has not expired")
	}
	if entityCount := p.copy.GetStatistics(p.now).EntityCount; entityCount != loadedCount || loadedCount == 0 {
		t.Errorf("the copy holds %d entities before its node has removed any of %d", entityCount, loadedCount)
	}
}
