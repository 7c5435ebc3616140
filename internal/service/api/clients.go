package api

import (
	"context"
	"hash/maphash"
	"sync"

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
	return query.Caller{ID: query.ClientID(maphash.String(pseudonymSeed, getClient(ctx))), Done: ctx.Done()}
}

// clientSlots divides a number of concurrent uses among clients. One client gets at most half of what
// the others leave free. A few addresses can thus take all, so a reserve of half as many again serves the
// first use of each further client. It is safe for concurrent use.
type clientSlots struct {
	mutex        sync.Mutex
	quota        *bounded.Quota[string]
	useCounts    map[string]int
	reserveCount int
}

func newClientSlots(count int) *clientSlots {
	return &clientSlots{quota: bounded.NewQuota[string]("client", count), useCounts: make(map[string]int), reserveCount: count / 2}
}

// acquireSlot returns nil if the client at remoteAddress has used up its share.
func (s *clientSlots) acquireSlot(remoteAddress string) (release func()) {
	client := connlimit.IdentifyClient(remoteAddress)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	needsReserve := s.quota.Reserve(client, 1) != nil
	if needsReserve {
		if s.useCounts[client] > 0 || s.reserveCount == 0 {
			return nil
		}
		s.reserveCount--
	}
	s.useCounts[client]++
	return sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.useCounts[client]--; s.useCounts[client] == 0 {
			delete(s.useCounts, client)
		}
		if needsReserve {
			s.reserveCount++
		} else {
			s.quota.Release(client, 1)
		}
	})
}
