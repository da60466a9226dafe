package cli

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/feeddb/feeddb/internal/storagenode/backup"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
)

func init() {
	register(newBackupCommand)
	register(newRestoreCommand)
}

const s3Help = `
For S3 it reads the AWS environment: AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION, AWS_ENDPOINT_URL, AWS_PROFILE and so on.`

// backupFlags are the flags that backup and restore share.
type backupFlags struct {
	connection *connectionFlags
	options    backup.Options
}

func addBackupFlags(command *cobra.Command, defaultTimeout time.Duration) *backupFlags {
	flags := &backupFlags{connection: addConnectionFlags(command)}
	command.Flags().IntVar(&flags.options.Parallelism, "parallelism", 4, "number of shards to transfer at a time")
	command.Flags().DurationVar(&flags.options.Timeout, "timeout", defaultTimeout, "how long to retry a shard whose replicas are unavailable or behind, or a failing request to S3")
	return flags
}

func (f *backupFlags) runAction(command *cobra.Command, location, outcome string, action func(context.Context, backup.Options) (*backup.Manifest, error)) (err error) {
	f.options.Client, err = f.connection.loadOptions()
	if err != nil {
		return err
	}
	f.options.Location = location
	if output := command.ErrOrStderr(); display.IsTerminal(output) {
		f.options.ReportProgress = newShardProgress(output)
	}
	manifest, err := action(command.Context(), f.options)
	if err != nil {
		return err
	}
	entityCount, sizeBytes := manifest.SumShards()
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s %s: %d shards, %d entities, %.1f MiB, started at %s.\n",
		outcome, location, len(manifest.Shards), entityCount, float64(sizeBytes)/(1<<20), manifest.StartedAt.Format(time.RFC3339))
	return err
}

// newShardProgress returns a function that draws one progress bar for each phase.
func newShardProgress(output io.Writer) func(phase string, shardCount int) {
	var mutex sync.Mutex
	bars := map[string]*progressbar.ProgressBar{}
	return func(phase string, shardCount int) {
		mutex.Lock()
		defer mutex.Unlock()
		if bars[phase] == nil {
			bars[phase] = progressbar.NewOptions(shardCount, progressbar.OptionSetWriter(output),
				progressbar.OptionSetDescription(phase), progressbar.OptionShowCount(), progressbar.OptionClearOnFinish())
		}
		_ = bars[phase].Add(1) // A failure to draw does not concern the transfer.
	}
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY|s3://BUCKET/PREFIX",
		Short: "Copy a running cluster's data to a directory or to S3",
		Long: `Copy every shard of a running cluster to a directory or to S3, with its schemas and op ids.
The backup holds every write that was acknowledged 5 s or more before it started.
The command needs the admin token, and connects to the storage nodes' HTTP ports.` + s3Help,
		Example: "  feeddb backup /backups/monday --url http://127.0.0.1:7100\n  feeddb backup s3://backups/feeddb/monday",
		Args:    cobra.ExactArgs(1),
	}
	flags := addBackupFlags(command, 30*time.Second)
	command.Flags().BoolVar(&flags.options.AllowStale, "allow-stale", false, "also copy replicas that may lack acknowledged writes, as during a split")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runAction(command, arguments[0], "Wrote", backup.Create)
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY|s3://BUCKET/PREFIX",
		Short: "Load a backup into a new cluster",
		Long: `Load a backup into a running cluster that has the same shard count, no schemas and no data.
The command ends once every full replica's digest equals that of the backup. Send no writes until then.
If it is interrupted, run it again.` + s3Help,
		Example: "  feeddb restore /backups/monday --url http://127.0.0.1:7100\n  feeddb restore /backups/monday --verify-only",
		Args:    cobra.ExactArgs(1),
	}
	flags := addBackupFlags(command, 10*time.Minute)
	verifyOnly := command.Flags().Bool("verify-only", false, "check every record of the backup, and contact no cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *verifyOnly {
			return flags.runAction(command, arguments[0], "Verified", backup.Verify)
		}
		return flags.runAction(command, arguments[0], "Restored", backup.Restore)
	}
	return command
}
