package index

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/index/livehead"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	movingEntityCount = 4000
	movingWriterCount = 2
	movingTopicCount  = 5
)

// movingCollection has entities whose views only rise, and whose hides always equal their views.
// Every entity has the topic "all" and one of movingTopicCount others.
type movingCollection struct {
	*fixture
	views, hides, topics, caption schema.FieldID
	acknowledgedViews             [movingEntityCount]atomic.Int64
}

func (c *movingCollection) replaceEntity(id string, number int, views int64, caption string) {
	values := make([]schema.Value, max(c.views, c.hides, c.topics, c.caption)+1)
	values[c.views], values[c.hides] = schema.CounterValue(views), schema.CounterValue(views)
	values[c.topics] = schema.KeywordsValue("all", fmt.Sprint(number%movingTopicCount))
	values[c.caption] = schema.StringValue(schema.TypeText, "common "+caption)
	c.index.Put([]byte(id), values)
}

func (c *movingCollection) runWriter(writer, writeCount int) {
	random := rand.New(rand.NewPCG(uint64(writer), 1))
	for step := range writeCount {
		number := random.IntN(movingEntityCount/movingWriterCount)*movingWriterCount + writer
		id, views := fmt.Sprint(number), c.acknowledgedViews[number].Load()
		amount := 1 + views/pick[int64](random, 1, 4, 16, 1000)
		switch c.index.Prefetch([][]byte{[]byte(id)}); random.IntN(8) {
		case 0:
			c.replaceEntity(id, number, views+amount, fmt.Sprint(step))
		case 1: // A transient entity at the top, which changes its slot.
			transient := movingEntityCount + number%20
			c.index.Remove(fmt.Append(nil, transient))
			if random.IntN(2) == 0 {
				c.replaceEntity(fmt.Sprint(transient), transient, 1<<50+int64(step), "")
			}
			continue
		default:
			c.index.AddToCounters([]byte(id), []Delta{{c.views, amount}, {c.hides, amount}})
		}
		c.acknowledgedViews[number].Add(amount)
		if step%256 == 0 {
			runtime.Gosched()
		}
	}
}

// checkConcurrentSearch verifies that no hit is repeated or inconsistent, and that no entity is absent
// that already outscored the last hit when the search began.
func (c *movingCollection) checkConcurrentSearch(random *rand.Rand) error {
	topic, scope := random.IntN(movingTopicCount), c.newScope(pick(random, 30, 200, 1000))
	scope.Yield = runtime.Gosched
	plan := &query.Plan{
		Profile: *c.collection.FindProfile("top"), Fields: []schema.FieldID{c.views, c.hides}, Text: []byte(pick(random, "", "common")),
		Sources: []query.Source{{Condition: c.newInCondition("topics", fmt.Sprint(topic)), Boost: 0.5}, {Condition: c.newInCondition("topics", "all")}},
	}
	computeScore := func(number int, views int64) float64 {
		score := math.Log2(1 + plan.Profile.Weights[0].Factor*float64(views))
		if number%movingTopicCount == topic {
			score += 0.5
		}
		return score
	}
	c.repeatSearch(plan, c.newScope(1), pick(random, 0, 8))
	if c.index.liveHeads != nil {
		c.demandLiveHead(plan, scope)
	}
	var lowestScores [movingEntityCount]float64
	for number := range lowestScores {
		lowestScores[number] = computeScore(number, c.acknowledgedViews[number].Load())
	}
	hits, err := searchIndex(c.index, plan, scope)
	if err != nil || len(hits) != scope.Limit {
		return fmt.Errorf("search returned %d hits and error %v, expected %d hits", len(hits), err, scope.Limit)
	}
	scores := map[int]float64{}
	for position, hit := range hits {
		var decoded struct {
			ID     int `json:",string"`
			Fields struct{ Views, Hides int64 }
		}
		if err := json.Unmarshal(hit.JSON, &decoded); err != nil {
			return err
		}
		if scores[decoded.ID] != 0 || decoded.Fields.Views != decoded.Fields.Hides || hit.Score != computeScore(decoded.ID, decoded.Fields.Views) ||
			(position > 0 && hits[position-1].Compare(&hit) >= 0) {
			return fmt.Errorf("hit %s for topic %d is repeated, inconsistent or out of order", hit.JSON, topic)
		}
		scores[decoded.ID] = hit.Score
	}
	for number, lowest := range lowestScores {
		if actual := max(scores[number], hits[len(hits)-1].Score); actual < lowest {
			return fmt.Errorf("entity %d scores at most %v, expected at least %v", number, actual, lowest)
		}
	}
	return nil
}

func TestSearchIsExactUnderConcurrentWrites(t *testing.T) {
	t.Run("many segments", func(t *testing.T) { searchUnderConcurrentWrites(t, Options{MaxSegmentEntities: 1500}, nil) })
	t.Run("long-lived heads", func(t *testing.T) { searchUnderConcurrentWrites(t, Options{}, nil) })
	t.Run("live heads", func(t *testing.T) {
		searchUnderConcurrentWrites(t, Options{LiveHeads: livehead.NewBudget(liveHeadTestBytes)}, nil)
	})
	// No entity has a quality, so this divisor changes no score.
	t.Run("logarithmic sums", func(t *testing.T) {
		searchUnderConcurrentWrites(t, Options{MaxSegmentEntities: 1500}, &api.Divisor{Weights: map[string]float64{"quality": 1}, Prior: 1})
	})
}

func searchUnderConcurrentWrites(t *testing.T, options Options, divisor *api.Divisor) {
	definition := newTestSchema()
	definition.RankProfiles["top"] = api.RankProfile{Weights: map[string]float64{"views": 1}, DivideBy: divisor}
	delete(definition.RankProfiles, "hot")
	delete(definition.RankProfiles, "newest")
	options.ShardCount = 8
	f := newFixture(t, definition, options)
	c := &movingCollection{fixture: f, views: f.findField("views"), hides: f.findField("hides"), topics: f.findField("topics"), caption: f.findField("caption")}
	for number := range movingEntityCount {
		c.replaceEntity(fmt.Sprint(number), number, 0, "")
	}
	var writers sync.WaitGroup
	var finishedCount atomic.Int32
	defer writers.Wait()
	for writer := range movingWriterCount {
		writers.Go(func() {
			c.runWriter(writer, 120_000)
			finishedCount.Add(1)
		})
	}
	random := rand.New(rand.NewPCG(7, 7))
	for round := 1; finishedCount.Load() < movingWriterCount; round++ {
		if round%64 == 0 && round <= 256 {
			definition.RankProfiles["top"].Weights["views"] *= 2
			f.setSchema(definition)
		}
		if err := c.checkConcurrentSearch(random); err != nil {
			t.Fatalf("search %d: %v", round, err)
		}
	}
}

func TestCounterFilterFindsEntitiesThatCrossItsInnerThresholds(t *testing.T) {
	const entityCount, matchCount, writeCount = 10_000, 50, 40_000
	f := newFixture(t, newTestSchema(), Options{ShardCount: 4})
	putEntity := func(number int, views int64) {
		f.index.Put(fmt.Append(nil, number), f.newValues(map[string]schema.Value{"views": schema.CounterValue(views)}))
	}
	f.index.BeginLoad()
	for number := range entityCount {
		putEntity(number, 10+1000*int64(number/matchCount))
	}
	f.index.FinishLoad()
	var isFinished atomic.Bool
	go func() {
		defer isFinished.Store(true)
		random := rand.New(rand.NewPCG(1, 1))
		for range writeCount / 2 {
			putEntity(random.IntN(matchCount), 10+random.Int64N(90))
			putEntity(matchCount+random.IntN(entityCount-matchCount), pick[int64](random, -1, 9, 100, 5000))
		}
	}()
	plan := &query.Plan{Profile: *f.collection.FindProfile("top"), Filters: []query.Condition{f.newRangeCondition("views", 10, 99)}}
	for !isFinished.Load() {
		if hits, err := searchIndex(f.index, plan, f.newScope(2*matchCount)); (err != nil || len(hits) != matchCount) && !t.Failed() {
			t.Errorf("the search returned %d hits and error %v, expected %d hits", len(hits), err, matchCount)
		}
	}
}
