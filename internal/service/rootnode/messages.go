package rootnode

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

const (
	kindSubmission = host.KindBaseRoot + iota
	kindSyncRequest
	kindSyncResponse
	kindUnsubscribe
	kindSubscribe
	kindBlockShare
	kindProofRequest
	kindProofResponse
	kindHintQuery
	kindHintResponse
	kindBlockProof
)

const (
	// maxSenderItems bounds each list of a Submission, and of a sender's entries in the pool. A
	// validator that changes shard can lead two terms in each of two shards.
	maxSenderItems = 4 * protocol.MaxPipelineDepth
	// maxResponseItems bounds each list of a SyncResponse, and so the pairing checks of one event.
	maxResponseItems = 32
)

// Submission carries a validator's pending items to a root leader. Ready and the
// single-signer Reports without Delays count only as the sender's own vote.
type Submission struct {
	Items protocol.RootBody // Seed is not sent: each leader recovers it from beacon shares.
}

// Kind implements host.Message.
func (*Submission) Kind() host.Kind { return kindSubmission }

// Code implements codec.Value.
func (s *Submission) Code(c *codec.Codec) {
	codec.PointerList(c, &s.Items.Headers, maxSenderItems)
	codec.PointerList(c, &s.Items.Reports, maxSenderItems)
	codec.PointerList(c, &s.Items.Ready, maxSenderItems)
	codec.PointerList(c, &s.Items.Operations, protocol.MaxBlockOperations)
}

// SyncRequest states what the sender has. The receiver answers only if it has more.
type SyncRequest struct {
	Height          protocol.RootHeight // Of the last applied block.
	Epoch           protocol.Epoch      // Of the next block.
	TransitionCount protocol.Epoch      // The first epoch whose transition the sender lacks.
}

// Kind implements host.Message.
func (*SyncRequest) Kind() host.Kind { return kindSyncRequest }

// Code implements codec.Value.
func (r *SyncRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Height)
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.TransitionCount)
}

// SyncResponse answers a SyncRequest. All but HasMore is proved.
type SyncResponse struct {
	Transitions []*protocol.EpochTransition
	Checkpoint  *Checkpoint
	Blocks      []*FinalBlock
	HasMore     bool
}

// Kind implements host.Message.
func (*SyncResponse) Kind() host.Kind { return kindSyncResponse }

// Code implements codec.Value.
func (r *SyncResponse) Code(c *codec.Codec) {
	codec.PointerList(c, &r.Transitions, maxResponseItems)
	codec.Optional(c, &r.Checkpoint)
	// A body can decode to over 50 times its size, so only the last block may be large, as in store.readBlocks.
	var previous *FinalBlock
	precedingSize := 0
	codec.ListFunc(c, &r.Blocks, maxResponseItems, func(c *codec.Codec, block **FinalBlock) {
		if previous != nil && c.IsDecoding() {
			if precedingSize += codec.MeasureSize(previous); precedingSize >= targetResponseSize {
				c.Failf("a block follows %d bytes of blocks, expected fewer than %d", precedingSize, targetResponseSize)
				return
			}
		}
		codec.Required(c, block)
		previous = *block
	})
	c.Bool(&r.HasMore)
}

// Subscribe asks for a BlockShare and a BlockProof of each of the next subscriptionBlocks final blocks of Epoch.
type Subscribe struct {
	Epoch      protocol.Epoch
	ShareIndex int
}

// Kind implements host.Message.
func (*Subscribe) Kind() host.Kind { return kindSubscribe }

// Code implements codec.Value.
func (s *Subscribe) Code(c *codec.Codec) {
	codec.Uint(c, &s.Epoch)
	codec.Enum(c, &s.ShareIndex, broadcast.MaxShares-1)
}

// BlockShare carries a share of the encoded body of a notarized or final block.
type BlockShare struct {
	Height protocol.RootHeight
	Share  broadcast.Share
}

// Kind implements host.Message.
func (*BlockShare) Kind() host.Kind { return kindBlockShare }

// Code implements codec.Value.
func (s *BlockShare) Code(c *codec.Codec) {
	codec.Uint(c, &s.Height)
	s.Share.Code(c)
}

// BlockProof carries the proof of a final block, and names the shares of its body.
type BlockProof struct {
	Proof      *protocol.RootProof
	Commitment erasure.Commitment
}

// Kind implements host.Message.
func (*BlockProof) Kind() host.Kind { return kindBlockProof }

// Code implements codec.Value.
func (p *BlockProof) Code(c *codec.Codec) {
	codec.Required(c, &p.Proof)
	p.Commitment.Code(c)
}

// Unsubscribe ends the sender's subscription before it expires.
type Unsubscribe struct{}

// Kind implements host.Message.
func (*Unsubscribe) Kind() host.Kind { return kindUnsubscribe }

// Code implements codec.Value.
func (*Unsubscribe) Code(*codec.Codec) {}

// FinalBlock is a root block with its finality proof, which contains the block's header.
type FinalBlock struct {
	Proof *protocol.RootProof
	Body  protocol.RootBody
}

// Code implements codec.Value.
func (b *FinalBlock) Code(c *codec.Codec) {
	codec.Required(c, &b.Proof)
	b.Body.Code(c)
}

func (b *FinalBlock) getBlock() *protocol.RootBlock {
	return &protocol.RootBlock{Header: b.Proof.Header, Body: b.Body}
}

// Checkpoint is a block with a StateHash, and the encoded state after it.
type Checkpoint struct {
	Block *FinalBlock
	State []byte
}

// Code implements codec.Value.
func (p *Checkpoint) Code(c *codec.Codec) {
	codec.Required(c, &p.Block)
	c.Bytes(&p.State, protocol.MaxMessageSize)
}

// proofRequest asks for the newest finality proof of Epoch. A proof is small, whereas a holder with a slow uplink may
// need long to send its blocks.
type proofRequest struct{ Epoch protocol.Epoch }

// Kind implements host.Message.
func (*proofRequest) Kind() host.Kind { return kindProofRequest }

// Code implements codec.Value.
func (r *proofRequest) Code(c *codec.Codec) { codec.Uint(c, &r.Epoch) }

type proofResponse struct{ protocol.RootProof }

// Kind implements host.Message.
func (*proofResponse) Kind() host.Kind { return kindProofResponse }
