package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
)

func newLocalProcessCommands() []*cobra.Command {
	newSignalCommand := func(use, short string, signal func(*localcluster.Cluster, string) error) *cobra.Command {
		return newAttachedCommand(use, short, func(_ *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
			return signal(cluster, arguments[0])
		})
	}
	return []*cobra.Command{
		newSignalCommand("kill NODE", "End a node with SIGKILL", (*localcluster.Cluster).Kill),
		newSignalCommand("pause NODE", "Suspend a node with SIGSTOP", (*localcluster.Cluster).Pause),
		newSignalCommand("resume NODE", "Continue a paused node", (*localcluster.Cluster).Resume),
		newLocalStopCommand(), newLocalRestartCommand(), newLocalAddCommand(),
	}
}

func newLocalStopCommand() *cobra.Command {
	return newAttachedCommand("stop [NODE]", "Shut down one node, or the whole cluster, gracefully",
		func(_ *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
			if len(arguments) == 0 {
				return cluster.Stop()
			}
			return cluster.ShutDown(arguments[0])
		})
}

func newLocalRestartCommand() *cobra.Command {
	var clockOffset time.Duration
	command := newAttachedCommand("restart NODE", "Kill a node if it runs, and start it on whatever its data directory holds",
		func(command *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
			id := arguments[0]
			if command.Flags().Changed("clock-offset") {
				// The old process must not observe the new offset.
				if err := cluster.Kill(id); err != nil {
					return err
				}
				if err := cluster.SetClockOffset(id, clockOffset); err != nil {
					return err
				}
			}
			return cluster.Restart(id)
		})
	command.Flags().DurationVar(&clockOffset, "clock-offset", 0, "offset of the node's wall clock, such as 500ms or -2h (default: unchanged)")
	return command
}

func newLocalAddCommand() *cobra.Command {
	var role string
	command := newAttachedCommand("add REGION", "Start one more node, which 'feeddb node add' or 'feeddb node replace' then makes a member",
		func(command *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
			node, err := cluster.AddNode(arguments[0], shardmap.Role(role))
			if err != nil {
				return err
			}
			return printLocalNodes(command.OutOrStdout(), []localcluster.Node{node})
		})
	command.Flags().StringVar(&role, "role", string(shardmap.RoleStorage), "storage, reader or router")
	command.ValidArgsFunction = cobra.FixedCompletions(localcluster.Regions, cobra.ShellCompDirectiveNoFileComp)
	return command
}
