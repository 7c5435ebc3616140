package x402

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// sessionRecord is the durable state of one hold at a server. A later record replaces it. docs/paid-requests.md has the states.
type sessionRecord struct {
	Hold string `json:"hold"`
	// Network is the network that has proved Captured and IsClosed. It is empty in records of format 4.
	Network string `json:"network,omitempty"`
	// Voucher is the last accepted one. It covers Charged and the prices of the requests in flight.
	Voucher *protocol.Voucher `json:"voucher,omitempty"`
	// Charged is the sum of the prices of the requests whose successful response has begun.
	Charged protocol.Amount `json:"charged"`
	// Repeatable holds, by sequence, the charge so far of each request whose client may get no answer. Its voucher buys one repetition.
	Repeatable map[uint64]protocol.Amount `json:"repeatable,omitempty"`
	// Unfinished occurs only in records of format 4, whose Charged includes these prices of requests without a response.
	Unfinished map[uint64]protocol.Amount `json:"unfinished,omitempty"`
	// Captured is the value of Charged that the ledger is proved to have reached.
	Captured protocol.Amount `json:"captured"`
	// Submitted is the highest value of Charged that a capture may have reached. It is synced before that capture is sent.
	Submitted protocol.Amount `json:"submitted,omitempty"`
	// LastCaptures holds the encoded attempts of the last capture. Once the hold is closed, only their outcomes prove Submitted.
	LastCaptures [][]byte `json:"lastCaptures,omitempty"`
	// CaptureTime is the time of the latest capture, or else of the first request.
	CaptureTime time.Time `json:"captureTime,omitzero"`
	// ChargeReserve is what the hold has left for the charges of captures.
	ChargeReserve protocol.Amount `json:"chargeReserve"`
	// ProvedPayee is PayTo, if that is proved to have an account. A restart then needs no read of it.
	ProvedPayee *protocol.Address `json:"provedPayee,omitempty"`
	// IsClosing is set once the hold buys no more requests. It is synced before the last capture is sent.
	IsClosing bool `json:"closing,omitempty"`
	// IsClosed keeps the record until the hold's expiry, because a lagging node could still prove the hold open.
	IsClosed bool `json:"closed,omitempty"`
	// Uncollected and Unknown are the loss and the unproved charges of a closed hold, until CaptureAll has reported them.
	Uncollected protocol.Amount `json:"uncollected,omitempty"`
	Unknown     protocol.Amount `json:"unknown,omitempty"`
}

// getProgress returns values that order the records of one hold lexicographically.
func (r *sessionRecord) getProgress() []uint64 {
	var sequence, closedCount uint64
	if r.Voucher != nil {
		sequence = r.Voucher.Sequence
	}
	if r.IsClosed {
		closedCount = 1
	}
	return []uint64{sequence, closedCount, uint64(r.Charged), uint64(r.Captured), uint64(r.Submitted)}
}

const (
	// maxRepeatable bounds the size of a record. The voucher of an older request buys no repetition, and is charged by the same rule.
	maxRepeatable = 256
	// maxBuffered bounds session.buffered, and so the served requests of a hold that a buyer can repeat for free after a kill.
	maxBuffered = 16
)

// bufferedResponse belongs to a handler that returned at finishTime. net/http sends the end of a response only afterwards.
type bufferedResponse struct {
	sequence   uint64
	finishTime time.Time
}

// session decides which vouchers of one hold buy a request. Server.mutex guards it.
type session struct {
	sessionRecord
	terms *protocol.Hold
	// inFlight holds the sequences of the requests that this process serves.
	inFlight map[uint64]bool
	// buffered holds those of them that may not have left the process, oldest first. Each record keeps them repeatable.
	buffered []bufferedResponse
	// reserved is the sum of their prices that are not charged yet, and unwritten the part of Charged whose record is being written.
	reserved, unwritten protocol.Amount
	// isTotalFinal is set once the last capture has fixed its total. No request is charged afterwards.
	isTotalFinal bool
	// requestTime is zero after a restart, which so postpones no capture.
	requestTime time.Time
	captureState
}

func newSession(record sessionRecord, terms *protocol.Hold) *session {
	s := &session{sessionRecord: record, terms: terms, inFlight: map[uint64]bool{}}
	s.Repeatable, s.Unfinished = map[uint64]protocol.Amount{}, nil
	maps.Copy(s.Repeatable, record.Repeatable)
	for sequence, price := range record.Unfinished {
		s.Charged, s.Repeatable[sequence] = s.Charged-price, 0
	}
	if now := time.Now(); s.CaptureTime.IsZero() || s.CaptureTime.After(now) {
		s.CaptureTime = now
	}
	return s
}

// paidRequest is a request whose voucher is accepted.
type paidRequest struct {
	session  *session
	sequence uint64
	price    protocol.Amount
	// isCharged is set from the start for the repetition of a charged request.
	isCharged bool
}

// acceptRequest reserves price under a voucher with a valid signature, or returns the reason why not.
func (s *session) acceptRequest(voucher *protocol.Voucher, price protocol.Amount) (_ *paidRequest, reason string) {
	request, total := &paidRequest{session: s, sequence: voucher.Sequence, price: price}, s.Charged+s.reserved
	charge, isRepeatable := s.Repeatable[voucher.Sequence]
	isRepeatable = isRepeatable && !s.inFlight[voucher.Sequence]
	isCovered := func(voucher *protocol.Voucher) bool { return total+price <= min(voucher.Amount, s.terms.Amount) }
	switch {
	case isRepeatable && charge == price:
		request.isCharged = true
	case s.IsClosing:
		return nil, reasonHold
	case isRepeatable && charge == 0 && price <= s.terms.Amount && isCovered(s.Voucher):
		s.reserved += price
	case s.Voucher != nil && voucher.Sequence <= s.Voucher.Sequence && voucher.Amount > 0: // A probe learns the sequence too.
		return nil, reasonSequence
	case price > s.terms.Amount-total:
		return nil, reasonHold
	case !isCovered(voucher):
		return nil, reasonAmount
	default:
		s.Voucher, s.reserved = voucher, s.reserved+price
		s.setRepeatable(voucher.Sequence, 0)
	}
	s.inFlight[voucher.Sequence], s.requestTime = true, time.Now()
	return request, ""
}

func (s *session) setRepeatable(sequence uint64, charge protocol.Amount) {
	if _, exists := s.Repeatable[sequence]; !exists && len(s.Repeatable) >= maxRepeatable+len(s.buffered) {
		delete(s.Repeatable, slices.Min(slices.Collect(maps.Keys(s.Repeatable))))
	}
	s.Repeatable[sequence] = charge
}

// getCapturableTotal omits the charges that a failed write could still revert.
func (s *session) getCapturableTotal() protocol.Amount { return s.Charged - s.unwritten }

// startCharge moves the price from reserved to Charged. The caller writes the record, and then calls finishCharge.
func (r *paidRequest) startCharge() {
	s := r.session
	s.reserved, s.Charged, s.unwritten = s.reserved-r.price, s.Charged+r.price, s.unwritten+r.price
	s.setRepeatable(r.sequence, r.price)
}

// finishCharge reverts startCharge unless its record is written, and the last capture can still include it.
func (r *paidRequest) finishCharge(isWritten bool) {
	s := r.session
	if s.unwritten, r.isCharged = s.unwritten-r.price, isWritten && !s.isTotalFinal; !r.isCharged {
		s.reserved, s.Charged = s.reserved+r.price, s.Charged-r.price
		s.setRepeatable(r.sequence, 0)
	}
}

// finishRequest releases a price that is not charged. The voucher stays repeatable if its client has got no answer.
func (r *paidRequest) finishRequest(isAnswered bool) {
	s := r.session
	if !r.isCharged {
		s.reserved -= r.price
	}
	if !isAnswered {
		delete(s.inFlight, r.sequence)
	} else if s.buffered = append(s.buffered, bufferedResponse{r.sequence, time.Now()}); len(s.buffered) > maxBuffered {
		s.markOldestServed()
	}
}

// markServed ends the repetition of each request that was answered by cutoff.
func (s *session) markServed(cutoff time.Time) {
	for len(s.buffered) > 0 && !s.buffered[0].finishTime.After(cutoff) {
		s.markOldestServed()
	}
}

func (s *session) markOldestServed() {
	delete(s.inFlight, s.buffered[0].sequence)
	delete(s.Repeatable, s.buffered[0].sequence)
	s.buffered = s.buffered[1:]
}
