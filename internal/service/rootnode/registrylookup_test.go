package rootnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// The first request gets blocks, and the later ones transitions and checkpoints.
func TestRegistryLookupVerifiesEachOpeningFromOnePeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	const id = protocol.MaxValidators
	lookup, source := NewRegistryLookup(c.world.StartNode(id).NewLoop(), c.BLS, schedule.NewGenesisState(c.Genesis)), c.validators[0]
	for _, epochCount := range []int{0, 1, 10, 1} {
		c.runEpochs(epochCount)
		c.world.RunFor(time.Second)
		c.world.SendMessage(id, source.id, lookup.BuildRequest())
		c.world.RunFor(time.Second)
		require.Equal(t, source.node.store.opening.state.BlockHash, lookup.GetOpening().BlockHash)
	}
	require.Empty(t, c.world.GetHandlerErrors())

	c.world.RunFor(time.Second)
	response, err := source.node.server.buildResponse(lookup.BuildRequest())
	require.NoError(t, err)
	forged := *response.Blocks[0].Proof
	forged.Header.Timestamp++
	require.Error(t, lookup.importResponse(&SyncResponse{Blocks: []*FinalBlock{{Proof: &forged, Body: response.Blocks[0].Body}}}))
}
