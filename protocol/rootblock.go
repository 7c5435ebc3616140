package protocol

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// RootRunLength is the number of consecutive views that one root leader serves. A faulty leader loses the rest
// of its run, so long runs give most of the time to leaders that work (journal/decisions/root-long-runs.md).
const RootRunLength = 16

// GetRun returns the number of the leader's run that holds v. Runs count from 1, and view 0 is in run 0.
func (v View) GetRun() uint64 { return uint64((v + RootRunLength - 1) / RootRunLength) }

// RootBlockKind is a root block's role in its epoch.
type RootBlockKind uint8

const (
	// RootOrdinary is any block before the closing block.
	RootOrdinary RootBlockKind = iota
	// RootClosing is the last applied block of its epoch.
	RootClosing
	// RootFiller is an empty descendant of a closing block. It only helps to finalize that block, and is
	// never applied (S5).
	RootFiller
)

// RootHeader commits to a root block's body and to the shard headers that are final with it.
type RootHeader struct {
	Network    NetworkID
	Epoch      Epoch
	View       View
	Height     RootHeight
	Parent     Hash
	ParentView View // 0 for the first block of an epoch.
	Timestamp  Timestamp
	Kind       RootBlockKind
	BodyHash   Hash
	// HeadersRoot is the list tree of each head's HeadStatus.HashLeaf after this block, by shard, followed by
	// the hashes of the body's other headers in body order.
	HeadersRoot   Hash
	NextCommittee Hash // Closing blocks only: Committee.Hash of the next epoch's root committee.
	StateHash     Hash // Closing blocks and every 256th height only: the hash of the root state after this block.
	// ProtocolVersion and ParametersHash name the Rules of Epoch. They do not change the format of any proof.
	ProtocolVersion Version
	ParametersHash  Hash
	// AncestorsRoot is the list tree of the hashes of all earlier blocks, by height. Height 0 has the hash of the genesis state.
	AncestorsRoot Hash
	// Opening is the block that closed the previous epoch, or zero in epoch 0. So a header identifies every earlier transition.
	Opening Hash
	// Incarnation is that of the parent's state. Its conflicts are void once many members have restarted since it began (S13).
	Incarnation RootID
}

// Code implements codec.Value.
func (h *RootHeader) Code(c *codec.Codec) { h.codeFields(c, true) }

// codeFields omits Network and NextCommittee unless isComplete.
func (h *RootHeader) codeFields(c *codec.Codec, isComplete bool) {
	if isComplete {
		h.Network.Code(c)
	}
	codec.Uint(c, &h.Epoch)
	codec.Uint(c, &h.View)
	codec.Uint(c, &h.Height)
	h.Parent.Code(c)
	codec.Uint(c, &h.ParentView)
	codec.Uint(c, &h.Timestamp)
	codec.Enum(c, &h.Kind, RootFiller)
	h.BodyHash.Code(c)
	h.HeadersRoot.Code(c)
	if isComplete {
		h.NextCommittee.Code(c)
	}
	h.StateHash.Code(c)
	codec.Uint(c, &h.ProtocolVersion)
	h.ParametersHash.Code(c)
	h.AncestorsRoot.Code(c)
	h.Opening.Code(c)
	h.Incarnation.Code(c)
}

// Hash returns the block hash.
func (h *RootHeader) Hash() Hash { return crypto.SumEncoding(crypto.DomainRootHeader, h.Code) }

// RootBody is the input of a root block. It never holds transfers.
type RootBody struct {
	Headers    []*CertifiedHeader
	Reports    []*VoteReport
	Ready      []*ReadyCertificate
	Operations []*Operation
	Seed       *crypto.BLSSignature // The beacon's signature of the next epoch's BeaconMessage.
}

// Code implements codec.Value.
func (b *RootBody) Code(c *codec.Codec) {
	codeHeaderList(c, &b.Headers)
	codec.PointerList(c, &b.Reports, MaxRootBodyItems)
	codec.PointerList(c, &b.Ready, MaxRootBodyItems)
	codec.Optional(c, &b.Seed)
	codec.PointerList(c, &b.Operations, MaxBlockOperations)
}

// Hash returns the value of RootHeader.BodyHash.
func (b *RootBody) Hash() Hash { return crypto.SumEncoding(crypto.DomainRootBody, b.Code) }

// SelectPart assigns the items of b to partCount bodies in turn, and returns the one at partIndex.
func (b *RootBody) SelectPart(partIndex, partCount int) *RootBody {
	itemIndex := -1
	isSelected := func() bool {
		itemIndex++
		return itemIndex%partCount == partIndex
	}
	part := &RootBody{
		Headers: selectItems(b.Headers, isSelected), Reports: selectItems(b.Reports, isSelected),
		Ready: selectItems(b.Ready, isSelected), Operations: selectItems(b.Operations, isSelected),
	}
	if isSelected() {
		part.Seed = b.Seed
	}
	return part
}

func selectItems[T any](items []T, isSelected func() bool) (selected []T) {
	for _, item := range items {
		if isSelected() {
			selected = append(selected, item)
		}
	}
	return selected
}

// RootBlock is a block of the root chain.
type RootBlock struct {
	Header RootHeader
	Body   RootBody
}

// Code implements codec.Value.
func (b *RootBlock) Code(c *codec.Codec) {
	b.Header.Code(c)
	b.Body.Code(c)
}

// CertifiedHeader is a shard header with a ShardQuorum's signature of its ShardVoteMessage (S3).
type CertifiedHeader struct {
	Header ShardHeader
	// Difference, in a RootBody, may replace all of Header but Shard. See SubtractParent.
	Difference  []byte
	Claims      CreditClaims
	Certificate Certificate // In a RootBody, it may be empty if the header's child of the same term comes next.
}

// HasCertificate reports whether Certificate is not empty.
func (h *CertifiedHeader) HasCertificate() bool { return len(h.Certificate.Signers) > 0 }

// Code implements codec.Value, outside a root block. The certificate does not cover Claims, and no root leader can
// record a header with wrong ones, so such a header does not decode.
func (h *CertifiedHeader) Code(c *codec.Codec) {
	h.Header.Code(c)
	h.Claims.Code(c)
	h.codeCertificate(c)
	if c.IsDecoding() && !h.HasListedClaims() {
		c.Failf("claims of shard %d height %d are not the listed preimage of %s", h.Header.Shard, h.Header.Height, h.Header.ClaimsHash)
	}
}

func (h *CertifiedHeader) codeCertificate(c *codec.Codec) {
	if h.Certificate.Signers.Code(c); h.HasCertificate() {
		h.Certificate.Signature.Code(c)
	}
}

// VoteReport is evidence of who voted for a sample block. A member whose vote the leader omitted
// sends a report of its own, without Delays.
type VoteReport struct {
	Block           BlockReference
	Votes           Certificate         // One or more signatures of ShardVoteMessage.
	Delays          []uint16            // Probe delays by seat, in 0.1 ms; 0 for none. Only from the term's leader.
	LeaderSignature crypto.BLSSignature // Of DelayReportMessage, if there are Delays.
}

// Code implements codec.Value.
func (r *VoteReport) Code(c *codec.Codec) {
	r.Block.Code(c)
	r.Votes.Code(c)
	codec.UintList(c, &r.Delays, MaxCommitteeSize)
	r.LeaderSignature.Code(c)
}

// ReadyCertificate holds one or more signatures of a ReadyMessage, by seats of the committee that
// serves Shard in the next Epoch.
type ReadyCertificate struct {
	Epoch       Epoch
	Shard       ShardID
	Certificate Certificate
}

// Code implements codec.Value.
func (r *ReadyCertificate) Code(c *codec.Codec) {
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.Shard)
	r.Certificate.Code(c)
}
