package rootnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// crashBeforeClosingIsStored crashes all validators once each member has the notarization of a closing block. It returns that block's
// state and proof, which a member can have published just before a power loss, and which no validator has.
func (c *cluster) crashBeforeClosingIsStored() (*rootchain.State, *protocol.RootProof) {
	var closing *protocol.RootBlock
	c.blockPackets(func(packet hosttest.Packet) bool {
		proposal := new(simplex.Proposal)
		if closing == nil && packet.Kind == simplex.KindProposal && codec.Decode(packet.Payload, proposal) == nil && proposal.Block.Header.Kind == protocol.RootClosing {
			closing, c.isFinalizationWithheld = proposal.Block, true
		}
		return false
	})
	c.waitUntil("each member has the notarization of a closing block", 3*testEpochDuration, func() bool {
		return closing != nil && !slices.ContainsFunc(c.validators, func(v *testValidator) bool {
			return c.head.Assignment.Root.HasMember(v.id) && v.node.engine.GetNotarizedPosition().View < closing.Header.View
		})
	})
	require.Equal(c.t, closing.Header.Parent, c.head.BlockHash)
	c.crashValidators(c.validators...)
	c.isFinalizationWithheld = false
	state, err := c.head.Apply(closing)
	require.NoError(c.t, err)
	message := closing.Header.GetStatement(protocol.RootFinalize).GetMessage(c.head.Network, c.head.Epoch)
	return state, &protocol.RootProof{Header: closing.Header, Certificate: c.Sign(c.head.Assignment.Root, message)}
}

func TestRootResumesFromTheProofOfAClosingBlockThatNoValidatorHasStored(t *testing.T) {
	t.Parallel()
	lookUp := func(v *testValidator, state *rootchain.State, proof *protocol.RootProof) {
		v.node.ObserveLaterEpoch(state, proof)
	}
	importTransition := func(v *testValidator, state *rootchain.State, proof *protocol.RootProof) {
		transition := &protocol.EpochTransition{Proof: *proof, Next: *state.Assignment.Root}
		require.NoError(t, v.node.importer.handleResponse(v.id, &SyncResponse{Transitions: []*protocol.EpochTransition{transition}}))
	}
	for name, test := range map[string]struct {
		deliverProof     func(*testValidator, *rootchain.State, *protocol.RootProof)
		isOnlyAtFollower bool
	}{
		"lookup of all":           {lookUp, false},
		"lookup of followers":     {lookUp, true},
		"transition of all":       {importTransition, false},
		"transition of followers": {importTransition, true},
	} {
		t.Run(name, func(t *testing.T) {
			parameters := protocol.DefaultParameters(testValidatorCount, 2, testEpochDuration)
			parameters.RootSize = testRootSize // The default FragmentSize holds a whole proposal.
			c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, testValidatorCount, parameters))
			state, proof := c.crashBeforeClosingIsStored()
			c.startValidators(c.validators...)
			c.world.RunFor(testRound)
			for _, v := range c.validators {
				if !test.isOnlyAtFollower || !c.head.Assignment.Root.HasMember(v.id) {
					test.deliverProof(v, state, proof)
				}
			}
			c.waitUntil("the next epoch has a block", 10*time.Second, func() bool { return c.head.Height > state.Height })
			require.Equal(t, state.BlockHash, c.updates[state.Height].State.BlockHash)
			c.waitUntilSynced(10 * time.Second)
		})
	}
}
