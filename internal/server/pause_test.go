package server_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// rawCaller is one HTTP connection that sends a request and reads its response in separate steps.
type rawCaller struct {
	t *testing.T
	net.Conn
	socket  *net.TCPConn
	options client.Options
}

func dialRouter(t *testing.T, options client.Options) rawCaller {
	scheme, address, _ := strings.Cut(options.URLs[0], "://")
	socket, err := net.Dial("tcp", address)
	assertion.RequireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	caller := rawCaller{t, socket, socket.(*net.TCPConn), options}
	if scheme == "https" {
		config := options.TLS.Clone()
		config.ServerName, _, _ = strings.Cut(address, ":")
		caller.Conn = tls.Client(socket, config)
	}
	caller.sendCaption("other", "completes the handshake")
	caller.readBody()
	return caller
}

func (c rawCaller) sendCaption(id, caption string) {
	body := fmt.Sprintf(`{"ops":[{"collection":"videos","id":%q,"set":{"caption":%q}}]}`, id, caption)
	request, err := http.NewRequest(http.MethodPost, c.options.URLs[0]+"/v1/write", strings.NewReader(body))
	assertion.RequireNoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.options.Token)
	assertion.RequireNoError(c.t, request.Write(c))
}

func (c rawCaller) readBody() string {
	response, err := http.ReadResponse(bufio.NewReader(c), nil)
	assertion.RequireNoError(c.t, err)
	body, err := io.ReadAll(response.Body)
	assertion.RequireNoError(c.t, err)
	return string(body)
}

func TestAbandonedWriteDoesNotApplyWhenRouterResumes(t *testing.T) {
	for _, useTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", useTLS), func(t *testing.T) {
			cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 4, TLS: useTLS})
			definition := api.Schema{Fields: map[string]api.Field{"caption": {Type: "keyword"}}}
			_, err := clustertest.NewClient(t, cluster, "a").PutSchema(t.Context(), "videos", definition)
			assertion.RequireNoError(t, err)
			checkAbandonedWrite(t, cluster, "closed", func(caller rawCaller) {
				assertion.RequireNoError(t, caller.socket.CloseWrite()) // Sends the same FIN as Close, and leaves the response readable.
			})
			if runtime.GOOS == "linux" {
				checkAbandonedWrite(t, cluster, "open", func(rawCaller) { time.Sleep(2 * storageapi.MaxWriteDelay) })
			}
		})
	}
}

func checkAbandonedWrite(t *testing.T, cluster *localcluster.Cluster, id string, abandonRequest func(rawCaller)) {
	caller, idleCaller := dialRouter(t, cluster.GetClientOptions("a")), dialRouter(t, cluster.GetClientOptions("a"))
	otherRegion := clustertest.NewClient(t, cluster, "b")
	assertion.RequireNoError(t, cluster.Pause("a-router-0"))
	newerOp := api.Op{Collection: "videos", ID: id, Set: map[string]any{"caption": "newer"}}
	assertion.RequireNoError(t, otherRegion.Write(t.Context(), newerOp)) // SIGSTOP takes effect meanwhile.
	caller.sendCaption(id, "older")
	abandonRequest(caller)
	assertion.RequireNoError(t, otherRegion.Write(t.Context(), newerOp))
	assertion.RequireNoError(t, cluster.Resume("a-router-0"))

	idleCaller.sendCaption("other", "sent after the pause")
	if body := idleCaller.readBody(); strings.Contains(body, "was not applied") {
		t.Errorf("%s: a write sent after the pause got %s", id, body)
	}
	if body := caller.readBody(); !strings.Contains(body, `"outcome":"refused"`) {
		t.Errorf("%s: the abandoned write got %s, expected a refusal", id, body)
	}
	answer, err := clustertest.NewClient(t, cluster, "a").Query(t.Context(), api.QueryRequest{Collection: "videos", IDs: []string{id}, DeadlineMS: 5000})
	assertion.RequireNoError(t, err)
	if len(answer.Hits) > 0 && answer.Hits[0].Fields.String("caption") != "newer" {
		t.Errorf("%s: the caption is %q, expected newer", id, answer.Hits[0].Fields.String("caption"))
	}
}
