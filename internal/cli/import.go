package cli

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"
	_ "time/tzdata" // --time-zone must work on hosts without a time zone database.
	"unicode/utf8"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/feeddb/feeddb/internal/cli/importer"
	"github.com/spf13/cobra"
)

func init() { register(newImportCommand) }

type importFlags struct {
	importer.Options
	delimiter, timeZone string
	proposeSchema       bool
	causes              causeCounter
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE --collection NAME",
		Short: "Load a CSV, TSV or JSON Lines file (- is standard input)",
		Long: `Load a CSV, TSV or JSON Lines file (- is standard input). Columns match fields by name.
Running an import again changes nothing. A row that would change a counter with increments needs --counters.
Skipped columns and refused rows are named. The exit code is 0 only if every row is imported.`,
		Example: `  feeddb import videos.csv --id-column video_id --propose-schema > schema.json
  feeddb schema set videos schema.json
  feeddb import videos.csv --id-column video_id --collection videos`,
		Args: cobra.ExactArgs(1),
	}
	connection, output, options, flags := addConnectionFlags(command), addOutputFlags(command), &importFlags{}, command.Flags()
	flags.StringVar(&options.Collection, "collection", "", "`name` of the collection")
	flags.StringVar(&options.IDColumn, "id-column", "id", "`column` that holds the entity's id")
	flags.StringVar(&options.ListSeparator, "list-separator", "", "`separator` between the elements of keywords and sets (default |)")
	flags.StringVar(&options.Counters, "counters", "", "`initial|total`: whether increments are added to the file's counters or included in them (needed only if there are increments)")
	flags.StringVar(&options.Quotes, "quotes", "", "`escaped|literal`: whether quotes enclose cells or are text (needed only for ambiguous rows)")
	flags.StringVar(&options.Backslashes, "backslashes", "", "`escaped|literal`: whether backslashes in TSV are escapes of PostgreSQL's COPY or text (needed only for ambiguous rows)")
	flags.BoolVar(&options.causes.printsAll, "all-errors", false, "print every refused row, instead of 5 for each cause")
	flags.StringToStringVar(&options.Renames, "rename", nil, "load a column into a field of another name: `COLUMN=FIELD`")
	flags.StringVar(&options.delimiter, "delimiter", "", "`character` between cells (default comma, tab, semicolon or |, as in the header)")
	flags.StringVar(&options.Encoding, "encoding", "", "`name` of the encoding, such as windows-1252 (default UTF-8, or as the byte order mark says)")
	flags.StringVar(&options.DecimalSeparator, "decimal-separator", "", "`character` before the decimals, . or , (needed only for ambiguous numbers)")
	flags.StringVar(&options.DateOrder, "date-order", "", "`order` of numeric dates: dmy, mdy, ymd or ydm (needed only for ambiguous dates)")
	flags.StringVar(&options.timeZone, "time-zone", "UTC", "`zone` of timestamps without an offset, such as Asia/Tokyo")
	flags.IntVar(&options.Writer.BatchSize, "batch-size", 1000, "most rows in one request")
	flags.IntVar(&options.Writer.Concurrency, "concurrency", 8, "most requests in flight")
	flags.BoolVar(&options.proposeSchema, "propose-schema", false, "print a schema for the file instead of importing it; needs no cluster")
	command.RunE = connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		if err := options.resolveOptions(); err != nil {
			return err
		}
		input, err := openInput(command, arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		if !options.proposeSchema {
			return runImport(command, cluster, input, options, output)
		}
		options.OnWarning = func(message string) { command.PrintErrln("warning:", message) }
		proposal, err := importer.ProposeSchema(input, options.Options)
		if err != nil {
			return err
		}
		return printIndentedJSON(command, proposal)
	})
	return command
}

func (f *importFlags) resolveOptions() (err error) {
	delimiter := strings.NewReplacer(`\t`, "\t", "tab", "\t").Replace(f.delimiter)
	f.ListSeparator = importer.UnescapeSeparator(f.ListSeparator)
	switch {
	case f.Collection == "" && !f.proposeSchema:
		return errors.New("--collection is required")
	case f.Writer.BatchSize < 1 || f.Writer.Concurrency < 1 || f.Writer.Concurrency > 256:
		return fmt.Errorf("--batch-size is %d and --concurrency is %d; expected at least 1, and 1 to 256", f.Writer.BatchSize, f.Writer.Concurrency)
	case utf8.RuneCountInString(delimiter) > 1 || strings.ContainsAny(delimiter, "\"\r\n\uFFFD"):
		return fmt.Errorf("--delimiter is %q; expected one character other than a quote or a line break", f.delimiter)
	case delimiter != "":
		f.Delimiter, _ = utf8.DecodeRuneInString(delimiter)
	}
	f.TimeZone, err = time.LoadLocation(f.timeZone)
	if err != nil {
		return fmt.Errorf("--time-zone is %q; expected a name such as UTC or Asia/Tokyo", f.timeZone)
	}
	return nil
}

func runImport(command *cobra.Command, cluster *client.Client, input *cancellableReader, options *importFlags, output *outputFlags) error {
	progress := newByteProgress(command.ErrOrStderr(), "Importing", getFileSize(input.ReadCloser))
	options.OnSkippedColumn = func(column string) {
		progress.printLine("Skipped column %.80q: it matches no field of %s.", column, options.Collection)
	}
	options.OnRefusedRow = func(row importer.RefusedRow) {
		column := ""
		if invalid, isValueError := errors.AsType[*importer.ValueError](row.Cause); isValueError {
			column = invalid.Column
		}
		switch {
		case !options.causes.recordFailure(row.Line, column, row.Cause):
		case row.ID == "":
			progress.printLine("Refused line %d: %v", row.Line, row.Cause)
		case errors.Is(row.Cause, importer.ErrDeletedEntity):
			progress.printLine("Hidden line %d (id %.80q): %v", row.Line, row.ID, row.Cause)
		default:
			progress.printLine("Refused line %d (id %.80q): %v", row.Line, row.ID, row.Cause)
		}
	}
	// The live heap is a few megabytes, so the collector would run hundreds of times a second.
	// This allocation raises its target, and is never touched.
	defer runtime.KeepAlive(make([]byte, 128<<20))
	start := time.Now()
	result, err := importer.Import(command.Context(), cluster, io.TeeReader(input, progress), options.Options)
	progress.bar.Finish()
	command.PrintErr(options.causes.formatSummary("line"))
	switch {
	case client.GetCode(err) == api.CodeCollectionNotFound:
		return fmt.Errorf("%w; create it with 'feeddb schema set', for which --propose-schema prints a schema", err)
	case err != nil && result.ImportedRows > 0:
		return fmt.Errorf("stopped after %s, and running the import again is safe: %w", display.FormatCount(result.ImportedRows, "row"), err)
	case err != nil:
		return err
	}
	err = output.printResult(command, result, func(printer *display.Printer) {
		printer.Printf("Imported %s into %s in %.1f s.\n", display.FormatCount(result.ImportedRows, "row"), options.Collection, time.Since(start).Seconds())
		if result.CounterOnlyRows > 0 {
			printer.Printf("%s had only counters, which alone do not make an entity visible.\n", display.FormatCount(result.CounterOnlyRows, "row"))
		}
		if result.ExpiredRows > 0 {
			printer.Printf("%s had no time within the collection's retention, which an entity needs to be visible.\n", display.FormatCount(result.ExpiredRows, "row"))
		}
	})
	var problems []string
	for _, problem := range []struct {
		format   string
		rowCount int
	}{{"refused %s", result.RefusedRows}, {"ignored %s with a purged id", result.IgnoredRows}, {"left %s with a deleted id hidden", result.DeletedRows}} {
		if problem.rowCount > 0 {
			problems = append(problems, fmt.Sprintf(problem.format, display.FormatCount(problem.rowCount, "row")))
		}
	}
	if problems != nil {
		return errors.New(strings.Join(problems, "; "))
	}
	return err
}
