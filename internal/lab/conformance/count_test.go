package conformance

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const countedSchema = `{"fields": {"creator": {"type": "keyword"}, "caption": {"type": "text"}, "views": {"type": "counter"}, "age": {"type": "number"},
	"posted": {"type": "timestamp"}},
	"rank_profiles": {"top": {"weights": {"views": 1}}}, "retention": {"field": "posted", "max_age": "24h"}}`

// countedItem is the item with a number. All of its values follow from that, and a higher number has a higher base score.
type countedItem int

const countedItemCount = 240 // Further numbers are never written.

func (n countedItem) getID() string      { return fmt.Sprintf("v%05d", int(n)) }
func (n countedItem) getCreator() string { return fmt.Sprint("c", int(n%7)) }
func (n countedItem) isDeleted() bool    { return n%17 == 3 }
func (n countedItem) isExpired() bool    { return n%23 == 3 }
func (n countedItem) isSeen() bool       { return n%9 == 0 }

func (n countedItem) formatOp() string {
	posted, age := time.Now(), "null"
	if n.isExpired() {
		posted = posted.Add(-48 * time.Hour)
	}
	if n%4 != 0 {
		age = fmt.Sprint(int(n % 20))
	}
	return fmt.Sprintf(`"id": %q, "initial": {"views": %d}, "set": {"creator": %q, "caption": "two%d five%d", "age": %s, "posted": %q}`,
		n.getID(), n, n.getCreator(), n%2, n%5, age, posted.Format(time.RFC3339))
}

// countedCondition is a part of a query, with the items that pass it.
type countedCondition struct {
	text   string
	passes func(countedItem) bool
}

var (
	countedFilters = []countedCondition{
		{`{"field": "views", "gte": 30, "not_in": [40, 41]}`, func(n countedItem) bool { return n >= 30 && n != 40 && n != 41 }},
		{`{"field": "creator", "not_in_viewer": "blocked"}`, func(n countedItem) bool { return n%7 != 2 }},
		{`{"field": "age", "exists": true}`, func(n countedItem) bool { return n%4 != 0 }},
		{`{"any": [{"field": "age", "exists": false}, {"field": "age", "lte": 16}]}`, func(n countedItem) bool { return n%4 == 0 || n%20 <= 16 }},
	}
	countedTexts = []countedCondition{
		{`""`, func(countedItem) bool { return true }}, {`" "`, func(countedItem) bool { return true }},
		{`"two1"`, func(n countedItem) bool { return n%2 == 1 }},
	}
	countedSources = []countedCondition{
		{`null`, func(countedItem) bool { return true }}, {`[{}]`, func(countedItem) bool { return true }}, {`[]`, func(countedItem) bool { return false }},
		{`[{"field": "creator", "in": ["c0", "c1", "c5"]}, {"field": "caption", "text": "five1"}]`, func(n countedItem) bool { return n%7 < 2 || n%7 == 5 || n%5 == 1 }},
		{`[{"field": "creator", "weighted_by": {"c3": 1, "c4": 2}}]`, func(n countedItem) bool { return n%7 == 3 || n%7 == 4 }},
	}
)

// countedQuery is a random query that computes its own answer by brute force.
type countedQuery struct {
	filters                       []countedCondition
	text, sources                 countedCondition
	items                         []countedItem // Its ids, or nil.
	limit, creatorCap, candidates int           // 0 means no cap, and no rerank.
	excludesSeen, includesDeleted bool
	cursor                        string
	shown                         []countedItem // In the cursor.
}

func drawCountedQuery(random *rand.Rand) *countedQuery {
	q := &countedQuery{
		text: countedTexts[random.IntN(len(countedTexts))], sources: countedSources[random.IntN(len(countedSources))],
		limit: 1 + random.IntN(12), creatorCap: random.IntN(3), candidates: 15 * random.IntN(2), excludesSeen: random.IntN(2) == 0, includesDeleted: random.IntN(4) == 0,
	}
	for _, index := range random.Perm(len(countedFilters))[:random.IntN(4)] {
		q.filters = append(q.filters, countedFilters[index])
	}
	for _, number := range random.Perm(countedItemCount + 10)[:random.IntN(3)*100] {
		q.items = append(q.items, countedItem(number))
	}
	return q
}

func (q *countedQuery) formatMembers() string {
	var filters, ids []string
	for _, filter := range q.filters {
		filters = append(filters, filter.text)
	}
	members := fmt.Sprintf(`"viewer": {"collection": "counting_users", "id": "u1"}, "count": true, "explain": true, "limit": %d, "cursor": %q, "include_deleted": %t, "text": %s, "filters": [%s]`,
		q.limit, q.cursor, q.includesDeleted, q.text.text, strings.Join(filters, ", "))
	for _, item := range q.items {
		ids = append(ids, fmt.Sprintf("%q", item.getID()))
	}
	for _, option := range []struct {
		isSet bool
		text  string
	}{
		{q.sources.text != "null", `"sources": ` + q.sources.text},
		{q.items != nil, `"ids": [` + strings.Join(slices.Concat(ids, ids[:len(ids)/9]), ", ") + `]`},
		{q.excludesSeen, `"exclude": {"viewer_fields": ["seen"], "ids": ["v00100"]}`},
		{q.creatorCap > 0, fmt.Sprintf(`"diversity": {"field": "creator", "max_hits": %d}`, q.creatorCap)},
		{q.candidates > 0, fmt.Sprintf(`"rerank": {"candidates": %d, "expression": "age == 5 ? 0 / 0 : -views"}`, q.candidates)},
	} {
		if option.isSet {
			members += ", " + option.text
		}
	}
	return members
}

// findMismatch returns the reason why n is no match, whatever the cursor, or "".
func (q *countedQuery) findMismatch(n countedItem) string {
	switch index := slices.IndexFunc(q.filters, func(filter countedCondition) bool { return !filter.passes(n) }); {
	case n >= countedItemCount || n.isExpired():
		return api.OmittedNotFound
	case n.isDeleted() && !q.includesDeleted:
		return api.OmittedDeleted
	case q.excludesSeen && (n.isSeen() || n == 100):
		return api.OmittedExcluded
	case index >= 0:
		return fmt.Sprintf("filters[%d]", index)
	case !q.text.passes(n):
		return api.OmittedText
	case !q.sources.passes(n):
		return api.OmittedSources
	}
	return ""
}

// computeAnswer also returns the items that join the cursor.
func (q *countedQuery) computeAnswer() (answer api.QueryResponse, shown []countedItem) {
	reasons, matchCount := map[countedItem]string{}, int64(0)
	var ranked []countedItem
	for n := countedItem(countedItemCount + 10); n >= 0; n-- {
		if reasons[n] = q.findMismatch(n); reasons[n] != "" || (q.items != nil && !slices.Contains(q.items, n)) {
			continue
		}
		switch matchCount++; {
		case slices.Contains(q.shown, n):
			reasons[n] = api.OmittedExcluded
		case q.candidates > 0 && len(ranked) == q.candidates:
			reasons[n] = api.OmittedRerank
		default:
			ranked = append(ranked, n)
		}
	}
	if q.candidates > 0 {
		slices.Reverse(ranked)
	}
	hitCounts := map[string]int{}
	for _, n := range ranked {
		switch {
		case q.candidates > 0 && n%20 == 5:
			reasons[n], shown = api.OmittedRerank, append(shown, n)
		case len(answer.Hits) == q.limit:
			reasons[n] = api.OmittedLimit
		case hitCounts[n.getCreator()] == cmp.Or(q.creatorCap, math.MaxInt):
			reasons[n] = api.OmittedCap
		default:
			hitCounts[n.getCreator()]++
			answer.Hits, shown = append(answer.Hits, api.Hit{ID: n.getID()}), append(shown, n)
		}
	}
	for _, n := range q.items {
		if reasons[n] != "" {
			answer.Omitted = append(answer.Omitted, api.Omission{ID: n.getID(), Reason: reasons[n]})
		}
	}
	answer.Count = &api.Count{Value: matchCount, Exact: true}
	return answer, shown
}

func checkCountsAndOmissions(t tester) {
	t = t.createCollection("counted", countedSchema)
	var ops, seen []string
	for n := range countedItem(countedItemCount) {
		if ops = append(ops, n.formatOp()); n.isDeleted() {
			ops = append(ops, fmt.Sprintf(`"id": %q, "delete": true`, n.getID()))
		}
		if n.isSeen() {
			seen = append(seen, n.getID())
		}
	}
	seenJSON, err := json.Marshal(seen)
	assertion.RequireNoError(t.T, err)
	t.applyOps(ops...)
	t.createCollection("counting_users", `{"fields": {"blocked": {"type": "set"}, "seen": {"type": "set"}}}`).
		applyOps(fmt.Sprintf(`"id": "u1", "add": {"blocked": ["c2"], "seen": %s}`, seenJSON))
	t.waitForEqualDigests()

	random, reasons := rand.New(rand.NewPCG(1, 0)), map[string]bool{}
	for range 150 {
		q := drawCountedQuery(random)
		for range 2 {
			expected, shown := q.computeAnswer()
			actual := t.readPage(q.formatMembers())
			if listIDs(actual.Hits) != listIDs(expected.Hits) || !reflect.DeepEqual(actual.Count, expected.Count) || !slices.Equal(actual.Omitted, expected.Omitted) {
				t.Fatalf("%s\ngave     %s, %+v, %v\nexpected %s, %+v, %v", q.formatMembers(),
					listIDs(actual.Hits), actual.Count, actual.Omitted, listIDs(expected.Hits), expected.Count, expected.Omitted)
			}
			for _, omission := range actual.Omitted {
				reasons[omission.Reason] = true
			}
			q.cursor, q.shown = actual.NextCursor, shown
		}
	}
	if len(reasons) != 11 {
		t.Errorf("the queries gave the reasons %v; expected all but shard_missing and similarity, with three filters", reasons)
	}
	t.sendQuery(`"ids": ["v00005", "v00006"], "explain": true, "count": true, "page_after": {"score": 2.7, "id": "v"}`).
		expectJSON(200, `{"hits": [{"id": "v00005"}], "count": {"value": 2}, "omitted": [{"id": "v00006", "reason": "excluded"}]}`)
	t.sendQuery(`"ids": ["v00005"], "explain": true`).expectJSON(200, `{"omitted": [], "count": null}`)
	t.sendQuery(`"ids": ["v00003"], "count": false`).expectJSON(200, `{"omitted": null, "count": null}`)
	t.sendQuery(`"count": 1`).expectError(400, api.CodeInvalidValue, "count")
}

func checkCountsWithSimilarity(t tester) {
	t = t.createCollection("counted_vectors", `{"fields": {"embedding": {"type": "vector", "dimensions": 2}, "kind": {"type": "keyword"}}}`)
	t.applyOps(`"id": "a", "set": {"embedding": [1, 0]}`, `"id": "b", "set": {"embedding": [1, 1]}`, `"id": "c", "set": {"embedding": [0, 1]}`, `"id": "d", "set": {"kind": "x"}`)
	const similar = `"similarity": {"field": "embedding", "to_id": "a", "weight": 1}, "limit": 1, "count": true`
	t.sendQuery(similar).expectJSON(200, `{"hits": [{"id": "b"}], "count": {"value": 2, "exact": true}}`)
	t.sendQuery(similar+`, "ids": ["a", "b", "c", "d"], "explain": true`).
		expectJSON(200, `{"omitted": [{"id": "a", "reason": "excluded"}, {"id": "c", "reason": "limit"}, {"id": "d", "reason": "similarity"}]}`)
}

// checkLargeCounts puts api.MaxExactCount matches on one shard, whose node takes them for its part of many more.
func checkLargeCounts(t tester) {
	const otherCount = 22_000
	t = t.createCollection("large_counts", `{"fields": {"kind": {"type": "keyword"}}}`)
	var ops []string
	for number := 0; len(ops) < api.MaxExactCount; number++ {
		if id := fmt.Sprint("s", number); shard.ForEntity([]byte(id), shardCount) == 0 {
			ops = append(ops, fmt.Sprintf(`"id": %q, "set": {"kind": "skewed"}`, id))
		}
	}
	for batch := range slices.Chunk(append(ops, formatEach(`"id": "v%d", "set": {"kind": "even"}`, otherCount)...), 4000) {
		t.applyOps(batch...)
	}
	t.sendQuery(`"count": true, "filters": [{"field": "kind", "in": ["skewed"]}]`).expectJSON(200, `{"count": {"value": 10000, "exact": true, "at_least": null}}`)
	count := t.readPage(`"count": true`).Count
	if expected := float64(api.MaxExactCount + otherCount); count.Exact || count.AtLeast || math.Abs(float64(count.Value)-expected) > 0.08*expected {
		t.Errorf("the count is %+v; expected an estimate of about %v", count, expected)
	}
}
