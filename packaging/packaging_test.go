// Package packaging tests the shipped configurations with real HAProxy, nginx and Prometheus in front of a TLS deployment.
package packaging

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

// defaultHAProxyConfig sends OPTIONS every 2 s, needs three failures, and retries at no other server.
const defaultHAProxyConfig = `
global
    maxconn 100
listen feeddb
    mode http
    bind %[2]s ssl crt %[1]s/front.pem
    option httpchk /readyz
    server a-1 %[3]s check ssl ca-file %[1]s/ca.pem
    server a-2 %[4]s check ssl ca-file %[1]s/ca.pem
`

// nginxMainConfig adds a server with nginx's default body limit of 1 MiB to the shipped one.
const nginxMainConfig = `
daemon off; master_process off; pid nginx.pid;
events {}
http {
    access_log off;
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    %[3]s
    server {
        listen %[2]s ssl; ssl_certificate %[1]s/front.pem; ssl_certificate_key %[1]s/front.pem;
        location / { proxy_pass https://feeddb_routers; }
    }
}`

const videoQuery = `{"collection": "videos", "fields": ["views"], "deadline_ms": 30000}`

func requirePrograms(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "" {
			t.Skipf("the test needs %q on PATH; 'bash .ci/programs DIRECTORY' puts them in DIRECTORY/bin", programs)
		} else if err != nil {
			t.Fatalf("CI requires %s: %v", program, err)
		}
	}
}

func TestDeploymentBehindHAProxyAndNginxWithPrometheus(t *testing.T) {
	requirePrograms(t, "haproxy", "nginx", "prometheus")
	d := startDeployment(t)
	d.startProxiesAndPrometheus()
	admin := d.newClient("haproxy", "admin")
	clustertest.WaitUntilNoError(t, func() error {
		_, err := admin.PutSchema(t.Context(), "videos", api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}, "topic": {Type: "keyword"}}})
		return err
	})
	for _, id := range nodeIDs {
		connection := d.newClient(id, "read")
		clustertest.WaitUntilNoError(t, func() error { _, err := connection.GetSchema(t.Context(), "videos"); return err })
	}
	d.checkRequestsPassUnchanged("haproxy")
	d.checkRequestsPassUnchanged("nginx")
	d.checkBodyLimitOfProxy()
	d.waitForMetric(`sum(up{region=~"a|b|c"})`, len(nodeIDs))
	d.waitForMetric(`count(feeddb_certificate_expiry_timestamp_seconds > time())`, len(nodeIDs))
	d.checkReload("a-2")

	d.waitForLog("haproxy", "routers/a-1 succeeded")
	d.checkGracefulStop("a-1", "haproxy", "default-haproxy")
	// nginx sends no health checks, so the node must not get those of HAProxy either.
	assertion.RequireNoError(t, errors.Join(d.processes["haproxy"].Process.Kill(), d.processes["default-haproxy"].Process.Kill()))
	d.startNode("a-1")
	d.waitUntilReady("a-1")
	d.checkGracefulStop("a-1", "nginx")
}

func (d testDeployment) startProxiesAndPrometheus() {
	secretsDirectory := d.joinPath("secrets")
	d.writeFile("secrets/alerts.yaml", readFile(d, "../monitoring/alerts.yaml"))
	d.startProgram("prometheus", "prometheus", "--config.file", d.writeFile("secrets/prometheus.yaml", d.adaptConfig("../monitoring/prometheus.yaml")),
		"--storage.tsdb.path", d.joinPath("prometheus"), "--web.listen-address", d.getAddress("prometheus"))

	d.writeFile("secrets/front.pem", readFile(d, d.joinPath("nodes/c-1/node.pem"))+readFile(d, d.joinPath("nodes/c-1/node-key.pem")))
	d.startProgram("haproxy", "haproxy", "-f", d.writeFile("haproxy.cfg", d.adaptConfig("haproxy.cfg")))
	defaultConfig := fmt.Sprintf(defaultHAProxyConfig, secretsDirectory, d.getAddress("default-haproxy"), d.getAddress("a-1"), d.getAddress("a-2"))
	d.startProgram("default-haproxy", "haproxy", "-f", d.writeFile("default-haproxy.cfg", defaultConfig))
	nginxConfig := fmt.Sprintf(nginxMainConfig, secretsDirectory, d.getAddress("default-nginx"), d.adaptConfig("nginx.conf"))
	d.startProgram("nginx", "nginx", "-e", "stderr", "-p", d.directory, "-c", d.writeFile("nginx.conf", nginxConfig))
	for _, name := range proxyNames {
		d.waitUntilReady(name)
	}
}

func (d testDeployment) waitForMetric(expression string, expected int) {
	d.Helper()
	clustertest.WaitUntilNoError(d, func() error {
		body, err := d.sendRequest(http.MethodGet, "http://"+d.getAddress("prometheus")+"/api/v1/query?query="+url.QueryEscape(expression), "", "")
		if err == nil && !strings.Contains(body, fmt.Sprintf(`,"%d"]`, expected)) {
			return fmt.Errorf("%s = %s, expected %d", expression, body, expected)
		}
		return err
	})
}

func newView(id string) api.Op {
	return api.Op{Collection: "videos", ID: id, Set: map[string]any{"topic": "cats"}, Increment: map[string]int64{"views": 1}}
}

func (d testDeployment) waitForViews(connection *client.Client, id string, expected int) {
	d.Helper()
	clustertest.WaitUntilNoError(d, func() error {
		entity, err := connection.GetEntity(d.Context(), "videos", id, 30*time.Second)
		if err == nil && entity.Fields.Int64("views") != int64(expected) {
			return fmt.Errorf("entity %q has %d views, expected %d", id, entity.Fields.Int64("views"), expected)
		}
		return err
	})
}

func (d testDeployment) checkRequestsPassUnchanged(proxy string) {
	connection, id := d.newClient(proxy, "write"), proxy+"//a/../%2F 猫?"
	assertion.RequireNoError(d, connection.Write(d.Context(), newView(id)))
	d.waitForViews(connection, id, 1)
	largestBody := videoQuery + strings.Repeat(" ", api.MaxBodyBytes-len(videoQuery))
	clustertest.WaitUntilNoError(d, func() error {
		_, err := d.sendRequest(http.MethodPost, "https://"+d.getAddress(proxy)+"/v1/query", d.readToken("read"), largestBody)
		return err
	})
}

func (d testDeployment) checkBodyLimitOfProxy() {
	large := api.Op{Collection: "videos", ID: "large", Set: map[string]any{"caption": strings.Repeat("a", 2<<20)}}
	err := d.newClient("default-nginx", "write").Write(d.Context(), large)
	if failure, hasFailed := errors.AsType[*client.OpError](err); !hasFailed || failure.Outcome != api.OutcomeRefused || client.GetCode(err) != api.CodeBodyTooLarge {
		d.Errorf("a write over the limit of the proxy: error = %v, expected the outcome refused with body_too_large", err)
	}
}

func (d testDeployment) checkReload(id string) {
	hashesName, oldToken := "nodes/"+id+"/token-hashes.yaml", d.readToken("admin")
	hashes := readFile(d, d.joinPath(hashesName))
	checkCredentials := func(acceptedToken, refusedToken, certificate string) {
		d.Helper()
		for _, token := range []string{acceptedToken, refusedToken} {
			if _, err := d.sendRequest(http.MethodGet, "https://"+d.getAddress(id)+"/debug/pprof/", token, ""); (err == nil) != (token == acceptedToken) {
				d.Errorf("error = %v, expected a success: %t", err, token == acceptedToken)
			}
		}
		connection, err := tls.Dial("tcp", d.getAddress(id), d.tlsConfig)
		assertion.RequireNoError(d, err)
		defer connection.Close()
		if shown := connection.ConnectionState().PeerCertificates[0]; string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: shown.Raw})) != certificate {
			d.Errorf("%s shows the certificate with serial number %v, expected %s", id, shown.SerialNumber, certificate)
		}
	}
	const newToken = "the new admin token"
	certificatePath := d.joinPath("nodes/" + id + "/node.pem")
	oldCertificate := readFile(d, certificatePath)
	d.runInit("--renew", id)

	d.writeFile(hashesName, "admin: [truncated]")
	assertion.RequireNoError(d, d.processes[id].Process.Signal(syscall.SIGHUP))
	d.waitForMetric("sum(feeddb_credentials_reload_failed)", 1)
	checkCredentials(oldToken, newToken, oldCertificate)

	hashToken := func(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token))) }
	d.writeFile(hashesName, strings.Replace(hashes, hashToken(oldToken), hashToken(newToken), 1))
	assertion.RequireNoError(d, d.processes[id].Process.Signal(syscall.SIGHUP))
	d.waitForLog(id, "reloaded the certificates")
	checkCredentials(newToken, oldToken, readFile(d, certificatePath))
}

// checkGracefulStop stops a node while each proxy gets writes from a client, and queries that nobody repeats.
func (d testDeployment) checkGracefulStop(id string, proxies ...string) {
	ctx, stopTraffic := context.WithCancel(d.Context())
	var traffic sync.WaitGroup
	token, viewCounts := d.readToken("read"), make([]int, len(proxies))
	for index, proxy := range proxies {
		connection := d.newClient(proxy, "write")
		traffic.Go(func() {
			for isActive := true; isActive; isActive = concurrency.Sleep(ctx, 50*time.Millisecond) {
				if err := connection.Write(d.Context(), newView(proxy)); err != nil {
					d.Errorf("write through %s: %v", proxy, err)
				}
				viewCounts[index]++
			}
		})
		traffic.Go(func() {
			// The last queries follow the node's exit, and are more than the routers that the proxy rotates over.
			for remainingCount := 8; remainingCount > 0; {
				_, err := d.sendRequest(http.MethodPost, "https://"+d.getAddress(proxy)+"/v1/query", token, videoQuery)
				if err != nil && !strings.Contains(err.Error(), string(api.CodeOverloaded)) { // On a busy machine that is a router's answer.
					d.Errorf("query through %s: %v", proxy, err)
				}
				if !concurrency.Sleep(ctx, 20*time.Millisecond) {
					remainingCount--
				}
			}
		})
	}
	time.Sleep(300 * time.Millisecond) // The proxies open connections to the node.
	err := errors.Join(d.processes[id].Process.Signal(syscall.SIGTERM), d.processes[id].Wait())
	stopTraffic()
	traffic.Wait()
	assertion.RequireNoError(d, err)
	for index, proxy := range proxies {
		d.waitForViews(d.newClient(proxy, "read"), proxy, viewCounts[index])
	}
}
