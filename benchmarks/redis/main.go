// Command redis runs the feed queries and writes of 'feeddb bench --feeds-only' on Redis, with the
// same load generator and checker. benchmarks/compare-redis.sh runs both systems.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/feeddb/feeddb/internal/lab/bench"
)

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "redis benchmark:", err)
		os.Exit(1)
	}
}

// runCommand writes the report as text to standard error and as JSON to standard output.
func runCommand() error {
	options := bench.Options{Output: os.Stderr, Progress: os.Stderr}
	executable := pflag.String("redis-server", "redis-server", "path of the Redis executable")
	copyCount := pflag.Int("copies", 3, "the primary plus its replicas")
	merge := pflag.String("merge", "pipelined", "where a feed's sources are merged: lua or pipelined")
	pflag.IntVar(&options.ItemCount, "items", 200_000, "item count")
	pflag.Uint64Var(&options.Seed, "seed", 1, "seed of the data and the traffic")
	pflag.Float64SliceVar(&options.Rates, "rate", []float64{500}, "queries per second, each with five ops; separate several with commas")
	pflag.DurationVar(&options.Duration, "duration", time.Minute, "length of each measurement")
	pflag.DurationVar(&options.Warmup, "warmup", 5*time.Second, "load before each measurement")
	pflag.Parse()
	if (*merge != "lua" && *merge != "pipelined") || *copyCount < 1 {
		return fmt.Errorf("--merge %q must be lua or pipelined, and --copies %d must be positive", *merge, *copyCount)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	report, err := runBenchmark(ctx, *executable, *copyCount, *merge == "lua", options)
	if err != nil {
		return err
	}
	if !report.Correct {
		err = errors.New("a correctness gate failed")
	}
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
}
