// Package statuspage serves a router's status page. The page is static, and reads the public HTTP API.
package statuspage

import (
	"embed"
	"io/fs"
	"net/http"

	"github.com/feeddb/feeddb/internal/server/endpoint"
	"github.com/feeddb/feeddb/internal/server/security"
)

// contentSecurityPolicy forbids inline scripts, other origins and framing.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed assets
var assets embed.FS

// ListRoutes returns the routes of the page at / and of its files under /assets/. They hold no data, so they need no token.
func ListRoutes() []endpoint.Route {
	routes := []endpoint.Route{newAssetRoute("/", "assets/index.html")}
	paths, _ := fs.Glob(assets, "assets/*") // It fails only for a malformed pattern.
	for _, path := range paths {
		routes = append(routes, newAssetRoute("/"+path, path))
	}
	return routes
}

func newAssetRoute(pattern, path string) endpoint.Route {
	serveAsset := func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(writer, request, assets, path)
	}
	return endpoint.Route{Method: http.MethodGet, Pattern: pattern, Permission: security.PermissionNone, Handler: serveAsset}
}
