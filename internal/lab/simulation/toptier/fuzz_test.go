package toptier

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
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
	p := newSynchronousPair(fuzzEntityCount, fuzzCopyBytes)
	defer p.close()
	top := p.demandRule("top")
	f.Fuzz(func(t *testing.T, first, second []byte) {
		p.now = p.now.Add(time.Minute) // The earlier subscriptions expire.
		p.publisher.Advance(p.now)
		p.answerPoll(first)
		p.setState(newEntityKey(0), p.drawTopState(p.collection.Fields, 0))
		p.answerPoll(second)
		p.requireNewSubscriptionToWork(t, top)
	})
}

// FuzzUpdate checks that a copy can be searched after any two updates, and that a new subscription repairs it.
func FuzzUpdate(f *testing.F) {
	_, updates := recordMessages(f)
	for index := 1; index < len(updates); index++ {
		f.Add(updates[index-1], updates[index])
	}
	p := newSynchronousPair(fuzzEntityCount, fuzzCopyBytes)
	defer p.close()
	top, hot := p.demandRule("top"), p.demandRule("hot")
	for id, field := range hot.fields {
		if field.Type != schema.TypeSet {
			hot.plan.Fields = append(hot.plan.Fields, schema.FieldID(id))
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		for _, update := range [][]byte{first, second} {
			p.follower.AppendPoll(nil, p.now)
			if p.follower.ApplyUpdate(update) == nil {
				p.searchCopy(new(tier.Search), hot, p.now)
			}
		}
		p.requireNewSubscriptionToWork(t, top)
	})
}

func TestUpdateWithMalformedValueIsRefused(t *testing.T) {
	for name, value := range map[string]schema.Value{"topics": schema.KeywordsValue("keyword", ""), "created": schema.TimestampValue(newestTime)} {
		p := newSynchronousPair(0, fuzzCopyBytes)
		p.demandRule("hot")
		p.exchangeMessages(t, 4)
		field, _ := p.collection.FindField(name)
		p.setState(newEntityKey(0), append(make(entityState, field), value))
		malformed := append(slices.Clone(value[:len(value)-1]), 0x7f) // A length, or the highest byte of a timestamp.
		update := bytes.Replace(p.answerPoll(p.follower.AppendPoll(nil, p.now)), value, malformed, 1)
		if err := p.follower.ApplyUpdate(update); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("field %s: error %v, expected %v", name, err, codec.ErrMalformed)
		}
		p.close()
	}
}

func (p *synchronousPair) requireNewSubscriptionToWork(t *testing.T, r request) {
	p.follower.Close()
	p.follower = p.copy.Follow(p.Uint64(), allShards, true)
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
