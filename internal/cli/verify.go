package cli

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/verify"
	"github.com/feeddb/feeddb/internal/lab/verify/audit"
	"github.com/feeddb/feeddb/internal/lab/verify/scenario"
)

func init() { register(newVerifyCommand) }

type verifyFlags struct {
	options               verify.Options
	runCount, parallelism int
	historyFile           string
	ignoreTiming, keep    bool
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check the guarantees on real processes under random faults",
		Long: `Starts a local cluster, sends it requests while injecting faults, records every request and response,
and checks that history against each guarantee. The files of a failed run are kept.

With --url it records a running cluster instead, while you inject the faults. Name a router of every region
and use the admin token. It leaves collections named verify-* behind, so do not use a production cluster.

Scenarios: ` + strings.Join(scenario.ListNames(), ", "),
		Example: `  feeddb verify --ignore-timing
  feeddb verify --duration 0 --runs 20 --parallel 10
  feeddb verify --history history.jsonl.gz`,
		Args: cobra.NoArgs,
	}
	v, flags, connection := &verifyFlags{}, command.Flags(), addConnectionFlags(command)
	command.PersistentFlags().Lookup("url").Usage = "record the running cluster with these router `URLs`, separated by commas"
	flags.Uint64Var(&v.options.Seed, "seed", 0, "seed of the first run's faults and requests; further runs count up (default random)")
	flags.DurationVar(&v.options.Duration, "duration", 2*time.Minute, "time after which a run starts no further scenario; 0 runs each once")
	flags.StringSliceVar(&v.options.Scenarios, "scenarios", nil, "`names` of the scenarios to run (default all)")
	flags.DurationVar(&v.options.RecoveryTimeout, "recovery-timeout", 2*time.Minute, "how long to wait for a cluster that has no fault in force")
	flags.IntVar(&v.runCount, "runs", 1, "number of runs, each on a new cluster")
	flags.IntVar(&v.parallelism, "parallel", 1, "number of runs at a time")
	flags.StringVar(&v.options.Directory, "dir", os.TempDir(), "`directory` in which each run creates its own")
	flags.BoolVar(&v.keep, "keep", false, "keep the history and the logs of runs that pass")
	flags.BoolVar(&v.ignoreTiming, "ignore-timing", false, "report the timing checks without failing on them, for a busy machine")
	flags.StringVar(&v.historyFile, "history", "", "check this saved `file` instead of recording")
	flags.IntVar(&v.options.Cluster.NodesPerRegion, "nodes-per-region", localcluster.DefaultNodesPerRegion, "storage nodes in each region, at least 2")
	flags.IntVar(&v.options.Cluster.RoutersPerRegion, "routers-per-region", 1, "routers in each region; each gets its own clients")
	flags.IntVar(&v.options.Cluster.ReadersPerNode, "readers-per-node", 0, "read-only copies of each storage node")
	flags.IntVar(&v.options.Cluster.ShardCount, "shards", 256, "shard count")
	flags.StringVar(&v.options.Cluster.Network, "network", localcluster.DefaultNetwork, "round trips between regions: none, near or far")
	command.MarkFlagsMutuallyExclusive("history", "url", "scenarios")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if v.historyFile != "" {
			return v.checkSavedHistory(command.OutOrStdout())
		}
		if !flags.Changed("seed") {
			v.options.Seed = uint64(rand.Uint32())
		}
		if flags.Changed("url") { // $FEEDDB_URL alone must not direct test traffic at a deployment.
			v.options.Remote, err = connection.loadOptions()
			if err != nil {
				return err
			}
		}
		if err := v.validate(); err != nil {
			return err
		}
		return v.runSeeds(command.Context(), command.OutOrStdout())
	}
	return command
}

func (v *verifyFlags) validate() error {
	switch {
	case v.runCount < 1 || v.parallelism < 1:
		return fmt.Errorf("--runs is %d and --parallel is %d; expected at least 1 for both", v.runCount, v.parallelism)
	case v.options.Cluster.NodesPerRegion < 2:
		return fmt.Errorf("--nodes-per-region is %d; a cut-off region needs at least 2 to acknowledge writes", v.options.Cluster.NodesPerRegion)
	case v.options.Duration < 0, v.options.Duration == 0 && len(v.options.Remote.URLs) > 0:
		return fmt.Errorf("--duration is %s; expected a positive duration", v.options.Duration)
	}
	return scenario.ValidateNames(v.options.Scenarios)
}

func (v *verifyFlags) checkSavedHistory(output io.Writer) error {
	report, err := verify.CheckFile(v.historyFile)
	if err != nil {
		return err
	}
	return v.printVerdict(output, report)
}

// printVerdict prints report, and returns an error if it has a violation that counts.
func (v *verifyFlags) printVerdict(output io.Writer, report *audit.Report) error {
	fmt.Fprint(output, report)
	violated := report.FindViolated(audit.SafetyChecks)
	if !v.ignoreTiming {
		violated = append(violated, report.FindViolated(audit.TimingChecks)...)
	}
	if len(violated) > 0 {
		return fmt.Errorf("violated checks: %v", violated)
	}
	return nil
}

func (v *verifyFlags) runSeeds(ctx context.Context, output io.Writer) error {
	if err := os.MkdirAll(v.options.Directory, 0o755); err != nil {
		return fmt.Errorf("--dir: %w", err)
	}
	var mutex sync.Mutex // Guards output and passedCount.
	var runs errgroup.Group
	runs.SetLimit(v.parallelism)
	passedCount := 0
	for index := 0; index < v.runCount && ctx.Err() == nil; index++ {
		runs.Go(func() error {
			var buffer strings.Builder
			runOutput := output
			if v.parallelism > 1 {
				runOutput = &buffer
			}
			seed := v.options.Seed + uint64(index)
			err := v.runSeed(ctx, runOutput, seed)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				fmt.Fprintf(output, "%sseed %d FAILED: %v\n\n", &buffer, seed, err)
				return err
			}
			passedCount++
			fmt.Fprintf(output, "%sseed %d passed\n\n", &buffer, seed)
			return nil
		})
	}
	if runs.Wait() != nil || passedCount < v.runCount {
		return fmt.Errorf("%d of %d runs did not pass", v.runCount-passedCount, v.runCount)
	}
	fmt.Fprintf(output, "%d of %d runs passed\n", passedCount, v.runCount)
	return nil
}

func (v *verifyFlags) runSeed(ctx context.Context, output io.Writer, seed uint64) (err error) {
	options := v.options
	options.Seed, options.Progress = seed, output
	options.Directory, err = os.MkdirTemp(options.Directory, fmt.Sprintf("feeddb-verify-%d-", seed))
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "seed %d, files in %s\n", seed, options.Directory)
	report, err := verify.Run(ctx, options)
	if err != nil {
		return err
	}
	if err := v.printVerdict(output, report); err != nil || v.keep {
		return err
	}
	return os.RemoveAll(options.Directory)
}
