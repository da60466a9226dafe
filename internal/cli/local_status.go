package cli

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
)

func newLocalStatusCommand() *cobra.Command {
	return newAttachedCommand("status", "List the processes and the injected faults",
		func(command *cobra.Command, cluster *localcluster.Cluster, _ []string) error {
			faults, err := cluster.GetFaults()
			if err != nil {
				return err
			}
			if err := printLocalNodes(command.OutOrStdout(), cluster.Nodes()); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "\n%s\n", strings.Join(faults.DescribeFaults(), "\n"))
			return err
		})
}

func printLocalNodes(output io.Writer, nodes []localcluster.Node) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tPID\tURL\tADDRESS\tROLES")
	for _, node := range nodes {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\n", node.ID, node.State, node.PID, node.URL, node.Address, strings.Trim(fmt.Sprint(node.Roles), "[]"))
	}
	return table.Flush()
}
