// Package dashboard holds the operator's web page. The files contain no data: the page polls
// /v1/status, /v1/activity and /v1/history of its own origin with the admin token that the operator gives it.
package dashboard

import (
	"embed"
	"net/http"
	"path"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy forbids other origins, inline code, and assigning strings to HTML sinks, so
// that a tenant's name cannot become markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Register adds the page at / and its files under /static/ to mux.
func Register(mux *http.ServeMux) {
	serveFile := func(writer http.ResponseWriter, request *http.Request, name string) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(writer, request, files, path.Join("static", name))
	}
	mux.HandleFunc(
		"GET /{$}",
		func(writer http.ResponseWriter, request *http.Request) { serveFile(writer, request, "index.html") },
	)
	mux.HandleFunc("GET /static/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, request.PathValue("name"))
	})
}
