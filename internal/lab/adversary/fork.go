package adversary

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// maxVariants covers the pipelines of all terms that one validator can lead at a time.
const maxVariants = 4 * protocol.MaxPipelineDepth

// shardFork is a second chain that a faulty shard leader derives from its honest core's proposals.
type shardFork struct {
	*interceptor
	// alterBlock modifies a copy of an own block. The fork then repairs the parent and payload hashes.
	alterBlock func(*protocol.ShardBlock)
	// isEquivocating sends the original to half of the honest members. Otherwise nobody gets it.
	isEquivocating bool
	// needsQuorum withholds a variant that only colluders have signed.
	needsQuorum bool
	variants    []*variant
}

// variant is the fork's counterpart of one honest proposal.
type variant struct {
	originalHash protocol.Hash
	proposal     *shard.Proposal
	reference    protocol.BlockReference
	committee    *protocol.Committee
	votes        *voting.Collector
}

// install also makes the validator vote for every block from a colluder, without validating it.
func (f *shardFork) install() {
	interceptSends(f.interceptor, f.sendProposal)
	filterReceives(f.interceptor, f.collectVote)
	filterReceives(f.interceptor, func(from protocol.ValidatorID, proposal *shard.Proposal) bool {
		block := proposal.Block.Header.Reference()
		if term, isOpen := f.findTerm(block.Shard, block.Term); isOpen && from == term.Leader && f.isColluder(from) {
			f.sendVote(block, from)
		}
		return true
	})
}

func (f *shardFork) sendVote(block protocol.BlockReference, leader protocol.ValidatorID) {
	f.transmitMessage(&shard.Vote{Block: block, Signature: f.signer.SignShardVote(block)}, leader)
}

func (f *shardFork) sendProposal(original *shard.Proposal, peers []protocol.ValidatorID) {
	term, isOwn := f.findOwnTerm(&original.Block.Header)
	if !isOwn || codec.Decode(codec.Encode(original), new(shard.Proposal)) != nil { // An earlier behavior can make it malformed.
		f.transmitMessage(original, peers...)
		return
	}
	colluders, honest := f.splitPeers(term.Committee.Members)
	if f.isEquivocating {
		f.transmitMessage(original, slices.Concat(colluders, honest[:len(honest)/2])...)
		honest = honest[len(honest)/2:]
	}
	f.transmitMessage(f.getVariant(original.Block, term).proposal, slices.Concat(colluders, honest)...)
}

func (f *shardFork) findVariant(originalHash protocol.Hash) *variant {
	if index := slices.IndexFunc(f.variants, func(v *variant) bool { return v.originalHash == originalHash }); index >= 0 {
		return f.variants[index]
	}
	return nil
}

// getVariant creates the variant of original on first use.
func (f *shardFork) getVariant(original *protocol.ShardBlock, term *rootchain.Term) *variant {
	originalHash := original.Header.Hash()
	if known := f.findVariant(originalHash); known != nil {
		return known
	}
	block := codec.Clone(&shard.Proposal{Block: original}).Block // With the leaves of its transfers.
	f.alterBlock(block)
	if parent := f.findVariant(block.Header.Parent); parent != nil {
		block.Header.Parent = parent.reference.Hash
	}
	block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
	reference := block.Header.Reference()
	v := &variant{
		originalHash: originalHash, reference: reference, committee: term.Committee,
		proposal: &shard.Proposal{Block: block, Signature: f.config.Keys.Identity.Sign(f.network.ShardProposalMessage(reference))},
		votes:    voting.NewCollector(f.config.BLS, term.Committee, f.network.ShardVoteMessage(reference)),
	}
	v.proposal.SignLeaves(f.signer)
	f.variants = bounded.Append(f.variants, v, maxVariants)
	f.sendVote(reference, f.config.ID)
	return v
}

// collectVote submits a variant when it has a quorum. A forged variant is also submitted when all
// colluders have voted, with a signer bitmap that claims every seat.
func (f *shardFork) collectVote(from protocol.ValidatorID, vote *shard.Vote) bool {
	index := slices.IndexFunc(f.variants, func(v *variant) bool { return v.reference == vote.Block })
	if index < 0 {
		return true
	}
	v := f.variants[index]
	if v.reference.Hash == v.originalHash || !v.votes.Add(from, vote.Signature) {
		return true
	}
	colluders, _ := f.splitPeers(v.committee.Members)
	hasQuorum := v.votes.Count() == protocol.ShardQuorum(v.committee.Size())
	if !hasQuorum && (f.isEquivocating || f.needsQuorum || v.votes.Count() != len(colluders)+1) {
		return true
	}
	if certificate, ok := v.votes.Certify(1); ok {
		header := v.proposal.Block.Certify(certificate)
		if !hasQuorum {
			header.Certificate.Signers = newFullBitmap(v.committee)
		}
		f.submitToRoot(protocol.RootBody{Headers: []*protocol.CertifiedHeader{header}})
	}
	return true
}

func newFullBitmap(committee *protocol.Committee) protocol.Bitmap {
	signers := protocol.NewBitmap(committee.Size())
	for seat := range committee.Size() {
		signers.Set(seat)
	}
	return signers
}

func (i *interceptor) submitToRoot(items protocol.RootBody) {
	i.transmitMessage(&rootnode.Submission{Items: items}, i.listRootLeaders()...)
}
