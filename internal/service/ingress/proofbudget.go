package ingress

import (
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// stateProofCost allows one client 250 state proofs a second, in requests of any size.
	stateProofCost = 4 * time.Millisecond
	// sharedProofCost allows 1,000 a second to all clients of one peer, and to the bulk requests of all local clients.
	sharedProofCost = time.Millisecond
	// Clients share these numbers of buckets, which bound the memory of the limiter.
	localBucketCount, peerBucketCount = 1 << 14, 1 << 6
)

// proofBudget limits the state proofs for which no fee is paid: those of outcomes, and those of the payees of
// transfers that do not execute.
type proofBudget struct {
	*environment
	peerLimiter   bounded.CostLimiter[protocol.ValidatorID]
	clientLimiter bounded.CostLimiter[requester]
}

// getBucket returns the owner in clientLimiter, and whether peerLimiter applies too.
func (b *proofBudget) getBucket(r *request, isBulk bool) (client requester, isShared bool) {
	if r.peer != b.Self {
		return requester{r.peer, r.Client % peerBucketCount}, true
	}
	return requester{r.peer, r.Client % localBucketCount}, isBulk
}

// isExceeded reports whether the client of r may have no further proof now.
func (b *proofBudget) isExceeded(r *request, isBulk bool) bool {
	client, isShared := b.getBucket(r, isBulk)
	return b.clientLimiter.IsExceeded(client, b.Loop.Elapsed()) || isShared && b.peerLimiter.IsExceeded(r.peer, b.Loop.Elapsed())
}

func (b *proofBudget) chargeProofs(r *request, isBulk bool, proofCount int) {
	client, isShared := b.getBucket(r, isBulk)
	if b.clientLimiter.AddCost(client, time.Duration(proofCount)*stateProofCost, b.Loop.Elapsed()); isShared {
		b.peerLimiter.AddCost(r.peer, time.Duration(proofCount)*sharedProofCost, b.Loop.Elapsed())
	}
}
