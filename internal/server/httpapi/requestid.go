package httpapi

import (
	"bytes"
	"regexp"

	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
)

// traceParentPattern matches the start of a W3C traceparent of any version: version, trace id and parent id.
var traceParentPattern = regexp.MustCompile(`^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-`)

// findRequestID returns nil if the request has no usable id. A malformed one fails no request, since proxies add these headers.
func findRequestID(header *fasthttp.RequestHeader) []byte {
	isNotPrintableASCII := func(character rune) bool { return character < ' ' || character > '~' }
	if id := header.Peek(api.HeaderRequestID); len(id) > 0 && len(id) <= api.MaxRequestIDBytes && !bytes.ContainsFunc(id, isNotPrintableASCII) {
		return id
	}
	const traceIDStart, traceIDEnd = 3, 35
	if parent := header.Peek("Traceparent"); len(parent) > 0 && traceParentPattern.Match(parent) {
		if traceID := parent[traceIDStart:traceIDEnd]; len(bytes.Trim(traceID, "0")) > 0 { // All zeros mean that there is no trace.
			return traceID
		}
	}
	return nil
}
