package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

const (
	dialTimeout = 2 * time.Second
	// redialInterval is how long one refused dial stands for those of all connections. While no router
	// runs, a dial to each for every query would saturate the load generator.
	redialInterval = time.Millisecond
	// responseTimeout exceeds offlineDeadline and the time after which a router abandons a write.
	responseTimeout = 20 * time.Second
	// attemptLifetime is how long after it is sent an attempt to write expires, as in the clients.
	attemptLifetime = time.Second
	// failbackInterval is how often a connection to another router checks whether its own is ready again.
	failbackInterval = time.Second
	// maxAttemptCount allows a request its open socket, a new one to the same router, and one to another router.
	maxAttemptCount = 3
)

// httpConnection is one HTTP/1.1 connection to a router. Like an application's client, it moves
// to another router when its own refuses connections, and returns once that is ready.
type httpConnection struct {
	cluster  *Cluster
	workload *workload.Workload
	endpoint int
	dialTCP  dialFunc

	socket net.Conn // Nil while disconnected.
	// inputWaiter is the TCP socket, if it can wait without a buffer.
	inputWaiter      eventloop.DialedConn
	*responseBuffers // Nil while a request waits for its response.
	// header follows the path of every request, and ends before the value of Content-Length.
	header string
	// refreshTime is when the socket's deadline is next extended, or a connection to another router is closed.
	refreshTime time.Time
	// connectedEndpoint is the router at the other end of socket. It differs from endpoint after a failover.
	connectedEndpoint int
	lostAt            time.Time // When a router last closed or reset the socket.
	afterToken        []byte
	// clockOffset is the cluster's time minus this machine's, by the last response to a write.
	clockOffset time.Duration
	// connecting is the time that the last request spent on opening a socket, its TLS handshake included.
	connecting time.Duration
	// hasExpiry adds api.HeaderExpires to the request in progress.
	hasExpiry bool
	// sendHedge, unless it is nil, is called if the next response has not arrived by hedgeTime.
	sendHedge func()
	hedgeTime time.Time
}

type requestBuffers struct{ body, message []byte }

var requestBufferPool = sync.Pool{New: func() any { return new(requestBuffers) }}

// responseBuffers are pooled so that those of the few latest responses stay in the CPU cache.
type responseBuffers struct {
	reader   *bufio.Reader
	response fasthttp.Response
}

var responseBufferPool = sync.Pool{New: func() any { return &responseBuffers{reader: bufio.NewReaderSize(nil, 16<<10)} }}

// Connect opens a connection to a router.
func (c *Cluster) Connect(generator *workload.Workload, endpoint int) Connection {
	connection := c.connectWith(dialBlockingSocket, generator, endpoint)
	connection.openInAdvance()
	return connection
}

type dialFunc func(address *net.TCPAddr) (net.Conn, error)

func dialBlockingSocket(address *net.TCPAddr) (net.Conn, error) {
	return net.DialTimeout("tcp", address.String(), dialTimeout)
}

// connectWith leaves the dial to the first request.
func (c *Cluster) connectWith(dialTCP dialFunc, generator *workload.Workload, endpoint int) *httpConnection {
	return &httpConnection{cluster: c, workload: generator, endpoint: endpoint, dialTCP: dialTCP}
}

// openInAdvance sends a request, because a router soon closes a connection that has sent nothing. A failure recurs in the next request.
func (c *httpConnection) openInAdvance() { _ = c.sendRequest("GET /healthz", appendNoBody) }

func appendNoBody(body []byte) []byte { return body }

// openSocket tries the connection's own router, then the others of its region, then the rest, and last those that are not ready.
func (c *httpConnection) openSocket() (err error) {
	endpoints := c.cluster.topology.Endpoints
	ranks := make([]int64, len(endpoints))
	for index, endpoint := range endpoints {
		ranks[index] = countIf(index != c.endpoint) + countIf(endpoint.Region != endpoints[c.endpoint].Region) + 3*countIf(!c.cluster.isRouterReady(index))
	}
	order := rand.Perm(len(endpoints))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	for _, index := range order {
		err = c.dialRouter(index)
		if err == nil {
			break
		}
	}
	return err
}

func (c *httpConnection) dialRouter(endpoint int) error {
	routerURL, router := c.cluster.routerURLs[endpoint], &c.cluster.routers[endpoint]
	if refusedAt := router.refusedAt.Load(); refusedAt != nil && time.Since(*refusedAt) < redialInterval {
		return syscall.ECONNREFUSED
	}
	socket, err := c.dialTCP(router.address)
	if errors.Is(err, syscall.ECONNREFUSED) {
		router.refusedAt.Store(new(time.Now()))
	}
	if err != nil {
		router.isAvoided.Store(true)
		return err
	}
	c.inputWaiter, _ = socket.(eventloop.DialedConn)
	if routerURL.Scheme == "https" {
		config := cmp.Or(c.cluster.options.TLS.Clone(), &tls.Config{})
		config.ServerName = routerURL.Hostname()
		socket = tls.Client(socket, config)
	}
	c.socket, c.connectedEndpoint = socket, endpoint
	c.header = " HTTP/1.1\r\nHost: " + routerURL.Host
	if token := c.cluster.options.Token; token != "" {
		c.header += "\r\nAuthorization: Bearer " + token
	}
	c.header += "\r\nContent-Type: application/json\r\nContent-Length: "
	return c.extendDeadline()
}

func (c *httpConnection) extendDeadline() error {
	c.refreshTime = time.Now().Add(failbackInterval)
	return c.socket.SetDeadline(c.refreshTime.Add(responseTimeout))
}

func (c *httpConnection) Close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}

// sendRequest leaves the response in c.response. Every request is idempotent, so one that fails
// without a timeout is repeated on a new socket. A router that is being killed still accepts sockets and then
// resets them, so the failure of a new socket moves the request to another router.
func (c *httpConnection) sendRequest(methodAndPath string, appendBody func([]byte) []byte) (err error) {
	c.connecting = 0
	defer func() { c.sendHedge = nil }()
	for range maxAttemptCount {
		previousConnecting := c.connecting
		err = c.attemptRequest(methodAndPath, appendBody)
		if err == nil {
			return nil
		}
		wasConnected := c.socket != nil
		c.Close()
		if !wasConnected || errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, fasthttp.ErrTimeout) {
			break
		}
		c.lostAt = time.Now()
		if isNewSocket := c.connecting > previousConnecting; isNewSocket {
			c.cluster.routers[c.connectedEndpoint].isAvoided.Store(true)
		}
	}
	return err
}

// getOutageEnd returns when the connection last stopped waiting for a router that was killed or paused.
func (c *httpConnection) getOutageEnd() time.Time {
	if resumedAt := c.cluster.routers[c.endpoint].resumedAt.Load(); resumedAt != nil && resumedAt.After(c.lostAt) {
		return *resumedAt
	}
	return c.lostAt
}

// getReadDelay returns how long before now the last response reached this machine, or 0 if that is unknown.
func (c *httpConnection) getReadDelay(now time.Time) time.Duration {
	if c.inputWaiter != nil && c.socket != nil {
		if receivedAt, isKnown := c.inputWaiter.GetReceiveTime(); isKnown {
			return now.Sub(receivedAt)
		}
	}
	return 0
}

// getSocketWait returns how long the last query waited until the router read it. Routers before 0.4.0 do not say.
func (c *httpConnection) getSocketWait() time.Duration {
	if c.responseBuffers == nil || c.socket == nil {
		return 0
	}
	value, _ := bytes.CutPrefix(c.response.Header.Peek("Server-Timing"), []byte("socket;dur="))
	milliseconds, _ := strconv.ParseFloat(string(value), 64) // It is 0 without the header.
	return convertFromMs(milliseconds)
}

func (c *httpConnection) mayFailBack() bool {
	return c.connectedEndpoint != c.endpoint && c.cluster.isRouterReady(c.endpoint)
}

func (c *httpConnection) attemptRequest(methodAndPath string, appendBody func([]byte) []byte) error {
	isDueForRefresh := c.socket != nil && time.Until(c.refreshTime) < 0
	if isDueForRefresh && (c.mayFailBack() || c.extendDeadline() != nil) {
		c.Close()
	}
	if c.socket == nil {
		start := time.Now()
		err := c.openSocket()
		if secured, isTLS := c.socket.(*tls.Conn); isTLS && err == nil {
			err = secured.Handshake()
		}
		if c.connecting += time.Since(start); err != nil {
			return err
		}
	}
	buffers := requestBufferPool.Get().(*requestBuffers)
	buffers.body = appendBody(buffers.body[:0])
	message := append(append(buffers.message[:0], methodAndPath...), c.header...)
	message = strconv.AppendInt(message, int64(len(buffers.body)), 10)
	if c.hasExpiry {
		message = strconv.AppendInt(append(message, "\r\n"+api.HeaderExpires+": "...), time.Now().Add(c.clockOffset+attemptLifetime).UnixMilli(), 10)
	}
	buffers.message = append(append(message, "\r\n\r\n"...), buffers.body...)
	_, err := c.socket.Write(buffers.message)
	requestBufferPool.Put(buffers)
	if err != nil {
		return err
	}
	return c.readResponse()
}

func (c *httpConnection) readResponse() error {
	if c.responseBuffers != nil {
		responseBufferPool.Put(c.responseBuffers)
		c.responseBuffers = nil
	}
	if c.inputWaiter != nil {
		if c.sendHedge != nil && errors.Is(c.inputWaiter.WaitForInput(c.hedgeTime), os.ErrDeadlineExceeded) {
			c.sendHedge()
			c.sendHedge = nil
		}
		if err := c.inputWaiter.WaitForInput(time.Time{}); err != nil {
			return err
		}
	}
	c.responseBuffers = responseBufferPool.Get().(*responseBuffers)
	c.reader.Reset(c.socket)
	return c.response.Read(c.reader)
}

var errOverloaded = errors.New("status 429")

// checkStatus returns an error unless the last response has status 200.
func (c *httpConnection) checkStatus() error {
	switch status := c.response.StatusCode(); {
	case status == http.StatusOK:
		return nil
	case status == http.StatusTooManyRequests:
		return errOverloaded
	case status < http.StatusInternalServerError:
		return fmt.Errorf("%w: status %d: %.300s", ErrInvalidRequest, status, c.response.Body())
	default:
		// Only the error code is kept, so that an outage gives few distinct errors.
		code, _, _ := bytes.Cut(c.response.Body(), []byte(`,"message"`))
		return fmt.Errorf("status %d: %.300s", status, code)
	}
}

func (c *httpConnection) SendQuery(query *workload.Query) error {
	if query.Kind == workload.QueryEntity {
		return c.sendEntityRead(query)
	}
	if err := c.sendRequest("POST /v1/query", func(body []byte) []byte { return c.workload.AppendQueryJSON(body, query) }); err != nil {
		return err
	}
	return c.checkStatus()
}

func (c *httpConnection) sendEntityRead(query *workload.Query) error {
	path := fmt.Sprintf("GET /v1/collections/%s/entities/%s?deadline_ms=%d", c.workload.ItemCollection, workload.FormatID(workload.ItemPrefix, query.Items[0]), query.Deadline.Milliseconds())
	if err := c.sendRequest(path, appendNoBody); err != nil || c.response.StatusCode() == http.StatusNotFound {
		return err
	}
	return c.checkStatus()
}

func (c *httpConnection) DecodeAnswer(query *workload.Query, answer *checker.Answer) error {
	if query.Kind == workload.QueryEntity {
		return decodeEntity(c.response.Body(), answer)
	}
	return answer.DecodeJSON(c.response.Body())
}

// decodeEntity converts an entity to an answer with one hit, whose score is computed from the returned fields.
func decodeEntity(body []byte, answer *checker.Answer) error {
	var entity api.EntityResponse
	if err := json.Unmarshal(body, &entity); err != nil {
		return fmt.Errorf("decode entity: %w", err)
	}
	answer.Degraded, answer.MissingShards, answer.StaleShards = entity.Degraded, entity.MissingShards, entity.StaleShards
	if entity.Fields == nil {
		return nil
	}
	item, isItem := workload.ParseID([]byte(entity.ID), workload.ItemPrefix)
	creator, isCreator := workload.ParseID([]byte(entity.Fields.String("creator")), workload.CreatorPrefix)
	if !isItem || !isCreator {
		return fmt.Errorf("decode entity: id %q or creator %s is not of the workload", entity.ID, entity.Fields["creator"])
	}
	hit := checker.Hit{Item: item, Creator: creator, Shard: entity.Shard}
	for counter, name := range workload.CounterNames {
		hit.Counters[counter] = entity.Fields.Int64(name)
	}
	hit.Score = workload.ComputeBaseScore(hit.Counters, entity.Fields.Time("created_at").UnixMilli())
	answer.Hits = append(answer.Hits, hit)
	return nil
}

// refusesVisibility sends an empty batch, to learn whether the router is of a version before 0.4.0.
func (c *httpConnection) refusesVisibility() (bool, error) {
	err := c.sendRequest("POST /v1/write", func(body []byte) []byte { return append(body, `{"visibility":"eventual","ops":[]}`...) })
	return err == nil && bytes.Contains(c.response.Body(), []byte(api.CodeUnknownField)), err
}

func (c *httpConnection) WriteOps(ops []workload.Op, visibility workload.Visibility) error {
	if c.cluster.topology.LacksVisibility {
		visibility = workload.Immediate
	}
	// A batch with an op id on each op stands for one from the clients, which also send an expiry.
	c.hasExpiry = !slices.ContainsFunc(ops, func(op workload.Op) bool { return !op.HasID() })
	err := c.sendRequest("POST /v1/write", func(body []byte) []byte { return c.workload.AppendWriteJSON(body, ops, visibility, c.afterToken) })
	c.hasExpiry = false
	if err != nil {
		return err
	}
	if clusterMs, err := fasthttp.ParseUint(c.response.Header.Peek(api.HeaderTime)); err == nil {
		c.clockOffset = time.Until(time.UnixMilli(int64(clusterMs)))
	}
	if err := c.checkStatus(); err != nil {
		return err
	}
	var response api.WriteResponse
	if err := json.Unmarshal(c.response.Body(), &response); err != nil || response.Acknowledged != len(ops) {
		return fmt.Errorf("%w: status 200 for %d ops has body %.300s", ErrInvalidRequest, len(ops), bytes.TrimSpace(c.response.Body()))
	}
	c.afterToken = append(c.afterToken[:0], response.Token...)
	return nil
}
