package httpapi

import (
	"bytes"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/valyala/fasthttp"
)

// exchange is one request and its response.
type exchange struct {
	*fasthttp.RequestCtx
	state     *meta.State // Set for paths under /v1/.
	variables [2]string   // The decoded variables of the path.
}

// route is one endpoint. In pattern, "{}" matches one path segment and "{...}" the rest of the path.
type route struct {
	method, pattern string
	parameters      []string // The allowed keys of the query string.
	access          Access
	handle          handlerFunc // Runs on the event loop, unless the request is large.
}

type handlerFunc func(*Server, exchange) *api.Error

// wrapBlocking returns a handler that runs handle outside the event loop.
func wrapBlocking(handle handlerFunc) handlerFunc {
	return func(s *Server, e exchange) (err *api.Error) {
		e.getConnection().task.RunBlocking(func() { err = handle(s, e) })
		return err
	}
}

var routes = []route{
	{http.MethodPost, "/v1/query", nil, AccessRead, (*Server).handleQuery},
	{http.MethodPost, "/v1/write", nil, AccessWrite, (*Server).handleWrite},
	{http.MethodGet, "/v1/collections/{}/entities/{...}", []string{"deadline_ms"}, AccessRead, (*Server).handleEntity},
	{http.MethodGet, "/v1/collections/{}", nil, AccessRead, wrapBlocking((*Server).handleGetCollection)},
	{http.MethodPut, "/v1/collections/{}", []string{"if_version"}, AccessAdmin, wrapBlocking((*Server).handlePutCollection)},
	{http.MethodPost, "/v1/increments", nil, AccessWrite, wrapBlocking((*Server).handleIncrements)},
	{http.MethodGet, "/v1/shards", []string{"digest"}, AccessRead, wrapBlocking((*Server).handleShards)},
	{http.MethodGet, "/v1/status", nil, AccessRead, wrapBlocking((*Server).handleStatus)},
	{http.MethodGet, "/healthz", nil, AccessPublic, (*Server).handleHealth},
	{http.MethodGet, "/readyz", nil, AccessPublic, wrapBlocking((*Server).handleReadiness)},
	{http.MethodGet, "/metrics", nil, AccessRead, wrapBlocking((*Server).handleMetrics)},
}

// matchPath compares the path before it is decoded or normalized, so an id may hold "%2F" or "..".
func (r *route) matchPath(path []byte) (variables [2]string, isMatch bool) {
	pattern := r.pattern
	for index := 0; ; index++ {
		literal, rest, hasVariable := strings.Cut(pattern, "{")
		if len(path) < len(literal) || string(path[:len(literal)]) != literal {
			return variables, false
		}
		path = path[len(literal):]
		if !hasVariable {
			return variables, len(path) == 0
		}
		length := bytes.IndexByte(path, '/')
		if length < 0 || rest[0] == '.' {
			length = len(path)
		}
		if length == 0 {
			return variables, false
		}
		variables[index], path = string(path[:length]), path[length:]
		_, pattern, _ = strings.Cut(rest, "}")
	}
}

// allowsMethod accepts HEAD for GET, and OPTIONS for a health check, which is what HAProxy sends by default.
func (r *route) allowsMethod(ctx *fasthttp.RequestCtx) bool {
	return r.method == string(ctx.Method()) || r.method == http.MethodGet && (ctx.IsHead() || ctx.IsOptions() && r.access == AccessPublic)
}

func (s *Server) dispatchRequest(ctx *fasthttp.RequestCtx) *api.Error {
	if err := findRefusal(ctx); err != nil {
		return err
	}
	path := ctx.URI().PathOriginal()
	var allowedMethods []string
	for index := range routes {
		route := &routes[index]
		variables, isMatch := route.matchPath(path)
		if !isMatch {
			continue
		}
		if route.allowsMethod(ctx) {
			return s.serveRoute(route, exchange{RequestCtx: ctx, variables: variables})
		}
		allowedMethods = append(allowedMethods, route.method)
	}
	if len(allowedMethods) > 0 {
		ctx.Response.Header.Set("Allow", strings.Join(allowedMethods, ", "))
		return newMethodError(ctx)
	}
	return wrapBlocking((*Server).serveExtra)(s, exchange{RequestCtx: ctx})
}

func newMethodError(ctx *fasthttp.RequestCtx) *api.Error {
	return api.Errorf(api.CodeMethodNotAllowed, "the method is %.20s, but path %.200q allows %s", ctx.Method(), ctx.Path(), ctx.Response.Header.Peek("Allow"))
}

func (s *Server) authorize(header *fasthttp.RequestHeader, access Access) *api.Error {
	if s.Authorize == nil {
		return nil
	}
	return s.Authorize(header, access)
}

// admitRequest authorizes a request, and only then reads its body. No public path uses one.
func (s *Server) admitRequest(e exchange, access Access) *api.Error {
	if err := s.authorize(&e.Request.Header, access); err != nil || access == AccessPublic {
		return err
	}
	return s.readBody(e)
}

func (s *Server) serveRoute(route *route, e exchange) (err *api.Error) {
	if err := s.admitRequest(e, route.access); err != nil {
		return err
	}
	if len(e.URI().QueryString()) > 0 {
		if err := checkParameters(e.QueryArgs(), route.parameters); err != nil {
			return err
		}
	}
	for index, encoded := range e.variables {
		decoded, err := url.PathUnescape(encoded)
		if err != nil {
			return api.Errorf(api.CodeInvalidValue, "the path segment %.300q has an %v; write a percent sign as %%25", encoded, err)
		}
		e.variables[index] = decoded
	}
	if strings.HasPrefix(route.pattern, "/v1/") {
		if s.Router == nil {
			return api.Errorf(api.CodeNotFound, "path %.200q is served by routers, and this node is not one", e.Path())
		}
		e.state, err = s.Router.GetState()
		if err != nil {
			return err
		}
	}
	if len(e.PostBody()) > maxInlineRequestBytes {
		return wrapBlocking(limitValues(route.handle))(s, e)
	}
	return route.handle(s, e)
}

// serveExtra passes a request to Options.Extra, and turns its plain-text 404 and 405 into JSON errors.
func (s *Server) serveExtra(e exchange) *api.Error {
	ctx := e.RequestCtx
	if err := s.admitRequest(e, classifyExtra(ctx)); err != nil {
		return err
	}
	if s.extra != nil {
		s.extra(ctx)
		isJSON := bytes.HasPrefix(ctx.Response.Header.ContentType(), []byte(jsonContentType))
		if status := ctx.Response.StatusCode(); !isJSON && status == http.StatusMethodNotAllowed {
			return newMethodError(ctx)
		} else if isJSON || status != http.StatusNotFound {
			return nil
		}
	}
	return api.Errorf(api.CodeNotFound, "path %.200q does not exist", ctx.Path())
}

// classifyExtra makes only pages and their assets public. A path that decoding or normalizing
// changes is never public, because Options.Extra might resolve it differently.
func classifyExtra(ctx *fasthttp.RequestCtx) Access {
	switch path := ctx.Path(); {
	case !ctx.IsGet() && !ctx.IsHead():
		return AccessAdmin
	case bytes.HasPrefix(path, []byte("/v1/")), bytes.HasPrefix(path, []byte("/debug/")), !bytes.Equal(path, ctx.URI().PathOriginal()):
		return AccessRead
	default:
		return AccessPublic
	}
}

func checkParameters(arguments *fasthttp.Args, allowed []string) *api.Error {
	for key := range arguments.All() {
		if !slices.Contains(allowed, string(key)) {
			return api.Errorf(api.CodeUnknownField, "the URL parameter %.80q is unknown; this path takes %q", key, allowed)
		}
		if values := arguments.PeekMultiBytes(key); len(values) > 1 {
			return api.Errorf(api.CodeInvalidValue, "the URL parameter %s is given %d times", key, len(values))
		}
	}
	return nil
}

// readIntegerParameter returns nil if the query string lacks the key name.
func (e exchange) readIntegerParameter(name string, minimum, maximum uint64) (*uint64, *api.Error) {
	if !e.QueryArgs().Has(name) {
		return nil, nil
	}
	text := e.QueryArgs().Peek(name)
	value, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || value < minimum || value > maximum {
		return nil, api.Errorf(api.CodeInvalidValue, "%s is %.80q; expected an integer from %d to %d", name, text, minimum, maximum)
	}
	return &value, nil
}
