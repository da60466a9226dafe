package httpapi

import (
	"bytes"
	"io"
	"log"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
)

// holdQuery returns a client whose query waits in the storage nodes until releaseQueries.
func (c *testCluster) holdQuery(extraHeaders string) rawClient {
	countHeld := func() (count int64) {
		for _, storage := range c.storage {
			storage.isSearchHeld.Store(true)
			count += storage.heldCount.Load()
		}
		return count
	}
	c.Cleanup(c.releaseQueries)
	client, earlierCount := c.dialRouter(), countHeld()
	requireSuccess(io.WriteString(client, strings.Replace(formatQuery(heldLimit, 200), "Host:", extraHeaders+"Host:", 1)))
	for countHeld() == earlierCount {
		time.Sleep(time.Millisecond)
	}
	return client
}

func (c *testCluster) releaseQueries() {
	for _, storage := range c.storage {
		storage.isSearchHeld.Store(false)
	}
}

func TestWaitingQueryHasNoStack(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("without an event loop each connection has a goroutine")
	}
	client, stacks := startCluster(t).holdQuery(""), make([]byte, 16<<20)
	defer client.Close()
	for deadline := time.Now().Add(10 * time.Second); bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(".serveInput")); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a goroutine is within serveInput while the query waits, expected none")
		}
	}
}

func TestSuspendedQueryKeepsItsRequestIDAndItsOrder(t *testing.T) {
	c := startCluster(t)
	client := c.holdQuery(api.HeaderRequestID + ": first\r\n")
	requireSuccess(io.WriteString(client, formatQuery(2, 200)))
	other := c.dialRouter() // Its request reuses the memory of the first one.
	requireSuccess(io.WriteString(other, strings.Replace(formatQuery(3, 200), "Host:", api.HeaderRequestID+": other\r\nHost:", 1)))
	c.releaseQueries()
	for index, expectedID := range []string{"first", ""} {
		response := requireSuccess(http.ReadResponse(client.reader, nil))
		id, hitCount := response.Header.Get(api.HeaderRequestID), bytes.Count(requireSuccess(io.ReadAll(response.Body)), []byte(`"score"`))
		if id != expectedID || hitCount != index+1 {
			t.Errorf("response %d has the id %q and %d hits, expected %q and %d", index, id, hitCount, expectedID, index+1)
		}
	}
}

func TestDrainClosesConnectionAfterSuspendedQuery(t *testing.T) {
	c := startCluster(t)
	client := c.holdQuery("")
	c.server.BeginDrain()
	c.releaseQueries()
	requireSuccess(0, client.SetDeadline(time.Now().Add(30*time.Second)))
	if received := string(requireSuccess(io.ReadAll(client))); !strings.Contains(received, "Connection: close") || !strings.Contains(received, `"score"`) {
		t.Errorf("the response is %q, expected a hit and Connection: close", received)
	}
}

// replayedConnection has input, and discards its output.
type replayedConnection struct {
	net.Conn
	input io.Reader
}

func (c replayedConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c replayedConnection) Write(data []byte) (int, error)  { return len(data), nil }
func (c replayedConnection) Close() error                    { return nil }
func (c replayedConnection) RemoteAddr() net.Addr            { return new(net.TCPAddr) }

// A request that bypasses fasthttp's connection loop must be the one request that the loop would find, with the connection kept open.
func FuzzParseWholeRequest(f *testing.F) {
	const plain = "Host: a:1\r\nContent-Length: 2\r\n\r\n{}"
	if m := exchangeMemories.New().(*exchangeMemory); !m.parseWholeRequest([]byte(string(queryRequestLine) + plain)) {
		f.Fatalf("the request %q is not accepted", plain)
	}
	for _, header := range []string{"", "Connection: close", "Expect: 100-continue", "Transfer-Encoding: chunked", "Content-Length: 1", "Content-Encoding: gzip", "Host: b"} {
		f.Add(strings.TrimPrefix(header+"\r\n", "\r\n") + plain)
	}
	for _, host := range []string{"", "u@a", "[::1]:1", "[", "a:x", "%zz"} {
		f.Add(strings.Replace(plain, "a:1", host, 1))
	}
	f.Add(plain + "POST")
	f.Add(plain[:len(plain)-1])
	f.Fuzz(func(t *testing.T, rest string) {
		input, m := string(queryRequestLine)+rest, exchangeMemories.New().(*exchangeMemory)
		if len(input) > prefixBytes || !m.parseWholeRequest([]byte(input)) {
			return
		}
		var bodies []string
		server := fasthttp.Server{DisablePreParseMultipartForm: true, Logger: log.New(io.Discard, "", 0), Handler: func(ctx *fasthttp.RequestCtx) {
			bodies = append(bodies, string(ctx.PostBody()))
		}}
		err := server.ServeConn(replayedConnection{input: strings.NewReader(input + input)})
		if body := string(m.ctx.PostBody()); err != nil || len(bodies) != 2 || bodies[0] != body || bodies[1] != body {
			t.Errorf("two copies of %q give the bodies %q and the error %v, expected %q twice", input, bodies, err, body)
		}
	})
}
