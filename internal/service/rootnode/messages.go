package rootnode

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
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
	kindSyncNotice
)

const (
	// maxSenderItems bounds each list of a Submission, and of a sender's entries in the pool. A
	// validator that changes shard can lead two terms in each of two shards.
	maxSenderItems = 4 * protocol.MaxPipelineDepth
	// maxResponseItems bounds each list of a SyncResponse.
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

// SyncRequest states what the sender has.
type SyncRequest struct {
	Height          protocol.RootHeight // Of the last applied block.
	Epoch           protocol.Epoch      // Of the next block.
	TransitionCount protocol.Epoch      // The first epoch whose transition the sender lacks.
	// PrefersCheckpoint is set by a sender that blocks have not brought to the head.
	PrefersCheckpoint bool
}

// MarkDownload implements host.Download.
func (*SyncRequest) MarkDownload() {}

// Kind implements host.Message.
func (*SyncRequest) Kind() host.Kind { return kindSyncRequest }

// Code implements codec.Value.
func (r *SyncRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Height)
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.TransitionCount)
	c.Bool(&r.PrefersCheckpoint)
}

// syncNotice replaces an empty SyncResponse, and precedes a large one.
type syncNotice struct{ IsEmpty bool }

// Kind implements host.Message.
func (*syncNotice) Kind() host.Kind { return kindSyncNotice }

// Code implements codec.Value.
func (n *syncNotice) Code(c *codec.Codec) { c.Bool(&n.IsEmpty) }

// SyncResponse answers a SyncRequest. All but HasMore is proved.
type SyncResponse struct {
	Transitions []*protocol.EpochTransition
	Checkpoint  *Checkpoint
	Blocks      []*FinalBlock
	HasMore     bool

	keepsBodiesEncoded bool // Makes a decoding pass leave the bodies to FinalBlock.decodeBody.
}

// Kind implements host.Message.
func (*SyncResponse) Kind() host.Kind { return kindSyncResponse }

// Code implements codec.Value.
func (r *SyncResponse) Code(c *codec.Codec) {
	codec.PointerList(c, &r.Transitions, maxResponseItems)
	hasCheckpoint := r.Checkpoint != nil
	if c.Bool(&hasCheckpoint); hasCheckpoint {
		if c.IsDecoding() {
			r.Checkpoint = new(Checkpoint)
		}
		r.codeBlock(c, &r.Checkpoint.Block)
		c.Bytes(&r.Checkpoint.State, protocol.MaxMessageSize)
	}
	codec.ListFunc(c, &r.Blocks, maxResponseItems, r.codeBlock)
	c.Bool(&r.HasMore)
}

// codeBlock codes the body as a byte string.
func (r *SyncResponse) codeBlock(c *codec.Codec, pointer **FinalBlock) {
	if !c.IsDecoding() {
		body := codec.Encode(&(*pointer).Body)
		(*pointer).Proof.Code(c)
		c.Bytes(&body, protocol.MaxMessageSize)
		return
	}
	block := new(FinalBlock)
	*pointer = block
	codec.Required(c, &block.Proof)
	if c.Bytes(&block.encodedBody, protocol.MaxMessageSize); c.IsValid() && !r.keepsBodiesEncoded {
		if err := codec.Decode(block.encodedBody, &block.Body); err != nil {
			c.Failf("root body: %v", err)
		}
		block.encodedBody = nil
	}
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

	encodedBody []byte // Replaces Body until decodeBody.
}

// decodeBody must follow the verification of Proof, because a forged body can decode to over 50 times its size.
func (b *FinalBlock) decodeBody() error {
	body, header := b.encodedBody, &b.Proof.Header
	if b.encodedBody = nil; body == nil {
		return nil
	}
	if hash := crypto.Sum(crypto.DomainRootBody, body); hash != header.BodyHash {
		return fmt.Errorf("root height %d has body hash %s, expected %s", header.Height, hash, header.BodyHash)
	}
	return codec.Decode(body, &b.Body)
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
