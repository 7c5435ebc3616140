package adversary

import (
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// forgedAmount is what each forgery would add to the supply.
const forgedAmount = 1000

// forgeBalances proposes headers whose state does not follow from their bodies.
func forgeBalances(i *interceptor) {
	fork := &shardFork{interceptor: i, alterBlock: func(block *protocol.ShardBlock) { forgeState(&block.Header) }}
	fork.install()
}

// forgeState claims other account balances at even heights and a larger fee balance at odd ones, so
// that each check is needed by itself.
func forgeState(header *protocol.ShardHeader) {
	if header.Height%2 == 0 {
		header.StateRoot[0]++
	} else {
		header.Fees += forgedAmount
	}
}

// forgeSignatures proposes blocks that are valid in all but one payer's signature.
func forgeSignatures(i *interceptor) {
	fork := &shardFork{interceptor: i, alterBlock: func(block *protocol.ShardBlock) {
		if transfers := block.Body.Transfers; len(transfers) > 0 {
			transfers[i.Random().IntN(len(transfers))].Sign(i.config.Keys.Identity)
		}
	}}
	fork.install()
}

// forgeCredits raises the amount of each credit that it sends to another committee.
func forgeCredits(i *interceptor) {
	alterSends(i, func(push *shard.CreditPush) {
		for _, batch := range push.Delivery.Batches {
			for index := range batch {
				batch[index].Amount += forgedAmount
			}
		}
	})
}

// forgeCertificates proposes root blocks that are valid in all but the certificate of a forged header.
func forgeCertificates(i *interceptor) {
	signConflictingRootVotes(i)
	interceptSends(i, func(proposal *simplex.Proposal, peers []protocol.ValidatorID) {
		root, header := i.getRoot(), &proposal.Block.Header
		if !i.isRootLeader(header) || header.Parent != root.BlockHash {
			i.transmitMessage(proposal, peers...)
			return
		}
		record := root.Shards[int(header.View)%root.CountActiveShards()]
		forged := *record.Head
		forged.Epoch, forged.Term, forged.Closing = record.Term.Epoch, record.Term.Number, false
		forged.Height, forged.Parent, forged.ClaimsHash = forged.Height+1, record.HeadHash, protocol.Hash{}
		forged.RootHeight, forged.RootID, forged.Timestamp = root.Height, root.GetRootID(), root.Timestamp
		forgeState(&forged)
		certificate := protocol.Certificate{
			Signers: newFullBitmap(record.Term.Committee), Signature: i.signer.SignShardVote(forged.Reference()),
		}
		body := &protocol.RootBody{Headers: []*protocol.CertifiedHeader{{Header: forged, Certificate: certificate}}}
		block, _ := root.Build(header.View, header.ParentView, header.Timestamp, body)
		colluders, honest := i.splitPeers(root.Assignment.Root.Members)
		i.transmitMessage(i.signRootProposal(block, proposal.Certificates), append(colluders, honest...)...)
	})
}
