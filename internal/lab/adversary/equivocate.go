package adversary

import (
	"slices"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// equivocateInShard proposes two valid chains, which differ in the load that they report.
func equivocateInShard(i *interceptor) {
	fork := &shardFork{interceptor: i, isEquivocating: true, alterBlock: func(block *protocol.ShardBlock) {
		block.Header.Load.RefusalRate++
	}}
	fork.install()
}

// equivocateInRoot sends a block with another timestamp to an eighth, a quarter, three eighths or half
// of the honest members, by view. The original is therefore notarized in some views and not in others.
func equivocateInRoot(i *interceptor) {
	signConflictingRootVotes(i)
	interceptSends(i, func(original *simplex.Proposal, peers []protocol.ValidatorID) {
		if !i.isRootLeader(&original.Block.Header) {
			i.transmitMessage(original, peers...)
			return
		}
		second := *original.Block
		second.Header.Timestamp++
		colluders, honest := i.splitPeers(i.getRoot().Assignment.Root.Members)
		count := len(honest) * int(1+(second.Header.View-1)%4) / 8
		i.transmitMessage(i.signRootProposal(original.Block, original.Certificates), slices.Concat(colluders, honest[count:])...)
		i.transmitMessage(i.signRootProposal(&second, original.Certificates), slices.Concat(colluders, honest[:count])...)
	})
}

// signConflictingRootVotes answers each root proposal from a colluder with all three votes, which
// S5 forbids, and sends them to every upcoming collector.
func signConflictingRootVotes(i *interceptor) {
	filterReceives(i, func(from protocol.ValidatorID, proposal *simplex.Proposal) bool {
		if !i.isColluder(from) {
			return true
		}
		header := &proposal.Block.Header
		for _, statement := range []simplex.Statement{
			header.GetStatement(protocol.RootNotarize),
			header.GetStatement(protocol.RootFinalize),
			{Kind: protocol.RootNullify, View: header.View},
		} {
			signature := i.signer.SignRootVote(header.Epoch, statement)
			i.transmitMessage(&simplex.Vote{Epoch: header.Epoch, Statement: statement, Signature: signature}, i.listRootLeaders()...)
		}
		return true
	})
}

func (a *Adversary) signRootProposal(block *protocol.RootBlock, justification []*simplex.Certificate) *simplex.Proposal {
	message := block.Header.GetStatement(protocol.RootPropose).GetMessage(a.network, block.Header.Epoch)
	return &simplex.Proposal{Block: block, Signature: a.config.Keys.Identity.Sign(message), Certificates: justification}
}
