package x402

import (
	"maps"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/protocol"
)

// sessionRecord is the durable state of one hold at a server. A later record replaces it.
type sessionRecord struct {
	Hold string `json:"hold"`
	// Voucher is the last accepted one. It covers Charged, the sum of the prices of the accepted requests.
	Voucher *protocol.Voucher `json:"voucher,omitempty"`
	Charged protocol.Amount   `json:"charged"`
	// Unfinished holds, by sequence, the price of each charged request whose response may not have been sent.
	Unfinished map[uint64]protocol.Amount `json:"unfinished,omitempty"`
	// Captured is the value of Charged that the ledger is known to have reached.
	Captured protocol.Amount `json:"captured"`
	// Submitted is the highest value of Charged that a capture may have reached. It is durable before that capture is sent.
	Submitted protocol.Amount `json:"submitted,omitempty"`
	// ChargeReserve is what the hold has left for the charges of captures.
	ChargeReserve protocol.Amount `json:"chargeReserve"`
	// ProvedPayee is PayTo, if that is proved to have an account. A restart then needs no read of it.
	ProvedPayee *protocol.Address `json:"provedPayee,omitempty"`
	// IsClosing is set once the hold buys no more requests. It is durable before the last capture is sent.
	IsClosing bool `json:"closing,omitempty"`
	// IsClosed keeps the record until the hold's expiry, because a lagging node could still prove the hold open.
	IsClosed bool `json:"closed,omitempty"`
}

// maxUnfinished bounds the concurrent requests of one hold, and so the size of its record.
const maxUnfinished = 256

// session decides which vouchers of one hold buy a request. Server.mutex guards it.
type session struct {
	sessionRecord
	terms *protocol.Hold
	// inFlight holds the keys of Unfinished that this process serves. A crash has interrupted the others.
	inFlight map[uint64]bool

	// captureLock orders the attempts. Of two concurrent ones, the second would wait for its timeout.
	captureLock *semaphore.Weighted
	isCapturing bool      // In the background.
	captureTime time.Time // Of the latest such attempt.
	// shortfall is the part of Charged that the last capture cannot collect.
	shortfall protocol.Amount
}

func newSession(record sessionRecord, terms *protocol.Hold) *session {
	s := &session{sessionRecord: record, terms: terms, inFlight: map[uint64]bool{}, captureLock: semaphore.NewWeighted(1), captureTime: time.Now()}
	s.Unfinished = map[uint64]protocol.Amount{}
	maps.Copy(s.Unfinished, record.Unfinished)
	return s
}

// chargeRequest accepts a voucher with a valid signature for one request, or returns the reason why not.
func (s *session) chargeRequest(voucher *protocol.Voucher, price protocol.Amount) (reason string) {
	switch {
	case s.IsClosing:
		return reasonHold
	case s.Unfinished[voucher.Sequence] == price && !s.inFlight[voucher.Sequence]: // It is paid, and its response is lost.
	case s.Voucher != nil && voucher.Sequence <= s.Voucher.Sequence, len(s.inFlight) >= maxUnfinished:
		return reasonSequence
	case price > s.terms.Amount-s.Charged:
		return reasonHold
	case voucher.Amount < s.Charged+price:
		return reasonAmount
	default:
		s.Voucher, s.Charged, s.Unfinished[voucher.Sequence] = voucher, s.Charged+price, price
		if len(s.Unfinished) > maxUnfinished { // No client has come back for the interrupted ones.
			maps.DeleteFunc(s.Unfinished, func(sequence uint64, _ protocol.Amount) bool {
				return !s.inFlight[sequence] && sequence != voucher.Sequence
			})
		}
	}
	s.inFlight[voucher.Sequence] = true
	return ""
}

// getCapturableTotal omits the requests in flight, which may still fail. A final capture cannot wait for them.
func (s *session) getCapturableTotal(isFinal bool) protocol.Amount {
	total := s.Charged
	if !isFinal {
		for sequence := range s.inFlight {
			total -= s.Unfinished[sequence]
		}
	}
	return total
}

// finishRequest ends a request that chargeRequest has accepted. One that was not served costs nothing.
func (s *session) finishRequest(sequence uint64, isServed bool) {
	if !isServed {
		s.Charged -= s.Unfinished[sequence]
	}
	delete(s.Unfinished, sequence)
	delete(s.inFlight, sequence)
}
