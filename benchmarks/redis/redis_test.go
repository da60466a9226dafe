package main

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/lab/bench"
)

func TestBothMergesPassTheChecker(t *testing.T) {
	executable, err := exec.LookPath("redis-server")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("this test needs redis-server on PATH")
	} else if err != nil {
		t.Fatal(err)
	}
	for _, mergesInLua := range []bool{false, true} {
		var output strings.Builder
		options := bench.Options{Seed: 1, ItemCount: 20_000, Rates: []float64{200}, Duration: 2 * time.Second, Output: &output, Progress: io.Discard}
		report, err := runBenchmark(t.Context(), executable, 3, mergesInLua, options)
		if err != nil || !report.Correct {
			t.Errorf("mergesInLua %v: error %v, expected correct answers:\n%s", mergesInLua, err, &output)
		}
	}
}
