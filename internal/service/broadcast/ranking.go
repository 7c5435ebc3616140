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
	// receiptTimeout covers three hops and two small uploads.
	receiptTimeout = 450 * time.Millisecond
	// relayWindowBytes is the upload that a relay is expected to finish in one receiptTimeout: 19 Mbit/s.
	relayWindowBytes = 1 << 20
	// maxScore is the score of a relay whose fragments all receipts name.
	maxScore = 64
	// initialScore is about the mean, because a quarter of the fragments are spare.
	initialScore = maxScore * 3 / 4
	// recentQuorumCount is the number of certificates of which a fast member signs at least one.
	recentQuorumCount = 3
)

// section is a set of recipients of one message that share its relays.
type section struct {
	slot       Slot
	recipients []protocol.ValidatorID
	relays     []protocol.ValidatorID // By fragment index.
	relayBytes int                    // The upload of each relay.
	receipts   map[protocol.ValidatorID]erasure.IndexSet
	deadline   time.Duration
}

// computeScore returns the share of the receipts that name the fragment at index, from 0 to maxScore.
func (s *section) computeScore(index int) (score int) {
	for _, held := range s.receipts {
		if held.Has(index) {
			score += maxScore
		}
	}
	return score / max(len(s.receipts), 1)
}

func isSampled(commitment *erasure.Commitment, recipient protocol.ValidatorID) bool {
	return (int(commitment.Root[int(recipient)%len(commitment.Root)])+int(recipient))%recipientsPerReceipt == 0
}

// ranking orders an origin's relay candidates by their unconfirmed upload and by how often receipts name their
// fragments. So a light stream stays with the relays that are live, honest and near. A heavy one spreads over all
// of them, and the faster ones get more turns.
//
// A new origin has no receipts yet, so the members of recent quorums precede all others. They
// are more than half of the seats (L2).
type ranking struct {
	loop     host.Host
	records  map[protocol.ValidatorID]*relayRecord
	sections []*section // Those that await receipts.
	quorums  []quorum
}

type relayRecord struct {
	score        int // A moving average of section.computeScore; at least 1.
	pendingBytes int // In the sections that await receipts.
	tieBreaker   uint64
}

func (r *relayRecord) getCost() int { return (r.pendingBytes + relayWindowBytes) / (r.score * r.score) }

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

func (r *ranking) orderRelays(relays []protocol.ValidatorID) []protocol.ValidatorID {
	r.sections = slices.DeleteFunc(r.sections, r.scoreIfDue)
	for _, relay := range relays {
		if r.records[relay] == nil {
			r.records[relay] = &relayRecord{score: initialScore, tieBreaker: r.loop.Random().Uint64()}
		}
	}
	slices.SortStableFunc(relays, func(a, b protocol.ValidatorID) int {
		left, right := r.records[a], r.records[b]
		return cmp.Or(cmp.Compare(left.getCost(), right.getCost()), cmp.Compare(left.tieBreaker, right.tieBreaker))
	})
	return moveToFront(relays, r.hasSigned)
}

// moveToFront returns the ids that match, and then the others, each in their original order.
func moveToFront(ids []protocol.ValidatorID, matches func(protocol.ValidatorID) bool) []protocol.ValidatorID {
	var first, others []protocol.ValidatorID
	for _, id := range ids {
		if matches(id) {
			first = append(first, id)
		} else {
			others = append(others, id)
		}
	}
	return append(first, others...)
}

func (r *ranking) scoreIfDue(s *section) (isDue bool) {
	if r.loop.Elapsed() < s.deadline {
		return false
	}
	for index, relay := range s.relays {
		record := r.records[relay]
		record.score = (record.score + s.computeScore(index) + 1) / 2
		record.pendingBytes -= s.relayBytes
	}
	return true
}

func (r *ranking) awaitReceipts(commitment *erasure.Commitment, s *section) {
	if slices.ContainsFunc(s.recipients, func(id protocol.ValidatorID) bool { return isSampled(commitment, id) }) {
		s.receipts, s.relayBytes = make(map[protocol.ValidatorID]erasure.IndexSet), commitment.Size/commitment.RequiredCount*len(s.recipients)
		s.deadline = r.loop.Elapsed() + max(receiptTimeout, receiptTimeout*time.Duration(s.relayBytes+commitment.Size)/relayWindowBytes)
		for _, relay := range s.relays {
			r.records[relay].pendingBytes += s.relayBytes
		}
		r.sections = append(r.sections, s)
	}
}

func (r *ranking) addReceipt(from protocol.ValidatorID, receipt Inventory) {
	for _, s := range r.sections {
		if s.slot == receipt.Slot && slices.Contains(s.recipients, from) {
			s.receipts[from] = receipt.Held
		}
	}
}
