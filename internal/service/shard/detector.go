package shard

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxRecentProposals bounds the proposal signatures that a detector keeps.
	maxRecentProposals = 3 * protocol.MaxPipelineDepth
	// comparisonPeerCount is the number of members that receive a Comparison.
	comparisonPeerCount = 4
)

// detector finds leaders that propose two blocks for one term and height. Such a leader sends each
// member only one of them, so members compare signatures when a block that they hold is not adopted.
type detector struct {
	*environment
	shard  protocol.ShardID
	recent []recentProposal
}

type recentProposal struct {
	SignedProposal
	leader protocol.ValidatorID
}

// addProposal takes a proposal whose signature is verified.
func (d *detector) addProposal(leader protocol.ValidatorID, proposal SignedProposal) {
	d.recent = bounded.Append(d.recent, recentProposal{proposal, leader}, maxRecentProposals)
}

// compareProposals reports the first of proposals that conflicts with a recent one.
func (d *detector) compareProposals(proposals ...SignedProposal) error {
	for _, proposal := range proposals {
		for _, known := range d.recent {
			conflict := rootchain.ShardConflict{Offender: known.leader, First: known.getSignedBlock(), Second: proposal.getSignedBlock()}
			if !conflict.First.ConflictsWith(&conflict.Second) {
				continue
			}
			err := shardvote.VerifyProposalSignature(d.root, known.leader, proposal.Block, proposal.Signature)
			if err != nil && !slices.ContainsFunc(listOtherIdentities(d.root, known.leader), func(identity protocol.Address) bool {
				return crypto.VerifySignature(identity, d.root.Network.ShardProposalMessage(proposal.Block), proposal.Signature)
			}) {
				return err
			}
			d.SubmitAction(&conflict)
			return nil
		}
	}
	return nil
}

func (d *detector) observeFinal(final protocol.BlockReference) {
	if slices.ContainsFunc(d.recent, func(known recentProposal) bool {
		return shardvote.HasSameTermAndHeight(known.Block, final) && known.Block != final
	}) {
		d.sendComparison()
	}
}

func (d *detector) sendComparison() {
	comparison := &Comparison{Shard: d.shard}
	for _, known := range d.recent {
		comparison.Proposals = append(comparison.Proposals, known.SignedProposal)
	}
	if len(comparison.Proposals) > 0 {
		d.Loop.Send(comparison, d.drawMembers(d.shard, comparisonPeerCount)...)
	}
}
