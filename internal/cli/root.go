// Package cli implements the feeddb command line. Each file adds one command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var commandConstructors []func() *cobra.Command

// register adds a top-level command. It is called from init functions.
func register(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// exitError is an error that ends the process with a specific exit code.
type exitError struct {
	error
	code int
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "feeddb",
		Short:         "A sharded, multi-region database for ranked feeds and search",
		Version:       describeVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: checkPaths,
	}
	root.SetFlagErrorFunc(describeFlagError)
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	addUsageToArgumentErrors(root)
	return root
}

// Run executes the command line and returns the process's exit code.
// SIGINT and SIGTERM cancel the command's context.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := newRootCommand()
	root.SetArgs(arguments)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "feeddb:", addConnectionHint(err))
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	return 1
}
