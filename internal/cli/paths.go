package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/internal/base/localpath"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// pathPlaceholders are the names by which the help shows a flag's value or an argument that is a local path.
// The check follows the help, so that it covers a new flag without a second list.
var pathPlaceholders = []string{"file", "directory", "path", "topology"}

func isPathPlaceholder(name string) bool {
	return slices.Contains(pathPlaceholders, strings.ToLower(name))
}

// checkPaths refuses a URL in each flag and argument of command that takes a local path.
func checkPaths(command *cobra.Command, arguments []string) error {
	var failures []error
	checkPath := func(placeholder, name, value string) {
		if err := localpath.Check(value); err != nil && isPathPlaceholder(placeholder) {
			failures = append(failures, fmt.Errorf("%s: %w", name, err))
		}
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		placeholder, _ := pflag.UnquoteUsage(flag)
		checkPath(placeholder, "--"+flag.Name, flag.Value.String())
	})
	placeholders := strings.Fields(command.Use)[1:]
	for index, argument := range arguments[:min(len(arguments), len(placeholders))] {
		checkPath(placeholders[index], placeholders[index], argument)
	}
	return errors.Join(failures...)
}
