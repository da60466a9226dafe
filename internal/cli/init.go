package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/feeddb/feeddb/internal/cli/deployment"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/server/config"
	"github.com/feeddb/feeddb/internal/server/security"
)

func init() { register(newInitCommand) }

const initInstructions = `
Copy %s to /etc/feeddb/ID on the machine of each node, and start it there:
  sudo chown -R feeddb: /etc/feeddb/ID && sudo systemctl enable --now feeddb@ID
or, without systemd:
  feeddb server --config /etc/feeddb/ID/%s

Keep %s private and off the nodes. To connect:
  export FEEDDB_URL=%s FEEDDB_CA_FILE=%q FEEDDB_TOKEN="$(cat %q)"
  feeddb status
`

func newInitCommand() *cobra.Command {
	var target deployment.Deployment
	var renewedIDs []string
	command := &cobra.Command{
		Use:   "init TOPOLOGY",
		Short: "Generate a deployment's certificates, tokens and configuration files",
		Long: `Generate a deployment's certificates, tokens and configuration files from a topology file:

  cluster: production
  nodes:
    - {id: a-1, region: a, address: a-1.example.net}
    - {id: a-2, region: a, address: a-2.example.net}
    - {id: b-1, region: b, address: b-1.example.net}
    - {id: b-2, region: b, address: b-2.example.net}
    - {id: c-1, region: c, address: c-1.example.net}
    - {id: c-2, region: c, address: c-2.example.net}

Run it again after adding nodes to the file. It keeps everything that it has generated before.
--renew replaces the certificates of existing nodes, and changes none of their settings.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			topology, err := config.ReadTopology(arguments[0], true)
			if err != nil {
				return err
			}
			if len(renewedIDs) > 0 {
				return renewCertificates(command, target, topology, renewedIDs)
			}
			generated, err := target.Generate(topology)
			if err != nil {
				return err
			}
			for _, warning := range topology.ListWeaknesses() {
				command.PrintErrln("warning:", warning)
			}
			output, issuer := command.OutOrStdout(), target.Issuer()
			fmt.Fprintf(output, "Generated %d of the %d nodes of cluster %q in %s.\n", len(generated), len(topology.Nodes), topology.Cluster, target.Directory)
			_, err = fmt.Fprintf(output, initInstructions, target.GetNodeDirectory("ID"), deployment.ConfigFileName,
				issuer.Directory, topology.ListNodes(shardmap.RoleRouter)[0].URL, issuer.GetAuthorityPath(), issuer.GetTokenPath(security.PermissionAdmin))
			return err
		},
	}
	command.Flags().StringVar(&target.Directory, "output", "feeddb-deployment", "`directory` for the generated files")
	command.Flags().StringVar(&target.DataRoot, "data-root", "",
		"`directory` on each machine under which its nodes keep their data (default: that of the existing nodes, or "+deployment.DefaultDataRoot+")")
	command.Flags().StringSliceVar(&renewedIDs, "renew", nil, "only replace the certificate and key of the node with this `id`; separate several with commas")
	command.MarkFlagsMutuallyExclusive("renew", "data-root")
	return command
}

func renewCertificates(command *cobra.Command, target deployment.Deployment, topology config.Topology, ids []string) error {
	for _, id := range ids {
		node, found := topology.FindNode(shardmap.NodeID(id))
		if !found {
			return fmt.Errorf("--renew is %q, which is not a node of the topology", id)
		}
		if err := target.RenewCertificate(node); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Renewed the certificate of %s. Copy node.pem and node-key.pem from %s to the node, and send it SIGHUP.\n", id, target.GetNodeDirectory(node.ID))
	}
	return nil
}
