package simulation

import (
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "first seed of TestSeeds")
	seedCount       = flag.Uint64("seeds", 300, "number of seeds of TestSeeds")
	maxFailures     = flag.Int("max-failures", 20, "number of failed seeds after which a test stops")
	countedFailures = flag.String("counted-failures", "", "regular expression for the failures that count toward -max-failures")
	isTraced        = flag.Bool("events", false, "print the events of each run")
	printsDigests   = flag.Bool("digests", false, "print the fingerprint and the event counts of each run, which a refactoring must not change")
)

// runSeeds simulates seeds on all processors and returns the summed counts.
func runSeeds(t *testing.T, seeds []uint64) map[string]int {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var trace io.Writer
	if *isTraced {
		trace = os.Stdout
	}
	var mutex sync.Mutex
	counts, failureCount := map[string]int{}, 0
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < len(seeds) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			result, err := Run(seeds[index], trace)
			mutex.Lock()
			defer mutex.Unlock()
			if *printsDigests {
				fmt.Printf("seed %d: %016x %v\n", seeds[index], result.Fingerprint, result.Counts)
			}
			for kind, count := range result.Counts {
				counts[kind] += count
			}
			if err != nil {
				t.Error(err)
				if regexp.MustCompile(*countedFailures).MatchString(err.Error()) {
					failureCount++
				}
			}
			if failureCount >= *maxFailures {
				return fmt.Errorf("stopped after %d failed seeds", failureCount)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	return counts
}

// runSeedRange runs the seeds that the flags select, plus base. Unless they are few, each of expectedEvents must occur.
func runSeedRange(t *testing.T, base uint64, expectedEvents []string) {
	var seeds []uint64
	for offset := range *seedCount {
		seeds = append(seeds, base+*firstSeed+offset)
	}
	counts := runSeeds(t, seeds)
	t.Logf("%d seeds from %d: %v", len(seeds), base+*firstSeed, counts)
	for _, kind := range expectedEvents {
		if len(seeds) >= 300 && counts[kind] == 0 {
			t.Errorf("no seed had the event %q", kind)
		}
	}
}

func TestRoutedSeeds(t *testing.T) {
	runSeedRange(t, firstRoutedSeed, []string{
		"immediate write", "eventual write", "shared frame", "failover", "fence", "stale fence", "early apply", "hedged write", "shortage", "router pause", "duplicate acknowledged", "outcome_unknown", "op_id_expired", "timeout", "split",
	})
}

func TestViewerCopySeeds(t *testing.T) {
	runSeedRange(t, firstViewerCopySeed, []string{
		"copy confirmed", "copy fence", "copy lookup", "copy snapshot", "copy follows another region", "old disk", "empty disk", "drain", "pack applied",
	})
}

func TestRouterCutSeeds(t *testing.T) {
	runSeedRange(t, firstRouterCutSeed, []string{"router cut", "forwarded fence", "copy fence", "fence", "drain"})
}

func TestCounterSetSeeds(t *testing.T) {
	runSeedRange(t, firstCounterSetSeed, []string{"counter set", "duplicate acknowledged", "backlog fetch", "snapshot installed", "pack applied", "reclaim", "handoff"})
}

func TestWeightsSeeds(t *testing.T) {
	runSeedRange(t, firstWeightsSeed, []string{"folded weights checked", "cleared weights checked", "duplicate acknowledged", "split", "snapshot installed", "pack applied", "handoff"})
}

func TestSeeds(t *testing.T) {
	runSeedRange(t, 0, []string{
		"acknowledged", "duplicate acknowledged", "outcome_unknown", "op_id_expired", "log replica fetch", "backlog fetch",
		"snapshot installed", "shard dropped", "truncation", "reclaim", "entity cleared", "torn write", "torn block", "storage failure", "power loss",
		"old disk", "empty disk", "corrupt disk", "split", "add", "drain", "replace", "replace refused", "forfeited", "degraded read", "handoff", "idle tick", "pack applied", "packs applied together", "part of a pack applied",
	})
}

func TestRegressionSeeds(t *testing.T) {
	content, err := os.ReadFile("testdata/regression_seeds.txt")
	if err != nil {
		t.Fatal(err)
	}
	var seeds []uint64
	for line := range strings.Lines(string(content)) {
		numbers, _, _ := strings.Cut(line, "#")
		for number := range strings.FieldsSeq(numbers) {
			var seed uint64
			if _, err := fmt.Sscan(number, &seed); err != nil {
				t.Fatalf("seed %q: %v", number, err)
			}
			seeds = append(seeds, seed)
		}
	}
	runSeeds(t, seeds)
}

func TestSeedReplaysExactly(t *testing.T) {
	fingerprints := map[uint64]bool{}
	for seed := range uint64(28) {
		if seed >= 24 {
			seed += firstViewerCopySeed
		} else if seed >= 20 {
			seed += firstRoutedSeed
		}
		first, _ := Run(seed, nil)
		second, _ := Run(seed, io.Discard)
		if first.Fingerprint != second.Fingerprint || fingerprints[first.Fingerprint] {
			t.Errorf("seed %d: fingerprints %x and %x, expected equal ones that no other seed has", seed, first.Fingerprint, second.Fingerprint)
		}
		fingerprints[first.Fingerprint] = true
	}
}
