package cli

import (
	"errors"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/spf13/cobra"
)

func init() { register(newStatusCommand) }

// statusReport is the JSON output of feeddb status.
type statusReport struct {
	*api.Status
	DivergentShards []int `json:"divergent_shards,omitzero"` // nil without --digests.
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes and the state of each region's shards",
		Long:  "Show the nodes and the state of each region's shards. The exit code is 3 unless the cluster is healthy.",
		Args:  cobra.NoArgs,
	}
	connection, output := addConnectionFlags(command), addOutputFlags(command)
	compareDigests := command.Flags().Bool("digests", false, "also compare the replicas' data, which reads all of it; they agree only while writes pause")
	command.RunE = connection.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) (err error) {
		var report statusReport
		report.Status, err = cluster.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if *compareDigests {
			shards, err := cluster.GetDigests(command.Context())
			if err != nil {
				return err
			}
			report.DivergentShards = append([]int{}, shards.FindDivergent()...)
		}
		if err := output.printResult(command, report, report.printText); err != nil {
			return err
		}
		if !report.Healthy || len(report.DivergentShards) > 0 {
			return exitError{errors.New("the cluster is degraded"), exitCodeDegraded}
		}
		return nil
	})
	return command
}

func (r statusReport) printText(printer *display.Printer) {
	printer.PrintStatus(r.Status)
	if len(r.DivergentShards) > 0 {
		printer.Printf("Digests differ or are unavailable for the shards %s\n", display.FormatShards(r.DivergentShards))
	} else if r.DivergentShards != nil {
		printer.Printf("The replicas of all %d shards have equal digests.\n", r.ShardCount)
	}
}
