package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/beacon"
)

// No complaint reaches a leader during its run.
func TestS14UpcomingLeaderRecordsAComplaint(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntil("a key renewal", 5*testEpochDuration, func() bool { return c.head.Beacon != nil && c.head.NextBeacon != nil })
	c.waitUntilSynced(testEpochDuration)
	key := c.head.NextBeacon
	dealer := key.Holders.Members[key.GetThreshold()]
	dealing, err := crypto.NewDealing([32]byte{1}, c.head.Network.DealingMessage(key.Number, dealer), key.GetThreshold(), key.Holders.Keys)
	require.NoError(t, err)
	dealing.MaskedShares[0][31] ^= 1
	c.blockPackets(func(packet hosttest.Packet) bool {
		return packet.Kind == new(beacon.Complaints).Kind() && packet.To == c.validators[packet.To].node.engine.GetUpcomingLeaders(1)[0]
	})
	require.NoError(t, c.validators[dealer].node.SubmitAction(&rootchain.KeyDealing{Number: key.Number, HoldersHash: key.Holders.Hash(), Dealing: dealing}))
	c.waitUntil("the renewed key", 3*testEpochDuration, func() bool { return c.head.Beacon.Number == key.Number })
	require.NotContains(t, c.head.Beacon.Dealers, dealer)
	require.True(t, c.head.Validators[dealer].Penalty.IsBanned)
	require.Empty(t, c.world.GetHandlerErrors())
}
