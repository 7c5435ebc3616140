package voting

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Collector turns one committee's votes on one message into a certificate. It stores at most one vote
// for each seat, and verifies votes only in aggregate, so a valid quorum costs one pairing check.
type Collector struct {
	bls       crypto.BLS
	committee *protocol.Committee
	message   []byte
	invalid   *InvalidVoters

	received protocol.Bitmap // Includes the seats whose vote was invalid, which cannot vote again.

	pendingSeats      []int
	pendingSignatures []crypto.BLSSignature // Parallel to pendingSeats.

	verified           protocol.Bitmap
	verifiedAggregates []crypto.BLSSignature // Their sum is the signature of the verified seats.
}

// InvalidVoters holds the validators that have sent an invalid vote, which no honest one does. Finding one takes
// several pairing checks, so the collectors that share the set ignore its later votes.
type InvalidVoters struct{ ids map[protocol.ValidatorID]bool }

// Count returns the number of invalid voters.
func (v *InvalidVoters) Count() int { return len(v.ids) }

// NewCollector returns a collector without votes that shares no InvalidVoters.
func NewCollector(bls crypto.BLS, committee *protocol.Committee, message []byte) *Collector {
	return new(InvalidVoters).NewCollector(bls, committee, message)
}

// NewCollector returns a collector without votes that shares v.
func (v *InvalidVoters) NewCollector(bls crypto.BLS, committee *protocol.Committee, message []byte) *Collector {
	if v.ids == nil {
		v.ids = make(map[protocol.ValidatorID]bool)
	}
	return &Collector{
		invalid:   v,
		bls:       bls,
		committee: committee,
		message:   message,
		received:  protocol.NewBitmap(committee.Size()),
		verified:  protocol.NewBitmap(committee.Size()),
	}
}

// Add stores a member's first vote without verifying it, and reports whether it did. id must be the
// authenticated sender: otherwise one peer could block another's seat with an invalid signature.
func (c *Collector) Add(id protocol.ValidatorID, signature crypto.BLSSignature) bool {
	seat, isMember := c.committee.FindSeat(id)
	if !isMember || c.received.Has(seat) || c.invalid.ids[id] {
		return false
	}
	c.received.Set(seat)
	c.pendingSeats = append(c.pendingSeats, seat)
	c.pendingSignatures = append(c.pendingSignatures, signature)
	return true
}

// Count returns the number of votes that are not known to be invalid.
func (c *Collector) Count() int { return c.verified.Count() + len(c.pendingSeats) }

// Has reports whether Count includes a vote from id.
func (c *Collector) Has(id protocol.ValidatorID) bool {
	seat, isMember := c.committee.FindSeat(id)
	return isMember && (c.verified.Has(seat) || slices.Contains(c.pendingSeats, seat))
}

// Certify returns a certificate of all valid votes, if there are at least quorum. It discards invalid
// votes. A later call verifies only the votes added since, and leaves earlier results unchanged.
func (c *Collector) Certify(quorum int) (*protocol.Certificate, bool) {
	if c.Count() < quorum {
		return nil, false
	}
	if len(c.pendingSeats) > 0 {
		c.verifyVotes(c.pendingSeats, c.pendingSignatures)
		c.pendingSeats, c.pendingSignatures = c.pendingSeats[:0], c.pendingSignatures[:0]
	}
	if c.Count() < quorum {
		return nil, false
	}
	signature, err := c.bls.Aggregate(c.verifiedAggregates)
	if err != nil {
		return nil, false // There are no votes, or only those of colluding seats whose keys cancel.
	}
	c.verifiedAggregates = append(c.verifiedAggregates[:0], signature)
	return &protocol.Certificate{Signers: slices.Clone(c.verified), Signature: signature}, true
}

// verifyVotes records the votes as verified if their aggregate is valid, and bisects them otherwise.
func (c *Collector) verifyVotes(seats []int, signatures []crypto.BLSSignature) {
	keys := make([]crypto.BLSPublicKey, len(seats))
	for index, seat := range seats {
		keys[index] = c.committee.Keys[seat]
	}
	aggregate, err := c.bls.Aggregate(signatures)
	if err == nil && c.bls.Verify(keys, c.message, aggregate) == nil {
		c.verifiedAggregates = append(c.verifiedAggregates, aggregate)
		for _, seat := range seats {
			c.verified.Set(seat)
		}
	} else if middle := len(seats) / 2; middle > 0 {
		c.verifyVotes(seats[:middle], signatures[:middle])
		c.verifyVotes(seats[middle:], signatures[middle:])
	} else {
		c.invalid.ids[c.committee.Members[seats[0]]] = true
	}
}
