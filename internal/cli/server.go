package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/server"
	"github.com/feeddb/feeddb/internal/server/config"
	"github.com/feeddb/feeddb/internal/server/endpoint"
	"github.com/feeddb/feeddb/internal/server/scheduling"
)

func init() { register(newServerCommand) }

func newServerCommand() *cobra.Command {
	var node config.Node
	var exitsWithStdin bool
	command := &cobra.Command{
		Use:   "server",
		Short: "Run one node",
		Long: "Run one node until SIGINT or SIGTERM. SIGHUP reloads its certificates and token hashes.\n" +
			"The node listens on loopback unless told otherwise, and needs credentials to listen anywhere else.",
		Example: "  feeddb server --config /etc/feeddb/a-1/feeddb.yaml\n" +
			"  feeddb server --topology topology.yaml --id a-1 --data-dir data/a-1",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := node.Load(command.Flags()); err != nil {
				return err
			}
			if err := scheduling.ConfigureProcess(node.Self, node.Topology.Nodes); err != nil {
				return err
			}
			var extraRoutes []endpoint.Route
			if node.FaultDirectory != "" {
				extraRoutes = localcluster.ListPageControls(node.FaultDirectory)
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if exitsWithStdin {
				go func() {
					_, _ = io.Copy(io.Discard, command.InOrStdin())
					cancel()
				}()
			}
			return server.Run(ctx, node, extraRoutes...)
		},
	}
	node.AddFlags(command.Flags())
	command.Flags().BoolVar(&exitsWithStdin, "exit-with-stdin", false, "shut down when standard input closes, as it does when a local cluster's launcher ends")
	command.Flags().Lookup("exit-with-stdin").Hidden = true
	return command
}
