package adversary_test

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// detectFalseClaim detects a block that stages an invented amount, by a faulty or by an honest leader.
func detectFalseClaim(isLeaderFaulty bool) detector {
	isInvented := func(staged *protocol.StagedDelivery) bool { return staged.Batches[0][0].Amount == protocol.MaxAmount }
	return func(n *network) func() bool {
		isDetected := false
		observeMessages(n, func(_ hosttest.Packet, proposal *shard.Proposal) {
			_, leader, err := n.getRoot().FindVoters(proposal.Block.Header.Reference())
			isDetected = isDetected || err == nil && n.isColluder(leader) == isLeaderFaulty && slices.ContainsFunc(proposal.Block.Body.Staged, isInvented)
		})
		return func() bool { return isDetected }
	}
}
