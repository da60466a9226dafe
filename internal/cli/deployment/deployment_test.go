package deployment

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
	basePort, err := localcluster.PickFreePorts(8)
	assertion.RequireNoError(t, err)
	d, topology := Deployment{Directory: t.TempDir(), DataRoot: t.TempDir()}, buildTopology(t, basePort, "a-1", "b-1", "c-1")
	logPaths := startNewNodes(t, d, topology)
	admin, schema := newClient(t, d, topology.Nodes[0], security.PermissionAdmin), api.Schema{Fields: map[string]api.Field{"creator": {Type: "keyword"}}}
	clustertest.WaitUntilNoError(t, func() error { _, err := admin.PutSchema(t.Context(), "videos", schema); return err })

	for permission, expected := range map[security.Permission][3]api.Code{
		security.PermissionNone:  {api.CodeUnauthorized, api.CodeUnauthorized, api.CodeUnauthorized},
		security.PermissionRead:  {"", api.CodeForbidden, api.CodeForbidden},
		security.PermissionWrite: {"", "", api.CodeForbidden},
	} {
		connection := newClient(t, d, topology.Nodes[0], permission)
		_, readError := connection.GetSchema(t.Context(), "videos")
		writeError := connection.Write(t.Context(), api.Op{Collection: "videos", ID: "v1", Set: map[string]any{"creator": "c9"}})
		_, adminError := connection.PutSchema(t.Context(), "videos", schema)
		for index, err := range []error{readError, writeError, adminError} {
			if client.GetCode(err) != expected[index] || (err == nil) != (expected[index] == "") {
				t.Errorf("%v token, request %d: error = %v, expected code %q", permission, index, err, expected[index])
			}
		}
	}
	if err := admin.Call(t.Context(), http.MethodGet, "/debug/pprof/heap", nil, nil); client.GetCode(err) != api.CodeNotFound {
		t.Errorf("profiling: error = %v, expected %s", err, api.CodeNotFound)
	}

	extended := buildTopology(t, basePort, "a-1", "b-1", "c-1", "a-0")
	if logPaths = append(logPaths, startNewNodes(t, d, extended)...); len(logPaths) != 4 {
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
	for expected, topology := range map[string]config.Topology{"with 256 shards": resharded, `node "a-1" differs`: buildTopology(t, 7200, "a-1", "b-1")} {
		if _, err := d.Generate(topology); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}
