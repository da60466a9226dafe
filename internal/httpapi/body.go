package httpapi

import (
	"net/http"

	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
)

const (
	// maxReservedBytes bounds the memory of all requests in progress. Their bodies are read before any other admission.
	maxReservedBytes = 512 << 20
	// unreservedBytes of each request do not count, so that large requests cannot exclude usual ones.
	unreservedBytes = 64 << 10
)

var (
	errBodyTooLarge = api.Errorf(api.CodeBodyTooLarge, "the body exceeds the limit of %d bytes", api.MaxBodyBytes)
	errBodyOverload = api.Errorf(api.CodeOverloaded, "the bodies of the requests in progress exceed %d MiB", maxReservedBytes>>20)
)

// reserveMemory precedes a read of up to size bytes. fasthttp allocates a body of a known length at once, and reads into all of it.
func (c *connection) reserveMemory(size int) error {
	added := int64(c.requestBytes+size-unreservedBytes) - c.reservedBytes
	if added <= 0 {
		return nil
	}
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

// handleExpectation refuses an oversized body before a client that sent "Expect: 100-continue" transmits it.
func handleExpectation(ctx *fasthttp.RequestCtx) (status int) {
	if ctx.Request.Header.ContentLength() <= api.MaxBodyBytes {
		return http.StatusContinue
	}
	handleMalformedRequest(ctx, fasthttp.ErrBodyTooLarge)
	return ctx.Response.StatusCode()
}
