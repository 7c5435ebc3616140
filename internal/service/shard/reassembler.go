package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/protocol"
)

// maxUnpromptedRequests bounds the FragmentRequests for one block that no Manifest has asked for.
const maxUnpromptedRequests = 3

// maxRelayedLag is the lag above which a member sends RelayPause. A short stall stays below it.
const maxRelayedLag = 3 * protocol.MaxPipelineDepth

// maxFragmentSkew is the distance in blocks from the non-final heights at which a fragment causes RelayPause.
const maxFragmentSkew = protocol.MaxPipelineDepth / 2

// reassembler relays the fragments of a shard's coded proposals, and passes the decoded ones to the
// pipeline. Like the pipeline, it accepts one for each term and height near the final head.
type reassembler struct {
	*environment
	pipeline    *pipeline
	blocks      []*codedBlock
	buffer      []byte                                 // Reused for each encoded proposal.
	pausedUntil map[protocol.ValidatorID]time.Duration // By sender of a recent RelayPause.
}

// codedBlock is a proposal whose manifest is authenticated.
type codedBlock struct {
	Manifest
	term       *rootchain.Term
	decoder    *erasure.Decoder
	startTime  time.Duration
	hasRelayed bool
	early      *Proposal // Decoded before its root block arrived.
}

func newReassembler(p *pipeline) *reassembler {
	return &reassembler{environment: p.environment, pipeline: p, pausedUntil: make(map[protocol.ValidatorID]time.Duration)}
}

// addManifest returns the block of manifest, or nil if this validator does not need it.
func (r *reassembler) addManifest(manifest *Manifest) (*codedBlock, error) {
	reference, record := manifest.Block, r.root.Shards[r.pipeline.shard]
	if index := slices.IndexFunc(r.blocks, func(b *codedBlock) bool { return hasSameTermAndHeight(b.Block, reference) }); index >= 0 {
		if r.blocks[index].Manifest != *manifest {
			return nil, nil // The leader may have equivocated, which is not the sender's fault.
		}
		return r.blocks[index], nil
	}
	term, isOpen := record.FindTerm(reference.Term)
	switch {
	case reference.Term > record.GetNewestTerm().Number || !isWithinPipeline(r.root, reference.Shard, reference.Height):
		return nil, errEarly
	case !isOpen || r.pipeline.isObsolete(reference):
		return nil, nil
	case manifest.Commitment.GroupCount != countFragmentGroups(term.Committee):
		return nil, fmt.Errorf("manifest has %d fragment groups, expected %d", manifest.Commitment.GroupCount, countFragmentGroups(term.Committee))
	case !crypto.VerifySignature(r.root.Validators[term.Leader].Identity, manifest.getSignedMessage(r.network), manifest.Signature):
		return nil, fmt.Errorf("manifest for height %d is not signed by leader %d", reference.Height, term.Leader)
	}
	block := &codedBlock{Manifest: *manifest, term: term, startTime: r.Loop.Elapsed(), decoder: erasure.NewDecoder(manifest.Commitment)}
	r.blocks = append(r.blocks, block)
	r.scheduleRequests(block, maxUnpromptedRequests)
	return block, nil
}

func (r *reassembler) scheduleRequests(block *codedBlock, count int) {
	r.Loop.After(r.parameters.BlockInterval/2, func() {
		if !block.decoder.IsComplete() && r.requestFragments(block) && count > 1 {
			r.scheduleRequests(block, count-1)
		}
	})
}

// requestFragments reports false if this validator could not vote for block anyway.
func (r *reassembler) requestFragments(block *codedBlock) bool {
	canVote := r.pipeline.hasRecentState() && r.pipeline.voter.canVote(block.Block, block.term.Committee)
	if canVote {
		r.Loop.Send(&FragmentRequest{Block: block.Block, Held: block.decoder.GetAdded()}, block.term.Leader)
	}
	return canVote
}

func (r *reassembler) handleManifest(from protocol.ValidatorID, manifest *Manifest) error {
	block, err := r.addManifest(manifest)
	switch {
	case block == nil || from != block.term.Leader:
	case block.decoder.IsComplete():
		r.pipeline.voter.resendVote(block.Block, from)
	default:
		r.requestFragments(block)
	}
	return err
}

func (r *reassembler) handleFragment(from protocol.ValidatorID, fragment *Fragment) error {
	// On a link that is too slow, either the fragments or the root blocks fall behind.
	height, headHeight := fragment.Manifest.Block.Height, r.root.GetHead(r.pipeline.shard).Height
	if height+maxFragmentSkew < headHeight || height > headHeight+protocol.MaxPipelineDepth+maxFragmentSkew {
		r.Loop.Send(&RelayPause{Shard: r.pipeline.shard}, from)
		return nil
	}
	block, err := r.addManifest(&fragment.Manifest)
	if block == nil {
		return err
	}
	mustRelay := fragment.IsForRelay && from == block.term.Leader && !block.hasRelayed
	if !mustRelay && !r.pipeline.isWithinLag(maxRelayedLag) {
		r.Loop.Send(&RelayPause{Shard: r.pipeline.shard}, from)
	}
	if !mustRelay && block.decoder.IsComplete() {
		return nil
	}
	if err := block.Commitment.Verify(&fragment.Part); err != nil {
		return fmt.Errorf("fragment for height %d: %w", block.Block.Height, err)
	}
	if mustRelay {
		r.relayFragment(block, fragment.Part)
	}
	if payload := block.decoder.AddFragment(&fragment.Part, r.buffer); payload != nil {
		r.buffer = payload
		r.deliverProposal(block, block.decodeProposal(payload))
	}
	return nil
}

// decodeProposal sets early. Only the manifest was routed by its shard, so the proposal must be its block.
func (b *codedBlock) decodeProposal(payload []byte) error {
	b.early = new(Proposal)
	if err := codec.Decode(payload, b.early); err != nil {
		return err
	}
	if reference := b.early.Block.Header.Reference(); reference != b.Block {
		return fmt.Errorf("fragments decode to block %v, expected %v", reference, b.Block)
	}
	return nil
}

func (r *reassembler) relayFragment(block *codedBlock, part erasure.Fragment) {
	block.hasRelayed = true
	if !slices.Contains(listFragmentRelays(r.root, block.term), r.self) {
		return
	}
	recipients := slices.Concat(block.term.Committee.Members, listIncomingMembers(r.root, r.pipeline.shard, block.term))
	r.Loop.Send(&Fragment{Manifest: block.Manifest, Part: part}, slices.DeleteFunc(recipients, func(id protocol.ValidatorID) bool {
		return id == r.self || id == block.term.Leader || r.Loop.Elapsed() < r.pausedUntil[id]
	})...)
}

// deliverProposal passes block.early to the pipeline. An error is the leader's fault, never a relay's.
func (r *reassembler) deliverProposal(block *codedBlock, err error) {
	if err == nil {
		_, err = r.pipeline.addProposal(block.term.Leader, block.early)
	}
	if errors.Is(err, errEarly) {
		return
	}
	block.early = nil
	if err != nil {
		r.Loop.Logger().Warn("refused an invalid block", "leader", block.term.Leader, "error", err)
	}
}

// isReceiving reports whether the rest of a block's fragments are likely to arrive soon.
func (r *reassembler) isReceiving() bool {
	return slices.ContainsFunc(r.blocks, func(block *codedBlock) bool {
		return (!block.decoder.IsComplete() || block.early != nil) && r.Loop.Elapsed()-block.startTime < r.parameters.BlockInterval/2
	})
}

func (r *reassembler) pauseRelaying(member protocol.ValidatorID) {
	r.pausedUntil[member] = r.Loop.Elapsed() + r.parameters.LeaderTimeout
}

func (r *reassembler) observeRoot() {
	maps.DeleteFunc(r.pausedUntil, func(_ protocol.ValidatorID, end time.Duration) bool { return end <= r.Loop.Elapsed() })
	r.blocks = slices.DeleteFunc(r.blocks, func(block *codedBlock) bool { return r.pipeline.isObsolete(block.Block) })
	for _, block := range r.blocks {
		if block.early != nil {
			r.deliverProposal(block, nil)
		}
	}
}
