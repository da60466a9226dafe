package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/feeddb/feeddb/internal/cli/importer"
	"github.com/feeddb/feeddb/internal/cli/resume"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
)

func init() { register(newWriteCommand) }

// writeFlags describe either one op or a file of ops.
type writeFlags struct {
	file, afterToken, unfinished         string
	visibility, batchPath                string
	op                                   api.Op
	opLines                              []int // For each op of the file, the line on which its top-level value starts.
	isPipe                               bool
	causes                               causeCounter
	set, initial, increment, add, remove []string
	incrementWeights                     []string
}

func newWriteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "write {COLLECTION ID | --file FILE}",
		Short: "Change one entity, or send a file of ops",
		Long: `Change one entity, or send a file of ops. The file holds the body of POST /v1/write, an array
of ops, or one op on each line. An increment without an op id gets a new one. After a failure, run
the command again with the same file: it reuses those op ids, so no increment counts twice.
For a pipe, or a file in which more than the refused ops have changed, add --unfinished resume.

--save-batch writes the ops with their op ids to a file instead of sending them. That file counts
once, however often and from whichever machine it is sent with --file.`,
		Example: `  feeddb write videos v1 --set creator=c9 --set 'topics=cats|music' --initial views=1200
  feeddb write videos v1 --increment views=1
  feeddb write users u7 --add follows=c9 --increment-weights interests=cats=1.5,golf=-1`,
	}
	connection, output, options, flags := addConnectionFlags(command), addOutputFlags(command), &writeFlags{}, command.Flags()
	flags.StringVarP(&options.file, "file", "f", "", "JSON `file` of ops; - is standard input")
	flags.StringVar(&options.afterToken, "after", "", "order the write after the one that returned this `token`")
	flags.StringVar(&options.unfinished, "unfinished", "", "`action` on the op ids of a failed run of the file: resume or discard (needed for a pipe, or if the file has changed)")
	flags.StringVar(&options.visibility, "visibility", "", "`class` of the write: immediate (the default), or eventual, which queries see within about 1 s")
	flags.StringVar(&options.batchPath, "save-batch", "", "write the ops with their op ids to this new `file`, and send nothing")
	flags.BoolVar(&options.causes.printsAll, "all-errors", false, "print every failed op, instead of 5 for each cause")
	flags.StringArrayVar(&options.set, "set", nil, "assign a register or a counter: `FIELD=VALUE`; | separates keywords, and an empty value clears it")
	flags.StringArrayVar(&options.initial, "initial", nil, "assign a counter's initial value: `FIELD=NUMBER`")
	flags.StringArrayVar(&options.increment, "increment", nil, "add to a counter: `FIELD=INTEGER`; for a decayed one also {\"value\": -1, \"at\": TIME}")
	flags.StringArrayVar(&options.incrementWeights, "increment-weights", nil, "add to keys of a weights field: `FIELD=KEY=NUMBER,...`; --set and --initial take that form too")
	flags.StringArrayVar(&options.add, "add", nil, "add to a set: `FIELD=ELEMENT`")
	flags.StringArrayVar(&options.remove, "remove", nil, "remove from a set: `FIELD=ELEMENT`")
	flags.StringVar(&options.op.OpID, "op-id", "", "`UUIDv7` under which a repeated command counts once")
	flags.BoolVar(&options.op.Delete, "delete", false, "hide the entity")
	flags.BoolVar(&options.op.Restore, "restore", false, "undo --delete")
	flags.BoolVar(&options.op.Purge, "purge", false, "erase the entity permanently")
	for _, name := range []string{"set", "initial", "increment", "increment-weights", "add", "remove", "op-id", "delete", "restore", "purge"} {
		command.MarkFlagsMutuallyExclusive("file", name)
	}
	command.RunE = connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		request, err := options.buildRequest(command, cluster, arguments)
		if err != nil {
			return err
		}
		request.After, request.Visibility = max(request.After, options.afterToken), cmp.Or(api.Visibility(options.visibility), request.Visibility)
		if err := options.checkRequest(request); err != nil {
			return err
		}
		cluster.ObserveToken(request.After)
		run, err := options.beginRun(command, connection, cluster, request.Ops)
		if err != nil {
			return err
		}
		if options.batchPath != "" {
			return options.saveBatch(command, cluster, run, request)
		}
		result, err := cluster.WriteWithOptions(command.Context(), client.WriteOptions{Visibility: request.Visibility}, request.Ops...)
		if _, wasSent := errors.AsType[*client.WriteError](err); err == nil {
			answer := api.WriteResponse{Acknowledged: len(request.Ops), Token: cluster.AfterToken(), Ignored: result.Ignored, Hidden: result.Hidden}
			err = output.printResult(command, answer, func(printer *display.Printer) { printWriteResponse(printer, answer) })
		} else if !wasSent && run != nil {
			run.DiscardNewOps()
		}
		return options.finishRun(command, run, request.Ops, err)
	})
	return command
}

func (f *writeFlags) checkRequest(request api.WriteRequest) error {
	if !slices.Contains([]api.Visibility{"", api.VisibilityImmediate, api.VisibilityEventual}, request.Visibility) {
		return fmt.Errorf("the visibility is %q; expected immediate or eventual", request.Visibility)
	}
	if f.batchPath == "" {
		return nil
	}
	if request.After != "" {
		return errors.New("a saved batch has no token; pass --after when you send it instead")
	}
	if _, err := os.Lstat(f.batchPath); err == nil {
		return fmt.Errorf("--save-batch %s exists, and its op ids may be in use; send it with --file, or delete it", f.batchPath)
	}
	return nil
}

// saveBatch moves the op ids of run, which may be nil, to the file f.batchPath.
func (f *writeFlags) saveBatch(command *cobra.Command, cluster *client.Client, run *resume.Run, request api.WriteRequest) error {
	batch, err := cluster.NewBatch(command.Context(), request.Ops...)
	var encoded []byte
	if err == nil {
		batch.Visibility = request.Visibility
		encoded, err = batch.MarshalJSON()
	}
	if err == nil {
		err = durable.WriteFile(f.batchPath, append(encoded, '\n'), 0o600)
	}
	if err == nil {
		command.PrintErrf("Saved %s in %s. Send it with --file, any number of times.\n", display.FormatCount(batch.Len(), "op"), f.batchPath)
	} else if run != nil {
		run.DiscardNewOps()
	}
	return f.finishRun(command, run, request.Ops, err)
}

func printWriteResponse(printer *display.Printer, answer api.WriteResponse) {
	printer.Printf("Acknowledged %s.\n", display.FormatCount(answer.Acknowledged, "op"))
	if answer.Ignored > 0 {
		printer.Printf("Ignored %s on a purged entity.\n", display.FormatCount(answer.Ignored, "op"))
	}
	if deletedCount := len(answer.Hidden) - answer.Ignored; deletedCount > 0 {
		printer.Printf("%s changed a deleted entity, which stays hidden until --restore.\n", display.FormatCount(deletedCount, "op"))
	}
}

// beginRun gives saved op ids to the ops of a file. It returns nil if they need none.
func (f *writeFlags) beginRun(command *cobra.Command, connection *connectionFlags, cluster *client.Client, ops []api.Op) (*resume.Run, error) {
	policy := resume.Policy(f.unfinished)
	if policy != resume.PolicyDetect && policy != resume.PolicyResume && policy != resume.PolicyDiscard {
		return nil, fmt.Errorf("--unfinished is %q; expected resume or discard", f.unfinished)
	}
	if f.file == "" || !slices.ContainsFunc(ops, func(op api.Op) bool { return op.OpID == "" }) {
		return nil, nil
	}
	directory, err := resume.FindDirectory()
	if err != nil {
		if slices.ContainsFunc(ops, func(op api.Op) bool { return op.OpID != "" || op.HasIncrement() }) {
			return nil, err
		}
		return nil, nil // Another run applies all of these ops again, in order.
	}
	options, err := connection.loadOptions()
	if err != nil {
		return nil, err
	}
	invocation := resume.Invocation{URLs: options.URLs}
	if invocation.Source, invocation.RedirectedPath, err = identifyInput(command, f.file); err != nil {
		return nil, err
	}
	f.isPipe = invocation.IsPipe()
	if invocation.ClusterID, invocation.StartedAt, err = cluster.IdentifyCluster(command.Context()); err != nil {
		return nil, err
	}
	run, err := resume.Begin(directory, invocation, ops, policy)
	if err == nil && !run.ResumedStart.IsZero() {
		command.PrintErrf("Resuming the unfinished run of %s. The ops that it applied count once.\n", run.ResumedStart.Format(time.RFC3339))
	} else if err == nil && policy == resume.PolicyResume {
		command.PrintErrln("No unfinished run matches this input. Its ops are new events.")
	}
	return run, err
}

// identifyInput returns the Source and RedirectedPath of a resume.Invocation that reads path.
// The path of a pipe or a descriptor, such as /dev/stdin or /dev/fd/63, does not identify its content.
func identifyInput(command *cobra.Command, path string) (source, redirectedPath string, err error) {
	if path == "-" {
		file, isFile := command.InOrStdin().(*os.File)
		if !isFile {
			return resume.StandardInput, "", nil
		}
		path, source = file.Name(), resume.StandardInput
	} else if path == "/dev/stdin" || strings.HasPrefix(path, "/dev/fd/") || strings.HasPrefix(path, "/proc/self/fd/") {
		source = resume.StandardInput
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return resume.StandardInput, "", nil
	}
	if source == "" {
		source, err = filepath.Abs(path)
	} else if target, _ := filepath.EvalSymlinks(path); !strings.HasPrefix(target, "/dev/fd/") { // A here-document has no target.
		redirectedPath = target
	}
	return source, redirectedPath, err
}

// finishRun returns the command's error for failure. It deletes the saved op ids of applied ops only if that is nil.
func (f *writeFlags) finishRun(command *cobra.Command, run *resume.Run, ops []api.Op, failure error) error {
	if run == nil {
		return f.reportWriteError(command, ops, failure)
	}
	isUnfinished, err := run.Finish(failure)
	if err != nil && failure == nil {
		return fmt.Errorf("every op is acknowledged, but the next run of the file resumes this one: delete the saved op ids: %w", err)
	} else if err != nil {
		command.PrintErrln("warning: update the saved op ids:", err)
	}
	err = f.reportWriteError(command, ops, failure)
	switch {
	case !run.ResumedStart.IsZero() && client.GetCode(failure) == api.CodeOpIDExpired:
		err = fmt.Errorf("%w; the unfinished run is older than the retry window, so remove the ops that it applied and pass --unfinished discard", err)
	case isUnfinished && f.isPipe:
		err = fmt.Errorf("%w; run the command again with the same input and --unfinished resume, and no increment counts twice", err)
	case isUnfinished:
		err = fmt.Errorf("%w; run the command again with the same --file, and no increment counts twice", err)
	}
	return err
}

func (f *writeFlags) buildRequest(command *cobra.Command, cluster *client.Client, arguments []string) (request api.WriteRequest, err error) {
	switch {
	case f.file != "" && len(arguments) == 0:
		request, f.opLines, err = readOps(command, f.file)
		if err != nil {
			return request, err
		}
		// A wrong --url fails here at once, instead of after the retry timeout.
		return request, cluster.Call(command.Context(), "GET", "/healthz", nil, nil)
	case f.file == "" && len(arguments) == 2:
		definition, err := cluster.GetSchema(command.Context(), arguments[0])
		if err != nil {
			return request, err
		}
		op, err := f.buildOp(definition.Fields)
		op.Collection, op.ID = arguments[0], arguments[1]
		return api.WriteRequest{Ops: []api.Op{op}}, err
	default:
		return request, fmt.Errorf("the arguments are %q; expected either COLLECTION and ID, or --file", arguments)
	}
}

func (f *writeFlags) buildOp(fields map[string]api.Field) (api.Op, error) {
	parseRegister := func(field api.Field, previous any, text string) (any, error) {
		if field.Type == "weights" {
			return parseWeightsValue(previous, text)
		}
		return importer.Format{}.ParseValue(field, text)
	}
	appendElement := func(_ api.Field, elements []string, text string) ([]string, error) {
		return append(elements, text), nil
	}
	op := f.op
	var failures [6]error
	op.Set, failures[0] = parseAssignments("--set", f.set, fields, parseRegister)
	failures[1] = parseInitialValues(&op, f.initial, fields)
	failures[2] = parseIncrements(&op, f.increment, fields)
	op.Add, failures[3] = parseAssignments("--add", f.add, fields, appendElement)
	op.Remove, failures[4] = parseAssignments("--remove", f.remove, fields, appendElement)
	op.IncrementWeights, failures[5] = parseAssignments("--increment-weights", f.incrementWeights, fields,
		func(_ api.Field, previous map[string]float64, text string) (map[string]float64, error) {
			return parseWeightPairs(previous, text)
		})
	return op, cmp.Or(failures[:]...)
}

func parseAmount(_ api.Field, previous int64, text string) (int64, error) {
	amount, err := strconv.ParseInt(text, 10, 64)
	if err != nil || previous != 0 {
		return 0, errors.New("expected one 64-bit integer for the field")
	}
	return amount, nil
}

// parseAssignments folds FIELD=VALUE arguments into one value for each field. It returns nil for none.
func parseAssignments[T any](flag string, assignments []string, fields map[string]api.Field, fold func(api.Field, T, string) (T, error)) (values map[string]T, err error) {
	if len(assignments) > 0 {
		values = map[string]T{}
	}
	for _, assignment := range assignments {
		name, text, hasValue := strings.Cut(assignment, "=")
		field, exists := fields[name]
		if !hasValue || !exists {
			return nil, fmt.Errorf("%s is %q; expected FIELD=VALUE with one of the fields %q", flag, assignment, slices.Sorted(maps.Keys(fields)))
		}
		values[name], err = fold(field, values[name], text)
		if err != nil {
			return nil, fmt.Errorf("%s is %q: %w", flag, assignment, err)
		}
	}
	return values, nil
}

// readOps joins the request bodies, arrays of ops and single ops in a file. They have a visibility only if all have the same.
func readOps(command *cobra.Command, path string) (request api.WriteRequest, opLines []int, err error) {
	values, err := readJSONValues(command, path)
	for index, located := range values {
		value := located.Value
		var part api.WriteRequest
		var members map[string]jsontext.Value
		switch {
		case value.Kind() == '[':
			err = decodeRequest(value, &part.Ops)
		case json.Unmarshal(value, &members) == nil && members["ops"] != nil:
			err = decodeRequest(value, &part)
		default:
			part.Ops = make([]api.Op, 1)
			err = decodeRequest(value, &part.Ops[0])
		}
		if err != nil {
			return request, nil, fmt.Errorf("%s: line %d: %w", describeInput(path), located.line, err)
		}
		if index == 0 {
			request.Visibility = part.Visibility
		} else if part.Visibility != request.Visibility {
			request.Visibility = ""
		}
		request.After, request.Ops = max(request.After, part.After), append(request.Ops, part.Ops...)
		opLines = append(opLines, slices.Repeat([]int{located.line}, len(part.Ops))...)
	}
	return request, opLines, err
}

// reportWriteError lists the failed ops. For a single op, it names the op id that makes a resend safe.
func (f *writeFlags) reportWriteError(command *cobra.Command, ops []api.Op, err error) error {
	writeError, ok := errors.AsType[*client.WriteError](err)
	if !ok {
		return err
	}
	for _, failure := range writeError.Failures {
		if !errors.Is(failure, client.ErrBatchAborted) && f.causes.recordFailure(failure.Index, string(failure.Outcome), failure.Cause) {
			if f.opLines != nil {
				command.PrintErrf("line %d: ", f.opLines[failure.Index])
			}
			command.PrintErrf("op %d: %v\n", failure.Index, failure.OpError)
		}
		if opID := failure.OpID; f.file == "" && opID != "" && failure.Outcome == api.OutcomeUnknown {
			command.PrintErrf("op %d counts once if it is sent again with the op id %s\n", failure.Index, opID)
		}
	}
	command.PrintErr(f.causes.formatSummary("op"))
	return fmt.Errorf("acknowledged %d of %s", len(ops)-len(writeError.Failures), display.FormatCount(len(ops), "op"))
}
