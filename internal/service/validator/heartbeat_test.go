package validator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func TestS15HeartbeatIsRecentWhileTheLocalClockIsBehind(t *testing.T) {
	world, parameters := hosttest.NewWorld(1), protocol.DefaultParameters(4, 1, time.Minute)
	config := &Config{RootLoop: world.StartNode(0).NewLoop(), Genesis: &protocol.Genesis{Parameters: parameters}}
	root := &rootchain.State{Validators: make([]rootchain.Validator, 2), Shards: make([]*rootchain.ShardRecord, 1)}
	root.Parameters, root.Timestamp = parameters, config.RootLoop.Now().Add(time.Hour)
	root.Validators[0].Membership.Status, root.Validators[1].PeerAddress = rootchain.Released, "host:1"
	var receivedTimestamp protocol.Timestamp
	host.Handle(world.StartNode(1).NewLoop(), func(_ protocol.ValidatorID, message *heartbeatMessage) error {
		receivedTimestamp = message.Timestamp
		return nil
	})
	signer := voting.NewSigner(crypto.NewBLS(), root.Network, 0, crypto.NewSigningKey([32]byte{1}), crypto.NewBLSSecretKey([32]byte{1}))
	startHeartbeatService(config, signer, nil).observeRoot(root)
	world.RunFor(parameters.ShortEpochDuration)
	require.Equal(t, root.Timestamp, receivedTimestamp)
}
