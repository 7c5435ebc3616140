package api

import (
	"fmt"
	"hash/maphash"
	"net/http"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/salvora/salvora/internal/platform/connlimit"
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
	buckets := make([]*rate.Limiter, rateBucketCount)
	for index := range buckets {
		buckets[index] = rate.NewLimiter(rate.Limit(requestsPerSecond), rateBurstSeconds*int(requestsPerSecond))
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		client := connlimit.IdentifyClient(request.RemoteAddr)
		if !buckets[maphash.String(seed, client)%rateBucketCount].Allow() {
			WriteBusy(writer, request, fmt.Errorf("client %s exceeds the limit of %d requests per second", client, requestsPerSecond))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// WriteBusy refuses a call for load, in the caller's protocol.
func WriteBusy(writer http.ResponseWriter, request *http.Request, cause error) {
	err := convertError(fmt.Errorf("%w: %w", query.ErrBusy, cause))
	_ = connect.NewErrorWriter().Write(writer, request, err) // Fails only if the client has gone.
}
