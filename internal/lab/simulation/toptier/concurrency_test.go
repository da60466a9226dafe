package toptier

import (
	"context"
	"flag"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

var provenPageCount = flag.Int64("proven-pages", 5000, "number of pages that TestConcurrentSearchesAreExact checks")

const (
	concurrentEntityCount = 240
	writerCount           = 2
	// clockSpeed makes loads, evictions and expired leases frequent in a short test.
	clockSpeed = 20
)

// concurrentPair runs writers, a node's publisher, a copy's follower and searches on goroutines of their own.
type concurrentPair struct {
	*pair
	t           *testing.T
	ctx         context.Context
	startedAt   time.Time
	wakeups     chan struct{}
	provenCount atomic.Int64

	replacementMutex sync.RWMutex // A write holds it for reading, and the replacement of a shard for writing.
	historyMutex     sync.Mutex
	// Each entity has its states in order, and the index of the last one whose reply was released.
	histories       [concurrentEntityCount][]entityState
	releasedIndexes [concurrentEntityCount]int
}

func (p *concurrentPair) readClock() time.Time {
	return startTime.Add(clockSpeed * time.Since(p.startedAt))
}

func (p *concurrentPair) readHistories() ([concurrentEntityCount][]entityState, [concurrentEntityCount]int) {
	p.historyMutex.Lock()
	defer p.historyMutex.Unlock()
	return p.histories, p.releasedIndexes
}

func (p *concurrentPair) advancePublisher() {
	var due <-chan time.Time
	if wakeAt := p.publisher.Advance(p.readClock()); !wakeAt.IsZero() {
		due = time.After(wakeAt.Sub(p.readClock()) / clockSpeed)
	}
	select {
	case <-due:
	case <-p.wakeups:
	case <-p.ctx.Done():
	}
}

// followNode runs one subscription.
func (p *concurrentPair) followNode(subscriptionID uint64) {
	follower, updates := p.copy.Follow(subscriptionID, allShards, true), make(updateChannel, 2)
	defer func() { p.publisher.HandlePoll(follower.Close(), updates, p.readClock()) }()
	for range 300 {
		p.publisher.HandlePoll(follower.AppendPoll(nil, p.readClock()), updates, p.readClock())
		select {
		case <-p.ctx.Done():
			return
		case update := <-updates:
			if update == nil {
				return
			}
			panicOnError(follower.ApplyUpdate(update))
		}
	}
}

func (p *concurrentPair) writeEntity(g *generator, number int, released chan struct{}) {
	p.replacementMutex.RLock()
	defer p.replacementMutex.RUnlock()
	p.historyMutex.Lock()
	stateIndex := len(p.histories[number])
	state := g.drawNextState(p.collection.Fields, p.histories[number][stateIndex-1])
	if g.drawOneIn(2000) {
		state = g.drawTopState(p.collection.Fields, oversizedValueBytes)
	}
	p.histories[number] = append(p.histories[number], state)
	p.historyMutex.Unlock()
	p.setState(newEntityKey(number), state)
	var collections schema.CollectionSet
	collections.Add(p.collection.ID)
	p.publisher.HoldReply(collections, p.readClock(), func() {
		p.historyMutex.Lock()
		defer p.historyMutex.Unlock()
		p.releasedIndexes[number] = max(p.releasedIndexes[number], stateIndex)
		concurrency.TrySend(released)
	}, p.readClock())
}

// writeBatch writes entities that no other writer has, and waits for one of the replies.
func (p *concurrentPair) writeBatch(g *generator, writerIndex int) {
	released := make(chan struct{}, 1)
	for range 1 + g.IntN(20) {
		p.writeEntity(g, g.drawSkewed(concurrentEntityCount/writerCount)*writerCount+writerIndex, released)
	}
	select {
	case <-released:
	case <-p.ctx.Done():
	}
}

func (p *concurrentPair) replaceRandomShard(g *generator) {
	time.Sleep(g.drawDuration(100 * time.Millisecond))
	p.replacementMutex.Lock()
	defer p.replacementMutex.Unlock()
	histories, _ := p.readHistories()
	p.replaceShard(shard.ID(g.IntN(shardCount)), func(number int) entityState { return histories[number][len(histories[number])-1] })
}

// checkSearch requires each entity of a proven shard to be in its last released state, or in a later one.
func (p *concurrentPair) checkSearch(r request) {
	_, releasedIndexes := p.readHistories()
	answer, proven := p.searchCopy(new(tier.Search), r, p.readClock())
	if proven.IsEmpty() {
		time.Sleep(time.Microsecond)
		return
	}
	p.provenCount.Add(1)
	histories, _ := p.readHistories()
	for number, history := range histories {
		key, allowed := newEntityKey(number), history[releasedIndexes[number]:]
		if proven.Contains(key.getShard()) && !slices.ContainsFunc(allowed, func(state entityState) bool { return answer.agreesWith(key, state) }) {
			p.t.Errorf("none of %d allowed states explains the page: %s", len(allowed), answer.describeDifference(key, allowed[0]))
		}
	}
}

func TestConcurrentSearchesAreExact(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8)) // The kernel then interrupts a goroutine whenever it wakes another.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var running sync.WaitGroup
	p := &concurrentPair{t: t, ctx: ctx, startedAt: time.Now(), wakeups: make(chan struct{}, 1)}
	p.pair = newPair(concurrentEntityCount, 16<<10, tier.PublisherOptions{Wake: func() { concurrency.TrySend(p.wakeups) }, RunInBackground: running.Go})
	defer p.close()
	for number, state := range p.initialStates {
		p.histories[number] = []entityState{state}
	}
	var requests []request
	for range 20 {
		requests = append(requests, p.drawRequest(p.collection))
	}
	search := func(g *generator) { p.checkSearch(pickOne(g, requests...)) }
	steps := []func(*generator){search, search, p.replaceRandomShard, func(*generator) { p.advancePublisher() }, func(g *generator) { p.followNode(g.Uint64()) }}
	for writerIndex := range writerCount {
		steps = append(steps, func(g *generator) { p.writeBatch(g, writerIndex) })
	}
	for index, runStep := range steps {
		running.Go(func() {
			defer cancel()
			for g := newGenerator(uint64(1 + index)); ctx.Err() == nil && !t.Failed() && p.provenCount.Load() < *provenPageCount; {
				runStep(g)
			}
		})
	}
	running.Wait()
	writeCount := 0
	for _, releasedIndex := range p.releasedIndexes {
		writeCount += releasedIndex
	}
	t.Logf("%d proven pages during %d released writes", p.provenCount.Load(), writeCount)
	if p.provenCount.Load() < *provenPageCount || writeCount < concurrentEntityCount {
		t.Errorf("expected %d proven pages and at least %d writes", *provenPageCount, concurrentEntityCount)
	}
}
