package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// addUsageToArgumentErrors makes the errors about positional arguments name what command and its
// descendants expect. Their validators check only the number of arguments.
func addUsageToArgumentErrors(command *cobra.Command) {
	if validate := command.Args; validate != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if validate(command, arguments) != nil {
				return newArgumentError(command, arguments)
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}

func newArgumentError(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return fmt.Errorf("received no arguments; usage: %s", command.UseLine())
	}
	if !command.HasAvailableSubCommands() {
		return fmt.Errorf("received the wrong number of arguments (%d); usage: %s", len(arguments), command.UseLine())
	}
	var names []string
	for _, subcommand := range command.Commands() {
		if subcommand.IsAvailableCommand() {
			names = append(names, subcommand.Name())
		}
	}
	return fmt.Errorf("unknown command %q for %q; expected one of %s", arguments[0], command.CommandPath(), strings.Join(names, ", "))
}

// describeFlagError reports a misspelled subcommand as such: its parent does not know its flags.
func describeFlagError(command *cobra.Command, err error) error {
	if arguments := command.Flags().Args(); command.HasAvailableSubCommands() && len(arguments) > 0 {
		return newArgumentError(command, arguments)
	}
	return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
}
