package broadcast

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// recipientsPerReceipt is the sampling rate of receipts. The sample changes with each message, so a
	// cheating recipient vouches for a silent relay only that often.
	recipientsPerReceipt = 6
	// receiptTimeout covers three hops and two uploads.
	receiptTimeout = 450 * time.Millisecond
	// recentQuorumCount is the number of certificates of which a fast member signs at least one.
	recentQuorumCount = 3
)

// section is a set of recipients of one message that share its relays.
type section struct {
	slot       Slot
	recipients []protocol.ValidatorID
	relays     []protocol.ValidatorID // By fragment index.
	confirmed  erasure.IndexSet
	deadline   time.Duration
}

func isSampled(commitment *erasure.Commitment, recipient protocol.ValidatorID) bool {
	return (int(commitment.Root[int(recipient)%len(commitment.Root)])+int(recipient))%recipientsPerReceipt == 0
}

// ranking orders an origin's relay candidates: at random at first, and a relay moves to the end when no
// receipt names its fragment. So the origin keeps the relays that are live, honest, fast and near.
// Receipts take longer than a root leader's run, so the members of recent quorums precede all others. They
// are more than half of the seats (L2).
type ranking struct {
	loop     host.Host
	ranks    map[protocol.ValidatorID]int64 // Negative until the first demotion, and then its time.
	sections []*section                     // Those that await receipts, oldest first.
	quorums  []quorum
}

type quorum struct {
	committee *protocol.Committee
	signers   protocol.Bitmap
}

func (r *ranking) addQuorum(q quorum) { r.quorums = bounded.Append(r.quorums, q, recentQuorumCount) }

func (r *ranking) hasSigned(id protocol.ValidatorID) bool {
	return slices.ContainsFunc(r.quorums, func(q quorum) bool {
		seat, isMember := q.committee.FindSeat(id)
		return isMember && q.signers.Has(seat)
	})
}

func (r *ranking) orderRelays(relays []protocol.ValidatorID) (signers []protocol.ValidatorID) {
	now := r.loop.Elapsed()
	for ; len(r.sections) > 0 && r.sections[0].deadline <= now; r.sections = r.sections[1:] {
		for index, relay := range r.sections[0].relays {
			if !r.sections[0].confirmed.Has(index) {
				r.ranks[relay] = int64(now)
			}
		}
	}
	for _, relay := range relays {
		if _, isRanked := r.ranks[relay]; !isRanked {
			r.ranks[relay] = -r.loop.Random().Int64()
		}
	}
	slices.SortStableFunc(relays, func(a, b protocol.ValidatorID) int { return cmp.Compare(r.ranks[a], r.ranks[b]) })
	var others []protocol.ValidatorID
	for _, relay := range relays {
		if r.hasSigned(relay) {
			signers = append(signers, relay)
		} else {
			others = append(others, relay)
		}
	}
	return append(signers, others...)
}

func (r *ranking) awaitReceipts(commitment *erasure.Commitment, s *section) {
	if slices.ContainsFunc(s.recipients, func(id protocol.ValidatorID) bool { return isSampled(commitment, id) }) {
		s.deadline = r.loop.Elapsed() + receiptTimeout
		r.sections = append(r.sections, s)
	}
}

func (r *ranking) addReceipt(from protocol.ValidatorID, receipt Inventory) {
	for _, s := range r.sections {
		if s.slot == receipt.Slot && slices.Contains(s.recipients, from) {
			s.confirmed |= receipt.Held
		}
	}
}
