package toptier

import (
	"flag"
	"fmt"
	"regexp"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

const (
	defaultSeedCount = 40
	// minProvenShare is the share of all answers that the top tier must prove although the copy lacks matching entities.
	minProvenShare = 0.15
)

var (
	firstSeed       = flag.Uint64("seed", 1, "first seed of TestSeeds")
	seedCount       = flag.Uint64("seeds", defaultSeedCount, "number of seeds of TestSeeds")
	maxFailures     = flag.Int("max-failures", 5, "number of failed seeds after which TestSeeds stops")
	countedFailures = flag.String("counted-failures", "", "regular expression for the failures that count toward -max-failures")
)

func TestSeeds(t *testing.T) {
	var mutex sync.Mutex
	counts, failureCount := map[string]int{}, 0
	seeds, ctx := errgroup.WithContext(t.Context())
	seeds.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount && ctx.Err() == nil; seed++ {
		seeds.Go(func() error {
			result, err := Run(seed)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				t.Error(err)
				if regexp.MustCompile(*countedFailures).MatchString(err.Error()) {
					failureCount++
				}
			}
			for kind, count := range result.Counts {
				counts[kind] += count
			}
			if failureCount < *maxFailures {
				return nil
			}
			return fmt.Errorf("stopped after %d failed seeds", failureCount)
		})
	}
	if err := seeds.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d seeds from %d: %v", *seedCount, *firstSeed, counts)
	if *seedCount >= defaultSeedCount {
		checkCoverage(t, counts)
	}
	// Some other seeds refuse such queries within maxRefusalTime.
	if count := counts["refused query after a pause"]; count > 0 && *firstSeed == 1 && *seedCount <= defaultSeedCount {
		t.Errorf("%d queries were refused although they arrived after a pause had ended, expected none", count)
	}
}

func TestSeedsWithWeightedSources(t *testing.T) {
	runSeedRange(t, firstWeightedSeed, "proven weighted answer", "weighted answer with missing shards", "stale weighted answer")
}

func TestSeedsWithSimilarities(t *testing.T) {
	runSeedRange(t, firstVectorSeed, "proven answer with a similarity", "answer to a viewer's vector with missing shards")
}

func TestSeedsWithTextMatches(t *testing.T) {
	runSeedRange(t, firstTextMatchSeed, "proven answer with a text match")
}

func TestSeedsWithViewerCopies(t *testing.T) {
	runSeedRange(t, firstViewerCopySeed, "proven answer after a copy lookup", "complete scatter after a copy lookup", "missing viewer after a copy lookup")
}

// The viewer's shard never arrives, and the top tier does not prove the fallback.
func TestFallbackAfterACopyLookupHasTimeForCalls(t *testing.T) {
	t.Parallel()
	if _, err := Run(firstViewerCopySeed + 38); err != nil {
		t.Error(err)
	}
}

// runSeedRange runs a fifth of the usual number of seeds, from rangeStart on, and expects each of eventKinds in one of them.
func runSeedRange(t *testing.T, rangeStart uint64, eventKinds ...string) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range *seedCount / 5 {
		result, err := Run(rangeStart + *firstSeed + seed)
		if err != nil {
			t.Fatal(err)
		}
		for kind, count := range result.Counts {
			counts[kind] += count
		}
	}
	for _, kind := range eventKinds {
		if counts[kind] == 0 {
			t.Errorf("no seed had the event %q", kind)
		}
	}
}

func TestSeedsWithBatches(t *testing.T) {
	t.Parallel()
	var firstWaitCount, laterWaitCount int
	for seed := range uint64(4) {
		result, err := Run(firstBatchedSeed + seed)
		if err != nil {
			t.Error(err)
		}
		firstWaitCount, laterWaitCount = firstWaitCount+result.Counts["wait for a batch"], laterWaitCount+result.Counts["wait for a batch after a lookup"]
	}
	if firstWaitCount < 1000 || laterWaitCount < 100 {
		t.Errorf("%d waits for a batch, %d of them after a lookup; expected 1,000 and 100", firstWaitCount, laterWaitCount)
	}
}

func TestSeedsWithAStoppedNodeRefuseNoQuery(t *testing.T) {
	for _, seed := range []uint64{370, 463, 718} {
		if _, err := Run(seed); err != nil {
			t.Error(err)
		}
	}
}

func checkCoverage(t *testing.T, counts map[string]int) {
	if share := float64(counts["proven answer with a tail"]) / float64(counts["answer"]); share < minProvenShare {
		t.Errorf("the top tier proved %.3f of the answers with a tail, expected at least %v", share, minProvenShare)
	}
	for _, kind := range []string{
		"proven answer with a viewer", "proven answer with text", "proven stale answer", "proven answer with a remote source", "answer without one node",
		"call with a minimum score", "refetch call", "hedge call", "held reply", "rule load", "eviction", "update with specific rules", "catalog behind",
		"burst", "large burst", "oversized entity", "lost message", "restart", "shard replacement", "paused router",
		"proven answer with caps and summed boosts", "answer with caps and missing shards", "refetch call with caps", "call with minimum scores of groups",
	} {
		if counts[kind] == 0 {
			t.Errorf("no seed had the event %q", kind)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	var previous Result
	for seed := range uint64(3) {
		first, _ := Run(seed)
		second, _ := Run(seed)
		if first.Fingerprint != second.Fingerprint || first.Fingerprint == previous.Fingerprint {
			t.Errorf("seed %d: fingerprints %x and %x, expected equal ones other than %x", seed, first.Fingerprint, second.Fingerprint, previous.Fingerprint)
		}
		previous = first
	}
}
