package workload

import (
	"math"
	"slices"
	"testing"
	"time"
)

func newSizedWorkload(t *testing.T, config Config) (*Workload, *Random) {
	config.Seed, config.Epoch = 1, time.Unix(1_800_000_000, 0)
	w, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return w, new(w.NewRandom(0))
}

func TestRealVocabularyGrowsWithTheData(t *testing.T) {
	w, _ := newSizedWorkload(t, Config{ItemCount: 400_000, HasRealText: true})
	spellings, counts := map[string]uint32{}, []float64{}
	for index := range uint32(w.ItemCount) {
		caption := w.Caption(index, Original)
		for position, word := range caption.Values() {
			text := string(AppendCaption(nil, 0, caption.Values()[position:][:1]))
			if other, found := spellings[text]; found && other != word {
				t.Fatalf("words %d and %d are both spelled %q", other, word, text)
			}
			spellings[text] = word
		}
		if int(index+1) == w.ItemCount/4 || int(index+1) == w.ItemCount {
			counts = append(counts, float64(len(spellings)))
		}
	}
	requireNear(t, "the exponent of the vocabulary's growth", math.Log(counts[1]/counts[0])/math.Log(4), 0.67, 0.15)
}

func TestRealSearchesRepeat(t *testing.T) {
	const drawCount = 50_000
	var distinctCounts []int
	for _, hasRealText := range []bool{false, true} {
		w, random := newSizedWorkload(t, Config{ItemCount: 1_000_000, HasRealText: hasRealText})
		bodies := map[string]bool{}
		for range drawCount {
			if query := w.DrawSearchQuery(random); len(query.Words.Values()) == 3 {
				bodies[string(w.AppendQueryJSON(nil, &query))] = true
			}
		}
		distinctCounts = append(distinctCounts, len(bodies))
	}
	if distinctCounts[0] < drawCount*3/10 || distinctCounts[1] > drawCount*2/10 {
		t.Errorf("the distinct searches of 3 words are %v of about %d, expected nearly all without real text, and about half with it", distinctCounts, drawCount/3)
	}
}

func TestTwoThirdsOfSearchesAreUnproven(t *testing.T) {
	w, random := newSizedWorkload(t, Config{ItemCount: MaxItemCount})
	requireNear(t, "the unproven searches of 3,000", float64(len(w.ListUnprovenSearches(random, 3000))), 2000, 0.1)
}

func TestLargestDataSetFitsItsTypes(t *testing.T) {
	w, random := newSizedWorkload(t, Config{ItemCount: MaxItemCount})
	const incrementHeadroom = 250_000_000
	if views := w.InitialCounters(w.getItemAtRank(0))[OpView]; views != 2*MaxItemCount || views+incrementHeadroom > math.MaxUint32 {
		t.Errorf("the most popular item has %d views, expected %d", views, 2*MaxItemCount)
	}
	times := []int64{w.CreatedAtMs(0), w.CreatedAtMs(w.FirstUpload() - 1), w.CreatedAtMs(MaxItemCount - 1), w.CreatedAtMs(w.FirstUpload() + 10)}
	if !slices.IsSorted(times) || times[0] != w.epochMs-dayCount*dayMs || w.ViewerCount != 40_000_000 {
		t.Errorf("creation times are %v with epoch %d, and the viewer count is %d", times, w.epochMs, w.ViewerCount)
	}
	for range 1000 {
		if item := w.DrawPopularItem(random, w.Epoch); item >= MaxItemCount {
			t.Fatalf("popular item %d does not exist", item)
		}
	}
}

func TestTopItemsEqualAFullScan(t *testing.T) {
	w, _ := newSizedWorkload(t, Config{ItemCount: 4_000_000})
	const language = LanguageCount - 1
	topItems, expectedCount := w.getTopItems()[language], 0
	for index := range uint32(w.ItemCount) {
		if item := w.Item(index); item.Language == language && ComputeBaseScore(w.InitialCounters(index), item.CreatedAtMs) >= topItems[len(topItems)-1].score {
			expectedCount++
		}
	}
	if len(topItems) != topItemCount || expectedCount != topItemCount {
		t.Errorf("%d items are listed and %d score at least as high as the last, expected %d of each", len(topItems), expectedCount, topItemCount)
	}
}
