// Package verify tests a cluster of real processes against the promises in docs/guarantees.md.
//
// Package traffic sends requests while package scenario injects faults, both write to a history, and package audit
// judges that history afterwards. All of them know the server only through its documented interface.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/verify/audit"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
	"github.com/feeddb/feeddb/internal/lab/verify/scenario"
	"github.com/feeddb/feeddb/internal/lab/verify/traffic"
)

const (
	// HistoryFileName is the name of the history in Options.Directory.
	HistoryFileName = "history.jsonl.gz"
	// retryWindow is short enough that identities and tombstones are reclaimed while their ops are still resent.
	retryWindow = traffic.MaxResendDelay / 2
)

// Options configures one run.
type Options struct {
	traffic.Options
	// Directory receives the history, and a local cluster's data and logs.
	Directory string
	// Duration is the time after which no further scenario starts. With 0, each runs once.
	Duration time.Duration
	// Scenarios selects fault sequences by name. The default is all.
	Scenarios []string
	// Cluster gives the size and the executable of the local cluster.
	Cluster localcluster.Options
	// Remote, if it has URLs, names a running cluster to use instead. The run then injects no faults.
	Remote client.Options
	// Progress receives a line for each step.
	Progress io.Writer
}

// Run records a history and checks it. An error means that there is no verdict.
func Run(ctx context.Context, options Options) (*audit.Report, error) {
	if err := scenario.ValidateNames(options.Scenarios); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	if err := errors.Join(recordHistory(ctx, options), ctx.Err()); err != nil {
		return nil, err
	}
	return CheckFile(filepath.Join(options.Directory, HistoryFileName))
}

// CheckFile checks a saved history.
func CheckFile(path string) (*audit.Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	recorded, err := history.Decode(file)
	if err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	return audit.CheckHistory(recorded), nil
}

func startCluster(ctx context.Context, options Options) (*localcluster.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, options.RecoveryTimeout)
	defer cancel()
	cluster := options.Cluster
	cluster.Directory, cluster.AnyPorts = filepath.Join(options.Directory, "cluster"), true
	cluster.ServerArguments = []string{
		"--retry-window=" + retryWindow.String(), "--rebuild-timeout=" + scenario.RebuildTimeout.String(), fmt.Sprint("--top-tier-mib=", traffic.TopTierMiB),
	}
	return localcluster.Start(ctx, cluster)
}

func recordHistory(ctx context.Context, options Options) (err error) {
	run := scenario.Options{Names: options.Scenarios, Duration: options.Duration, ReportStep: func(elapsed time.Duration, description string) {
		fmt.Fprintf(options.Progress, "%7.1fs  %s\n", elapsed.Seconds(), description)
	}}
	routers := options.Remote
	if len(routers.URLs) == 0 {
		run.Cluster, err = startCluster(ctx, options)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, run.Cluster.Stop()) }()
		routers = run.Cluster.GetClientOptions("")
	}
	run.Connection, err = traffic.Connect(ctx, routers.URLs, routers.Token, routers.TLS)
	if err != nil {
		return err
	}
	defer run.Connection.Close()
	header := history.Header{Seed: options.Seed, ShardCount: run.Connection.ShardCount, Regions: run.Connection.Regions}
	run.Recorder, err = history.Create(filepath.Join(options.Directory, HistoryFileName), header)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run.Recorder.Close()) }()
	run.Clients, err = traffic.NewClients(ctx, run.Connection, run.Recorder, options.Options)
	if err != nil {
		return err
	}
	if failure := driveCluster(ctx, run); failure != nil {
		now := run.Recorder.Now()
		run.Recorder.Record(history.Event{Start: now, End: now, Failure: failure.Error()})
	}
	return nil
}

// driveCluster runs the clients during the faults, and then reads the final state.
func driveCluster(ctx context.Context, run scenario.Options) (err error) {
	defer localcluster.RaisePriority()()
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	monitor.Go(func() { run.Recorder.RecordPauses(ctx) })
	monitor.Go(func() { run.Recorder.RecordSteal(ctx) })

	stopClients := run.Clients.Start(ctx)
	if run.Cluster != nil {
		err = scenario.Run(ctx, run)
	} else {
		run.ReportStep(run.Recorder.Now(), fmt.Sprintf("recording for %s; inject faults now", run.Duration))
		concurrency.Sleep(ctx, run.Duration)
		run.ReportStep(run.Recorder.Now(), "waiting for a healthy cluster")
		err = run.Clients.WaitUntilHealthy(ctx)
	}
	stopClients()
	if err != nil {
		return err
	}
	run.ReportStep(run.Recorder.Now(), "reading the final state")
	return run.Clients.RecordFinalState(ctx)
}
