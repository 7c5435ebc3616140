package protocol

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// StagedDelivery is a Delivery that is proved against a source block that is not final. Its destination keeps the
// batches in an inbox until the root chain decides that block (S18, S19). It has no LaterBatches.
type StagedDelivery struct {
	Delivery
	Term       TermNumber
	OutboxRoot Hash
}

// Code implements codec.Value.
func (d *StagedDelivery) Code(c *codec.Codec) {
	d.Delivery.Code(c)
	codec.Uint(c, &d.Term)
	d.OutboxRoot.Code(c)
}

// GetClaim returns the source block that d names.
func (d *StagedDelivery) GetClaim() CreditClaim {
	return CreditClaim{Source: d.Source, Term: d.Term, Height: d.Height, OutboxRoot: d.OutboxRoot}
}

// CreditClaim names a source block. A destination that makes the claim holds every credit that a block with this
// OutboxRoot has sent to it since genesis. The root chain confirms the claim when it records such a block.
type CreditClaim struct {
	Source     ShardID
	Term       TermNumber
	Height     Height
	OutboxRoot Hash
}

// Code implements codec.Value.
func (l *CreditClaim) Code(c *codec.Codec) {
	codec.Uint(c, &l.Source)
	codec.Uint(c, &l.Term)
	codec.Uint(c, &l.Height)
	l.OutboxRoot.Code(c)
}

// CreditClaims is the preimage of ShardHeader.ClaimsHash. Outside a root block, all claims are Listed.
type CreditClaims struct {
	Listed []CreditClaim // Ascending by Source.
	// Recorded replaces each claim whose block the root chain has recorded with one byte, by source: 1 for the
	// source's head after the root block, 2 for its parent, and so on. 0 stands for no claim.
	Recorded []byte
}

// Code implements codec.Value.
func (l *CreditClaims) Code(c *codec.Codec) {
	codec.List(c, &l.Listed, MaxShards)
	c.Bytes(&l.Recorded, MaxShards)
}

// SortClaims orders claims by Source.
func SortClaims(claims []CreditClaim) {
	slices.SortStableFunc(claims, func(a, b CreditClaim) int { return cmp.Compare(a.Source, b.Source) })
}

// HashClaims returns the value of ShardHeader.ClaimsHash, which is zero without claims.
func HashClaims(claims []CreditClaim) Hash {
	if len(claims) == 0 {
		return Hash{}
	}
	return crypto.SumEncoding(crypto.DomainCreditClaims, func(c *codec.Codec) { codec.List(c, &claims, MaxShards) })
}

// HasListedClaims reports whether h lists exactly the claims of its header, as a candidate for a root block must.
func (h *CertifiedHeader) HasListedClaims() bool {
	claims := h.Claims.Listed
	for index := 1; index < len(claims); index++ {
		if claims[index].Source <= claims[index-1].Source {
			return false
		}
	}
	return len(h.Claims.Recorded) == 0 && HashClaims(claims) == h.Header.ClaimsHash
}

// ListClaims returns the claim of each source's last StagedDelivery, ascending by source.
func (b *ShardBody) ListClaims() (claims []CreditClaim) {
	claims = slices.Grow(claims, len(b.Staged))
	for _, staged := range slices.Backward(b.Staged) {
		claims = append(claims, staged.GetClaim())
	}
	SortClaims(claims)
	return slices.CompactFunc(claims, func(a, b CreditClaim) bool { return a.Source == b.Source })
}

// Certify returns what the root chain needs to record b.
func (b *ShardBlock) Certify(certificate *Certificate) *CertifiedHeader {
	return &CertifiedHeader{Header: b.Header, Claims: CreditClaims{Listed: b.Body.ListClaims()}, Certificate: *certificate}
}

// InboxResolution counts the staged batches of one source that a block removes: it applies the oldest ones, and drops
// the newest.
type InboxResolution struct {
	AppliedCount, DroppedCount int
}

// Code implements codec.Value.
func (r *InboxResolution) Code(c *codec.Codec) {
	codec.Uint(c, &r.AppliedCount)
	codec.Uint(c, &r.DroppedCount)
}
