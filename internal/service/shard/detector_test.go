package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

func TestConflictUnderTheLeadersRetiredKeyIsReported(t *testing.T) {
	const leader, stranger = 0, 1
	network := rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 1, time.Minute))
	root := schedule.NewGenesisState(network.Genesis)
	entry := &root.Validators[leader]
	entry.RetiredKeys, entry.Identity = &rootchain.OnlineKeys{Identity: entry.Identity}, protocol.DeriveDevelopmentKey(0).Public()
	signProposal := func(signer protocol.ValidatorID, hash byte) SignedProposal {
		block := protocol.BlockReference{Height: 1, Hash: protocol.Hash{hash}}
		return SignedProposal{block, network.NewSigner(signer).SignShardProposal(block)}
	}
	actionCount := 0
	d := &detector{environment: &environment{root: root}}
	d.SubmitAction = func(rootchain.Action) { actionCount++ }
	d.addProposal(leader, signProposal(leader, 1))
	require.Error(t, d.compareProposals(signProposal(stranger, 2)))
	require.NoError(t, d.compareProposals(signProposal(leader, 2)))
	require.Equal(t, 1, actionCount)
}
