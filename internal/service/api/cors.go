package api

import (
	"net/http"

	connectcors "connectrpc.com/cors"
	"github.com/rs/cors"
)

// preflightCacheSeconds is the longest time that Chromium accepts.
const preflightCacheSeconds = 7200

// AllowAnyOrigin lets the scripts of every web page call next. The API has only public data and no cookies or
// other ambient credentials: a signature authorizes each write. Clients send Authorization to a proxy that requires it.
func AllowAnyOrigin(next http.Handler) http.Handler {
	return cors.New(cors.Options{
		AllowedOrigins: []string{"*"},
		AllowedMethods: connectcors.AllowedMethods(),
		AllowedHeaders: append(connectcors.AllowedHeaders(), "Authorization"),
		ExposedHeaders: connectcors.ExposedHeaders(),
		MaxAge:         preflightCacheSeconds,
	}).Handler(next)
}
