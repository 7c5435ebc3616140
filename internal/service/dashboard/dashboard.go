// Package dashboard owns the gateway's web page. Its scripts run as they are, without a build step, and
// read only the public API.
package dashboard

import (
	"embed"
	"net/http"
	"path"
)

//go:embed static
var files embed.FS

// securityPolicy admits only the page's own files, and makes every assignment of a string as HTML throw.
const securityPolicy = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// NewHandler serves the page at / and its files beside it.
func NewHandler() http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", securityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		http.ServeFileFS(writer, request, files, path.Join("static", request.URL.Path))
	})
}
