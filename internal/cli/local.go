package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/server/config"
	"github.com/feeddb/feeddb/internal/server/security"
)

func init() { register(newLocalCommand) }

func newLocalCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "local",
		Short: "Run a three-region cluster on this machine, and inject faults into it",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newLocalStartCommand(), newLocalStatusCommand())
	command.AddCommand(newLocalProcessCommands()...)
	command.AddCommand(newLocalFaultCommands()...)
	return command
}

func addLocalDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "", "`directory` of the cluster (required)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("dir"), command.MarkFlagDirname("dir")))
}

// newAttachedCommand returns a subcommand that acts on the cluster running in --dir.
// Each word of use after the first is one argument, and one in brackets is optional.
func newAttachedCommand(use, short string, run func(*cobra.Command, *localcluster.Cluster, []string) error) *cobra.Command {
	var directory string
	maxCount := strings.Count(use, " ")
	command := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.RangeArgs(maxCount-strings.Count(use, "["), maxCount),
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
			return listLocalNodeIDs(directory), cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := localcluster.Attach(directory)
			if err != nil {
				return err
			}
			return run(command, cluster, arguments)
		},
	}
	addLocalDirectoryFlag(command, &directory)
	return command
}

func listLocalNodeIDs(directory string) (ids []string) {
	if cluster, err := localcluster.Attach(directory); err == nil {
		for _, node := range cluster.Nodes() {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func newLocalStartCommand() *cobra.Command {
	var options localcluster.Options
	var tuning config.Tuning
	tuningFlags := pflag.NewFlagSet("tuning", pflag.ContinueOnError)
	tuning.AddFlags(tuningFlags)
	command := &cobra.Command{
		Use:   "start",
		Short: "Start the cluster in --dir, and run until SIGINT or SIGTERM",
		Long: "Start the cluster in --dir, and run until SIGINT or SIGTERM.\n" +
			"A directory that holds a cluster is reopened with its data, node counts and shard count.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := errors.Join(tuning.Validate(), clearDefaultSizes(command.Flags(), &options)); err != nil {
				return err
			}
			tuningFlags.VisitAll(func(flag *pflag.Flag) {
				if flag.Changed {
					options.ServerArguments = append(options.ServerArguments, "--"+flag.Name+"="+flag.Value.String())
				}
			})
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return runLocalCluster(command.Context(), options, command.OutOrStdout())
		},
	}
	addLocalDirectoryFlag(command, &options.Directory)
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.NodesPerRegion, "nodes-per-region", localcluster.DefaultNodesPerRegion, "storage nodes in each region")
	flags.IntVar(&options.RoutersPerRegion, "routers-per-region", localcluster.DefaultRoutersPerRegion, "routers in each region")
	flags.IntVar(&options.ReadersPerNode, "readers-per-node", 0, "read-only copies of each storage node")
	flags.IntVar(&options.ShardCount, "shards", config.DefaultShardCount, "shard count")
	flags.StringVar(&options.Network, "network", localcluster.DefaultNetwork, "round trips between the regions: none, near (12, 22 and 30 ms) or far (75, 85 and 150 ms)")
	flags.IntVar(&options.BasePort, "base-port", localcluster.DefaultBasePort, "first port; each node takes two")
	flags.BoolVar(&options.TLS, "tls", false, "use mutual TLS between nodes, and TLS with tokens for clients")
	flags.AddFlagSet(tuningFlags)
	return command
}

// clearDefaultSizes sets to 0 each number that the command line left out, so that a stored cluster's value applies.
func clearDefaultSizes(flags *pflag.FlagSet, options *localcluster.Options) error {
	for name, value := range map[string]*int{
		"nodes-per-region": &options.NodesPerRegion, "routers-per-region": &options.RoutersPerRegion,
		"shards": &options.ShardCount, "base-port": &options.BasePort,
	} {
		if !flags.Changed(name) {
			*value = 0
		} else if *value < 1 {
			return fmt.Errorf("--%s %d must be at least 1", name, *value)
		}
	}
	return nil
}

func runLocalCluster(ctx context.Context, options localcluster.Options, output io.Writer) error {
	startTime := time.Now()
	cluster, err := localcluster.Start(ctx, options)
	if errors.Is(err, context.Canceled) {
		return nil
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "%d nodes are ready in %s after %.1f s (network: %s).\n",
		len(cluster.Nodes()), cluster.Directory(), time.Since(startTime).Seconds(), options.Network)
	for _, region := range localcluster.Regions {
		fmt.Fprintf(output, "  routers of region %s: %s\n", region, strings.Join(cluster.GetRouterURLs(region), " "))
	}
	if issuer := cluster.Issuer(); options.TLS {
		fmt.Fprintf(output, "  certificate authority: %s\n  admin token file: %s\n", issuer.GetAuthorityPath(), issuer.GetTokenPath(security.PermissionAdmin))
	}
	fmt.Fprintln(output, "Press Ctrl-C to stop the cluster.")
	select {
	case <-ctx.Done():
	case <-cluster.Stopped():
	}
	return cluster.Stop()
}
