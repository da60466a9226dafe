package toptier

import (
	"testing"

	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	fuzzEntityCount = 40
	fuzzCopyBytes   = 4 << 10
)

func (p *synchronousPair) writeAllEntities() {
	for number, state := range p.initialStates {
		p.setState(newEntityKey(number), p.drawNextState(p.collection.Fields, state))
	}
}

// recordMessages returns real messages, with specific rules and every kind of change.
func recordMessages(t testing.TB) (polls, updates [][]byte) {
	p := newSynchronousPair(fuzzEntityCount, fuzzCopyBytes)
	defer p.close()
	for range 12 {
		repeated := p.drawRequest(p.collection)
		for range 40 {
			p.searchCopy(new(tier.Search), repeated, p.now)
		}
		p.writeAllEntities()
		newPolls, newUpdates := p.exchangeMessages(t, 2)
		polls, updates = append(polls, newPolls...), append(updates, newUpdates...)
	}
	p.follower.Close()
	p.follower = p.copy.Follow(2, allShards, true)
	firstPolls, _ := p.exchangeMessages(t, 2)
	return append(polls, firstPolls...), updates
}

// FuzzPoll checks that a node survives any polls, and then still serves a copy.
func FuzzPoll(f *testing.F) {
	polls, _ := recordMessages(f)
	for index := range len(polls) / 2 {
		f.Add(polls[2*index], polls[2*index+1])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		p := newSynchronousPair(fuzzEntityCount, fuzzCopyBytes)
		defer p.close()
		p.answerPoll(first)
		p.writeAllEntities()
		p.answerPoll(second)
		p.requireNewSubscriptionToWork(t)
	})
}

// FuzzUpdate checks that a copy can be searched after any updates, and that a new subscription repairs it.
func FuzzUpdate(f *testing.F) {
	_, updates := recordMessages(f)
	for index := 1; index < len(updates); index++ {
		f.Add(updates[index-1], updates[index])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		p := newSynchronousPair(fuzzEntityCount, fuzzCopyBytes)
		defer p.close()
		r := p.demandRule("hot")
		for id, field := range r.fields {
			if field.Type != schema.TypeSet {
				r.plan.Fields = append(r.plan.Fields, schema.FieldID(id))
			}
		}
		for _, update := range [][]byte{first, second} {
			p.follower.AppendPoll(nil, p.now)
			if p.follower.ApplyUpdate(update) != nil {
				break
			}
			p.searchCopy(new(tier.Search), r, p.now)
		}
		p.requireNewSubscriptionToWork(t)
	})
}

func (p *synchronousPair) requireNewSubscriptionToWork(t *testing.T) {
	p.follower.Close()
	p.follower = p.copy.Follow(p.Uint64(), allShards, true)
	r := p.demandRule("top")
	r.limit = 1
	p.exchangeMessages(t, 4)
	var expected query.Hits
	panicOnError(p.indexes[0].Search(&r.plan, &query.Scope{Shards: allShards, Limit: 1}, &expected))
	best := expected.NewCursor()
	best.Next()
	if answer, proven := p.searchCopy(new(tier.Search), r, p.now); proven != allShards || answer.jsonByID[string(best.ID)] != string(best.JSON) {
		t.Errorf("the copy proves %d shards for the page %+v, expected all for the hit %s", proven.Len(), answer, best.JSON)
	}
}
