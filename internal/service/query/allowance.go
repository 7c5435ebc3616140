package query

import (
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// invalidSignatureCost allows a peer 100 invalid signatures per second. An honest one routes its
	// clients' transfers unverified, so they are no proof of a fault.
	invalidSignatureCost = 10 * time.Millisecond
	// blockByteCost allows a peer 1 MB of blocks per second, which the shard loop reads. Chunks have no
	// allowance: they are encoded in the background, and no other member may hold their state.
	blockByteCost = time.Microsecond
	// maxPeerDebt is the burst of each allowance.
	maxPeerDebt = 4 * time.Second
)

// allowance limits the rate of one kind of work that peers cause and nobody pays for. It holds, for each
// peer, the time at which its debt is repaid. The API limits this node's own clients.
type allowance map[protocol.ValidatorID]time.Duration

func (a allowance) addDebt(peer protocol.ValidatorID, cost, now time.Duration) {
	a[peer] = max(a[peer], now) + cost
}

func (a allowance) hasCredit(peer protocol.ValidatorID, now time.Duration) bool {
	return a[peer] <= now+maxPeerDebt
}

func (s *server) chargePeer(a allowance, t *task, cost time.Duration) {
	if t.peer != s.Self && cost > 0 {
		a.addDebt(t.peer, cost, s.Loop.Elapsed())
	}
}

// refuseIfOverLimit answers ResultBusy, and ends the task's turn, if its peer is over the allowance.
func (s *server) refuseIfOverLimit(a allowance, t *task, done func()) bool {
	if a.hasCredit(t.peer, s.Loop.Elapsed()) {
		return false
	}
	s.completeTask(t, Response{Result: ResultBusy})
	s.Loop.Post(done)
	return true
}
