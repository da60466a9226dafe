package deployment

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/server/config"
	"github.com/feeddb/feeddb/internal/server/security"
)

// buildTopology puts each node on loopback, in the region named by the first letter of its id.
func buildTopology(t *testing.T, basePort int, ids ...string) config.Topology {
	text, path := "nodes:\n", filepath.Join(t.TempDir(), "topology.yaml")
	for index, id := range ids {
		text += fmt.Sprintf("  - {id: %s, region: %.1[1]s, address: '127.0.0.1:%d'}\n", id, basePort+2*index+1)
	}
	assertion.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	topology, err := config.ReadTopology(path, true)
	assertion.RequireNoError(t, err)
	return topology
}

func newClient(t *testing.T, d Deployment, node shardmap.Node, permission security.Permission) *client.Client {
	authorities, err := security.LoadAuthorities(d.Issuer().GetAuthorityPath())
	assertion.RequireNoError(t, err)
	token, _ := d.Issuer().ReadToken(permission) // PermissionNone has no token.
	connection, err := client.New(client.Options{URLs: []string{node.URL}, Token: token, TLS: &tls.Config{RootCAs: authorities}})
	assertion.RequireNoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

// startNewNodes generates the files of topology, runs the nodes that are new, and returns the paths of their logs.
func startNewNodes(t *testing.T, d Deployment, topology config.Topology) (logPaths []string) {
	generated, err := d.Generate(topology)
	assertion.RequireNoError(t, err)
	for _, node := range generated {
		_, logPath := clustertest.StartCommand(t, "server", "--log-level=debug", "--config", filepath.Join(d.GetNodeDirectory(node.ID), ConfigFileName))
		logPaths = append(logPaths, logPath)
	}
	return logPaths
}

func TestGeneratedDeploymentRunsAndEnforcesTokens(t *testing.T) {
	basePort, releasePorts, err := localcluster.PickFreePorts(8)
	t.Cleanup(releasePorts)
	assertion.RequireNoError(t, err)
	d, topology := Deployment{Directory: t.TempDir(), DataRoot: t.TempDir()}, buildTopology(t, basePort, "a-1", "b-1", "c-1")
	logPaths := startNewNodes(t, d, topology)
	admin, schema := newClient(t, d, topology.Nodes[0], security.PermissionAdmin), api.Schema{Fields: map[string]api.Field{"creator": {Type: "keyword"}}}
	clustertest.WaitUntilNoError(t, func() error { _, err := admin.PutSchema(t.Context(), "videos", schema); return err })

	for permission, expected := range map[security.Permission][5]api.Code{
		security.PermissionNone:    {api.CodeUnauthorized, api.CodeUnauthorized, api.CodeUnauthorized, api.CodeUnauthorized, api.CodeUnauthorized},
		security.PermissionMetrics: {api.CodeForbidden, api.CodeForbidden, api.CodeForbidden, "", api.CodeForbidden},
		security.PermissionRead:    {"", api.CodeForbidden, api.CodeForbidden, "", api.CodeForbidden},
		security.PermissionWrite:   {"", "", api.CodeForbidden, "", api.CodeForbidden},
		security.PermissionAdmin:   {},
	} {
		connection := newClient(t, d, topology.Nodes[0], permission)
		_, readError := connection.GetSchema(t.Context(), "videos")
		writeError := connection.Write(t.Context(), api.Op{Collection: "videos", ID: "v1", Set: map[string]any{"creator": "c9"}})
		_, adminError := connection.PutSchema(t.Context(), "videos", schema)
		metricsError := connection.Call(t.Context(), http.MethodGet, "/metrics", nil, nil)
		profileError := connection.Call(t.Context(), http.MethodGet, "/debug/pprof/heap", nil, nil)
		_, queryError := connection.Query(t.Context(), api.QueryRequest{Collection: "videos", IncludeDeleted: true})
		_, entityError := connection.ReadEntity(t.Context(), "videos", "v1", client.EntityOptions{IncludeDeleted: true})
		for _, err := range []error{queryError, entityError} {
			if code := client.GetCode(err); (code == api.CodeForbidden || code == api.CodeUnauthorized) != (writeError != nil) {
				t.Errorf("%v token: include_deleted gives the error %v, expected the permission of a write, which gives %v", permission, err, writeError)
			}
		}
		for index, err := range []error{readError, writeError, adminError, metricsError, profileError} {
			if client.GetCode(err) != expected[index] || (err == nil) != (expected[index] == "") {
				t.Errorf("%v token, request %d: error = %v, expected code %q", permission, index, err, expected[index])
			}
		}
	}

	extended := buildTopology(t, basePort, "a-1", "b-1", "c-1", "a-0")
	logPaths = append(logPaths, startNewNodes(t, d, extended)...)
	if len(logPaths) != 4 {
		t.Fatalf("%d nodes were generated, expected 4", len(logPaths))
	}
	joiner := newClient(t, d, extended.Nodes[0], security.PermissionRead)
	clustertest.WaitUntilNoError(t, func() error { _, err := joiner.GetSchema(t.Context(), "videos"); return err })
	for _, path := range logPaths {
		log, readError := os.ReadFile(path)
		token, tokenError := d.Issuer().ReadToken(security.PermissionAdmin)
		assertion.RequireNoError(t, errors.Join(readError, tokenError))
		if len(log) == 0 || bytes.Contains(log, []byte(token)) || bytes.Contains(log, []byte("PRIVATE KEY")) {
			t.Errorf("%s is empty or holds a secret", path)
		}
	}
}

func TestGenerateRefusesToContradictTheInitialTopology(t *testing.T) {
	d := Deployment{Directory: t.TempDir(), DataRoot: "/var/lib/feeddb"}
	_, err := d.Generate(buildTopology(t, 7100, "a-1", "b-1"))
	assertion.RequireNoError(t, err)
	resharded := buildTopology(t, 7100, "a-1", "b-1")
	resharded.ShardCount = 8
	for expected, topology := range map[string]config.Topology{
		"with 256 shards": resharded, `node "a-1" differs`: buildTopology(t, 7200, "a-1", "b-1"),
		`node "d-1" is in region "d"`: buildTopology(t, 7100, "a-1", "b-1", "d-1"),
	} {
		if _, err := d.Generate(topology); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func readNodeFile(t *testing.T, d Deployment, id shardmap.NodeID, name string) string {
	content, err := os.ReadFile(filepath.Join(d.GetNodeDirectory(id), name))
	assertion.RequireNoError(t, err)
	return string(content)
}

func TestLaterRunsKeepSettings(t *testing.T) {
	d, topology := Deployment{Directory: t.TempDir(), DataRoot: "/srv/feeds"}, buildTopology(t, 7100, "a-1", "b-1")
	generateWithout := func(paths ...string) error {
		for _, path := range paths {
			assertion.RequireNoError(t, os.RemoveAll(filepath.Join(d.Directory, path)))
		}
		_, err := d.Generate(topology)
		return err
	}
	expectSetting := func(id shardmap.NodeID, expected string) {
		t.Helper()
		if text := readNodeFile(t, d, id, ConfigFileName); !strings.Contains(text, expected+"\n") {
			t.Errorf("the settings of %s are %q, expected %q among them", id, text, expected)
		}
	}
	assertion.RequireNoError(t, generateWithout())
	edited := readNodeFile(t, d, "a-1", ConfigFileName) + "List_Cache_MiB: 16384\n"
	assertion.RequireNoError(t, os.WriteFile(d.getConfigPath("a-1"), []byte(edited), 0o600))

	certificate := readNodeFile(t, d, "a-1", "node.pem")
	assertion.RequireNoError(t, d.RenewCertificate(topology.Nodes[0]))
	_, err := tls.X509KeyPair([]byte(readNodeFile(t, d, "a-1", "node.pem")), []byte(readNodeFile(t, d, "a-1", "node-key.pem")))
	if err != nil || readNodeFile(t, d, "a-1", "node.pem") == certificate || readNodeFile(t, d, "a-1", ConfigFileName) != edited {
		t.Errorf("renewal: key pair error %v, expected a new certificate and unchanged settings", err)
	}

	d.DataRoot, topology = "", buildTopology(t, 7100, "a-1", "b-1", "b-2")
	assertion.RequireNoError(t, generateWithout(savedSettingsDirectory, "nodes/b-1")) // As 0.1.0 leaves a deployment.
	expectSetting("b-1", "data-dir: /srv/feeds/b-1")
	expectSetting("b-2", "data-dir: /srv/feeds/b-2")
	assertion.RequireNoError(t, generateWithout("nodes"))
	expectSetting("a-1", "data-dir: /srv/feeds/a-1")
	expectSetting("a-1", "list-cache-mib: 16384")

	d.DataRoot = "/other"
	if err := generateWithout("nodes"); err == nil || !strings.Contains(err.Error(), `"/srv/feeds/a-1"`) {
		t.Errorf("another data root: error = %v, expected one that names the saved data-dir", err)
	}
	d.DataRoot = ""
	if err := generateWithout("nodes", savedSettingsDirectory); err == nil || !strings.Contains(err.Error(), "--data-root is required") {
		t.Errorf("no known data root: error = %v, expected one that requires --data-root", err)
	}
}

func loadGeneratedNode(t *testing.T, d Deployment, id shardmap.NodeID) (node config.Node) {
	flags := pflag.NewFlagSet("server", pflag.ContinueOnError)
	node.AddFlags(flags)
	assertion.RequireNoError(t, flags.Parse([]string{"--config", d.getConfigPath(id)}))
	assertion.RequireNoError(t, node.Load(flags))
	return node
}

func TestLaterNodeHasTheCurrentNodesAsSeeds(t *testing.T) {
	d := Deployment{Directory: t.TempDir(), DataRoot: DefaultDataRoot}
	for _, topology := range []config.Topology{buildTopology(t, 7100, "a-1", "b-1"), buildTopology(t, 7200, "a-2", "b-2")} {
		_, err := d.Generate(topology)
		assertion.RequireNoError(t, err)
	}
	if node := loadGeneratedNode(t, d, "b-2"); len(node.Seeds) != 2 || node.Seeds[0].Address != "127.0.0.1:7201" || node.Topology.Nodes[0].ID != "a-1" {
		t.Errorf("seeds = %+v and topology = %+v, expected a-2 and b-2 beside the initial topology", node.Seeds, node.Topology)
	}
}

func TestNodesOfOneDeploymentShareARandomID(t *testing.T) {
	first, second := Deployment{Directory: t.TempDir()}, Deployment{Directory: t.TempDir()}
	for _, d := range []Deployment{first, second} {
		_, initialErr := d.Generate(buildTopology(t, 7100, "a-1", "b-1"))
		_, extendedErr := d.Generate(buildTopology(t, 7100, "a-1", "b-1", "b-2"))
		assertion.RequireNoError(t, errors.Join(initialErr, extendedErr))
	}
	initialID, laterID, otherID := loadGeneratedNode(t, first, "a-1").DeploymentID, loadGeneratedNode(t, first, "b-2").DeploymentID, loadGeneratedNode(t, second, "a-1").DeploymentID
	if initialID != laterID || initialID == otherID {
		t.Errorf("ids = %q and %q in one deployment and %q in another, expected only the first two to be equal", initialID, laterID, otherID)
	}
}

func TestInitialNodeCanChangeItsAddress(t *testing.T) {
	d := Deployment{Directory: t.TempDir()}
	for _, basePort := range []int{7100, 7200, 7100} {
		topology := buildTopology(t, basePort, "a-1", "b-1")
		assertion.RequireNoError(t, os.RemoveAll(filepath.Join(d.Directory, "nodes")))
		for range 2 {
			_, err := d.Generate(topology)
			assertion.RequireNoError(t, err)
		}
		node, expected := loadGeneratedNode(t, d, "a-1"), topology.Nodes[0]
		if !reflect.DeepEqual(node.Self, expected) || node.PeerListen != expected.Address || node.HTTPListen != config.GetHTTPAddress(expected) {
			t.Errorf("the node is %+v and listens on %s and %s, expected %+v", node.Self, node.PeerListen, node.HTTPListen, expected)
		}
	}
}

func TestManualMovesANewAuthorityIntoTheDeployment(t *testing.T) {
	page, err := os.ReadFile("../../../docs/deployment.md")
	assertion.RequireNoError(t, err)
	command := exec.Command("sh", "-c", string(regexp.MustCompile(`\(cd new-authority .*`).Find(page)))
	command.Dir = t.TempDir()
	original, replacement := Deployment{Directory: filepath.Join(command.Dir, "feeddb-deployment")}, Deployment{Directory: filepath.Join(command.Dir, "new-authority")}
	for _, d := range []Deployment{original, replacement} {
		_, err := d.Generate(buildTopology(t, 7100, "a-1", "b-1"))
		assertion.RequireNoError(t, err)
	}
	authority, tokenHashes := readNodeFile(t, replacement, "a-1", "ca.pem"), readNodeFile(t, original, "a-1", "token-hashes.yaml")
	assertion.RequireNoError(t, command.Run())
	_, err = original.Generate(buildTopology(t, 7100, "a-1", "b-1", "b-2"))
	assertion.RequireNoError(t, err)
	for _, id := range []shardmap.NodeID{"a-1", "b-2"} {
		_, err := security.LoadCredentials(loadGeneratedNode(t, original, id).Security, id)
		if err != nil || readNodeFile(t, original, id, "ca.pem") != authority || readNodeFile(t, original, id, "token-hashes.yaml") != tokenHashes {
			t.Errorf("%s: LoadCredentials = %v, expected valid credentials with the new authority and the original tokens", id, err)
		}
	}
}
