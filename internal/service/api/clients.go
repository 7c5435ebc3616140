package api

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/service/query"
)

// getClient returns the client of a handler's context.
func getClient(ctx context.Context) string {
	call, _ := connect.CallInfoForHandlerContext(ctx)
	return connlimit.IdentifyClient(call.Peer().Addr)
}

// pseudonymSeed keeps peers from deriving a client's address from its query.ClientID.
var pseudonymSeed = maphash.MakeSeed()

// getCaller returns the caller of a handler's context.
func getCaller(ctx context.Context) query.Caller {
	return query.Caller{ID: getClientID(getClient(ctx)), Done: ctx.Done()}
}

func getClientID(client string) query.ClientID {
	return query.ClientID(maphash.String(pseudonymSeed, client))
}

// clientSlots divides a number of concurrent uses among clients, by connlimit.GetClientPath. One client gets at most half
// of what the others leave free, and an overdraft of half as many again serves the first use of each further client. Beyond
// that, a first use evicts one of the largest network or client. It is safe for concurrent use.
type clientSlots struct {
	mutex   sync.Mutex
	quota   *bounded.Quota
	evicted chan struct{} // Closed when the use that the current acquireSlot has evicted is released.
}

func newClientSlots(count int) *clientSlots {
	slots := &clientSlots{quota: bounded.NewEvictingQuota(count)}
	slots.quota.Overdraft = count / 2
	return slots
}

// acquireSlot returns nil if the client at remoteAddress has used up its share. onEvict must make the caller release the
// slot soon, because the next use waits for that. It runs under the mutex, and never after release.
func (s *clientSlots) acquireSlot(remoteAddress string, onEvict func()) (release func()) {
	released := make(chan struct{})
	s.mutex.Lock()
	reservation, err := s.quota.Reserve(1, func() {
		s.evicted = released
		onEvict()
	}, connlimit.GetClientPath(remoteAddress)...)
	evicted := s.evicted
	s.evicted = nil
	s.mutex.Unlock()
	if err != nil {
		return nil
	}
	if evicted != nil {
		<-evicted
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		reservation.Release()
		close(released)
	}
}

// runInSlot reports false, and does not call serve, if the client of request has used up its share. An evicted call ends
// like one whose connection has failed, which every client retries.
func (s *clientSlots) runInSlot(writer http.ResponseWriter, request *http.Request, serve func(*http.Request)) bool {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	release := s.acquireSlot(request.RemoteAddr, func() {
		controller := http.NewResponseController(writer)
		expired := time.Unix(1, 0)
		_, _ = controller.SetWriteDeadline(expired), controller.SetReadDeadline(expired) // An error means a closed connection.
		cancel(errEvicted)
	})
	if release == nil {
		return false
	}
	defer func() {
		if release(); errors.Is(context.Cause(ctx), errEvicted) {
			panic(http.ErrAbortHandler)
		}
	}()
	serve(request.WithContext(ctx))
	return true
}

var errEvicted = fmt.Errorf("%w: the call has lost its slot to a client that had none", query.ErrBusy)
