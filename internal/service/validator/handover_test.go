package validator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func TestExitedValidatorSendsHeartbeatsOnlyDuringItsHandover(t *testing.T) {
	for _, isPending := range []bool{false, true} {
		world, parameters := hosttest.NewWorld(1), protocol.DefaultParameters(4, 1, time.Minute)
		root := &rootchain.State{Validators: make([]rootchain.Validator, 2), Shards: make([]*rootchain.ShardRecord, 1)}
		root.Epoch, root.Parameters = 1, parameters
		root.Validators[0].Membership.Status, root.Validators[1].PeerAddress = rootchain.Exited, "host:1"
		config := &Config{RootLoop: world.StartNode(0).NewLoop(), Genesis: &protocol.Genesis{Parameters: parameters}}
		signer := voting.NewSigner(crypto.NewBLS(), root.Network, 0, crypto.NewSigningKey([32]byte{1}), crypto.NewBLSSecretKey([32]byte{1}))
		startHeartbeatService(config, signer, nil, func() bool { return isPending }).observeRoot(root)
		world.RunFor(parameters.ShortEpochDuration)
		require.Equal(t, isPending, world.GetTraffic(0, kindHeartbeat).SentMessages > 0)
	}
}
