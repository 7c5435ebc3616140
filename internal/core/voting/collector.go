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

	received               protocol.Bitmap // Includes the seats whose vote was invalid, which cannot vote again.
	ignored                protocol.Bitmap // The seats toward whose suspension this collector has counted.
	hasFailedReinstatement bool

	pendingSeats      []int
	pendingSignatures []crypto.BLSSignature // Parallel to pendingSeats.

	verified           protocol.Bitmap
	verifiedAggregates []crypto.BLSSignature // Their sum is the signature of the verified seats.
}

// suspensionFactor is the ratio of a voter's consecutive suspensions, and the length of its first.
const suspensionFactor = 4

// InvalidVoters holds the validators that have sent an invalid vote. Finding one takes several pairing checks, so
// the collectors that share the set suspend it. A suspension ends, because the cause may be a repaired fault. Its length
// counts collectors, which the voter cannot hasten, and grows exponentially, so n collectors find a voter O(log n) times.
type InvalidVoters struct {
	suspensions map[protocol.ValidatorID]suspension
	foundCount  int
}

type suspension struct {
	isActive bool
	// length is the number of collectors that ignore the voter, of which ignoredCount have done so.
	length, ignoredCount int
}

// Count returns the number of invalid votes that bisection has found.
func (v *InvalidVoters) Count() int { return v.foundCount }

// suspendVoter does not extend a running suspension: one fault can spoil the votes in all open collectors.
func (v *InvalidVoters) suspendVoter(id protocol.ValidatorID) {
	if previous := v.suspensions[id]; previous.ignoredCount >= previous.length {
		v.suspensions[id] = suspension{isActive: true, length: max(previous.length, 1) * suspensionFactor}
	}
}

// NewCollector returns a collector without votes that shares no InvalidVoters.
func NewCollector(bls crypto.BLS, committee *protocol.Committee, message []byte) *Collector {
	return new(InvalidVoters).NewCollector(bls, committee, message)
}

// NewCollector returns a collector without votes that shares v.
func (v *InvalidVoters) NewCollector(bls crypto.BLS, committee *protocol.Committee, message []byte) *Collector {
	if v.suspensions == nil {
		v.suspensions = make(map[protocol.ValidatorID]suspension)
	}
	return &Collector{
		invalid:   v,
		bls:       bls,
		committee: committee,
		message:   message,
		received:  protocol.NewBitmap(committee.Size()),
		ignored:   protocol.NewBitmap(committee.Size()),
		verified:  protocol.NewBitmap(committee.Size()),
	}
}

// Add stores a member's first vote without verifying it, and reports whether it did. id must be the
// authenticated sender: otherwise one peer could block another's seat with an invalid signature.
func (c *Collector) Add(id protocol.ValidatorID, signature crypto.BLSSignature) bool {
	seat, isMember := c.committee.FindSeat(id)
	if !isMember || c.received.Has(seat) {
		return false
	}
	if c.invalid.suspensions[id].isActive {
		return c.reinstateVoter(seat, signature)
	}
	c.received.Set(seat)
	c.pendingSeats = append(c.pendingSeats, seat)
	c.pendingSignatures = append(c.pendingSignatures, signature)
	return true
}

// reinstateVoter ends the suspension of seat, stores its vote and reports true, if its length has passed and signature is valid.
// A collector spends at most one failed pairing check on that.
func (c *Collector) reinstateVoter(seat int, signature crypto.BLSSignature) bool {
	id := c.committee.Members[seat]
	entry := c.invalid.suspensions[id]
	switch {
	case entry.ignoredCount < entry.length && !c.ignored.Has(seat):
		c.ignored.Set(seat)
		entry.ignoredCount++
	case entry.ignoredCount < entry.length || c.hasFailedReinstatement:
	case c.bls.Verify(c.committee.Keys[seat:seat+1], c.message, signature) == nil:
		entry.isActive = false
		c.received.Set(seat)
		c.verified.Set(seat)
		c.verifiedAggregates = append(c.verifiedAggregates, signature)
	default:
		c.hasFailedReinstatement = true
		c.received.Set(seat)
		c.invalid.suspendVoter(id)
		return false
	}
	c.invalid.suspensions[id] = entry
	return !entry.isActive
}

// Count returns the number of votes that are not known to be invalid.
func (c *Collector) Count() int { return c.verified.Count() + len(c.pendingSeats) }

// GetVoters returns the seats that Count includes.
func (c *Collector) GetVoters() protocol.Bitmap {
	voters := slices.Clone(c.verified)
	for _, seat := range c.pendingSeats {
		voters.Set(seat)
	}
	return voters
}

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
		c.invalid.foundCount++
		c.invalid.suspendVoter(c.committee.Members[seats[0]])
	}
}
