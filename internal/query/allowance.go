package query

import (
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// invalidSignatureCost allows a peer 1,000 invalid signatures per second. An honest one routes its
	// clients' transfers unverified, so they are no proof of a fault.
	invalidSignatureCost = time.Millisecond
	// bulkByteCost allows a peer 4 MB of chunks and blocks per second.
	bulkByteCost = 250 * time.Nanosecond
	// maxPeerDebt is the burst of each allowance.
	maxPeerDebt = 4 * time.Second
)

// allowance limits the rate of one kind of work that peers cause and nobody pays for. It holds, for each
// peer, the time at which its debt is repaid. The API limits this node's own clients.
type allowance map[protocol.ValidatorID]time.Duration

func (s *server) chargePeer(a allowance, t *task, cost time.Duration) {
	if t.peer != s.Self && cost > 0 {
		a[t.peer] = max(a[t.peer], s.Loop.Elapsed()) + cost
	}
}

// limitRate answers ResultBusy instead of calling run while the task's peer is over its allowance.
func (s *server) limitRate(a allowance, run func(*task, func())) func(*task, func()) {
	return func(t *task, done func()) {
		if a[t.peer] <= s.Loop.Elapsed()+maxPeerDebt {
			run(t, done)
			return
		}
		s.completeTask(t, Response{Result: ResultBusy})
		s.Loop.Post(done)
	}
}
