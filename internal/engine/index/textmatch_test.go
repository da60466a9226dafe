package index

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/textmatch"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// matchText returns the bonus of a plan's TextMatch, and whether values match it.
func matchText(plan *query.Plan, values []schema.Value) (bonus float64, isMatch bool) {
	planned := &plan.TextMatch
	if !planned.IsSet() {
		return 0, true
	}
	var fields []textmatch.Field
	for id, value := range values {
		if !value.IsAbsent() && value.Type() == schema.TypeText {
			fields = append(fields, textmatch.Field{Text: string(value.Bytes()), IsFuzzy: planned.FuzzyFields.Contains(schema.FieldID(id))})
		}
	}
	options := api.TextMatch{Prefix: planned.Prefix, Typos: planned.Typos, MinWords: planned.MinWords, Weight: planned.Weight}
	return textmatch.NewQuery(string(plan.Text), options).ComputeBonus(fields...)
}

// respellWords replaces most numbered words with spellings from a small alphabet, many of which are prefixes or typos of others.
func (g *generator) respellWords(words []string) {
	alphabet := []rune("abcж")
	for index, word := range words {
		var number uint64
		if _, err := fmt.Sscanf(word, "w%d", &number); err != nil || number%10 == 9 {
			continue
		}
		random := rand.New(rand.NewPCG(number/2, 0))
		letters := make([]rune, 1+random.IntN(11))
		for position := range letters {
			letters[position] = pick(random, alphabet...)
		}
		switch position := g.IntN(len(letters)); g.IntN(12) {
		case 0:
			letters[position] = pick(g.Rand, alphabet...)
		case 1:
			letters = slices.Insert(letters, position, pick(g.Rand, alphabet...))
		case 2:
			letters = letters[:position+1]
		case 3:
			letters[position], letters[max(position-1, 0)] = letters[max(position-1, 0)], letters[position]
		}
		words[index] = string(letters)
	}
}

func (g *generator) drawTextMatch(plan *query.Plan) {
	plan.Text = []byte(g.drawText(pick(g.Rand, 1, 1, 1, 2, 2, 3, 5, 13), 4))
	plan.TextMatch = query.TextMatch{Prefix: g.IntN(2) == 0, Typos: g.IntN(2) == 0, MinWords: pick(g.Rand, 0, 0, 1, 2, 4), Weight: pick(g.Rand, 0, 0, 0.5, 20, 20, 1000, 1e15)}
	if plan.TextMatch.Prefix || plan.TextMatch.Typos {
		plan.TextMatch.FuzzyFields = g.collection.FuzzyFields
	}
}

func newFuzzySchema(fuzzyFields ...string) api.Schema {
	definition := newTestSchema()
	for _, name := range fuzzyFields {
		definition.Fields[name] = api.Field{Type: "text", Fuzzy: true}
	}
	return definition
}

// The schema goes through one fuzzy field, a further text field, two fuzzy fields, and the other one alone. The index is saved and loaded in between.
func TestTextMatchEqualsBruteForce(t *testing.T) {
	for seed := range uint64(*seedCount / 2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			options := Options{ShardCount: 5, MaxSegmentEntities: pick(random, 0, 700)}
			g := generator{newFixture(t, newFuzzySchema("caption"), options), random, []int{1500, 4000, 400}[seed%3], 1_800_000_000}
			g.loadRandomEntities(g.idCount)
			hitCount := 0
			for round := range 150 {
				switch definition := newFuzzySchema("caption", "title"); round {
				case 40, 130:
					g.reloadIndex(options, false)
				case 60:
					definition.Fields["title"] = api.Field{Type: "text"}
					g.setSchema(definition)
				case 90:
					g.setSchema(definition)
				case 120:
					g.setSchema(newFuzzySchema("title"))
				}
				for range g.IntN(60) {
					g.applyRandomWrite()
				}
				hitCount += g.checkRandomQuery() + g.checkComposedPages(g.drawComposedQuery())
			}
			if hitCount < 500 {
				t.Errorf("the queries had %d hits, expected at least 500", hitCount)
			}
		})
	}
}

func (f *fixture) putViewedCaption(id, caption string, views int) {
	f.putEntity(id, f.newValues(map[string]schema.Value{"caption": schema.StringValue(schema.TypeText, caption), "views": schema.CounterValue(int64(views))}))
}

func (f *fixture) newFuzzyPlan(text string, match query.TextMatch) *query.Plan {
	match.FuzzyFields = f.collection.FuzzyFields
	return &query.Plan{Profile: *f.collection.FindProfile("top"), Text: []byte(text), TextMatch: match}
}

func newCaptionSchema(isFuzzy bool) api.Schema {
	return api.Schema{
		Fields:       map[string]api.Field{"caption": {Type: "text", Fuzzy: isFuzzy}, "views": {Type: "counter"}},
		RankProfiles: map[string]api.RankProfile{"top": {Weights: map[string]float64{"views": 1}}},
	}
}

// newCaptionFixture loads count entities, of which the one with a number has that many views.
func newCaptionFixture(t *testing.T, isFuzzy bool, count int, getCaption func(number int) string) *fixture {
	f := newFixture(t, newCaptionSchema(isFuzzy), Options{ShardCount: 4})
	f.index.BeginLoad()
	for number := range count {
		f.putViewedCaption(fmt.Sprint("v", number), getCaption(number), number)
	}
	f.index.FinishLoad()
	return f
}

func spellNumber(number int) string {
	return strings.Map(func(digit rune) rune { return digit - '0' + 'k' }, fmt.Sprint(number))
}

func TestPrefixWithThousandsOfCompletionsIsNotTruncated(t *testing.T) {
	f := newCaptionFixture(t, true, 6000, func(number int) string { return []string{"inter", "intro"}[number%2] + spellNumber(number) })
	for _, prefix := range []string{"in", "int", "inte", "interl"} {
		f.checkSearch(f.newFuzzyPlan(prefix, query.TextMatch{Prefix: true}), f.newScope(6000))
	}
}

func TestLargeCollectionIndexesANewFuzzyFieldInTheBackground(t *testing.T) {
	t.Parallel()
	f := newCaptionFixture(t, false, maxReplacedEntities+1, func(number int) string { return "piano " + spellNumber(number) })
	f.replaceIndex(Options{ShardCount: 4, MaxSegmentEntities: 2000}, f.saveIndex(func() {})) // Its one segment is now too large for a compaction.
	f.setSchema(newCaptionSchema(true))
	plan := f.newFuzzyPlan("paino lmn", query.TextMatch{Prefix: true, Typos: true})
	f.waitUntil("the field is indexed", func() bool {
		f.checkSearch(&query.Plan{Profile: plan.Profile, Text: []byte("piano lmn")}, f.newScope(5))
		isIndexed := slices.Contains(f.index.ListIndexedDefinitions(), schema.NewFuzzyDefinitionID(f.collection.FuzzyFields))
		hits, err := f.compareSearch(plan, f.newScope(5))
		if isRefused := errors.Is(err, query.ErrProfileNotReady) && !isIndexed; !isRefused && (err != nil || len(hits) != 5) {
			t.Fatalf("with isIndexed = %t, the search returned %d hits and %v", isIndexed, len(hits), err)
		}
		return isIndexed
	})
}

// Without the bounds of the quality, each of these would read all 20,000 texts.
func TestHighWeightReadsFewTexts(t *testing.T) {
	f := newCaptionFixture(t, true, 20_000, func(number int) string {
		return "funny cats " + strings.Repeat("and more ", number*7%23) + []string{"", "dogs"}[number%2]
	})
	for text, match := range map[string]query.TextMatch{"funny cats": {}, "funny ca": {Prefix: true}, "fnuny": {Typos: true}, "cats dogs piano": {MinWords: 1}} {
		match.Weight = 1000
		plan, hits := f.newFuzzyPlan(text, match), new(query.Hits)
		f.checkSearch(plan, f.newScope(10))
		if err := f.index.Search(plan, f.newScope(10), hits); err != nil || hits.Candidates > 2000 {
			t.Errorf("the search for %q had %d candidates and the error %v, expected at most 2000 and none", text, hits.Candidates, err)
		}
	}
}

func TestSavedIndexHasNoWordOfARemovedEntity(t *testing.T) {
	f := newCaptionFixture(t, true, 100, func(number int) string { return "word" + spellNumber(100+number) })
	f.removeEntity("v23")
	file := f.saveIndex(func() {})
	if removedCount, keptCount := bytes.Count(file, []byte("wordlmn")), bytes.Count(file, []byte("wordlmo")); removedCount != 0 || keptCount != 2 {
		t.Errorf("the file has the removed word %d times and another %d times, expected 0 and 2", removedCount, keptCount)
	}
}

// A search skips the descriptions that cannot change a match. Some here are long but have few letters, and so are closer than any caption.
func TestFuzzyCaptionsBesideLongDescriptionsEqualBruteForce(t *testing.T) {
	t.Parallel()
	definition := newCaptionSchema(true)
	definition.Fields["description"] = api.Field{Type: "text"}
	f, random := newFixture(t, definition, Options{ShardCount: 4}), rand.New(rand.NewPCG(1, 2))
	drawText := func(filler string) schema.Value {
		words := []string{filler}
		for range random.IntN(3) {
			words = append(words, pick(random, "star", "stars", "tsar", "war", "wars", "黒猫が", "猫が 黒猫"))
		}
		return schema.StringValue(schema.TypeText, strings.Join(words, " "))
	}
	f.index.BeginLoad()
	for number := range 600 {
		description := drawText(strings.Repeat(pick(random, "  ", "and more "), 70))
		f.putEntity(fmt.Sprint("v", number), f.newValues(map[string]schema.Value{"caption": drawText("the"), "description": description, "views": schema.CounterValue(int64(number))}))
	}
	f.index.FinishLoad()
	for _, text := range []string{"star", "sta", "star wa", "war stras", "黒猫が star"} {
		for _, match := range []query.TextMatch{{Prefix: true}, {Typos: true, MinWords: 1}, {Prefix: true, Typos: true, Weight: 100}, {Prefix: true, MinWords: 1, Weight: 2}} {
			f.checkSearch(f.newFuzzyPlan(text, match), f.newScope(600))
		}
	}
}

func TestDrawWithARareTypoReadsFewRows(t *testing.T) {
	t.Parallel()
	const entityCount, matchCount = 20_000, 10
	f := newCaptionFixture(t, true, entityCount, func(number int) string {
		if number%(entityCount/matchCount) == 0 {
			return "funny piano"
		}
		return "funny cats"
	})
	for text, expectedCount := range map[string]int{"paino": matchCount, "fnuny pi": matchCount, "guitar": 0} {
		plan, hits := f.newFuzzyPlan(text, query.TextMatch{Prefix: true, Typos: true, Weight: 20}), new(query.Hits)
		plan.Draw = query.Draw{Count: 2 * matchCount, MaxPriority: 1, ReplacesSearch: true}
		if err := f.index.Search(plan, f.newScope(0), hits); err != nil || hits.Count != expectedCount || hits.Candidates > entityCount/100 {
			t.Errorf("the draw for %q has %d hits of %d candidates and the error %v, expected %d hits of at most %d", text, hits.Count, hits.Candidates, err, expectedCount, entityCount/100)
		}
	}
}

// Each word here is a union of dozens of sparse lists, and few entities have three, so a search reads many windows.
func TestRareCombinationsOfTyposEqualBruteForce(t *testing.T) {
	t.Parallel()
	const entityCount = 30_000
	random := rand.New(rand.NewPCG(3, 4))
	drawWords := func(count int) (words []string) {
		for range count {
			words = append(words, "w"+spellNumber(100+int(900*math.Pow(random.Float64(), 2))))
		}
		return words
	}
	f := newCaptionFixture(t, true, entityCount, func(number int) string {
		return strings.Join(append(drawWords(1+number%3), pick(random, "the", "and", spellNumber(number%30)), spellNumber(30+number%70)), " ")
	})
	hitCount := 0
	for range 60 {
		words := append(drawWords(1+random.IntN(4)), pick(random, "the", "lk", "pk", "lk pk", "", ""))
		random.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
		match := query.TextMatch{Prefix: random.IntN(2) == 0, Typos: true, MinWords: pick(random, 0, 0, 2, 3), Weight: pick[float64](random, 0, 2, 20, 1000)}
		hits, err := f.compareSearch(f.newFuzzyPlan(strings.Join(words, " "), match), f.newScope(pick(random, 3, 50)))
		if hitCount += len(hits); err != nil {
			t.Fatalf("the search for %q with %+v failed: %v", words, match, err)
		}
	}
	if hitCount < 200 {
		t.Errorf("the searches had %d hits, expected at least 200", hitCount)
	}
}
