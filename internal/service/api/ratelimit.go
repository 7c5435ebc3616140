package api

import (
	"fmt"
	"hash/maphash"
	"net/http"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/salvora/salvora/internal/service/query"
)

const (
	// rateBucketCount bounds the memory of a rate limit. Clients whose hashes collide share a bucket.
	rateBucketCount = 16384
	// rateBurstSeconds is the time whose requests a client may send at once.
	rateBurstSeconds = 2
)

// LimitRate refuses at once the requests by which a client exceeds requestsPerSecond, unless that is 0. A
// stream counts as one request.
func LimitRate(next http.Handler, requestsPerSecond uint32) http.Handler {
	if requestsPerSecond == 0 {
		return next
	}
	seed := maphash.MakeSeed()
	errorWriter := connect.NewErrorWriter()
	buckets := make([]*rate.Limiter, rateBucketCount)
	for index := range buckets {
		buckets[index] = rate.NewLimiter(rate.Limit(requestsPerSecond), rateBurstSeconds*int(requestsPerSecond))
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		client := identifyClient(request.RemoteAddr)
		if !buckets[maphash.String(seed, client)%rateBucketCount].Allow() {
			err := fmt.Errorf("%w: client %s exceeds the limit of %d requests per second", query.ErrBusy, client, requestsPerSecond)
			_ = errorWriter.Write(writer, request, convertError(err)) // Fails only if the client has gone.
			return
		}
		next.ServeHTTP(writer, request)
	})
}
