package protocol

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// ErrInvalidCertificate is wrapped by every error of Committee.VerifyCertificate.
var ErrInvalidCertificate = errors.New("invalid certificate")

// ShardQuorum returns the votes that certify a shard block: 55% of the seats, and a majority (S2).
func ShardQuorum(seatCount int) int { return max(seatCount*55/100, seatCount/2+1) }

// TimeoutQuorum returns the timeout votes that end a term: enough to deny its leader a ShardQuorum.
func TimeoutQuorum(seatCount int) int { return seatCount - ShardQuorum(seatCount) + 1 }

// RootQuorum returns the votes that root consensus needs: more than two thirds of the seats.
func RootQuorum(seatCount int) int { return seatCount*2/3 + 1 }

// Bitmap is a set of seat indices. Seat i is bit i%8 of byte i/8, counted from the least significant.
type Bitmap []byte

// NewBitmap returns the empty set for a committee of seatCount seats.
func NewBitmap(seatCount int) Bitmap { return make(Bitmap, getBitmapSize(seatCount)) }

func getBitmapSize(seatCount int) int { return (seatCount + 7) / 8 }

// Has reports whether seat is in the set. It is false for any seat out of range.
func (b Bitmap) Has(seat int) bool {
	return seat >= 0 && seat/8 < len(b) && b[seat/8]&(1<<(seat%8)) != 0
}

// Set adds seat, which must be in range.
func (b Bitmap) Set(seat int) { b[seat/8] |= 1 << (seat % 8) }

// Count returns the number of seats in the set.
func (b Bitmap) Count() (count int) {
	for _, octet := range b {
		count += bits.OnesCount8(octet)
	}
	return count
}

// Code implements codec.Value.
func (b *Bitmap) Code(c *codec.Codec) { c.Bytes((*[]byte)(b), getBitmapSize(MaxCommitteeSize)) }

// Certificate is the aggregate signature of one message by some seats of a committee.
type Certificate struct {
	Signers   Bitmap
	Signature crypto.BLSSignature
}

// Code implements codec.Value.
func (a *Certificate) Code(c *codec.Codec) {
	a.Signers.Code(c)
	a.Signature.Code(c)
}

// Committee is an ordered list of seats. Seat i belongs to Members[i], which signs with Keys[i].
type Committee struct {
	Members []ValidatorID         `json:"members"`
	Keys    []crypto.BLSPublicKey `json:"keys"`
}

// Code implements codec.Value.
func (m *Committee) Code(c *codec.Codec) {
	codec.UintList(c, &m.Members, MaxCommitteeSize)
	codec.List(c, &m.Keys, MaxCommitteeSize)
	if len(m.Members) != len(m.Keys) {
		c.Failf("committee has %d members and %d keys", len(m.Members), len(m.Keys))
	}
}

// Size returns the number of seats.
func (m *Committee) Size() int { return len(m.Members) }

// FindSeat returns the seat index of id, if it is a member.
func (m *Committee) FindSeat(id ValidatorID) (int, bool) {
	seat := slices.Index(m.Members, id)
	return seat, seat >= 0
}

// HasMember reports whether validator id has a seat.
func (m *Committee) HasMember(id ValidatorID) bool { return slices.Contains(m.Members, id) }

// Hash returns the commitment to the members, their keys and their order.
func (m *Committee) Hash() Hash { return crypto.SumEncoding(crypto.DomainCommittee, m.Code) }

// CheckSigners checks that signers holds at least quorum seats, never zero, and only seats that exist.
func (m *Committee) CheckSigners(signers Bitmap, quorum int) error {
	if expected := getBitmapSize(m.Size()); len(signers) != expected {
		return fmt.Errorf("%w: bitmap has %d bytes, expected %d for %d seats",
			ErrInvalidCertificate, len(signers), expected, m.Size())
	}
	signerCount := signers.Count()
	if quorum = max(quorum, 1); signerCount < quorum {
		return fmt.Errorf("%w: %d signers are below the quorum of %d", ErrInvalidCertificate, signerCount, quorum)
	}
	if usedBits := m.Size() % 8; usedBits > 0 && signers[len(signers)-1]>>usedBits != 0 {
		return fmt.Errorf("%w: bitmap sets a bit beyond the %d seats", ErrInvalidCertificate, m.Size())
	}
	return nil
}

// signerKeyPool saves an allocation of 96 bytes per signer in each VerifyCertificate call.
var signerKeyPool = sync.Pool{New: func() any { return new([]crypto.BLSPublicKey) }}

// VerifyCertificate checks that at least quorum distinct seats, and never zero, signed message (S2).
func (m *Committee) VerifyCertificate(bls crypto.BLS, message []byte, certificate *Certificate, quorum int) error {
	signers := certificate.Signers
	if err := m.CheckSigners(signers, quorum); err != nil {
		return err
	}
	keys := signerKeyPool.Get().(*[]crypto.BLSPublicKey)
	defer signerKeyPool.Put(keys)
	*keys = slices.Grow((*keys)[:0], len(m.Keys))
	for seat := range m.Keys {
		if signers.Has(seat) {
			*keys = append(*keys, m.Keys[seat])
		}
	}
	if err := bls.Verify(*keys, message, certificate.Signature); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidCertificate, err)
	}
	return nil
}
