package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/server/security"
)

const (
	// prefetchedBytes is the size up to which fasthttp has read a body of a known length before it calls the handler.
	prefetchedBytes = 8 << 10
	// chunkedLength is fasthttp's ContentLength of a chunked body.
	chunkedLength = -1
	refusalHeader = "Feeddb-Internal-Refusal"
)

var (
	errBodyTooLarge   = api.Errorf(api.CodeBodyTooLarge, "the body exceeds the limit of %d bytes", api.MaxBodyBytes)
	errRequestTimeout = api.Errorf(api.CodeRequestTimeout, "the request did not arrive in full within %v", ioTimeout)
	errBodyEvicted    = api.Errorf(api.CodeRequestTimeout, "less than %d KiB of the body arrived in %v, and other requests need its memory", minProgressBytes>>10, stallTimeout)
)

var bodyBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, prefixBytes)) }}

// isPrefetched reports whether reading the body waits for no input.
func isPrefetched(header *fasthttp.RequestHeader) bool {
	return header.ContentLength() <= prefetchedBytes && header.ContentLength() != chunkedLength
}

// screenBody runs before fasthttp waits for a body. It has only the header, so there it
// replaces the length of a refused body with the reason, for findRefusal.
func (s *Server) screenBody(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
	if length := header.ContentLength(); length <= 0 && length != chunkedLength {
		header.Del(refusalHeader)
	} else if err := s.checkBodyHeaders(header); err != nil {
		header.SetContentLength(0)
		header.Set(refusalHeader, err.Error())
	}
	return fasthttp.RequestConfig{}
}

func (s *Server) checkBodyHeaders(header *fasthttp.RequestHeader) *api.Error {
	if header.ContentLength() > bufferBytes || header.ContentLength() == chunkedLength {
		if err := s.authorize(header, security.PermissionRead); err != nil {
			return err
		}
	}
	if header.ContentLength() > api.MaxBodyBytes {
		return errBodyTooLarge
	}
	if encoding := header.ContentEncoding(); len(encoding) > 0 && !bytes.EqualFold(encoding, []byte("identity")) {
		return api.Errorf(api.CodeUnsupportedEncoding, "the Content-Encoding header is %.40q; send the body uncompressed", encoding)
	}
	return nil
}

// findRefusal returns the error of screenBody, if any, and then closes the connection after the response.
func findRefusal(ctx *fasthttp.RequestCtx) *api.Error {
	if ctx.Request.Header.ContentLength() != 0 {
		return nil
	}
	code, message, isRefused := strings.Cut(string(ctx.Request.Header.Peek(refusalHeader)), ": ")
	if !isRefused {
		return nil
	}
	closeWithUnreadInput(ctx)
	return &api.Error{Code: api.Code(code), Message: message}
}

func closeWithUnreadInput(ctx *fasthttp.RequestCtx) {
	ctx.Conn().(*connection).hasUnreadInput = true
	ctx.SetConnectionClose()
}

// readBody makes the body available as PostBody. Its buffer grows with the bytes that have arrived, not with Content-Length.
func (s *Server) readBody(e exchange) *api.Error {
	header, stream, c := &e.Request.Header, e.RequestBodyStream(), e.getConnection()
	if stream == nil || header.ContentLength() == 0 {
		return nil
	}
	c.body = bodyBuffers.Get().(*[]byte)
	*c.body = (*c.body)[:0]
	defer s.bodyBudget.completeUpload(&c.upload)
	expectedSize, isChunked := header.ContentLength(), header.ContentLength() == chunkedLength
	if isChunked {
		expectedSize = api.MaxBodyBytes + 1
	}
	for size, isComplete := unreservedBytes, false; !isComplete; size *= 2 {
		size = min(size, expectedSize)
		if !s.bodyBudget.reserveMemory(&c.upload, size) {
			return api.Errorf(api.CodeOverloaded, "the bodies of the requests in progress exceed the limit of %d MiB", s.bodyBudget.limitBytes>>20)
		}
		err := c.extendBody(stream, size)
		isComplete = len(*c.body) == expectedSize || isChunked && err == io.EOF
		if err != nil && !isComplete {
			return c.describeReadError(err)
		}
	}
	if len(*c.body) > api.MaxBodyBytes {
		return errBodyTooLarge
	}
	if !isPrefetched(header) {
		c.bodyReadAt = time.Now()
	}
	e.Request.SetBodyRaw(*c.body)
	return nil
}

// extendBody reads until the body has size bytes.
func (c *connection) extendBody(stream io.Reader, size int) (err error) {
	body := *c.body
	if cap(body) < size {
		body = codec.AppendRaw(make([]byte, 0, size), body)
	}
	for len(body) < size && err == nil {
		var count int
		count, err = stream.Read(body[len(body):size])
		body = body[:len(body)+count]
		c.upload.recordProgress(count)
	}
	*c.body = body
	return err
}

func (c *connection) describeReadError(err error) *api.Error {
	_, hasLargeHeaders := errors.AsType[*fasthttp.ErrSmallBuffer](err)
	switch {
	case c.upload.isEvicted.Load():
		return errBodyEvicted
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, fasthttp.ErrTimeout):
		return errRequestTimeout
	case hasLargeHeaders:
		return api.Errorf(api.CodeLimitExceeded, "the URL and headers exceed the limit of %d bytes", bufferBytes)
	}
	return api.Errorf(api.CodeInvalidRequest, "the HTTP request is malformed or incomplete: %.200v", err)
}

// handleExpectation refuses a body before a client that sent "Expect: 100-continue" transmits it.
func handleExpectation(ctx *fasthttp.RequestCtx) (status int) {
	err := findRefusal(ctx)
	if err == nil {
		return http.StatusContinue
	}
	writeError(ctx, err)
	return ctx.Response.StatusCode()
}

// releaseBody follows the handler. It closes the connection if the rest of a refused body is still to arrive.
func (s *Server) releaseBody(ctx *fasthttp.RequestCtx) {
	c := ctx.Conn().(*connection)
	if ctx.Request.IsBodyStream() && !isPrefetched(&ctx.Request.Header) || c.upload.isEvicted.Load() {
		closeWithUnreadInput(ctx)
	}
	if c.body != nil && cap(*c.body) <= maxPooledBodyBytes {
		bodyBuffers.Put(c.body)
	}
	c.body = nil
	s.bodyBudget.releaseMemory(&c.upload)
}
