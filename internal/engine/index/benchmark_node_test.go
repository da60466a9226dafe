package index

import (
	"flag"
	"math"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
	"golang.org/x/sys/unix"
)

var (
	benchmarkItems = flag.Int("items", 600_000, "number of items of the benchmarks, in all nodes together")
	benchmarkNodes = flag.Int("nodes", 3, "number of nodes that share the items; the benchmarks run one of them")
)

const benchmarkShardCount = 256

// benchmarkNode is the index of one storage node under the standard workload.
type benchmarkNode struct {
	*fixture
	*workload.Workload
	shards     shard.Set
	counters   [3]schema.FieldID
	nextUpload uint32
}

func newBenchmarkNode(b *testing.B, definition api.Schema) *benchmarkNode {
	return newBenchmarkNodeWith(b, definition, Options{ShardCount: benchmarkShardCount})
}

func newBenchmarkNodeWith(b *testing.B, definition api.Schema, options Options) *benchmarkNode {
	generator, err := workload.New(workload.Config{Seed: 1, ItemCount: *benchmarkItems, Epoch: time.Unix(1_800_000_000, 0)})
	if err != nil {
		b.Fatal(err)
	}
	node := &benchmarkNode{fixture: newFixture(b, definition, options), Workload: generator, nextUpload: generator.FirstUpload()}
	node.counters = [3]schema.FieldID{node.findField("views"), node.findField("likes"), node.findField("hides")}
	for id := 0; id < benchmarkShardCount; id += *benchmarkNodes {
		node.shards.Add(shard.ID(id))
	}
	return node
}

// getItemID returns nil for an item of another node.
func (n *benchmarkNode) getItemID(item uint32) []byte {
	if id := workload.AppendID(make([]byte, 0, 12), workload.ItemPrefix, item); n.shards.Contains(shard.ForEntity(id, benchmarkShardCount)) {
		return id
	}
	return nil
}

func (n *benchmarkNode) newItemValues(index uint32, revision workload.Revision) []schema.Value {
	item, topics, caption, counters := n.Item(index), n.Topics(index, revision), n.Caption(index, revision), n.InitialCounters(index)
	keywords := schema.KeywordsValue()
	for _, topic := range topics.Values() {
		keywords = codec.AppendBytes(keywords, workload.AppendTopic(nil, topic))
	}
	values := make([]schema.Value, len(n.fields))
	values[n.findField("creator")] = workload.AppendID(schema.Value{byte(schema.TypeKeyword)}, workload.CreatorPrefix, item.Creator)
	values[n.findField("topics")] = keywords
	values[n.findField("language")] = schema.StringValue(schema.TypeKeyword, workload.LanguageName(item.Language))
	values[n.findField("caption")] = workload.AppendCaption(append(make([]byte, 0, 96), byte(schema.TypeText)), item.Language, caption.Values())
	values[n.findField("created_at")] = schema.TimestampValue(time.UnixMilli(item.CreatedAtMs))
	if field, hasEmbedding := n.collection.FindField("embedding"); hasEmbedding {
		embedding := n.ItemEmbedding(index, workload.Original)
		values[field] = newVectorValue(embedding[:])
	}
	for kind, field := range n.counters {
		if index < n.FirstUpload() {
			values[field] = schema.CounterValue(n.scaleAmount(field, counters[kind], item.CreatedAtMs))
		}
	}
	return values
}

// putItems adds the node's items below end, on all processors.
func (n *benchmarkNode) putItems(end uint32) {
	var workers sync.WaitGroup
	workerCount := uint32(runtime.GOMAXPROCS(0))
	for worker := range workerCount {
		workers.Go(func() {
			for position := worker; position < end; position += workerCount {
				// A restart loads by shard, so the order of slots must not follow the items' ages.
				item := uint32(uint64(position) * 2654435761 % uint64(end))
				if id := n.getItemID(item); id != nil {
					n.index.Put(id, n.newItemValues(item, workload.Original))
				}
			}
		})
	}
	workers.Wait()
}

func (n *benchmarkNode) loadItems(end uint32) {
	n.index.BeginLoad()
	n.putItems(end)
	n.index.FinishLoad()
}

// nodeWrite is a Put if it has values, else an AddToCounters if it has deltas, else a Remove.
type nodeWrite struct {
	values []schema.Value
	deltas []Delta
}

// drawWrites returns the node's share of opCount ops of the standard mix.
func (n *benchmarkNode) drawWrites(random *workload.Random, opCount int, now time.Time) (ids [][]byte, writes []nodeWrite) {
	for range opCount {
		op, write := n.DrawOp(random, now), nodeWrite{}
		switch {
		case op.Kind.IsViewerOp():
			continue
		case op.Kind.IsIncrement():
			write.deltas = []Delta{{n.counters[op.Kind], n.scaleAmount(n.counters[op.Kind], 1, now.UnixMilli())}}
		case op.Kind == workload.OpUpload:
			op.Entity, write.values = n.nextUpload, n.newItemValues(n.nextUpload, workload.Original)
			n.nextUpload++
		case op.Kind == workload.OpEdit:
			write.values = n.newItemValues(op.Entity, workload.Edited)
		}
		if id := n.getItemID(op.Entity); id != nil {
			ids, writes = append(ids, id), append(writes, write)
		}
	}
	return ids, writes
}

func (n *benchmarkNode) applyWrites(ids [][]byte, writes []nodeWrite) {
	n.index.Prefetch(ids)
	for position, write := range writes {
		switch {
		case write.values != nil:
			n.index.Put(ids[position], write.values)
		case write.deltas != nil:
			n.index.AddToCounters(ids[position], write.deltas)
		default:
			n.index.Remove(ids[position])
		}
	}
}

type nodeQuery struct {
	plan  query.Plan
	scope *query.Scope
}

func (n *benchmarkNode) newIDList(prefix byte, indexes []uint32) query.KeyList {
	keys := make([]uint64, len(indexes))
	for position, index := range indexes {
		keys[position] = n.computeKey(workload.AppendID(nil, prefix, index))
	}
	return query.NewKeyList(keys...)
}

// planQuery converts a feed or search. lists belongs to the viewer of a feed.
func (n *benchmarkNode) planQuery(drawn workload.Query, lists *workload.ViewerLists) *nodeQuery {
	plan, scope := query.Plan{
		Profile: *n.collection.FindProfile("hot"),
		Filters: []query.Condition{n.newInCondition("language", workload.LanguageName(drawn.Language))},
		Fields:  append([]schema.FieldID{n.findField("creator")}, n.counters[:]...),
	}, &query.Scope{Shards: n.shards, Limit: drawn.Limit}
	if drawn.Kind == workload.QuerySearch {
		for _, word := range drawn.Words.Values() {
			plan.Text = append(workload.AppendCaption(plan.Text, drawn.Language, []uint32{word}), ' ')
		}
		plan.Fields = append(plan.Fields, n.findField("caption"))
		return &nodeQuery{plan, scope}
	}
	for position, topic := range drawn.Topics.Values() {
		plan.Sources = append(plan.Sources, query.Source{Condition: n.newInCondition("topics", string(workload.AppendTopic(nil, topic))), Boost: drawn.Boosts[position]})
	}
	follows := query.Condition{Operator: query.OperatorIn, Field: n.findField("creator"), FromViewer: true}
	plan.Sources = append(plan.Sources, query.Source{Condition: follows, Boost: workload.FollowBoost}, query.Source{Boost: workload.CatchAllBoost})
	plan.ExcludedLists = []int{1, 2}
	scope.ViewerLists = []query.KeyList{
		n.newIDList(workload.CreatorPrefix, lists.Follows), n.newIDList(workload.ItemPrefix, lists.Hidden), n.newIDList(workload.ItemPrefix, lists.Seen),
	}
	return &nodeQuery{plan, scope}
}

func (n *benchmarkNode) drawFeed(random *workload.Random) *nodeQuery {
	viewer := n.DrawViewer(random, workload.Partition{})
	return n.planQuery(n.NewFeedQuery(viewer), n.GenerateViewerLists(viewer))
}

// drawPersonalised returns the search for the candidates of a personalised page.
func (n *benchmarkNode) drawPersonalised(random *workload.Random) *nodeQuery {
	viewer := n.DrawViewer(random, workload.Partition{})
	page, interests := n.planQuery(n.NewFeedQuery(viewer), n.GenerateViewerLists(viewer)), n.InterestWeights(viewer)
	var entries []weights.Entry[float64]
	for position, topic := range interests.Topics {
		entries = append(entries, weights.Entry[float64]{Key: workload.AppendTopic(nil, topic), Value: interests.Values[position]})
	}
	list := weights.AppendNumberList(nil, &shard.Hasher{Secret: testSecret, ShardCount: benchmarkShardCount}, entries)
	follows := page.plan.Sources[len(page.plan.Sources)-2]
	weighted := query.Condition{Operator: query.OperatorIn, Field: n.findField("topics"), Keys: list, IsWeighted: true}
	page.plan.Sources, page.plan.SumsBoosts = []query.Source{follows, {Condition: weighted, Boost: workload.InterestBoost}, {}}, true
	page.plan.Projection, page.scope.Limit = query.Projection{IsSet: true, ValueFields: []schema.FieldID{follows.Field}}, workload.RerankCandidates
	return page
}

// composeFeed turns a feed into a For You page.
func (n *benchmarkNode) composeFeed(feed *nodeQuery, mix workload.Mix, profile string) {
	plan := &feed.plan
	topics, follows := plan.Sources[:len(plan.Sources)-2], plan.Sources[len(plan.Sources)-2]
	joinTopics := func(count int) query.Condition {
		var keys []uint64
		for _, topic := range topics[:count] {
			keys = append(keys, topic.Keys.At(0))
		}
		return query.Condition{Operator: query.OperatorIn, Field: topics[0].Field, Keys: query.NewKeyList(keys...)}
	}
	plan.Profile, plan.SumsBoosts, plan.Sources = *n.collection.FindProfile(profile), true, nil
	plan.Caps = query.Caps{GroupHits: []int{workload.FeedLimit}, ValueField: follows.Field, ValueHits: workload.MaxCreatorHits}
	for index, condition := range []query.Condition{follows.Condition, joinTopics(len(topics)), {}} {
		capped := workload.ForYouSources[index+1]
		plan.Sources = append(plan.Sources, query.Source{Condition: condition, Boost: capped.Boost, Name: []byte(capped.Name), Group: index + 1})
		plan.Caps.GroupHits = append(plan.Caps.GroupHits, capped.MaxHits)
	}
	if mix == workload.MixFavorites {
		topics = []query.Source{{Condition: joinTopics(3), Boost: workload.FavoriteBoost}}
	}
	plan.Sources = append(plan.Sources, topics...)
}

func (n *benchmarkNode) drawSearch(random *workload.Random) *nodeQuery {
	return n.planQuery(n.DrawSearchQuery(random), nil)
}

func readCPUTime(clock int32) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(clock, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

// measureCPU returns the CPU time of action on the calling thread, which other load affects
// much less than it does elapsed time.
func measureCPU(action func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	action()
	return readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - start
}

var evictedBytes = flag.Int("evict", 2<<20, "bytes read before each measured query, which stand for a node's other work")

// queryMeter accumulates the cost of queries.
type queryMeter struct {
	hits                  query.Hits
	plan                  query.Plan
	scope                 query.Scope
	received, evictor     []byte
	lists                 []query.KeyList
	cpuTime               time.Duration
	count, candidateCount int
}

// runQuery evicts the processor's private caches, and then copies the query as a node receives it.
func (m *queryMeter) runQuery(node *benchmarkNode, next *nodeQuery) {
	if m.evictor == nil {
		m.evictor = make([]byte, *evictedBytes)
	}
	for offset := 0; offset < len(m.evictor); offset += 64 {
		m.evictor[offset]++
	}
	m.received, m.scope, m.lists = next.plan.AppendTo(m.received[:0]), *next.scope, m.lists[:0]
	err := m.plan.Decode(m.received)
	for _, list := range next.scope.ViewerLists {
		m.received = append(m.received, list...)
		m.lists = append(m.lists, m.received[len(m.received)-len(list):])
	}
	m.scope.ViewerLists = m.lists
	m.hits.Reset()
	if err == nil {
		m.cpuTime += measureCPU(func() { err = node.index.Search(&m.plan, &m.scope, &m.hits) })
	}
	if err != nil {
		node.Fatal(err)
	}
	m.count, m.candidateCount = m.count+1, m.candidateCount+m.hits.Candidates
}

func (m *queryMeter) report(b *testing.B, prefix string) {
	b.ReportMetric(math.Round(float64(m.cpuTime)/float64(m.count)/100)/10, prefix+"cpu-µs")
	b.ReportMetric(math.Round(float64(m.candidateCount)/float64(m.count)), prefix+"candidates")
	b.ReportMetric(0, "ns/op")
}
