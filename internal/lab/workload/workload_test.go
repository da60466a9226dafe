package workload

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"

	"github.com/feeddb/feeddb/api"
)

func newTestWorkload(t *testing.T, seed uint64) (*Workload, *Random) {
	w, err := New(Config{Seed: seed, ItemCount: 200_000, Epoch: time.Unix(1_800_000_000, 0)})
	if err != nil {
		t.Fatal(err)
	}
	return w, new(w.NewRandom(0))
}

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > expected*tolerance {
		t.Errorf("%s is %v, expected %v within %v%%", name, actual, expected, 100*tolerance)
	}
}

func TestZipfFrequencies(t *testing.T) {
	const rankCount, drawCount = 1000, 1_000_000
	_, random := newTestWorkload(t, 1)
	distribution, counts, harmonic := newZipf(rankCount), make([]float64, rankCount), 0.0
	for range drawCount {
		counts[distribution.drawRank(random)]++
	}
	for rank := range rankCount {
		harmonic += 1 / float64(rank+1)
	}
	for _, rank := range []int{0, 1, 9, 49} {
		requireNear(t, "the frequency of a rank", counts[rank], drawCount/harmonic/float64(rank+1), 0.05)
	}
}

func TestTrafficMix(t *testing.T) {
	const drawCount = 200_000
	w, random := newTestWorkload(t, 2)
	var ops [OpCreateViewer]float64
	feedCount := 0.0
	for range drawCount {
		ops[w.DrawOp(random, w.Epoch).Kind] += 100.0 / drawCount
		if w.DrawQuery(random, Partition{}).Kind == QueryFeed {
			feedCount++
		}
	}
	requireNear(t, "the percentage of views", ops[OpView], 77, 0.01)
	requireNear(t, "the percentage of likes", ops[OpLike], 8, 0.03)
	requireNear(t, "the percentage of hide counts", ops[OpHideCount], 1, 0.1)
	requireNear(t, "the percentage of viewer ops", ops[OpAddSeen]+ops[OpAddHidden]+ops[OpFollow]+ops[OpUnfollow], 13, 0.03)
	requireNear(t, "the percentage of item ops", ops[OpUpload]+ops[OpEdit]+ops[OpDelete], 1, 0.1)
	requireNear(t, "the share of feeds", feedCount/drawCount, 0.8, 0.01)
}

func TestMostPopularItemChangesEveryPeriod(t *testing.T) {
	w, random := newTestWorkload(t, 3)
	findMostPopular := func(offset time.Duration) (best uint32) {
		counts := map[uint32]int{}
		for range 10_000 {
			item := w.DrawPopularItem(random, w.Epoch.Add(offset))
			counts[item]++
			if counts[item] > counts[best] {
				best = item
			}
		}
		return best
	}
	if first, same, next := findMostPopular(0), findMostPopular(9*time.Second), findMostPopular(10*time.Second); first != same || first == next {
		t.Errorf("the most popular items at 0, 9 and 10 s are %d, %d and %d", first, same, next)
	}
}

func TestViewerLists(t *testing.T) {
	w, _ := newTestWorkload(t, 4)
	var follows, hidden, seen []int
	for viewer := range uint32(1000) {
		lists := w.GenerateViewerLists(viewer)
		follows, hidden, seen = append(follows, len(lists.Follows)), append(hidden, len(lists.Hidden)), append(seen, len(lists.Seen))
	}
	for median, lengths := range map[float64][]int{100: follows, 20: hidden, 200: seen} {
		slices.Sort(lengths)
		requireNear(t, "a median length", float64(lengths[500]), median, 0.12)
	}
	lists, interests := w.GenerateViewerLists(0), w.Interests(0)
	ranking := topSelector{limit: len(lists.Seen) / 2}
	for index := range uint32(w.ItemCount) {
		if item, topics := w.Item(index), w.Topics(index, Original); item.Language == interests.Language {
			boost := interests.FindBoost(topics.Values())
			if slices.Contains(lists.Follows, item.Creator) {
				boost = FollowBoost
			}
			ranking.addItem(rankedItem{index: index, score: ComputeBaseScore(w.InitialCounters(index), item.CreatedAtMs) + boost})
		}
	}
	for position, item := range ranking.sortAndTruncate() {
		if lists.Seen[position] != item.index {
			t.Fatalf("seen[%d] is %d, expected the viewer's result %d", position, lists.Seen[position], item.index)
		}
	}
}

func TestWordsAreDistinctInEveryScript(t *testing.T) {
	for _, language := range []uint8{0, Chinese, Japanese, Thai} {
		words := map[string]bool{}
		for word := range uint32(WordCount) {
			words[string(AppendCaption(nil, language, []uint32{word}))] = true
		}
		if len(words) != WordCount {
			t.Errorf("language %s has %d distinct words, expected %d", LanguageName(language), len(words), WordCount)
		}
	}
}

func decodeStrictly(t *testing.T, body []byte, target any) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		t.Fatalf("decode %s: %v", body, err)
	}
}

// The fingerprint pins the standard workload, so that the figures of two commits are comparable.
func TestRequestsAreValidAndStable(t *testing.T) {
	const expectedFingerprint = 0x522bd9c47d29b9d
	w, random := newTestWorkload(t, 5)
	fingerprint := xxh3.New()
	for viewer := range uint32(50) {
		ops := []Op{w.NewCreateViewerOp(viewer), {Kind: OpUpload, Entity: viewer * 1000}}
		for range MaxBatchSize {
			ops = append(ops, w.DrawOp(random, w.Epoch))
		}
		writeBody, queryBody := w.AppendWriteJSON(nil, ops, Immediate, []byte("00ff")), w.AppendQueryJSON(nil, new(w.DrawQuery(random, Partition{})))
		var write api.WriteRequest
		decodeStrictly(t, writeBody, &write)
		decodeStrictly(t, queryBody, new(api.QueryRequest))
		for _, op := range write.Ops {
			if id, err := uuid.Parse(op.OpID); op.Increment != nil && (err != nil || id.Version() != 7 || id.Variant() != uuid.RFC4122) {
				t.Fatalf("op_id %q is not a UUIDv7", op.OpID)
			}
		}
		fingerprint.Write(append(writeBody, queryBody...))
	}
	if fingerprint.Sum64() != expectedFingerprint {
		t.Errorf("fingerprint is %#x, expected %#x", fingerprint.Sum64(), uint64(expectedFingerprint))
	}
}
