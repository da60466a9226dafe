package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/demo"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/spf13/cobra"
)

func init() { register(newDemoCommand) }

type demoFlags struct {
	itemCount, basePort int
	deadline            time.Duration
	exitAtEnd           bool
}

func newDemoCommand() *cobra.Command {
	options := &demoFlags{}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster, and watch a feed survive a dead node and a network split",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.runDemo(command.Context(), command.OutOrStdout()); command.Context().Err() == nil {
				return err
			}
			return nil // An interrupt is the normal way to end the demo.
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.itemCount, "items", 10_000, "number of generated videos")
	flags.IntVar(&options.basePort, "base-port", 0, "first port of the cluster (default any free range)")
	flags.DurationVar(&options.deadline, "deadline", api.DefaultDeadline, "deadline of the feed queries")
	flags.BoolVar(&options.exitAtEnd, "exit", false, "stop the cluster at the end instead of leaving it running")
	return command
}

func (f *demoFlags) runDemo(ctx context.Context, output io.Writer) (err error) {
	if f.deadline < time.Millisecond || f.deadline > api.MaxDeadline {
		return fmt.Errorf("--deadline is %s; expected 1ms to %s", f.deadline, api.MaxDeadline)
	}
	data, err := workload.New(workload.Config{Seed: 1, ItemCount: f.itemCount, Epoch: time.Now()})
	if err != nil {
		return fmt.Errorf("--items: %w", err)
	}
	directory, err := os.MkdirTemp("", "feeddb-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	fmt.Fprintf(output, "Starting a cluster of three regions in %s\n", directory)
	start := time.Now()
	cluster, err := localcluster.Start(ctx, localcluster.Options{Directory: directory, BasePort: f.basePort, AnyPorts: f.basePort == 0})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	fmt.Fprintf(output, "%d nodes, each its own process, are ready after %.1f s.\n", len(cluster.Nodes()), time.Since(start).Seconds())
	if err := demo.Run(ctx, cluster, demo.Options{Data: data, Deadline: f.deadline, Output: output}); err != nil || f.exitAtEnd {
		return err
	}
	fmt.Fprintf(output, `
The cluster is still running. Its status page is %[1]s/
Try a query:

  curl -s %[1]s/v1/query -H 'Content-Type: application/json' -d '{"collection": "videos", "limit": 3}'

The feeddb commands reach it with --url %[1]s, and 'feeddb local' with --dir %[2]s
Press Ctrl-C to stop the cluster and delete its data.
`, cluster.GetRouterURLs("a")[0], directory)
	select {
	case <-ctx.Done():
	case <-cluster.Stopped():
	}
	return nil
}
