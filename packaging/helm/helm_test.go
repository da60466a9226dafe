// Package helm tests the chart against a real API server, with pods that are local processes.
package helm

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/server/security"
)

func requirePrograms(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil && os.Getenv("CI") != "" {
			t.Fatal(err)
		} else if err != nil {
			t.Skip(err)
		}
	}
}

// shell runs commands in a directory that has the packaging directory, with feeddb on its path.
type shell struct {
	directory   string
	environment []string
}

func newShell(t *testing.T) *shell {
	directory := t.TempDir()
	packaging, err := filepath.Abs("..")
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, os.Symlink(packaging, filepath.Join(directory, "packaging")))
	path := filepath.Dir(clustertest.BuildBinary(t)) + string(filepath.ListSeparator) + os.Getenv("PATH")
	return &shell{directory, []string{"PATH=" + path, "HOME=" + directory, "KUBECONFIG=" + filepath.Join(directory, "kubeconfig")}}
}

func (s *shell) runScript(script, input string) (output string, err error) {
	command := exec.Command("bash", "-euc", script)
	var errorOutput strings.Builder
	command.Dir, command.Env, command.Stdin, command.Stderr = s.directory, s.environment, strings.NewReader(input), &errorOutput
	content, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", script, err, content, &errorOutput)
	}
	return string(content), err
}

func (s *shell) requireScript(t *testing.T, script, input string) string {
	t.Helper()
	output, err := s.runScript(script, input)
	assertion.RequireNoError(t, err)
	return output
}

func startAPIServer(t *testing.T, s *shell, firstPort int) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	assertion.RequireNoError(t, err)
	s.requireScript(t, "cat > key.pem; echo token,admin,admin,system:masters > tokens.csv",
		string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))
	joinPath := func(name string) string { return filepath.Join(s.directory, name) }
	etcdURL, peerURL := fmt.Sprint("http://127.0.0.1:", firstPort), fmt.Sprint("http://127.0.0.1:", firstPort+1)
	clustertest.StartProgram(t, "etcd", "--data-dir", joinPath("etcd"), "--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL, "--listen-peer-urls", peerURL)
	clustertest.StartProgram(t, "kube-apiserver", "--etcd-servers", etcdURL, "--cert-dir", joinPath("certificates"), "--token-auth-file", joinPath("tokens.csv"),
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", fmt.Sprint("--secure-port=", firstPort+2), "--endpoint-reconciler-type=none",
		"--service-cluster-ip-range=127.1.0.0/16", "--disable-admission-plugins=ServiceAccount",
		"--service-account-issuer=test", "--service-account-key-file", joinPath("key.pem"), "--service-account-signing-key-file", joinPath("key.pem"))
	s.requireScript(t, fmt.Sprintf(`kubectl config set-cluster test --server https://127.0.0.1:%d --insecure-skip-tls-verify
		kubectl config set-credentials test --token token
		kubectl config set-context test --cluster test --user test
		kubectl config use-context test`, firstPort+2), "")
	clustertest.WaitUntilNoError(t, func() error {
		_, err := s.runScript("kubectl get --raw /readyz", "")
		return err
	})
	s.requireScript(t, "kubectl create namespace feeddb; kubectl label namespace feeddb pod-security.kubernetes.io/enforce=restricted", "")
}

func TestChartPassesLintAndRefusesBadValues(t *testing.T) {
	requirePrograms(t, "helm")
	s := newShell(t)
	const valid = " packaging/helm/feeddb --set image.repository=feeddb,region=a,'storage.nodes={a-1}'"
	s.requireScript(t, "helm lint --strict"+valid, "")
	rendered := s.requireScript(t, "helm template"+valid+` --set nodeService.type=LoadBalancer --set-json 'nodeService.annotations={"name":"{{ .id }}.example.net"}'`, "")
	if !strings.Contains(rendered, "a-1.example.net") || strings.Contains(rendered, "clusterIP") {
		t.Errorf("the chart renders\n%s\nexpected a load balancer with the name a-1.example.net", rendered)
	}
	for values, expected := range map[string]string{
		"region=": "region", "storage.nodes={a_1}": "storage/nodes", "routers.nodes={a-1}": "both", "storage.memroy=1Gi": "memroy", "storage.nodes=null": "storage.nodes is empty",
	} {
		if _, err := s.runScript("helm template"+valid+" --set \"$(cat)\"", values); err == nil || !strings.Contains(strings.SplitN(err.Error(), "\n", 2)[1], expected) {
			t.Errorf("%s: error = %v, expected one with %q", values, err, expected)
		}
	}
}

func TestChartTakesAFractionOfCoresFromTheCommandLine(t *testing.T) {
	requirePrograms(t, "helm")
	output := newShell(t).requireScript(t, "helm template a packaging/helm/feeddb --set image.repository=feeddb,region=a,'storage.nodes={a-1}',storage.cores=2.5", "")
	if !strings.Contains(output, `cpu: "2.5"`) || !strings.Contains(output, `value: "3/1"`) {
		t.Errorf("expected a request of 2.5 cores and a share of 3 in:\n%s", output)
	}
}

func TestCommandsOfTheManual(t *testing.T) {
	requirePrograms(t, "helm", "kubectl", "kube-apiserver", "etcd")
	page, err := os.ReadFile("../../docs/kubernetes.md")
	assertion.RequireNoError(t, err)
	blocks := regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	topology, installation, upgrade := blocks[0][1], blocks[1][1], blocks[2][1]
	nextPort, releasePorts, err := localcluster.PickFreePorts(3 + 2*strings.Count(topology, "id:"))
	assertion.RequireNoError(t, err)
	t.Cleanup(releasePorts)
	s := newShell(t)
	startAPIServer(t, s, nextPort)
	nextPort++
	urls := map[string]string{}
	topology = regexp.MustCompile(`\S+\.feeddb\.svc`).ReplaceAllStringFunc(topology, func(host string) string {
		id := strings.TrimSuffix(host, ".feeddb.svc")
		nextPort += 2
		urls[id] = fmt.Sprint("https://localhost:", nextPort)
		return fmt.Sprintf("'localhost:%d', machine: %s", nextPort+1, id)
	})
	s.requireScript(t, "cat > topology.yaml\n"+installation, "shards: 12\n"+topology)
	pods := startPods(t, s, urls)

	token, authorityPath := strings.TrimSpace(s.requireScript(t, "cat feeddb-deployment/secrets/admin.token", "")), s.directory+"/feeddb-deployment/secrets/ca.pem"
	authorities, err := security.LoadAuthorities(authorityPath)
	assertion.RequireNoError(t, err)
	router, err := client.New(client.Options{URLs: []string{urls["a-r1"], urls["b-1"]}, Token: token, TLS: &tls.Config{RootCAs: authorities}, RetryTimeout: 2 * time.Minute})
	assertion.RequireNoError(t, err)
	defer router.Close()
	clustertest.WaitUntilNoError(t, func() error {
		_, err := router.PutSchema(t.Context(), "videos", api.Schema{Fields: map[string]api.Field{"title": {Type: "text"}, "views": {Type: "counter"}}})
		return err
	})
	assertion.RequireNoError(t, router.Write(t.Context(), api.Op{Collection: "videos", ID: "v1", Set: map[string]any{"title": "cats"}, Initial: map[string]int64{"views": 7}}))

	environment := fmt.Sprintf("export FEEDDB_URL=%s,%s FEEDDB_CA_FILE=%s FEEDDB_TOKEN=%s\n", urls["b-1"], urls["b-2"], authorityPath, token)
	s.requireScript(t, environment+"export RESTART_TIMEOUT=3m\n"+upgrade, "")
	for id, expected := range map[string]int32{"a-1": 2, "a-2": 2, "a-r1": 2, "a-r2": 2, "b-1": 1} {
		if count := pods[id].startCount.Load(); count != expected {
			t.Errorf("%s has started %d times, expected %d", id, count, expected)
		}
	}
	s.requireScript(t, "kubectl -n feeddb get pod a-2-0 --output json | grep log-level=debug", "")
	clustertest.WaitUntilNoError(t, func() error {
		entity, err := router.GetEntity(t.Context(), "videos", "v1", time.Second)
		if err == nil && entity.Fields.Int64("views") != 7 {
			t.Errorf("entity = %+v after the restart, expected 7 views", entity)
		}
		return err
	})

	pods["b-1"].stopForGood()
	pods["c-1"].stopForGood()
	if _, err := s.runScript(environment+"RESTART_TIMEOUT=2s packaging/helm/restart.sh a -n feeddb", ""); err == nil || !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("a restart beside two stopped nodes returned %v, expected the refusal of safe-to-stop", err)
	}
	if count := pods["a-1"].startCount.Load(); count != 2 {
		t.Errorf("a-1 has started %d times, expected no further restart", count)
	}
}
