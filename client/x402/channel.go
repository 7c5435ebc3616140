package x402

import (
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/protocol"
)

// channel signs the vouchers of one hold. It is safe for concurrent use.
type channel struct {
	key   *protocol.SigningKey
	terms *protocol.Hold
	id    string
	// firstSequence is the creation time in microseconds, so the vouchers of an earlier process have lower ones.
	firstSequence uint64

	mutex    sync.Mutex
	sequence uint64
	// owed is the sum of the prices that the server may have charged, and corrected the part that correctTotal has added.
	owed, corrected protocol.Amount
	// correctionBudget grows by the price of each request, so a lying server gets at most twice the prices.
	correctionBudget protocol.Amount
	// unconfirmed holds the payments that got no answer. The server may have charged one without serving its request.
	unconfirmed []payment
	isRefused   bool
}

// payment is a voucher that raises the total by price.
type payment struct {
	voucher *protocol.Voucher
	price   protocol.Amount
	// corrected is the value of channel.corrected that the voucher includes.
	corrected protocol.Amount
	// isUnconfirmed is set once a request with it has had no answer.
	isUnconfirmed bool
}

func newChannel(key *protocol.SigningKey, terms *protocol.Hold) *channel {
	sequence := uint64(time.Now().UnixMicro())
	return &channel{key: key, terms: terms, id: terms.String(), firstSequence: sequence, sequence: sequence}
}

// signPayment returns false if the hold cannot pay for offer.
func (c *channel) signPayment(offer *requirements) (payment, bool) {
	margin := time.Duration(offer.Extra.CaptureMarginSeconds) * time.Second
	if c.terms.CaptureKey != offer.Extra.CaptureKey || !slices.Contains(c.terms.Payees, offer.PayTo) || time.Until(c.terms.Expiry.Time()) < margin {
		return payment{}, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRefused {
		return payment{}, false
	}
	if index := slices.IndexFunc(c.unconfirmed, func(p payment) bool { return p.price == offer.Amount }); index >= 0 {
		reused := c.unconfirmed[index]
		c.unconfirmed = slices.Delete(c.unconfirmed, index, index+1)
		return reused, true
	}
	if offer.Amount > c.terms.Amount-min(c.owed, c.terms.Amount) {
		return payment{}, false
	}
	c.sequence, c.owed = c.sequence+1, c.owed+offer.Amount
	return payment{voucher: protocol.SignVoucher(c.key, c.terms, c.sequence, c.owed), price: offer.Amount, corrected: c.corrected}, true
}

func (c *channel) addUnconfirmed(p payment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p.isUnconfirmed = true
	c.unconfirmed = append(c.unconfirmed, p)
}

// cancelPayment takes a payment that the server has answered without a charge. It may have charged an earlier attempt.
func (c *channel) cancelPayment(p payment, reason string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRefused = c.isRefused || reason == reasonHold; !p.isUnconfirmed {
		c.owed -= p.price
	}
}

func (c *channel) addCorrectionBudget(price protocol.Amount) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.correctionBudget += min(price, c.terms.Amount-c.correctionBudget)
}

// correctTotal adds what the refused payment lacked: the charges of an earlier process, or of a request that a proxy or net/http
// has sent twice. It believes only what a signed voucher allows. It reports whether a new voucher includes more corrections.
func (c *channel) correctTotal(refused payment, state extra) bool {
	last := state.LastVoucher
	if last == nil || last.VerifySignature(c.terms) != nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	charged := min(state.Charged, last.Amount, c.terms.Amount)
	// A concurrent request may have corrected the total since the signature.
	covered := refused.voucher.Amount - refused.price + c.corrected - refused.corrected
	deficit := charged - min(charged, covered)
	if last.Sequence > c.firstSequence {
		deficit = min(deficit, c.correctionBudget)
		c.correctionBudget -= deficit
	}
	c.owed, c.corrected = c.owed+deficit, c.corrected+deficit
	return c.corrected > refused.corrected
}
