package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
)

func init() { register(newExportCommand) }

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export COLLECTION",
		Short: "Write a collection as JSON Lines, which import reads",
		Long: `Write the visible entities of a collection as JSON Lines, one line for each, with their sets.
Each entity that exists throughout the export appears once. A missing shard is an error.
If some shards are stale, the export is complete, but may lack their recent writes.`,
		Example: `  feeddb export videos --output videos.jsonl
  feeddb export videos | gzip > videos.jsonl.gz
  feeddb export videos | feeddb import - --collection videos --url https://other:7100`,
		Args: cobra.MaximumNArgs(1),
	}
	connection, output := addConnectionFlags(command), &outputFlags{}
	output.addDegradedFlag(command)
	collection := command.Flags().String("collection", "", "`name` of the collection, in place of the argument")
	path := command.Flags().StringP("output", "o", "-", "`file` that is created or replaced once the export is complete; - is standard output")
	command.RunE = connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		if *collection != "" {
			arguments = append(arguments, *collection)
		}
		if len(arguments) != 1 {
			return fmt.Errorf("the collections are %q; expected one, as in 'feeddb export videos'", arguments)
		}
		job, start := &exportJob{command: command, cluster: cluster, collection: arguments[0]}, time.Now()
		if err := job.exportToPath(*path); err != nil {
			return err
		}
		if *path != "-" || display.IsTerminal(command.ErrOrStderr()) {
			command.PrintErrf("Exported %s from %s in %.1f s.\n", display.FormatCount(job.rowCount, "row"), job.collection, time.Since(start).Seconds())
		}
		return output.checkCoverage(job.coverage)
	})
	return command
}

type exportJob struct {
	command    *cobra.Command
	cluster    *client.Client
	collection string

	coverage     api.Coverage
	rowCount     int
	isWithinLine bool
}

// Write counts the exported lines.
func (j *exportJob) Write(text []byte) (int, error) {
	if len(text) > 0 {
		j.rowCount, j.isWithinLine = j.rowCount+bytes.Count(text, []byte("\n")), text[len(text)-1] != '\n'
	}
	return len(text), nil
}

func (j *exportJob) exportToPath(path string) error {
	if path == "-" || path == os.Stdout.Name() {
		return j.exportToStream(j.command.OutOrStdout())
	}
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() {
		target, _ := filepath.EvalSymlinks(path) // It is empty for a new file.
		return j.exportToFile(cmp.Or(target, path))
	}
	pipe, err := openUntilCancelled(j.command.Context(), path, os.O_WRONLY)
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	return errors.Join(j.exportToStream(pipe), pipe.Close())
}

func (j *exportJob) exportToFile(path string) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
	if err != nil {
		return fmt.Errorf("--output is %q: %w", path, err)
	}
	defer file.Cleanup()
	if err := j.copyLines(file); err != nil {
		return fmt.Errorf("%w; nothing was written to %s", err, path)
	}
	return file.CloseAtomicallyReplace()
}

// exportToStream ends incomplete output with a line that says so, because a pipeline may ignore the exit code.
func (j *exportJob) exportToStream(stream io.Writer) error {
	err := j.copyLines(stream)
	if err == nil || j.rowCount == 0 && !j.isWithinLine {
		return err
	}
	failure, isAPIError := errors.AsType[*api.Error](err)
	if !isAPIError {
		failure = api.Errorf(api.CodeInternal, "%v", err)
	}
	_, _ = cancellableWriter{stream, j.command.Context()}.Write(api.FormatExportFailure(failure, j.isWithinLine)) // The stream itself may be what failed.
	return fmt.Errorf("the export is incomplete after %s: %w", display.FormatCount(j.rowCount, "row"), err)
}

func (j *exportJob) copyLines(destination io.Writer) (err error) {
	messages := j.command.ErrOrStderr()
	if display.IsTerminal(destination) {
		messages = io.Discard
	}
	progress := newByteProgress(messages, "Exporting", unknownSize)
	defer progress.bar.Finish()
	j.coverage, err = j.cluster.Export(j.command.Context(), j.collection, io.MultiWriter(cancellableWriter{destination, j.command.Context()}, progress, j))
	return err
}
