package httpapi

import (
	"math/bits"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
)

const (
	// maxReservedBytes bounds the large bodies of all requests in progress, which are read before any other admission.
	maxReservedBytes = 512 << 20
	// A request of up to unreservedBytes does not count, so that large requests cannot exclude usual ones.
	unreservedBytes = 64 << 10
)

var (
	errBodyTooLarge = api.Errorf(api.CodeBodyTooLarge, "the body exceeds the limit of %d bytes", api.MaxBodyBytes)
	errBodyOverload = api.Errorf(api.CodeOverloaded, "the bodies of the requests in progress exceed %d MiB", maxReservedBytes>>20)
)

// reserveMemory precedes a read of up to size bytes. fasthttp allocates a body of a known length at once, and reads into all of it.
func (c *connection) reserveMemory(size int) error {
	if size += c.requestBytes; size <= unreservedBytes || int64(size) <= c.reservedBytes {
		return nil
	}
	added := min(int64(1)<<bits.Len(uint(size-1)), api.MaxBodyBytes) - c.reservedBytes // fasthttp rounds up to a power of two.
	if c.reservedBytes += added; c.server.reservedBytes.Add(added) > maxReservedBytes {
		c.releaseMemory()
		return errBodyOverload
	}
	return nil
}

func (c *connection) releaseMemory() {
	if c.reservedBytes > 0 {
		c.server.reservedBytes.Add(-c.reservedBytes)
	}
	c.requestBytes, c.reservedBytes = 0, 0
}

// limitBody keeps a client without a valid token from reserving memory.
func (s *Server) limitBody(header *fasthttp.RequestHeader) (config fasthttp.RequestConfig) {
	s.authorizationErrors.Delete(header) // fasthttp calls no handler for a chunked request that ends early, and reuses its header.
	if mayBeLarge(header) {
		if err := s.authorize(header, AccessRead); err != nil {
			refusal := new(*err) // The copy identifies this request.
			s.authorizationErrors.Store(header, refusal)
			time.AfterFunc(2*ioTimeout, func() { s.authorizationErrors.CompareAndDelete(header, refusal) })
			config.MaxRequestBodySize = bufferBytes
		}
	}
	return config
}

func mayBeLarge(header *fasthttp.RequestHeader) bool {
	const chunkedLength = -1
	return header.ContentLength() > bufferBytes || header.ContentLength() == chunkedLength
}

// handleExpectation refuses a body before a client that sent "Expect: 100-continue" transmits it.
func (s *Server) handleExpectation(ctx *fasthttp.RequestCtx) (status int) {
	if _, isRefused := s.authorizationErrors.Load(&ctx.Request.Header); !isRefused && ctx.Request.Header.ContentLength() <= api.MaxBodyBytes {
		return http.StatusContinue
	}
	s.handleMalformedRequest(ctx, fasthttp.ErrBodyTooLarge)
	return ctx.Response.StatusCode()
}

// releaseBody drops a large buffer, which fasthttp would give to a later request.
func (s *Server) releaseBody(ctx *fasthttp.RequestCtx) {
	s.authorizationErrors.Delete(&ctx.Request.Header)
	ctx.Request.ReleaseBody(maxPooledBodyBytes)
	ctx.Conn().(*connection).releaseMemory()
}
