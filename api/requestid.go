package api

// HeaderRequestID names a request in its response and in the slow query log. Without it, the trace id of a W3C traceparent header does.
const HeaderRequestID = "X-Request-Id"

// MaxRequestIDBytes is the longest HeaderRequestID that is not ignored.
const MaxRequestIDBytes = 200
