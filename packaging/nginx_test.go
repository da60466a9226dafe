package packaging

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

// startNginxWithMock runs the shipped file with handler as both routers, or with a first router that refuses connections.
func startNginxWithMock(t *testing.T, isFirstRouterDown bool, handler http.HandlerFunc) testDeployment {
	requirePrograms(t, "nginx")
	router := httptest.NewTLSServer(handler)
	t.Cleanup(router.Close)
	basePort, releasePorts, err := localcluster.PickFreePorts(2 * len(listenerNames))
	assertion.RequireNoError(t, err)
	t.Cleanup(releasePorts)
	d := testDeployment{T: t, directory: t.TempDir(), basePort: basePort, transport: router.Client().Transport.(*http.Transport), processes: map[string]*exec.Cmd{}, logPaths: map[string]string{}}
	key, err := x509.MarshalPKCS8PrivateKey(router.TLS.Certificates[0].PrivateKey)
	assertion.RequireNoError(t, err)
	certificate := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: router.Certificate().Raw}))
	d.writeFile("ca.pem", certificate)
	d.writeFile("front.pem", certificate+string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	firstAddress := router.Listener.Addr().String()
	if isFirstRouterDown {
		firstAddress = d.getAddress("a-1")
	}
	config := strings.NewReplacer("/etc/feeddb-proxy", d.directory, "listen 443", "listen "+d.getAddress("nginx"), "proxy_ssl_name localhost", "proxy_ssl_name "+router.Certificate().DNSNames[0],
		"a-1.example.net:7100", firstAddress, "a-2.example.net:7100", router.Listener.Addr().String()).Replace(readFile(t, "nginx.conf"))
	d.startProgram("nginx", "nginx", "-e", "stderr", "-p", d.directory, "-c", d.writeFile("nginx.conf", fmt.Sprintf(nginxMainConfig, d.directory, d.getAddress("default-nginx"), config)))
	clustertest.WaitUntilNoError(t, func() error {
		connection, err := net.Dial("tcp", d.getAddress("nginx"))
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return d
}

func TestNginxSendsASchemaChangeToOneRouter(t *testing.T) {
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		for _, isResponseLost := range []bool{true, false} {
			var requestCount atomic.Int32
			d := startNginxWithMock(t, !isResponseLost, func(http.ResponseWriter, *http.Request) {
				if requestCount.Add(1) == 1 && isResponseLost {
					panic(http.ErrAbortHandler)
				}
			})
			_, err := d.sendRequest(method, "https://"+d.getAddress("nginx")+"/v1/collections/videos", "", "{}")
			if (err != nil) != isResponseLost || requestCount.Load() != 1 {
				t.Errorf("%s, response lost: %t: error %v after %d requests, expected 1", method, isResponseLost, err, requestCount.Load())
			}
		}
	}
}
