package api

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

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

// clientSlots divides a number of concurrent uses among clients. One client gets at most half of what the others leave
// free, and a reserve of half as many again serves the first use of each further client. Beyond that, a first use evicts
// the newest one of the largest client, so it fails only if each slot has its own client. It is safe for concurrent use.
type clientSlots struct {
	count int

	mutex    sync.Mutex
	uses     map[string][]*slotUse // By client, oldest first. An evicted use has passed its slot on.
	useCount int
}

type slotUse struct {
	onEvict  func()
	released chan struct{}
}

func newClientSlots(count int) *clientSlots {
	return &clientSlots{count: count, uses: make(map[string][]*slotUse)}
}

// acquireSlot returns nil if the client at remoteAddress has used up its share. onEvict must make the caller release the
// slot soon, because the next use waits for that. It runs under the mutex, and never after release.
func (s *clientSlots) acquireSlot(remoteAddress string, onEvict func()) (release func()) {
	client, use := connlimit.IdentifyClient(remoteAddress), &slotUse{onEvict, make(chan struct{})}
	evicted, isAdded := s.addUse(client, use)
	if !isAdded {
		return nil
	}
	if evicted != nil {
		<-evicted.released
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.removeUse(client, use)
		close(use.released)
	}
}

func (s *clientSlots) addUse(client string, use *slotUse) (evicted *slotUse, isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch ownCount := len(s.uses[client]); {
	case ownCount > 0 && ownCount+1 > s.count-s.useCount-1:
		return nil, false
	case s.useCount < s.count+s.count/2:
	case s.useCount == len(s.uses):
		return nil, false
	default:
		var largest string
		for other, uses := range s.uses {
			if len(uses) > len(s.uses[largest]) {
				largest = other
			}
		}
		evicted = s.uses[largest][len(s.uses[largest])-1]
		s.removeUse(largest, evicted)
		evicted.onEvict()
	}
	s.uses[client], s.useCount = append(s.uses[client], use), s.useCount+1
	return evicted, true
}

func (s *clientSlots) removeUse(client string, use *slotUse) {
	if index := slices.Index(s.uses[client], use); index >= 0 {
		if s.uses[client], s.useCount = slices.Delete(s.uses[client], index, index+1), s.useCount-1; len(s.uses[client]) == 0 {
			delete(s.uses, client)
		}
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
