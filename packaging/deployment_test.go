package packaging

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/server/security"
)

var (
	// nodeIDs are those of the topology in docs/deployment.md.
	nodeIDs    = []string{"a-1", "a-2", "b-1", "b-2", "c-1", "c-2"}
	proxyNames = []string{"haproxy", "nginx", "default-haproxy"}
	// Each of listenerNames has two consecutive ports.
	listenerNames = slices.Concat(nodeIDs, proxyNames, []string{"default-nginx", "prometheus"})
)

// testDeployment is the output of 'feeddb init', running on loopback.
type testDeployment struct {
	*testing.T
	directory string
	basePort  int
	tlsConfig *tls.Config
	transport *http.Transport
	processes map[string]*exec.Cmd
	logPaths  map[string]string
}

func startDeployment(t *testing.T) testDeployment {
	basePort, releasePorts, err := localcluster.PickFreePorts(2 * len(listenerNames))
	assertion.RequireNoError(t, err)
	t.Cleanup(releasePorts)
	d := testDeployment{T: t, directory: t.TempDir(), basePort: basePort, processes: map[string]*exec.Cmd{}, logPaths: map[string]string{}}
	topology := "shards: 12\nnodes:\n"
	for index, id := range nodeIDs {
		topology += fmt.Sprintf("  - {id: %s, machine: %[1]s, region: %.1[1]s, address: 'localhost:%d'}\n", id, basePort+2*index+1)
	}
	d.writeFile("topology.yaml", topology)
	d.runInit("--data-root", d.joinPath("data"))
	authorities, err := security.LoadAuthorities(d.joinPath("secrets/ca.pem"))
	assertion.RequireNoError(t, err)
	d.tlsConfig = &tls.Config{RootCAs: authorities}
	d.transport = &http.Transport{TLSClientConfig: d.tlsConfig}
	t.Cleanup(d.transport.CloseIdleConnections)
	for _, id := range nodeIDs {
		d.startNode(id)
	}
	for _, id := range nodeIDs {
		d.waitUntilReady(id)
	}
	return d
}

func (d testDeployment) runInit(flags ...string) {
	command, _ := clustertest.StartCommand(d, append([]string{"init", d.joinPath("topology.yaml"), "--output", d.directory}, flags...)...)
	assertion.RequireNoError(d, command.Wait())
}

func (d testDeployment) startNode(id string) {
	d.startProgram(id, clustertest.BuildBinary(d), "server", "--config", d.joinPath("nodes/"+id+"/feeddb.yaml"))
}

func (d testDeployment) startProgram(name, program string, arguments ...string) {
	d.processes[name], d.logPaths[name] = clustertest.StartProgram(d, program, arguments...)
}

func (d testDeployment) waitUntilReady(name string) {
	connection := d.newClient(name, "read")
	clustertest.WaitUntilNoError(d, func() error { return connection.Call(d.Context(), http.MethodGet, "/readyz", nil, nil) })
}

func (d testDeployment) waitForLog(name, expected string) {
	d.Helper()
	assertion.WaitUntil(d, 2*time.Minute, name+" logs "+expected, func() bool { return strings.Contains(readFile(d, d.logPaths[name]), expected) })
}

func (d testDeployment) getAddress(name string) string {
	return fmt.Sprint("127.0.0.1:", d.basePort+2*slices.Index(listenerNames, name))
}

func (d testDeployment) joinPath(name string) string { return filepath.Join(d.directory, name) }

func readFile(t testing.TB, path string) string {
	content, err := os.ReadFile(path)
	assertion.RequireNoError(t, err)
	return string(content)
}

func (d testDeployment) writeFile(name, content string) (path string) {
	assertion.RequireNoError(d, os.WriteFile(d.joinPath(name), []byte(content), 0o600))
	return d.joinPath(name)
}

func (d testDeployment) readToken(permission string) string {
	return strings.TrimSpace(readFile(d, d.joinPath("secrets/"+permission+".token")))
}

// adaptConfig returns a shipped file with the addresses and directory of the test, and a shorter scrape interval.
func (d testDeployment) adaptConfig(path string) string {
	replacements := []string{
		"/etc/feeddb-proxy", d.joinPath("secrets"), "scrape_interval: 15s", "scrape_interval: 2s",
		"bind :443", "bind " + d.getAddress("haproxy"), "listen 443", "listen " + d.getAddress("nginx"),
	}
	for _, id := range nodeIDs {
		replacements = append(replacements, id+".example.net:7100", d.getAddress(id))
	}
	adapted := strings.NewReplacer(replacements...).Replace(readFile(d, path))
	if strings.Contains(adapted, "example.net") {
		d.Fatalf("%s names a host that the test does not replace", path)
	}
	return adapted
}

func (d testDeployment) newClient(name, permission string) *client.Client {
	connection, err := client.New(client.Options{
		URLs: []string{"https://" + d.getAddress(name)}, Token: d.readToken(permission), TLS: d.tlsConfig, AllowDegraded: true, RetryTimeout: 2 * time.Minute,
	})
	assertion.RequireNoError(d, err)
	d.Cleanup(connection.Close)
	return connection
}

// sendRequest makes one attempt, unlike a client.Client, and fails unless the status is 200.
func (d testDeployment) sendRequest(method, url, token, body string) (responseBody string, err error) {
	request, err := http.NewRequestWithContext(d.Context(), method, url, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := d.transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: status %d with body %.200q", method, url, response.StatusCode, content)
	}
	return string(content), err
}
