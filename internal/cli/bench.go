package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/feeddb/feeddb/internal/lab/bench"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/server/config"
)

func init() { register(newBenchCommand) }

const pauseMonitorCommandName = "print-pauses"

type benchFlags struct {
	options          bench.Options
	local            localcluster.Options
	connection       *connectionFlags
	jsonPath         string
	generatorProfile string
	gates            string
}

func newBenchCommand() *cobra.Command {
	settings := &benchFlags{}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure good answers per second per server core",
		Long: "Load generated videos and viewers, offer feeds, searches and writes in an open loop, and check every answer.\n" +
			"Without --url a local cluster is started. Without --rate the highest rate that passes the gates is searched.\n\n" +
			"Scenarios:\n" + bench.DescribeScenarios(),
		Example: "  feeddb bench --items 200000 --rate 500\n" +
			"  feeddb bench --rate 500 --duration 20s --scenario kill-node,split\n" +
			"  feeddb bench --rate 500 --sweep --scenario feed,following,hashtag-page\n" +
			"  feeddb bench --dense --items 4000000 --sweep\n" +
			"  feeddb bench --url https://router.example:7100 --seed 7 --generators 2 --generator-index 0",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return settings.runBenchmark(command) },
	}
	command.Flags().SortFlags = false
	settings.addWorkloadFlags(command.Flags())
	settings.connection = addConnectionFlags(command)
	command.PersistentFlags().Lookup("url").Usage = "router `URL` of a running cluster, which gains two collections named after the seed (default: start a local cluster)"
	settings.newLocalFlags().VisitAll(func(flag *pflag.Flag) {
		command.Flags().AddFlag(flag)
		command.MarkFlagsMutuallyExclusive("url", flag.Name)
	})
	command.MarkFlagsMutuallyExclusive("url", "dense")
	command.AddCommand(&cobra.Command{
		Use: pauseMonitorCommandName, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.PrintPauses(command.Context(), command.OutOrStdout())
		},
	}, &cobra.Command{
		Use: bench.ConsumeCPUCommandName + " DURATION", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			duration, err := time.ParseDuration(arguments[0])
			if err == nil {
				bench.ConsumeCPU(command.Context(), duration)
			}
			return err
		},
	})
	return command
}

// chooseBenchSize returns the defaults for a machine with coreCount cores.
func chooseBenchSize(coreCount int) (itemCount, nodesPerRegion int) {
	if coreCount >= 16 {
		return 10_000_000, 32
	}
	return 200_000, localcluster.DefaultNodesPerRegion
}

func (f *benchFlags) addWorkloadFlags(flags *pflag.FlagSet) {
	defaultItemCount, _ := chooseBenchSize(runtime.NumCPU())
	flags.IntVar(&f.options.ItemCount, "items", defaultItemCount, "item count; the default is 10000000 with at least 16 cores, otherwise 200000")
	flags.Float64SliceVar(&f.options.Rates, "rate", nil, "queries per second, each with five ops; separate several `rates` with commas")
	flags.StringSliceVar(&f.options.Scenarios, "scenario", []string{bench.StandardScenario}, "`scenarios` to run at each rate, on one data set")
	flags.BoolVar(&f.options.Sweep, "sweep", false, "run each scenario's queries alone at --rate, and end with one table; changes the defaults to all query scenarios, --warmup 4s and --duration 6s")
	flags.BoolVar(&f.options.Dense, "dense", false, "measure one storage node a region with its share of 2 billion items; changes the defaults to 62500000 items, 8 shards, "+
		"the scenario node-share at the peak rate and, with --sweep, the queries that are hard for a large node")
	flags.BoolVar(&f.options.HasRealText, "real-text", false, "use a vocabulary that grows with the data, and searches that repeat by Zipf's law")
	flags.IntVar(&f.options.MaxViewerCount, "viewers", 0, "highest viewer count, to shorten the load (default: 1 per 50 items)")
	flags.BoolVar(&f.options.FeedsOnly, "feeds-only", false, "replace searches with feeds")
	flags.DurationVar(&f.options.Duration, "duration", time.Minute, "length of each measurement")
	flags.DurationVar(&f.options.Warmup, "warmup", 5*time.Second, "load before each measurement, which is checked but not timed")
	flags.Uint64Var(&f.options.Seed, "seed", 0, "seed of the data and the traffic (default: random)")
	flags.Uint32Var(&f.options.Partition.Count, "generators", 1, "load generators that share the rate; start each with the same flags and --seed")
	flags.Uint32Var(&f.options.Partition.Index, "generator-index", 0, "number of this load generator, from 0")
	flags.StringVar(&f.gates, "gates", "all", "gates that decide the exit code: all or correctness")
	flags.StringVar(&f.jsonPath, "json", "", "write the report as JSON to this `file`, or to standard output for -")
	flags.StringVar(&f.options.ProfileDirectory, "profile-dir", "", "save each node's CPU profile, heap profile and metrics in this `directory`")
	flags.StringVar(&f.generatorProfile, "generator-profile", "", "save the load generator's CPU profile in this `file`")
}

func (f *benchFlags) newLocalFlags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("local", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.StringVar(&f.local.Directory, "dir", "", "`directory` of the local cluster, which is kept (default: a temporary one)")
	_, defaultNodesPerRegion := chooseBenchSize(runtime.NumCPU())
	flags.IntVar(&f.local.NodesPerRegion, "nodes-per-region", defaultNodesPerRegion, "storage nodes in each region; the default is 32 with at least 16 cores, otherwise 3")
	flags.IntVar(&f.local.ReadersPerNode, "readers-per-node", 0, "read-only copies of each storage node")
	flags.IntVar(&f.local.RoutersPerRegion, "routers-per-region", localcluster.DefaultRoutersPerRegion, "routers in each region")
	flags.IntVar(&f.local.ShardCount, "shards", config.DefaultShardCount, "shard count")
	flags.StringVar(&f.local.Network, "network", localcluster.DefaultNetwork, "round trips between the regions: none, near or far")
	flags.IntVar(&f.local.BasePort, "base-port", 0, "first port (default: a free range)")
	flags.BoolVar(&f.local.TLS, "tls", true, "use TLS and tokens; --tls=false measures plaintext")
	flags.StringVar(&f.local.Binary, "server-binary", "", "feeddb executable `file` that the nodes run, such as an earlier version (default: this one)")
	flags.StringArrayVar(&f.local.ServerArguments, "server-arg", nil, "`argument` for every 'feeddb server', such as --server-arg=--list-cache-mib=64; repeatable")
	flags.StringArrayVar(&f.local.Environment, "server-env", nil, "`NAME=value` for every node's environment; repeatable")
	return flags
}

func (f *benchFlags) applySweepDefaults(flags *pflag.FlagSet) {
	if !flags.Changed("scenario") {
		f.options.Scenarios = bench.ListSweepScenarios()
	}
	if !flags.Changed("warmup") {
		f.options.Warmup = 4 * time.Second
	}
	if !flags.Changed("duration") {
		f.options.Duration = 6 * time.Second
	}
}

// applyDenseDefaults sets the flags, so that the sizes count as chosen.
func (f *benchFlags) applyDenseDefaults(flags *pflag.FlagSet) (err error) {
	defaults := map[string]any{"items": bench.DenseItemCount, "nodes-per-region": 1, "shards": bench.DenseShardCount, "scenario": bench.DenseScenario, "rate": bench.PeakRate}
	if f.options.Sweep {
		defaults["scenario"], defaults["rate"] = strings.Join(bench.ListDenseSweepScenarios(), ","), denseSweepRate
	}
	for name, value := range defaults {
		if !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, fmt.Sprint(value)))
		}
	}
	f.local.CoresPerStorageNode = bench.DenseCoreCount
	return err
}

// denseSweepRate is 100 queries a second for each node, at which a query of a few milliseconds rarely waits for another.
const denseSweepRate = 300

// completeOptions validates the flags and derives the options that have none.
func (f *benchFlags) completeOptions(command *cobra.Command) error {
	flags, isLocal := command.Flags(), len(f.connection.urls) == 0
	if f.gates != "all" && f.gates != "correctness" {
		return fmt.Errorf("--gates %q must be all or correctness", f.gates)
	}
	if f.options.Partition.Count > 1 && (isLocal || !flags.Changed("seed")) {
		return fmt.Errorf("--generators %d requires --url and --seed", f.options.Partition.Count)
	}
	if !flags.Changed("seed") {
		f.options.Seed = rand.Uint64N(1e12)
	}
	if f.options.Dense {
		if err := f.applyDenseDefaults(flags); err != nil {
			return err
		}
	}
	if f.options.Sweep {
		f.applySweepDefaults(flags)
	}
	if isLocal {
		f.local.ReservedCores = bench.ChooseReservedCores()
		f.options.ReservedCores = f.local.ReservedCores
	} else {
		f.options.CollectionSuffix = fmt.Sprintf("_%d", f.options.Seed)
	}
	f.options.Output, f.options.Progress = command.OutOrStdout(), command.ErrOrStderr()
	if f.jsonPath == "-" {
		f.options.Output = f.options.Progress
	}
	executable, err := os.Executable()
	f.options.Executable, f.options.PauseMonitorCommand = executable, []string{executable, command.Name(), pauseMonitorCommandName}
	f.local.AnyPorts, f.local.Logger = !flags.Changed("base-port"), slog.New(slog.NewTextHandler(f.options.Progress, nil))
	nodesPerRegion := f.local.NodesPerRegion // Its default differs from the launcher's.
	err = errors.Join(err, clearDefaultSizes(flags, &f.local), f.options.Validate(isLocal))
	f.local.NodesPerRegion = nodesPerRegion
	f.local.ServerArguments = append(f.options.ListServerArguments(nodesPerRegion), f.local.ServerArguments...)
	return err
}

func (f *benchFlags) runBenchmark(command *cobra.Command) error {
	if err := f.completeOptions(command); err != nil {
		return err
	}
	// Files are created first, so that a wrong path does not cost a whole run.
	jsonOutput := io.Discard
	if f.jsonPath == "-" {
		jsonOutput = command.OutOrStdout()
	} else if f.jsonPath != "" {
		file, err := os.Create(f.jsonPath)
		if err != nil {
			return fmt.Errorf("--json: %w", err)
		}
		defer file.Close()
		jsonOutput = file
	}
	if f.generatorProfile != "" {
		file, err := os.Create(f.generatorProfile)
		if err == nil {
			defer file.Close()
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			return fmt.Errorf("--generator-profile: %w", err)
		}
		defer pprof.StopCPUProfile()
	}
	run := f.runOnRemoteCluster
	if len(f.connection.urls) == 0 {
		run = f.runOnLocalCluster
	}
	report, err := run(command.Context())
	if report == nil {
		return err
	}
	return errors.Join(err, json.NewEncoder(jsonOutput).Encode(report), f.checkGates(report))
}

func (f *benchFlags) checkGates(report *bench.Report) error {
	if !report.Correct {
		return errors.New("a correctness gate failed")
	}
	if !report.Passed && f.gates == "all" {
		return exitError{errors.New("every answer was correct, but a latency or availability gate failed"), 2}
	}
	return nil
}

func (f *benchFlags) runOnRemoteCluster(ctx context.Context) (*bench.Report, error) {
	options, err := f.connection.loadOptions()
	if err != nil {
		return nil, err
	}
	cluster, err := bench.NewCluster(options)
	if err != nil {
		return nil, err
	}
	return f.runOnCluster(ctx, cluster)
}

func (f *benchFlags) runOnLocalCluster(ctx context.Context) (report *bench.Report, err error) {
	if f.local.Directory == "" {
		f.local.Directory, err = os.MkdirTemp("", "feeddb-bench-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(f.local.Directory)
	}
	startTime := time.Now()
	local, err := localcluster.Start(ctx, f.local)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, local.Stop()) }()
	fmt.Fprintf(f.options.Output, "%d local nodes are ready after %.1f s, on %d cores\n", len(local.Nodes()), time.Since(startTime).Seconds(), runtime.NumCPU())
	cluster, err := bench.NewLocalCluster(local)
	if err != nil {
		return nil, err
	}
	return f.runOnCluster(ctx, cluster)
}

func (f *benchFlags) runOnCluster(ctx context.Context, cluster *bench.Cluster) (*bench.Report, error) {
	defer cluster.Close()
	if err := cluster.RequireUnused(ctx, f.options.CollectionSuffix); err != nil {
		return nil, err
	}
	return bench.Run(ctx, cluster, f.options)
}
