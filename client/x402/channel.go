package x402

import (
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/protocol"
)

// channel signs the vouchers of one hold. It is safe for concurrent use.
//
// A server can capture the highest voucher that it has seen, whatever it answers. So no answer raises total: only a request
// of the caller does, by its price, or the key's own signature from an earlier process.
type channel struct {
	key   *protocol.SigningKey
	terms *protocol.Hold
	id    string

	mutex sync.Mutex
	// firstSequence is at least the sequence of each voucher of an earlier process. It starts at the time in microseconds.
	firstSequence, sequence uint64
	// total is earlierTotal plus the price of each request that is in flight or may have been charged.
	total, earlierTotal protocol.Amount
	// unconfirmed holds the payments that got no answer. The server may have charged one without serving its request.
	unconfirmed []payment
	// isProbed is set once the server has accepted the hold and reported its charges.
	isProbed  bool
	isRefused bool
}

// payment is the voucher of one attempt.
type payment struct {
	channel *channel
	voucher *protocol.Voucher
	// price is its part of channel.total. It is 0 for a probe, whose voucher has the amount 0.
	price protocol.Amount
	// earlierTotal is the value of channel.earlierTotal that the voucher includes.
	earlierTotal protocol.Amount
	// isReused is set if price belongs to an earlier request, which got no answer.
	isReused bool
}

// getReservation returns what the payment's own request has added to channel.total.
func (p payment) getReservation() protocol.Amount {
	if p.isReused {
		return 0
	}
	return p.price
}

func newChannel(key *protocol.SigningKey, terms *protocol.Hold) *channel {
	sequence := uint64(time.Now().UnixMicro())
	return &channel{key: key, terms: terms, id: terms.String(), firstSequence: sequence, sequence: sequence}
}

// getClientMargin returns the time before a hold's expiry from which no new request uses it. The tenth beyond the server's
// margin covers clock skew and requests in flight.
func getClientMargin(offer *requirements) time.Duration {
	return time.Duration(offer.Extra.CaptureMarginSeconds) * (1100 * time.Millisecond)
}

// signPayment replaces a request's reservation, which is 0 at first, by the price of offer. It returns false, and changes
// nothing, if the hold cannot pay that.
func (c *channel) signPayment(offer *requirements, reservation protocol.Amount) (payment, bool) {
	isExpiring := reservation == 0 && time.Until(c.terms.Expiry.Time()) < getClientMargin(offer)
	if isExpiring || c.terms.CaptureKey != offer.Extra.CaptureKey || !slices.Contains(c.terms.Payees, offer.PayTo) {
		return payment{}, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRefused {
		return payment{}, false
	}
	if index := slices.IndexFunc(c.unconfirmed, func(p payment) bool { return p.price == offer.Amount }); index >= 0 && reservation == 0 {
		reused := c.unconfirmed[index]
		c.unconfirmed = slices.Delete(c.unconfirmed, index, index+1)
		return reused, true
	}
	if offer.Amount > c.terms.Amount-min(c.total-reservation, c.terms.Amount) {
		return payment{}, false
	}
	if c.sequence++; !c.isProbed {
		return payment{channel: c, voucher: protocol.SignVoucher(c.key, c.terms, c.sequence, 0)}, true
	}
	c.total = c.total - reservation + offer.Amount
	return payment{channel: c, voucher: protocol.SignVoucher(c.key, c.terms, c.sequence, c.total), price: offer.Amount, earlierTotal: c.earlierTotal}, true
}

// addUnconfirmed takes a payment that got no answer.
func (c *channel) addUnconfirmed(p payment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p.isReused = true; p.price > 0 {
		c.unconfirmed = append(c.unconfirmed, p)
	}
}

// releaseReservation takes the last payment of a request that has cost nothing.
func (c *channel) releaseReservation(p payment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.total -= p.getReservation()
}

func (c *channel) markRefused() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRefused = true
}

// addEarlierCharges takes the server's state after reasonAmount, and believes it as far as a voucher of an earlier process
// covers it. It reports whether total now includes more such charges than the refused payment.
func (c *channel) addEarlierCharges(refused payment, state extra) bool {
	last := state.LastVoucher
	isValid := last != nil && last.VerifySignature(c.terms) == nil
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isValid && !c.isProbed { // This process has signed no amount yet, and its clock may be behind.
		c.firstSequence, c.sequence = max(c.firstSequence, last.Sequence), max(c.sequence, last.Sequence)
	}
	if c.isProbed = true; isValid && last.Sequence <= c.firstSequence {
		earlierTotal := max(c.earlierTotal, min(state.Charged, last.Amount, c.terms.Amount))
		c.total, c.earlierTotal = c.total-c.earlierTotal+earlierTotal, earlierTotal
	}
	return c.earlierTotal > refused.earlierTotal
}
