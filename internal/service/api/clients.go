package api

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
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

const (
	// minSlotDuration is the time for which a client keeps its only slot while others wait for one.
	minSlotDuration = 4 * time.Second
	// maxSlotWait leaves a part of IOTimeout for the request's body.
	maxSlotWait = 2*minSlotDuration + time.Second
)

// clientSlots divides a number of concurrent uses among clients, by connlimit.GetClientPath. One client gets at most half
// of what the others leave free, and an overdraft of half as many again serves the first use of each further client. Beyond
// that, a first use evicts one of the largest network or client. If all are equal, it may wait in line for the oldest use to
// reach minSlotDuration. It is safe for concurrent use.
type clientSlots struct {
	maxWaiterCount int

	mutex         sync.Mutex
	quota         *bounded.Quota
	uses, waiters list.List     // Of *slotUse, oldest first.
	evicted       chan struct{} // The released channel of the use that the current reserveLocked has evicted.
	timer         *time.Timer   // Runs serveWaitersLocked.
}

type slotUse struct {
	path        []uint64
	onEvict     func()
	element     *list.Element // In clientSlots.uses once there is a reservation, and else in waiters.
	reservation *bounded.Reservation
	startTime   time.Time
	// granted receives the released channel of the use that this one has evicted, or nil.
	granted  chan chan struct{}
	released chan struct{}
}

func newClientSlots(count, maxWaiterCount int) *clientSlots {
	s := &clientSlots{quota: bounded.NewEvictingQuota(count), maxWaiterCount: maxWaiterCount}
	s.quota.Overdraft = count / 2
	return s
}

// acquireSlot returns nil if the client at remoteAddress has used up its share. onEvict must make the caller release the
// slot soon, because the next use waits for that. It runs under the mutex, perhaps repeatedly, and never after release.
func (s *clientSlots) acquireSlot(ctx context.Context, remoteAddress string, onEvict func()) (release func()) {
	use := &slotUse{path: connlimit.GetClientPath(remoteAddress), onEvict: onEvict, granted: make(chan chan struct{}, 1), released: make(chan struct{})}
	release = func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		use.reservation.Release()
		s.uses.Remove(use.element) // Only one of the lists has it.
		s.waiters.Remove(use.element)
		close(use.released)
		s.serveWaitersLocked()
	}
	s.mutex.Lock()
	isWaiting := !s.isWaitingLocked(use.path) && !s.reserveLocked(use) && s.enqueueLocked(use)
	isAdmitted := use.element != nil
	s.mutex.Unlock()
	if !isAdmitted {
		return nil
	}
	var expired <-chan struct{}
	if isWaiting {
		waitCtx, cancel := context.WithTimeout(ctx, maxSlotWait)
		defer cancel()
		expired = waitCtx.Done()
	}
	select {
	case evicted := <-use.granted:
		if evicted != nil {
			<-evicted
		}
		return release
	case <-expired:
		release()
		return nil
	}
}

func (s *clientSlots) reserveLocked(use *slotUse) (isReserved bool) {
	var err error
	use.reservation, err = s.quota.Reserve(1, func() {
		s.evicted = use.released
		use.onEvict()
	}, use.path...)
	if err == nil {
		use.element, use.startTime = s.uses.PushBack(use), time.Now()
		use.granted <- s.evicted
		s.evicted = nil
	}
	return err == nil
}

func (s *clientSlots) isWaitingLocked(path []uint64) bool {
	for element := s.waiters.Front(); element != nil; element = element.Next() {
		if slices.Equal(element.Value.(*slotUse).path, path) {
			return true
		}
	}
	return false
}

// enqueueLocked refuses a client that has a slot.
func (s *clientSlots) enqueueLocked(use *slotUse) (isWaiting bool) {
	if s.waiters.Len() >= s.maxWaiterCount || s.quota.HasOwner(use.path...) {
		return false
	}
	use.element = s.waiters.PushBack(use)
	s.serveWaitersLocked()
	return true
}

// serveWaitersLocked gives the free slots to the first waiters, and evicts one old use for each of the others.
func (s *clientSlots) serveWaitersLocked() {
	for first := s.waiters.Front(); first != nil && s.reserveLocked(first.Value.(*slotUse)); first = s.waiters.Front() {
		s.waiters.Remove(first)
	}
	if s.timer != nil {
		s.timer.Stop()
	}
	for index, element := 0, s.uses.Front(); index < s.waiters.Len() && element != nil; index, element = index+1, element.Next() {
		use := element.Value.(*slotUse)
		if delay := minSlotDuration - time.Since(use.startTime); delay > 0 {
			s.timer = time.AfterFunc(delay, func() {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.serveWaitersLocked()
			})
			return
		}
		use.onEvict()
	}
}

// runInSlot reports false, and does not call serve, if the client of request has used up its share. An evicted call ends
// like one whose connection has failed, which every client retries.
func (s *clientSlots) runInSlot(writer http.ResponseWriter, request *http.Request, serve func(*http.Request)) bool {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	release := s.acquireSlot(ctx, request.RemoteAddr, func() {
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
