package cli

import (
	"cmp"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/spf13/cobra"
)

func init() { register(newGetCommand) }

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "get COLLECTION ID",
		Short:   "Show one entity, with its sets",
		Example: "  feeddb get users u7",
		Args:    cobra.ExactArgs(2),
	}
	connection, output := addConnectionFlags(command), addAnswerFlags(command)
	var options client.EntityOptions
	command.Flags().StringSliceVar(&options.Fields, "fields", nil, "`fields` to return (default all)")
	command.Flags().BoolVar(&options.IncludeDeleted, "include-deleted", false, "also find a deleted entity; needs the write token")
	command.Flags().DurationVar(&options.Deadline, "deadline", 0, "time after which the entity's shard counts as missing (default 50ms)")
	command.RunE = connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		entity, err := cluster.ReadEntity(command.Context(), arguments[0], arguments[1], options)
		if err != nil {
			return err
		}
		err = output.printResult(command, entity, func(printer *display.Printer) { printer.PrintEntity(entity) })
		if entity.Error != nil {
			return entity.Error
		}
		return cmp.Or(err, output.checkCoverage(entity.Coverage))
	})
	return command
}
