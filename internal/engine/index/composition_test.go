package index

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// drawComposedQuery adds summed boosts, names, text sources and caps to a query.
func (g *generator) drawComposedQuery() (*query.Plan, *query.Scope) {
	plan, scope := g.drawQuery()
	plan.Filters = plan.Filters[:len(plan.Filters)/2]
	for range pick(g.Rand, 0, 2, 6) {
		topic := g.newInCondition("topics", fmt.Sprint("w", g.drawSkewed(8)))
		plan.Sources = append(plan.Sources, query.Source{Condition: topic, Boost: pick(g.Rand, 0.1, 1, 3, -2)})
	}
	for range pick(g.Rand, 0, 0, 0, 1, 2) {
		condition := query.Condition{Operator: query.OperatorText, Field: g.drawField(schema.TypeText)}
		plan.Sources = append(plan.Sources, query.Source{Condition: condition, Text: []byte(g.drawText(1+g.IntN(2), 4)), Boost: pick(g.Rand, 1.0, 4, -2)})
	}
	plan.SumsBoosts = g.IntN(2) == 0
	caps := query.Caps{GroupHits: []int{scope.Limit}, ValueField: g.drawField(schema.TypeKeyword), ValueHits: pick(g.Rand, 0, 1, 2)}
	for index := range plan.Sources {
		plan.Sources[index].Name = []byte(pick(g.Rand, "", fmt.Sprintf(`"%d"`, index)))
		if g.IntN(3) == 0 {
			plan.Sources[index].Group, caps.GroupHits = len(caps.GroupHits), append(caps.GroupHits, g.IntN(1+scope.Limit*2/3))
		}
	}
	if caps.ValueHits > 0 || len(caps.GroupHits) > 1 {
		plan.Caps, scope.Limit = caps, pick(g.Rand, 1+scope.Limit/4, scope.Limit, caps.GetSufficientLimit())
	}
	return plan, scope
}

// compareCandidates requires that candidates are among matches, in order, and that an earlier one marks the omission of each other match.
func compareCandidates(caps *query.Caps, candidates []query.Hit, matches []match) error {
	marks := map[query.HitTag]bool{}
	for group, maxHits := range caps.GroupHits {
		marks[query.HitTag{Omissions: query.OmitsGroup, Group: uint16(group)}] = maxHits == 0
	}
	listMarks := func(tag query.HitTag) []query.HitTag {
		return []query.HitTag{
			{Omissions: query.OmitsAll}, {Omissions: query.OmitsGroup, Group: tag.Group},
			{Omissions: query.OmitsValueInGroup, Group: tag.Group, ValueKey: tag.ValueKey},
		}
	}
	for _, expected := range matches {
		if len(candidates) == 0 || string(candidates[0].ID) != string(expected.ID) {
			if !slices.ContainsFunc(listMarks(expected.tag), func(mark query.HitTag) bool { return marks[mark] }) {
				return fmt.Errorf("match %q with score %v and tag %+v is omitted without a mark", expected.ID, expected.Score, expected.tag)
			}
			continue
		}
		tag, hitJSON, _ := caps.CutTag(candidates[0].JSON)
		if tag.Group != expected.tag.Group || tag.ValueKey != expected.tag.ValueKey || string(hitJSON) != expected.render() {
			return fmt.Errorf("candidate is %s with tag %+v, expected %s with %+v", hitJSON, tag, expected.render(), expected.tag)
		}
		for _, mark := range listMarks(tag) {
			marks[mark] = marks[mark] || tag.Omissions&mark.Omissions != 0
		}
		candidates = candidates[1:]
	}
	if len(candidates) > 0 {
		return fmt.Errorf("candidate %q is no match, or is out of order", candidates[0].ID)
	}
	return nil
}

// selectPage returns the ids of the page among ordered matches.
func selectPage(caps *query.Caps, matches []match) (ids []string) {
	groupCounts, valueCounts := map[uint16]int{}, map[uint64]int{}
	for _, next := range matches {
		if tag := next.tag; len(ids) < caps.PageLimit() && groupCounts[tag.Group] < caps.GroupHits[tag.Group] && (tag.ValueKey == 0 || valueCounts[tag.ValueKey] < caps.ValueHits) {
			ids = append(ids, string(next.ID))
			groupCounts[tag.Group]++
			valueCounts[tag.ValueKey]++
		}
	}
	return ids
}

// checkSufficientLimit requires that the candidates of two parts of the shards hold the page of all of them.
func (f *fixture) checkSufficientLimit(plan *query.Plan, scope query.Scope) {
	matches, isCandidate := f.listMatches(plan, &scope), map[string]bool{}
	expected, part := selectPage(&plan.Caps, matches), shard.FullSet(f.shardCount*3/4)
	for _, shards := range []shard.Set{scope.Shards.Intersect(part), scope.Shards.Subtract(part)} {
		scope.Shards, scope.Limit = shards, plan.Caps.GetSufficientLimit()
		candidates, err := searchIndex(f.index, plan, &scope)
		if err != nil {
			f.Fatal(err)
		}
		for _, candidate := range candidates {
			isCandidate[string(candidate.ID)] = true
		}
	}
	actual := selectPage(&plan.Caps, slices.DeleteFunc(matches, func(m match) bool { return !isCandidate[string(m.ID)] }))
	if !slices.Equal(actual, expected) {
		f.Fatalf("the page of the candidates is %q, expected %q; plan %+v", actual, expected, *plan)
	}
}

// The spare candidates of the second group are all of creators whom the first group has filled.
func TestSearchWithThePageLimitHoldsItsOwnPage(t *testing.T) {
	const creatorCount, secondGroupHits = 20, 2
	f := newFixture(t, newTestSchema(), Options{ShardCount: 4})
	putEntity := func(topic string, creator, viewCount int) {
		f.putEntity(fmt.Sprint(topic, creator), f.newValues(map[string]schema.Value{
			"views": schema.CounterValue(int64(viewCount)), "topics": schema.KeywordsValue(topic), "language": schema.StringValue(schema.TypeKeyword, fmt.Sprint(creator)),
		}))
	}
	for creator := range creatorCount + secondGroupHits {
		if creator < creatorCount {
			putEntity("first", creator, 1000-creator)
		}
		putEntity("second", creator, 100-creator)
	}
	plan := &query.Plan{
		Profile: *f.collection.FindProfile("top"),
		Caps:    query.Caps{GroupHits: []int{creatorCount + secondGroupHits, creatorCount, secondGroupHits}, ValueField: f.findField("language"), ValueHits: 1},
		Sources: []query.Source{{Condition: f.newInCondition("topics", "first"), Group: 1}, {Condition: f.newInCondition("topics", "second"), Group: 2}},
	}
	if candidates := f.checkComposedSearch(plan, f.newScope(plan.Caps.PageLimit())); len(candidates) != 2*creatorCount+secondGroupHits {
		t.Errorf("the search returned %d candidates, expected all %d matches", len(candidates), 2*creatorCount+secondGroupHits)
	}
}

func (f *fixture) checkComposedSearch(plan *query.Plan, scope *query.Scope) []query.Hit {
	if !plan.Caps.IsSet() {
		return f.checkSearch(plan, scope)
	}
	candidates, err := searchIndex(f.index, plan, scope)
	if err == nil {
		err = compareCandidates(&plan.Caps, candidates, f.listMatches(plan, scope))
	}
	if err != nil {
		f.Fatalf("%v; limit %d, plan %.3000s", err, scope.Limit, fmt.Sprintf("%+v", *plan))
	}
	return candidates
}

func newLoadedGenerator(t *testing.T, definition api.Schema, random *rand.Rand, seed uint64) generator {
	g := generator{newFixture(t, definition, Options{ShardCount: 16, MaxSegmentEntities: pick(random, 0, 700)}), random, []int{2000, 6000, 150}[seed%3], 1_800_000_000}
	g.loadRandomEntities(g.idCount)
	return g
}

func TestComposedSearchEqualsBruteForce(t *testing.T) {
	for seed := range uint64(*seedCount) / 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, definition := rand.New(rand.NewPCG(seed, 1)), newTestSchema()
			if seed%4 == 3 {
				definition.RankProfiles = nil
			}
			g, hitCount := newLoadedGenerator(t, definition, random, seed), 0
			for round := range 80 {
				if round == 40 {
					g.changeSchema()
				}
				hitCount += g.checkComposedPages(g.drawComposedQuery())
			}
			if hitCount < 500 {
				t.Errorf("the queries had %d hits, expected at least 500", hitCount)
			}
		})
	}
}

// checkComposedPages checks a query without a head, and then its next page with a head that writes have outdated.
func (g *generator) checkComposedPages(drawn *query.Plan, scope *query.Scope) (hitCount int) {
	plan := new(query.Plan)
	if err := plan.Decode(drawn.AppendTo(nil)); err != nil {
		g.Fatal(err)
	}
	if !slices.Equal(g.search(plan, scope), g.search(drawn, scope)) || fmt.Sprint(plan.Caps) != fmt.Sprint(drawn.Caps) {
		g.Fatalf("the decoded plan is %+v, expected %+v", *plan, *drawn)
	}
	hits := g.checkComposedSearch(plan, scope)
	for range 2 {
		g.repeatSearch(plan, scope, 8)
		for range g.IntN(100) {
			g.applyRandomWrite()
		}
	}
	var shown []string
	for _, hit := range hits[:len(hits)/2] {
		shown = append(shown, string(hit.ID))
		if g.IntN(2*len(hits)) == 0 {
			plan.PageAfter = &query.Cursor{Score: hit.Score, ID: hit.ID}
		}
	}
	plan.ExcludedIDs = g.newKeywordList(shown...)
	if plan.Caps.IsSet() {
		g.checkSufficientLimit(plan, *scope)
	}
	return len(hits) + len(g.checkComposedSearch(plan, scope))
}

func TestShortGroupsDoNotReadEveryRow(t *testing.T) {
	const entityCount = 20_000
	f := newFixture(t, newTestSchema(), Options{ShardCount: 4})
	f.index.BeginLoad()
	for number := range entityCount {
		f.putEntity(fmt.Sprint("v", number), f.newValues(map[string]schema.Value{
			"views": schema.CounterValue(int64(number)), "language": schema.StringValue(schema.TypeKeyword, fmt.Sprint(number%3)),
		}))
	}
	f.index.FinishLoad()
	for name, plan := range map[string]*query.Plan{
		"too few values": {Caps: query.Caps{GroupHits: []int{20}, ValueField: f.findField("language"), ValueHits: 2}},
		"too few listed values": {
			Caps: query.Caps{GroupHits: []int{20}, ValueField: f.findField("language"), ValueHits: 2}, Sources: []query.Source{{Condition: f.newInCondition("language", "0", "1")}},
		},
		"empty catch-all": {Caps: query.Caps{GroupHits: []int{20, 5}}, Sources: []query.Source{{Condition: f.newInCondition("language", "0", "1", "2"), Group: 1}, {}}},
	} {
		plan.Profile = *f.collection.FindProfile("top")
		f.checkComposedSearch(plan, f.newScope(20))
		var hits query.Hits
		if err := f.index.Search(plan, f.newScope(20), &hits); err != nil || hits.Candidates > entityCount/10 {
			t.Errorf("%s: the search read %d rows with error %v, expected at most %d", name, hits.Candidates, err, entityCount/10)
		}
	}
}

func TestEntityThatChangesItsGroupDuringASearchIsFoundOnce(t *testing.T) {
	const entityCount, writeCount = 300, 60_000
	f := newFixture(t, newTestSchema(), Options{ShardCount: 4})
	putEntity := func(number, group int) {
		f.index.Put(fmt.Append(nil, number), f.newValues(map[string]schema.Value{"topics": schema.KeywordsValue(fmt.Sprint(group))}))
	}
	plan, scope := &query.Plan{Profile: *f.collection.FindProfile("top"), Caps: query.Caps{GroupHits: []int{1000, 999, 999, 999}}}, f.newScope(1000)
	for group := range 3 {
		plan.Sources = append(plan.Sources, query.Source{Condition: f.newInCondition("topics", fmt.Sprint(group)), Group: 1 + group})
	}
	for number := range entityCount {
		putEntity(number, 0)
	}
	var isFinished atomic.Bool
	go func() {
		defer isFinished.Store(true)
		random := rand.New(rand.NewPCG(1, 1))
		for range writeCount {
			putEntity(random.IntN(entityCount), random.IntN(3))
		}
	}()
	for scope.Yield = runtime.Gosched; !isFinished.Load(); {
		if hits, err := searchIndex(f.index, plan, scope); (err != nil || len(hits) != entityCount) && !t.Failed() {
			t.Errorf("the search returned %d hits and error %v, expected %d hits", len(hits), err, entityCount)
		}
	}
}
