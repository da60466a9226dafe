package httpapi

import (
	"bufio"
	"bytes"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

// A query spends nearly all of its time waiting for storage nodes, and a busy router has a hundred in progress. fasthttp's
// connection loop would hold a stack, a context and two buffers for each, which leave the processor's cache meanwhile.
//
// So a query that is whole and alone in its connection's prefix bypasses that loop. It has the same header parser, handler
// and response writer, but is suspended while it waits: it gives up its stack and its exchangeMemory, and
// later takes those that another request has just used. journal/read-path-cpu.md has the measurements.

var queryRequestLine = []byte("POST /v1/query HTTP/1.1\r\n")

// suspendedQuery is the query that a connection's task waits for. Its body stays in the connection's prefix.
type suspendedQuery struct {
	run       *queryRun // Nil if there is none.
	wakeAt    time.Time
	requestID []byte
}

// exchangeMemory is what a request needs while it is read, and while its response is written.
type exchangeMemory struct {
	ctx    fasthttp.RequestCtx
	uri    fasthttp.URI
	input  bytes.Reader
	reader *bufio.Reader
	writer *bufio.Writer
}

var exchangeMemories = sync.Pool{New: func() any {
	return &exchangeMemory{reader: bufio.NewReaderSize(nil, prefixBytes), writer: bufio.NewWriterSize(nil, bufferBytes)}
}}

func (c *connection) acquireExchange() *exchangeMemory {
	m := exchangeMemories.Get().(*exchangeMemory)
	m.ctx.Init2(c, c.server.server.Logger, false)
	return m
}

// release also closes the response's answerMemory.
func (m *exchangeMemory) release() {
	m.ctx.Request.Reset()
	m.ctx.Response.Reset()
	exchangeMemories.Put(m)
}

// parseWholeRequest reports whether input is exactly one valid request, whose connection stays open and whose body needs no further step.
func (m *exchangeMemory) parseWholeRequest(input []byte) bool {
	request, header := &m.ctx.Request, &m.ctx.Request.Header
	m.input.Reset(input)
	m.reader.Reset(&m.input)
	if header.Read(m.reader) != nil {
		return false
	}
	body := input[len(input)-m.reader.Buffered():]
	request.SetBodyRaw(body)
	isWhole := len(body) > 0 && header.ContentLength() == len(body)
	needsLoop := header.ConnectionClose() || request.MayContinue() || len(header.ContentEncoding()) > 0
	return isWhole && !needsLoop && m.isValidHost(header.Host())
}

func (m *exchangeMemory) isValidHost(host []byte) bool {
	return len(host) > 0 && bytes.IndexByte(host, '@') < 0 && m.uri.Parse(host, nil) == nil
}

// serveWholeQuery answers or suspends the query that c.prefix consists of. If that is anything else, isServed is false.
func (c *connection) serveWholeQuery() (isOpen, isServed bool) {
	if !bytes.HasPrefix(c.prefix, queryRequestLine) {
		return true, false
	}
	m := c.acquireExchange()
	defer m.release()
	if !m.parseWholeRequest(c.prefix) {
		return true, false
	}
	c.maySuspend = true
	c.server.handleRequest(&m.ctx)
	c.maySuspend = false
	return c.suspended.run != nil || c.sendResponse(m), true
}

func (c *connection) suspendQuery(e exchange, run *queryRun, wakeAt time.Time) {
	c.suspended = suspendedQuery{run, wakeAt, append(c.suspended.requestID[:0], findRequestID(&e.Request.Header)...)}
}

// resumeQuery leaves the query suspended, or answers it.
func (c *connection) resumeQuery() (isOpen bool) {
	run, isDone := c.suspended.run, false
	if c.suspended.wakeAt, isDone = run.answer.Resume(); !isDone {
		return true
	}
	c.suspended.run = nil
	m := c.acquireExchange()
	defer m.release()
	if err := run.writeAnswer(exchange{RequestCtx: &m.ctx}); err != nil {
		writeError(&m.ctx, err)
	}
	c.server.completeResponse(&m.ctx, c.suspended.requestID)
	return c.sendResponse(m)
}

func (c *connection) sendResponse(m *exchangeMemory) (isOpen bool) {
	defer c.endRequest()
	c.setPrefix(nil)
	m.writer.Reset(c)
	if m.ctx.Response.Write(m.writer) != nil || m.writer.Flush() != nil {
		return false
	}
	return !m.ctx.Response.ConnectionClose() && c.SetWriteDeadline(time.Time{}) == nil
}
