package index

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

var (
	vectorCount = flag.Int("vectors", 1_000_000, "items of BenchmarkSimilarity")
	vectorModel = flag.String("vector-model", "clustered", "clustered, unclustered, or the prefix of the files PREFIX.items and PREFIX.targets of BenchmarkSimilarity")
	vectorsCopy = flag.String("save-vectors", "", "prefix of the files to which BenchmarkSimilarity writes its vectors")
)

// vectorSet is the input of a test of recall. In a file, each vector is little-endian float32: its views, and then 128 numbers.
type vectorSet struct {
	items, targets [][]float32
	views          []int64
}

const setDimensions = 128

// drawDirection returns a normal vector whose variance falls as a power of the dimension, after a Hadamard rotation, as that of embeddings does.
func drawDirection(random *rand.Rand) []float32 {
	direction := make([]float32, setDimensions)
	for index := range direction {
		direction[index] = float32(random.NormFloat64()) * directionSpectrum[index]
	}
	for width := 1; width < setDimensions; width *= 2 {
		for index := range direction {
			if other := index | width; other != index {
				direction[index], direction[other] = direction[index]+direction[other], direction[index]-direction[other]
			}
		}
	}
	return direction
}

var directionSpectrum = func() (spectrum [setDimensions]float32) {
	for index := range spectrum {
		spectrum[index] = float32(math.Pow(float64(index+1), -0.35))
	}
	return spectrum
}()

// drawVectorSet gives each item one of 1,000 topics by Zipf's law, one of its 64 subtopics and noise, in equal parts.
// A target mixes three of those. With isClustered unset, both are only noise. Views follow Zipf's law too.
func drawVectorSet(itemCount, targetCount int, isClustered bool) (set vectorSet) {
	const topicCount, subtopicCount = 1000, 64
	random, centers := rand.New(rand.NewPCG(7, 7)), map[int][]float32{}
	drawMixture := func(topicDraws int) []float32 {
		mixture := drawDirection(random)
		for ; topicDraws > 0 && isClustered; topicDraws-- {
			topic := int(math.Pow(topicCount+1, random.Float64())) * (subtopicCount + 1)
			for _, key := range []int{topic, topic + 1 + random.IntN(subtopicCount)} {
				if centers[key] == nil {
					centers[key] = drawDirection(random)
				}
				for index := range mixture {
					mixture[index] += centers[key][index]
				}
			}
		}
		return mixture
	}
	for rank := range itemCount {
		set.items, set.views = append(set.items, drawMixture(1)), append(set.views, 1e9/int64(rank+1))
	}
	for range targetCount {
		set.targets = append(set.targets, drawMixture(3))
	}
	return set
}

func readVectors(t testing.TB, path string) (vectors [][]float32, views []int64) {
	encoded, err := os.ReadFile(path)
	assertion.RequireNoError(t, err)
	numbers := make([]float32, len(encoded)/4)
	_, err = binary.Decode(encoded, binary.LittleEndian, numbers)
	assertion.RequireNoError(t, err)
	for row := range slices.Chunk(numbers, 1+setDimensions) {
		vectors, views = append(vectors, row[1:]), append(views, int64(row[0]))
	}
	return vectors, views
}

func writeVectors(t testing.TB, path string, vectors [][]float32, views []int64) {
	var numbers []float32
	for index, next := range vectors {
		numbers = append(append(numbers, float32(views[index])), next...)
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, numbers) // The type has a fixed size.
	assertion.RequireNoError(t, os.WriteFile(path, encoded, 0o600))
}

// recallFixture is an index of a vectorSet. A third of its items has each language, and one in 5,000 has the creator "niche".
type recallFixture struct {
	*fixture
	vectorSet
	adjustPlan func(*query.Plan) // Optional. It follows newPlan.
}

func newRecallFixture(t testing.TB, set vectorSet, options Options) recallFixture {
	options.ShardCount = 16
	f := recallFixture{newFixture(t, api.Schema{
		Fields: map[string]api.Field{
			"embedding": {Type: "vector", Dimensions: setDimensions}, "views": {Type: "counter"}, "unused": {Type: "counter"}, "language": {Type: "keyword"}, "creator": {Type: "keyword"},
		},
		RankProfiles: map[string]api.RankProfile{"top": {Weights: map[string]float64{"views": 1}}, "flat": {Weights: map[string]float64{"unused": 1}}},
	}, options), set, nil}
	f.index.BeginLoad()
	for number, numbers := range set.items {
		f.putItem(number, numbers)
	}
	f.index.FinishLoad()
	return f
}

func (f *recallFixture) putItem(number int, numbers []float32) {
	f.putItemWithLanguage(number, numbers, fmt.Sprint(number%3))
}

func (f *recallFixture) putItemWithLanguage(number int, numbers []float32, language string) {
	named := map[string]schema.Value{
		"embedding": newVectorValue(numbers), "views": schema.CounterValue(f.views[number]), "language": schema.StringValue(schema.TypeKeyword, language),
	}
	if number%5000 == 4998 {
		named["creator"] = schema.StringValue(schema.TypeKeyword, "niche")
	}
	f.index.Put(fmt.Append(nil, "v", number), f.newValues(named))
}

// recallCase is a query for one language.
type recallCase struct {
	profile    string
	weight     float64
	limit      int
	nicheBoost float64
}

func (c recallCase) String() string {
	return fmt.Sprintf("%s/weight=%g/limit=%d/boost=%g", c.profile, c.weight, c.limit, c.nicheBoost)
}

func (f *recallFixture) newPlan(c recallCase, target int) *query.Plan {
	plan := &query.Plan{
		Profile: *f.collection.FindProfile(c.profile), Filters: []query.Condition{f.newInCondition("language", fmt.Sprint(target%3))},
		Similarity: query.Similarity{Field: f.findField("embedding"), Dimensions: setDimensions, Weight: c.weight, Target: newVectorValue(f.targets[target]).Bytes()},
	}
	if c.nicheBoost != 0 {
		plan.Sources = []query.Source{{Condition: f.newInCondition("creator", "niche"), Boost: c.nicheBoost}, {}}
	}
	if f.adjustPlan != nil {
		f.adjustPlan(plan)
	}
	return plan
}

// prepareCase searches until the heads and inverted files of a case exist.
func (f *recallFixture) prepareCase(c recallCase) {
	for round := range 2 * len(f.targets) {
		f.repeatSearch(f.newPlan(c, round%len(f.targets)), f.newScope(c.limit), 1)
		profile := f.index.findProfile(f.collection.FindProfile(c.profile))
		f.waitUntil("the full memtables are segments, and those have their inverted files", func() bool {
			defer f.index.store.Epochs.Exit(f.index.store.Epochs.Enter())
			return len(profile.View().Memtables) == 1 && (len(profile.ListRequestedFields()) == 0 || profile.HasInvertedFiles(f.findField("embedding")))
		})
	}
}

func countCommonHits(actual, expected []query.Hit) (count int) {
	for _, hit := range expected {
		if slices.ContainsFunc(actual, func(found query.Hit) bool { return string(found.JSON) == string(hit.JSON) }) {
			count++
		}
	}
	return count
}

type recallResult struct {
	mean, worstTwentieth, approximateShare, meanCandidates float64
}

// measureRecall compares each target's page with the exact one. It requires that a page without the flag is exact, and that none is short.
func (f *recallFixture) measureRecall(c recallCase) (result recallResult) {
	var recalls []float64
	for target := range f.targets {
		plan, share := f.newPlan(c, target), 1/float64(len(f.targets))
		var encoded query.Hits
		assertion.RequireNoError(f, f.index.Search(plan, f.newScope(c.limit), &encoded))
		actual, _ := encoded.Decode(nil)
		plan.Similarity.IsExact = true
		expected, err := searchIndex(f.index, plan, f.newScope(c.limit))
		assertion.RequireNoError(f, err)
		foundCount := countCommonHits(actual, expected)
		if len(actual) != c.limit || (foundCount < c.limit && !encoded.IsApproximate) {
			f.Fatalf("%v: target %d has %d hits, %d of the exact ones, and IsApproximate %t", c, target, len(actual), foundCount, encoded.IsApproximate)
		}
		recalls = append(recalls, float64(foundCount)/float64(c.limit))
		result.mean, result.meanCandidates = result.mean+share*recalls[target], result.meanCandidates+share*float64(encoded.Candidates)
		if encoded.IsApproximate {
			result.approximateShare += share
		}
	}
	slices.Sort(recalls)
	for _, recall := range recalls[:len(recalls)/20] {
		result.worstTwentieth += recall / float64(len(recalls)/20)
	}
	return result
}

func TestApproximatePagesHaveMostExactHits(t *testing.T) {
	const itemCount = 45_000
	f := newRecallFixture(t, drawVectorSet(itemCount, 40, true), Options{MaxSegmentEntities: 30_000})
	checkCases := func() {
		for _, c := range []recallCase{{"top", 10, 50, 0}, {"top", 10, 20, 15}, {"top", 60, 50, 0}, {"flat", 1, 50, 0}, {"flat", 1, 5, 0}, {"flat", 1, 20, 0.5}} {
			f.prepareCase(c)
			if result := f.measureRecall(c); result.mean < 0.95 || result.approximateShare == 0 || result.meanCandidates > itemCount/4 {
				t.Errorf("%v has %+v, expected a recall of 0.95, and approximate pages from under %d candidates", c, result, itemCount/4)
			}
		}
	}
	checkCases()
	for number := range itemCount {
		f.putItem(number, f.items[itemCount-1-number])
	}
	checkCases()
}

func TestChangedVectorIsFoundAtOnce(t *testing.T) {
	f := newRecallFixture(t, drawVectorSet(20_000, 12, true), Options{})
	for _, c := range []recallCase{{"flat", 1, 10, 0}, {"top", 30, 10, 0}} {
		f.prepareCase(c)
		for target, numbers := range f.targets {
			for _, stored := range [][]float32{numbers, f.items[300+target]} {
				f.putItem(300+target, stored)
				hits, err := searchIndex(f.index, f.newPlan(c, target), f.newScope(c.limit))
				if isFirst := err == nil && string(hits[0].ID) == fmt.Sprint("v", 300+target); isFirst != slices.Equal(stored, numbers) {
					t.Fatalf("%v: whether v%d is the first hit is %t with error %v, expected that only while it has the target's vector", c, 300+target, isFirst, err)
				}
			}
		}
	}
}

// The items of the highest ranks give no sign that the last ones are near the target.
func TestUnpopularNeighboursAreFound(t *testing.T) {
	const itemCount, neighbourCount = 30_000, 120
	set := drawVectorSet(itemCount, 20, false)
	for target, numbers := range set.targets {
		for _, item := range set.items[itemCount-(target+1)*neighbourCount:][:neighbourCount] {
			for index := range item {
				item[index] += 3 * numbers[index]
			}
		}
	}
	f, c := newRecallFixture(t, set, Options{}), recallCase{"top", 10, 50, 0}
	f.prepareCase(c)
	if result := f.measureRecall(c); result.mean < 0.95 || result.approximateShare == 0 {
		t.Errorf("the result is %+v, expected approximate pages with a recall of 0.95", result)
	}
	f.putItem(itemCount/2+1, f.targets[1])
	for range 100 { // The head comes to cover the write.
		hits, err := searchIndex(f.index, f.newPlan(c, 1), f.newScope(c.limit))
		if !slices.ContainsFunc(hits, func(hit query.Hit) bool { return string(hit.ID) == fmt.Sprint("v", itemCount/2+1) }) {
			t.Fatalf("the hits lack an item that has just got the target's vector; error %v", err)
		}
	}
}

func (f *recallFixture) checkRecall(c recallCase) {
	f.Helper()
	f.prepareCase(c)
	if result := f.measureRecall(c); result.mean < 0.95 {
		f.Errorf("%v has %+v, expected a recall of 0.95", c, result)
	}
}

// Each language is a cluster. The lists nearest to the targets hold only items that match no source.
func TestRecallOfASourceThatIsFarFromTheTarget(t *testing.T) {
	t.Parallel()
	set := drawVectorSet(45_000, 23, false)
	centers := set.targets[:3]
	set.targets = set.targets[3:]
	for number, numbers := range slices.Concat(set.items, set.targets) {
		center := centers[0]
		if number < len(set.items) {
			center = centers[number%3]
		}
		for index := range numbers {
			numbers[index] += center[index]
		}
	}
	f := newRecallFixture(t, set, Options{})
	f.adjustPlan = func(plan *query.Plan) {
		plan.Filters, plan.Sources = nil, []query.Source{{Condition: f.newInCondition("language", "1")}}
	}
	f.checkRecall(recallCase{"top", 1000, 20, 0})
}

func TestRecallOfAFilterThatRejectsTheFirstRanks(t *testing.T) {
	t.Parallel()
	set, random := drawVectorSet(120_000, 40, false), rand.New(rand.NewPCG(1, 1))
	for number := range set.views {
		set.views[number] = int64(math.Exp(2 + 2.2*random.NormFloat64()))
	}
	for _, numbers := range slices.Concat(set.items, set.targets) { // No list is much nearer than the others, so a probe adds little.
		for index := range numbers {
			numbers[index] = float32(random.NormFloat64())
		}
	}
	f := newRecallFixture(t, set, Options{})
	f.adjustPlan = func(plan *query.Plan) {
		plan.Filters = []query.Condition{{Operator: query.OperatorRange, Field: f.findField("views"), Maximum: query.IntegerKey(2)}}
	}
	f.checkRecall(recallCase{"top", 11, 20, 0})
}

// The lists of the small segments have the highest base scores, and few of their entries pass the filter.
func TestRecallOfUnpopularItemsBesideSegmentsOfPopularOnes(t *testing.T) {
	t.Parallel()
	const itemCount, centerCount = 200_000, 200
	set, random := drawVectorSet(itemCount, 40+centerCount, false), rand.New(rand.NewPCG(1, 1))
	centers := set.targets[:centerCount]
	set.targets = set.targets[centerCount:]
	for _, numbers := range centers {
		for index := range numbers {
			numbers[index] = float32(random.NormFloat64())
		}
	}
	for _, numbers := range slices.Concat(set.items, set.targets) {
		for index, component := range centers[random.IntN(centerCount)] {
			numbers[index] = component + 0.6*float32(random.NormFloat64())
		}
	}
	for number := range set.views {
		set.views[number] = int64(math.Pow(random.Float64(), -1.6))
	}
	f := newRecallFixture(t, set, Options{})
	for number := 0; number < itemCount; number += 2 {
		if set.views[number] > 12 {
			f.putItemWithLanguage(number, set.items[number], "changed")
		}
	}
	for _, maxViews := range []int64{86, 200} {
		f.adjustPlan = func(plan *query.Plan) {
			plan.Filters = []query.Condition{{Operator: query.OperatorRange, Field: f.findField("views"), Maximum: query.IntegerKey(maxViews)}}
		}
		f.checkRecall(recallCase{"top", 2, 20, 0})
	}
}

func TestRecallOfASingleHit(t *testing.T) {
	t.Parallel()
	f := newRecallFixture(t, drawVectorSet(45_000, 200, false), Options{})
	f.checkRecall(recallCase{"top", 60, 1, 0})
	f.checkRecall(recallCase{"flat", 1, 1, 0})
}

// BenchmarkSimilarity reports the time and the recall of searches with one core. A case with writes replaces one vector for each search, within that time.
func BenchmarkSimilarity(b *testing.B) {
	var set vectorSet
	if *vectorModel == "clustered" || *vectorModel == "unclustered" {
		set = drawVectorSet(*vectorCount, 300, *vectorModel == "clustered")
	} else {
		set.items, set.views = readVectors(b, *vectorModel+".items")
		set.targets, _ = readVectors(b, *vectorModel+".targets")
	}
	if *vectorsCopy != "" {
		writeVectors(b, *vectorsCopy+".items", set.items, set.views)
		writeVectors(b, *vectorsCopy+".targets", set.targets, make([]int64, len(set.targets)))
	}
	f := newRecallFixture(b, set, Options{})
	for _, c := range []recallCase{
		{"flat", 1, 50, 0}, {"flat", 1, 10, 0}, {"flat", 1, 50, 0.2}, {"top", 4, 50, 0}, {"top", 10, 50, 0}, {"top", 10, 200, 4},
		{"top", 20, 50, 0}, {"top", 40, 50, 0}, {"top", 100, 50, 0},
	} {
		b.Run(c.String(), func(b *testing.B) { f.benchmarkCase(b, c, false) })
	}
	b.Run("writes", func(b *testing.B) { f.benchmarkCase(b, recallCase{"flat", 1, 50, 0}, true) })
}

func (f *recallFixture) benchmarkCase(b *testing.B, c recallCase, hasWrites bool) {
	start := time.Now()
	f.prepareCase(c)
	preparation, random := time.Since(start), rand.New(rand.NewPCG(1, 1))
	var plans []*query.Plan
	for target := range f.targets {
		plans = append(plans, f.newPlan(c, target))
	}
	var hits query.Hits
	for round, scope := 0, f.newScope(c.limit); b.Loop(); round++ {
		if hasWrites {
			f.putItem(random.IntN(len(f.items)), f.items[random.IntN(len(f.items))])
		}
		hits.Reset()
		assertion.RequireNoError(b, f.index.Search(plans[round%len(plans)], scope, &hits))
	}
	result := f.measureRecall(c)
	b.ReportMetric(result.mean, "recall")
	b.ReportMetric(result.worstTwentieth, "worst-5%")
	b.ReportMetric(result.approximateShare, "approximate")
	b.ReportMetric(result.meanCandidates, "rows")
	b.ReportMetric(preparation.Seconds(), "prepare-s")
}

// The lists of a small segment have far centroids, and so never have the best prospects.
func TestNewVectorIsFoundInASmallSegment(t *testing.T) {
	const itemCount, newCount = 100_000, 6000
	set := drawVectorSet(itemCount+newCount, 30, true)
	added := set.items[itemCount:]
	set.items = set.items[:itemCount]
	f, cases := newRecallFixture(t, set, Options{}), []recallCase{{"flat", 1, 50, 0}, {"top", 30, 50, 0}}
	for index, numbers := range added {
		f.putItem(itemCount-1-index, numbers)
	}
	for target := range f.targets {
		f.targets[target] = added[3*target+(itemCount-1+2*target)%3]
	}
	for _, c := range cases {
		f.prepareCase(c)
		missedCount := 0
		for target := range f.targets {
			hits, err := searchIndex(f.index, f.newPlan(c, target), f.newScope(c.limit))
			assertion.RequireNoError(t, err)
			id := fmt.Sprint("v", itemCount-1-3*target-(itemCount-1+2*target)%3)
			if !slices.ContainsFunc(hits, func(hit query.Hit) bool { return string(hit.ID) == id }) {
				missedCount++
			}
		}
		if missedCount > 1 {
			t.Errorf("%v: %d of %d pages lack the item that has the target's vector", c, missedCount, len(f.targets))
		}
	}
}

// The files are divided by the languages 0, 1 and 2, and the rare ones share a partition.
func TestRecallOfEachPartition(t *testing.T) {
	t.Parallel()
	const itemCount = 60_000
	set := drawVectorSet(itemCount, 30, true)
	f, c := newRecallFixture(t, set, Options{}), recallCase{"flat", 1, 20, 0}
	f.prepareCase(c)
	for number, numbers := range set.items {
		f.putItemWithLanguage(number, numbers, []string{"0", "1", "2", fmt.Sprint("rare", number/4%5)}[number%4])
	}
	f.prepareCase(c)
	for _, languages := range [][]string{{"1"}, {"0", "2"}, {"rare0", "rare1", "rare2", "2"}, {"rare0", "rare1", "rare2", "rare3"}, nil} {
		f.adjustPlan = func(plan *query.Plan) {
			if plan.Filters = nil; languages != nil {
				plan.Filters = []query.Condition{f.newInCondition("language", languages...)}
			}
		}
		f.checkRecall(c)
	}
}
