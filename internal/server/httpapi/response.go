package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/valyala/fasthttp"
)

const jsonContentType = "application/json"

// takeBuffer returns the response's own empty buffer, to be filled and passed to writeBody.
func takeBuffer(ctx *fasthttp.RequestCtx) []byte { return ctx.Response.SwapBody(nil)[:0] }

// writeBody sets the response. The status is that of err, or 200 if err is nil.
func writeBody(ctx *fasthttp.RequestCtx, err *api.Error, body []byte) {
	if err != nil {
		ctx.SetStatusCode(err.Code.HTTPStatus())
		if router := ctx.Conn().(*connection).server.Router; err.Code == api.CodeOverloaded && router != nil {
			router.RecordRefusal()
		}
		if err.Code.IsRetryable() {
			ctx.Response.Header.Set("Retry-After", "1")
		} else if err.Code.HTTPStatus() == http.StatusUnauthorized {
			ctx.Response.Header.Set("WWW-Authenticate", "Bearer")
		}
	}
	ctx.SetContentType(jsonContentType)
	body = append(body, '\n')
	if len(body) > maxPooledBodyBytes {
		ctx.Response.SetBodyRaw(body)
	} else {
		ctx.Response.SwapBody(body)
	}
}

func writeJSON(ctx *fasthttp.RequestCtx, value any) {
	writeBody(ctx, nil, appendJSON(takeBuffer(ctx), value))
}

func writeError(ctx *fasthttp.RequestCtx, err *api.Error) {
	writeBody(ctx, err, closeList(beginObject(ctx, err), '}'))
}

// beginObject starts a response body with its "error" member, if there is one, and a comma.
func beginObject(ctx *fasthttp.RequestCtx, err *api.Error) []byte {
	body := append(takeBuffer(ctx), '{')
	if err == nil {
		return body
	}
	body = schema.AppendJSONString(append(body, `"error":{"code":`...), err.Code)
	return append(schema.AppendJSONString(append(body, `,"message":`...), err.Message), "},"...)
}

// closeList ends an array or object in which a comma follows every element.
func closeList(body []byte, closer byte) []byte {
	if body[len(body)-1] == ',' {
		body = body[:len(body)-1]
	}
	return append(body, closer)
}

// appendJSON encodes one of the types of package api by reflection.
func appendJSON(body []byte, value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return append(body, encoded...)
}

// endWithCoverage appends the members of api.Coverage and "took_ms", and closes the object.
func endWithCoverage(body []byte, result *routing.Result, arrival time.Time) []byte {
	body = strconv.AppendBool(append(body, `"degraded":`...), result.IsDegraded())
	body = appendShards(append(body, `,"missing_shards":[`...), result.Missing)
	body = appendShards(append(body, `,"stale_shards":[`...), result.Stale)
	if !result.Remote.IsEmpty() {
		body = appendShards(append(body, `,"remote_shards":[`...), result.Remote)
	}
	body = strconv.AppendInt(append(body, `,"max_lag_ms":`...), result.MaxLag.Milliseconds(), 10)
	body = append(body, `,"reasons":[`...)
	for name := range result.Reasons.Names {
		body = append(schema.AppendJSONString(body, name), ',')
	}
	body = append(closeList(body, ']'), `,"took_ms":`...)
	return append(schema.AppendJSONNumber(body, routing.ToMilliseconds(time.Since(arrival))), '}')
}

func appendShards(body []byte, shards shard.Set) []byte {
	for id := range shards.All() {
		body = append(strconv.AppendInt(body, int64(id), 10), ',')
	}
	return closeList(body, ']')
}
