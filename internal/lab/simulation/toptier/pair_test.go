package toptier

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

var allShards = shard.FullSet(shardCount)

// pair is one storage node with all shards, which are always current, and one copy of it.
type pair struct {
	store
	*generator
	collection    *schema.Collection
	initialStates []entityState // By entity number.
	serving       atomic.Pointer[shard.Set]
	publisher     *tier.Publisher
	copy          *tier.Copy
}

func newGenerator(seed uint64) *generator {
	return &generator{Rand: rand.New(rand.NewPCG(seed, 0)), maxCounter: 100}
}

func newEntityKey(number int) entityKey { return entityKey{id: fmt.Sprint("v", number)} }

func newPair(entityCount, copyBytes int, options tier.PublisherOptions) *pair {
	p := &pair{generator: newGenerator(0), copy: tier.NewCopy(tier.CopyOptions{ShardCount: shardCount, SizeBytes: copyBytes})}
	p.adoptCatalog(p.evolveCatalog(new(schema.Catalog), 0))
	p.collection = p.catalog.Collection(0)
	p.copy.SetCatalog(p.catalog)
	p.serving.Store(&allShards)
	for number := range entityCount {
		p.initialStates = append(p.initialStates, p.drawState(p.collection.Fields))
		p.setState(newEntityKey(number), p.initialStates[number])
	}
	options.Source, options.ShardCount = p, shardCount
	p.publisher = tier.NewPublisher(options, startTime)
	return p
}

func (p *pair) Lags() iter.Seq2[shard.ID, time.Duration] {
	return func(yield func(shard.ID, time.Duration) bool) {
		p.serving.Load().All()(func(id shard.ID) bool { return yield(id, 0) })
	}
}

// replaceShard removes a shard's entities and adds them again, as the installation of a snapshot does.
func (p *pair) replaceShard(id shard.ID, getState func(number int) entityState) {
	p.serving.Store(new(allShards.Subtract(shard.SetOf(id))))
	p.indexes[0].RemoveShards(shard.SetOf(id))
	for number := range p.initialStates {
		if key := newEntityKey(number); key.getShard() == id {
			p.setState(key, getState(number))
		}
	}
	p.serving.Store(&allShards)
}

// searchCopy returns the copy's page, and the shards for which the copy proves it.
func (p *pair) searchCopy(search *tier.Search, r request, now time.Time) (*page, shard.Set) {
	shards := search.Begin(p.copy, &r.plan, r.hasViewer, false, now)
	if shards.IsEmpty() {
		return nil, shards
	}
	encoded, coverage := search.SearchShards(shards, r.lists, r.limit, now)
	hits, err := encoded.Decode(nil)
	panicOnError(err)
	var last *query.Hit
	if len(hits) == r.limit {
		last = &hits[r.limit-1]
	}
	unproven := search.FindUnproven(coverage.Serving, 0, last)
	search.RecordOutcome(unproven.IsEmpty(), now)
	return newPage(r, hits), coverage.Serving.Subtract(unproven)
}

func (p *pair) close() {
	p.publisher.Close(startTime)
	p.copy.Close()
	p.store.close()
}

// updateChannel is a tier.Call. It receives nil for an error.
type updateChannel chan []byte

func (c updateChannel) Reply(body []byte) { c <- slices.Clone(body) }
func (c updateChannel) ReplyError(error)  { c <- nil }

// synchronousPair is a pair that exchanges messages only when a test asks for it.
type synchronousPair struct {
	*pair
	follower *tier.Follower
	now      time.Time
}

func newSynchronousPair(entityCount, copyBytes int) *synchronousPair {
	p := newPair(entityCount, copyBytes, tier.PublisherOptions{Wake: func() {}, RunInBackground: func(task func()) { task() }})
	return &synchronousPair{p, p.copy.Follow(1, allShards, true), startTime}
}

// demandRule makes the copy ask for the general rule of a profile, and returns a request for the profile's best entities.
func (p *synchronousPair) demandRule(profile string) request {
	r := request{plan: query.Plan{Collection: p.collection.ID, Profile: *p.collection.FindProfile(profile)}, fields: p.collection.Fields, limit: 20}
	for ruleCount := p.copy.GetStatistics(p.now).RuleCount; p.copy.GetStatistics(p.now).RuleCount == ruleCount; {
		p.searchCopy(new(tier.Search), r, p.now)
	}
	return r
}

// answerPoll returns nil if the node refuses the poll.
func (p *synchronousPair) answerPoll(poll []byte) (update []byte) {
	updates := make(updateChannel, 1)
	p.publisher.HandlePoll(poll, updates, p.now)
	for len(updates) == 0 {
		p.now = p.now.Add(100 * time.Millisecond)
		p.publisher.Advance(p.now)
	}
	return <-updates
}

func (p *synchronousPair) exchangeMessages(t testing.TB, roundCount int) (polls, updates [][]byte) {
	for round := range roundCount {
		polls = append(polls, p.follower.AppendPoll(nil, p.now))
		updates = append(updates, p.answerPoll(polls[round]))
		assertion.RequireNoError(t, p.follower.ApplyUpdate(updates[round]))
	}
	return polls, updates
}

func (p *synchronousPair) close() {
	p.follower.Close()
	p.pair.close()
}
