package api

import (
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/service/query"
)

// rateBurstDuration is the time whose requests a client may send at once.
const rateBurstDuration = 2 * time.Second

// LimitRate refuses at once the requests by which a client exceeds requestsPerSecond, unless that is 0. A
// stream counts as one request.
func LimitRate(next http.Handler, requestsPerSecond uint32) http.Handler {
	if requestsPerSecond == 0 {
		return next
	}
	requestCost := time.Second / time.Duration(requestsPerSecond)
	limiter := newClientLimiter(rateBurstDuration - requestCost) // The last request is charged after its check.
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		client := connlimit.IdentifyClient(request.RemoteAddr)
		if limiter.admitCall(client, requestCost) > 0 {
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
