package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// ConsumeCPUCommandName is the subcommand of "feeddb bench" that calls ConsumeCPU with its argument.
const ConsumeCPUCommandName = "consume-cpu"

// listProgramScenarios returns the scenarios in which other work runs beside the standard workload.
func listProgramScenarios() []scenario {
	return []scenario{
		newBackgroundScenario("cpu-bursts", "another program takes a fifth of the CPU, in bursts of 100 ms", func(s *session, ctx context.Context) error {
			return s.runCommand(ctx, "bench", ConsumeCPUCommandName, s.Duration.String())
		}),
		newBackgroundScenario("backup", "backups are taken", (*session).takeBackup),
		newBackgroundScenario("export", "the items are exported", func(s *session, ctx context.Context) error {
			return s.runCommand(ctx, "export", s.workload.ItemCollection)
		}),
		newBackgroundScenario("digests", "the digests of all replicas are computed", func(s *session, ctx context.Context) error {
			_, err := s.system.CountDivergentShards(ctx) // Replicas differ under writes.
			return err
		}),
	}
}

// newBackgroundScenario repeats runTask for at least Options.Duration.
func newBackgroundScenario(name, summary string, runTask func(*session, context.Context) error) scenario {
	return newOperationScenario(name, summary, func(s *session, ctx context.Context) (err error) {
		for start := time.Now(); err == nil && time.Since(start) < s.Duration; {
			err = runTask(s, ctx)
		}
		return err
	})
}

func (s *session) takeBackup(ctx context.Context) error {
	directory, err := os.MkdirTemp(s.cluster.local.Directory(), "backup-")
	if err != nil {
		return err
	}
	return errors.Join(s.runCommand(ctx, "backup", directory), os.RemoveAll(directory))
}

// runCommand runs Options.Executable against the local cluster, and discards its standard output.
func (s *session) runCommand(ctx context.Context, arguments ...string) error {
	command, options := exec.CommandContext(ctx, s.Executable, arguments...), &s.cluster.options
	authorityPath := ""
	if options.TLS != nil {
		authorityPath = s.cluster.local.Issuer().GetAuthorityPath()
	}
	command.Env = append(os.Environ(), "FEEDDB_URL="+options.URLs[0], "FEEDDB_TOKEN="+options.Token, "FEEDDB_CA_FILE="+authorityPath)
	var messages strings.Builder
	command.Stderr = &messages
	if err := command.Run(); err != nil {
		return fmt.Errorf("run %v: %w: %s", command.Args, err, &messages)
	}
	return nil
}

// ConsumeCPU runs one thread for each core for duration. Each is busy for a fifth of the time, in bursts at random times.
func ConsumeCPU(ctx context.Context, duration time.Duration) {
	const burstDuration, meanIdleDuration = 100 * time.Millisecond, 400 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var threads sync.WaitGroup
	for range runtime.NumCPU() {
		threads.Go(func() {
			for concurrency.Sleep(ctx, time.Duration(rand.ExpFloat64()*float64(meanIdleDuration))) {
				for start := time.Now(); time.Since(start) < burstDuration; {
				}
			}
		})
	}
	threads.Wait()
}
