package validator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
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

// Under version 4, a heartbeat in the last epoch of a notice would keep the previous release from withdrawing the signal.
func TestS26ValidatorReservesItsHeartbeatInTheLastEpochOfTheNoticeOfVersion5(t *testing.T) {
	const epochDuration = time.Minute
	for name, test := range map[string]struct {
		version         protocol.Version
		remainingNotice time.Duration
		status          rootchain.MembershipStatus
		rootAge         time.Duration
		isSent          bool
	}{
		"last epoch":                  {protocol.FirstProtocolVersion, epochDuration / 2, rootchain.Seated, 0, false},
		"lagging validator":           {protocol.FirstProtocolVersion, epochDuration / 2, rootchain.Seated, epochDuration, false},
		"validator that stays behind": {protocol.FirstProtocolVersion, epochDuration / 2, rootchain.Seated, 3 * epochDuration, true},
		"earlier epoch":               {protocol.FirstProtocolVersion, 3 * epochDuration, rootchain.Seated, 0, true},
		"postponed activation":        {protocol.FirstProtocolVersion, 0, rootchain.Seated, 0, true},
		"released validator":          {protocol.FirstProtocolVersion, epochDuration / 2, rootchain.Released, 0, true},
		"later upgrade":               {protocol.Version5, epochDuration / 2, rootchain.Seated, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			world, network := hosttest.NewWorld(1), rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 1, epochDuration))
			network.Genesis.ProtocolVersion = test.version
			config := &Config{RootLoop: world.StartNode(0).NewLoop(), Genesis: network.Genesis}
			config.Release.Further = []protocol.Revision{{Version: protocol.Version5 + 1}}
			root := network.NewGenesisState()
			root.Upgrade.Scheduled, root.Upgrade.ActivationTime = config.Release.GetSignal(root.GetRuleSet()), root.EpochStart.Add(test.remainingNotice)
			root.Timestamp, root.Validators[0].Membership.Status = root.Timestamp.Add(epochDuration/heartbeatsPerEpoch-test.rootAge), test.status
			require.True(t, rootchain.IsHeartbeatDue(root, 0, root.Upgrade.Scheduled))
			var isSent bool
			for id := protocol.ValidatorID(1); id < 4; id++ {
				host.Handle(world.StartNode(id).NewLoop(), func(protocol.ValidatorID, *heartbeatMessage) error {
					isSent = true
					return nil
				})
			}
			startHeartbeatService(config, network.NewSigner(0), nil).observeRoot(root)
			world.RunFor(epochDuration / 3)
			require.Equal(t, test.isSent, isSent)
		})
	}
}
