package httpapi

import (
	"net/http"
	"net/http/pprof"
	"regexp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/server/endpoint"
	"github.com/feeddb/feeddb/internal/server/security"
)

var variablePattern = regexp.MustCompile(`\{(\w+)\}`)

// AddRoutes extends the route table. It may run while requests are served, but not concurrently with itself.
func (s *Server) AddRoutes(added ...endpoint.Route) {
	routes := slices.Clone(*s.routes.Load())
	for _, r := range added {
		routes = append(routes, route{method: r.Method, pattern: r.Pattern, permission: r.Permission, handle: adaptHandler(r)})
	}
	s.routes.Store(&routes)
}

func adaptHandler(r endpoint.Route) handlerFunc {
	variables := variablePattern.FindAllStringSubmatch(r.Pattern, -1)
	return wrapBlocking(func(s *Server, e exchange) (err *api.Error) {
		var change endpoint.Change
		if r.IsChange {
			change, err = s.admitChange(e)
			if err != nil {
				return err
			}
		}
		fasthttpadaptor.NewFastHTTPHandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			for index, match := range variables {
				request.SetPathValue(match[1], e.variables[index])
			}
			r.Handler(writer, endpoint.AttachChange(request, change))
		})(e.RequestCtx)
		return nil
	})
}

func listDiagnosticRoutes(registry prometheus.Gatherer) []endpoint.Route {
	newRoute := func(pattern string, permission security.Permission, handler http.HandlerFunc) endpoint.Route {
		return endpoint.Route{Method: http.MethodGet, Pattern: pattern, Permission: permission, Handler: handler}
	}
	return []endpoint.Route{
		newRoute("/metrics", security.PermissionMetrics, promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP),
		newRoute("/debug/pprof/", security.PermissionAdmin, pprof.Index),
		newRoute("/debug/pprof/profile", security.PermissionAdmin, pprof.Profile),
		newRoute("/debug/pprof/trace", security.PermissionAdmin, pprof.Trace),
		newRoute("/debug/pprof/{name}", security.PermissionAdmin, pprof.Index),
	}
}
