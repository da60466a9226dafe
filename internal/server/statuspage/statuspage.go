// Package statuspage serves a router's status page. The page is static, and reads the public HTTP API.
package statuspage

import (
	"embed"
	"net/http"
)

// contentSecurityPolicy forbids inline scripts, other origins and framing.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed assets
var assets embed.FS

// RegisterHandlers adds the page at / and its files under /assets/.
func RegisterHandlers(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) { serveAsset(writer, request, "index.html") })
	mux.HandleFunc("GET /assets/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveAsset(writer, request, request.PathValue("name"))
	})
}

func serveAsset(writer http.ResponseWriter, request *http.Request, name string) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, assets, "assets/"+name)
}
