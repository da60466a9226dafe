package cli

import (
	"fmt"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
)

// exitCodeDegraded ends a command that printed a degraded answer or an unhealthy status.
const exitCodeDegraded = 3

// outputFlags select how a command reports its result.
type outputFlags struct {
	asJSON        bool
	allowDegraded bool
}

func addOutputFlags(command *cobra.Command) *outputFlags {
	output := &outputFlags{}
	command.PersistentFlags().BoolVar(&output.asJSON, "json", false, "print JSON instead of text")
	return output
}

func addAnswerFlags(command *cobra.Command) *outputFlags {
	output := addOutputFlags(command)
	output.addDegradedFlag(command)
	return output
}

func (o *outputFlags) addDegradedFlag(command *cobra.Command) {
	command.Flags().BoolVar(&o.allowDegraded, "allow-degraded", false, fmt.Sprintf("exit with 0 instead of %d after a degraded answer", exitCodeDegraded))
}

// printResult writes value as JSON, or calls printText.
func (o *outputFlags) printResult(command *cobra.Command, value any, printText func(*display.Printer)) error {
	if o.asJSON {
		return printIndentedJSON(command, value)
	}
	printText(display.NewPrinter(command.OutOrStdout()))
	return nil
}

func (o *outputFlags) checkCoverage(coverage api.Coverage) error {
	if coverage.Degraded && !o.allowDegraded {
		return exitError{&client.DegradedError{Coverage: coverage}, exitCodeDegraded}
	}
	return nil
}

func printIndentedJSON(command *cobra.Command, value any) error {
	text, err := json.Marshal(value, json.Deterministic(true), jsontext.WithIndent("  "))
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n", text)
	}
	return err
}
