package httpapi

import (
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/server/security"
	"github.com/valyala/fasthttp"
)

const apiPrefix = "/v1/"

// ErrStarting is wrapped by the error of Options.Ready until the node has added all of its routes.
var ErrStarting = errors.New("the node is starting")

// exchange is one request and its response.
type exchange struct {
	*fasthttp.RequestCtx
	state     *meta.State // Set for the routes that need the router role.
	variables [2]string   // The decoded variables of the path.
}

// route is one endpoint. In pattern, "{}" or "{name}" matches one path segment, and "{...}" the rest of the path.
type route struct {
	method, pattern string
	parameters      []string // The allowed keys of the query string, for a path under apiPrefix.
	permission      security.Permission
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

// requireData returns a handler that refuses requests until a restore has finished.
func requireData(handle handlerFunc) handlerFunc {
	return func(s *Server, e exchange) *api.Error {
		if err := e.state.CheckRestore(); err != nil {
			return err
		}
		return handle(s, e)
	}
}

// builtInRoutes is the start of the route table, which AddRoutes extends. Those under apiPrefix need the router role.
var builtInRoutes = []route{
	{http.MethodPost, "/v1/query", nil, security.PermissionRead, requireData((*Server).handleQuery)},
	{http.MethodPost, "/v1/write", nil, security.PermissionWrite, requireData((*Server).handleWrite)},
	{http.MethodGet, "/v1/collections/{}/entities/{...}", []string{"deadline_ms", "fields", "include_deleted"}, security.PermissionRead, requireData((*Server).handleEntity)},
	{http.MethodGet, "/v1/collections/{}", nil, security.PermissionRead, wrapBlocking((*Server).handleGetCollection)},
	{http.MethodPut, "/v1/collections/{}", []string{"if_version", "identity_salt"}, security.PermissionAdmin, wrapBlocking((*Server).handlePutCollection)},
	{http.MethodDelete, "/v1/collections/{}", []string{"if_version"}, security.PermissionAdmin, wrapBlocking((*Server).handleDeleteCollection)},
	{http.MethodPost, "/v1/increments", nil, security.PermissionWrite, requireData(wrapBlocking((*Server).handleIncrements))},
	{http.MethodGet, "/v1/collections/{}/export", []string{"cursor", "stale"}, security.PermissionRead, requireData(wrapBlocking((*Server).handleExport))},
	{http.MethodGet, "/v1/shards", []string{"digest"}, security.PermissionRead, wrapBlocking((*Server).handleShards)},
	{http.MethodGet, "/v1/status", nil, security.PermissionRead, wrapBlocking((*Server).handleStatus)},
	{http.MethodGet, "/healthz", nil, security.PermissionNone, (*Server).handleHealth},
	{http.MethodGet, "/readyz", nil, security.PermissionNone, wrapBlocking((*Server).handleReadiness)},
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
	isServedByGet := func() bool { return ctx.IsHead() || ctx.IsOptions() && r.permission == security.PermissionNone }
	return r.method == string(ctx.Method()) || r.method == http.MethodGet && isServedByGet()
}

func (s *Server) dispatchRequest(ctx *fasthttp.RequestCtx) *api.Error {
	if err := findRefusal(ctx); err != nil {
		return err
	}
	path := ctx.URI().PathOriginal()
	var allowedMethods []string
	routes := *s.routes.Load()
	for index := range routes {
		route := &routes[index]
		variables, isMatch := route.matchPath(path)
		if !isMatch {
			continue
		}
		if route.allowsMethod(ctx) {
			needsRouter := index < len(builtInRoutes) && strings.HasPrefix(route.pattern, apiPrefix)
			return s.serveRoute(route, needsRouter, exchange{RequestCtx: ctx, variables: variables})
		}
		allowedMethods = append(allowedMethods, route.method)
	}
	if len(allowedMethods) == 0 {
		return wrapBlocking((*Server).handleUnknownPath)(s, exchange{RequestCtx: ctx})
	}
	allowed := strings.Join(slices.Compact(allowedMethods), ", ")
	ctx.Response.Header.Set("Allow", allowed)
	return api.Errorf(api.CodeMethodNotAllowed, "the method is %.20s, but path %.200q allows %s", ctx.Method(), ctx.Path(), allowed)
}

func (s *Server) handleUnknownPath(e exchange) *api.Error {
	if bytes.HasPrefix(e.Path(), []byte(apiPrefix)) {
		if err := s.Ready(); errors.Is(err, ErrStarting) {
			return api.Errorf(api.CodeNotReady, "%v", err)
		}
	}
	return api.Errorf(api.CodeNotFound, "path %.200q does not exist", e.Path())
}

func (s *Server) authorize(header *fasthttp.RequestHeader, required security.Permission) *api.Error {
	if s.Authorize == nil {
		return nil
	}
	return s.Authorize(header, required)
}

// admitRequest authorizes a request, and only then reads its body. PostBody would read an unread one without a limit.
func (s *Server) admitRequest(e exchange, required security.Permission) *api.Error {
	if err := s.authorize(&e.Request.Header, required); err != nil {
		return err
	}
	return s.readBody(e)
}

func (s *Server) serveRoute(route *route, needsRouter bool, e exchange) (err *api.Error) {
	if err := s.admitRequest(e, route.permission); err != nil {
		return err
	}
	if len(e.URI().QueryString()) > 0 && strings.HasPrefix(route.pattern, apiPrefix) {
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
	if needsRouter {
		s.drain.recordRequest()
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
