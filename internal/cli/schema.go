package cli

import (
	"fmt"
	"net/http"
	"net/url"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/spf13/cobra"
)

func init() { register(newSchemaCommand) }

func newSchemaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "schema",
		Short: "List the collections, set or show the schema of one, or delete one",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection := addConnectionFlags(command)
	command.AddCommand(newSchemaListCommand(connection), newSchemaSetCommand(connection), newSchemaDeleteCommand(connection), &cobra.Command{
		Use:   "get COLLECTION",
		Short: "Print a collection's schema as JSON, in the form that 'schema set' reads",
		Args:  cobra.ExactArgs(1),
		RunE: connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
			definition, err := cluster.GetSchema(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return printIndentedJSON(command, definition)
		}),
	})
	return command
}

func newSchemaListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print the name of each collection", Args: cobra.NoArgs}
	output := addOutputFlags(command)
	command.RunE = connection.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		status, err := cluster.GetStatus(command.Context())
		if err != nil {
			return err
		}
		return output.printResult(command, status.Collections, func(printer *display.Printer) {
			for _, name := range status.Collections {
				printer.Printf("%s\n", name)
			}
		})
	})
	return command
}

func newSchemaSetCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "set COLLECTION FILE",
		Aliases: []string{"put"},
		Short:   "Create a collection or change its schema, from a JSON file (- is standard input)",
		Long: `Create a collection or change its schema, from a JSON file (- is standard input).
The file lists every field and rank profile; "rank_profiles": {} removes all profiles.
A file with an outdated "version" cannot change the schema: run 'schema get' again, or remove that key.`,
		Example: `  echo '{"fields": {"caption": {"type": "text"}, "views": {"type": "counter"}}}' | feeddb schema set videos -`,
		Args:    cobra.ExactArgs(2),
	}
	output := addOutputFlags(command)
	ifVersion := command.Flags().Uint64("if-version", 0, "fail unless the collection is at this `version`; 0 means that it does not exist")
	command.RunE = connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		// The file is sent as it is, so that the server alone decides what is valid.
		definition, err := readJSONFile(command, arguments[1])
		if err != nil {
			return err
		}
		var committed api.Schema
		if err := cluster.Call(command.Context(), http.MethodPut, buildChangePath(command, arguments[0], *ifVersion), definition, &committed); err != nil {
			return err
		}
		return output.printResult(command, committed, func(printer *display.Printer) {
			printer.Printf("Collection %s is at version %d, with %s and %s.\n", arguments[0], committed.Version,
				display.FormatCount(len(committed.Fields), "field"), display.FormatCount(len(committed.RankProfiles), "rank profile"))
		})
	})
	return command
}

func newSchemaDeleteCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "delete COLLECTION", Short: "Delete a collection with all of its entities, permanently", Args: cobra.ExactArgs(1)}
	output := addOutputFlags(command)
	ifVersion := command.Flags().Uint64("if-version", 0, "fail unless the collection is at this `version`")
	command.RunE = connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		var deleted api.DeletedCollection
		if err := cluster.Call(command.Context(), http.MethodDelete, buildChangePath(command, arguments[0], *ifVersion), nil, &deleted); err != nil {
			return err
		}
		return output.printResult(command, deleted, func(printer *display.Printer) { printer.Printf("Collection %s is deleted.\n", arguments[0]) })
	})
	return command
}

// buildChangePath returns the path of a schema change, with ifVersion if the command has that flag set.
func buildChangePath(command *cobra.Command, collection string, ifVersion uint64) string {
	path := "/v1/collections/" + url.PathEscape(collection)
	if command.Flags().Changed("if-version") {
		path += fmt.Sprintf("?if_version=%d", ifVersion)
	}
	return path
}
