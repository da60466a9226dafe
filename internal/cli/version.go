package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// version is the newest release in CHANGELOG.md. packaging/release.sh names its files after it.
const version = "0.4.0"

func init() { register(newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version and the build's commit and platform",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), "feeddb version", describeVersion())
			return err
		},
	}
}

func describeVersion() string {
	details := fmt.Sprintf("%s, %s/%s", runtime.Version(), runtime.GOOS, runtime.GOARCH)
	if build, found := debug.ReadBuildInfo(); found {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				details += fmt.Sprintf(", commit %.12s", setting.Value)
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				details += " with local changes"
			}
		}
	}
	return fmt.Sprintf("%s (%s)", version, details)
}
