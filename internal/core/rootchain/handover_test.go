package rootchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

func TestRotationNeverLeavesAServedShardWithoutAQuorumOfHolders(t *testing.T) {
	longtest.SkipIfShort(t)
	d := newDriver(t, newNetwork(64, 4))
	first := d.State.Assignment
	for d.State.Timestamp.Sub(d.Genesis.Timestamp) < 8*epochDuration {
		candidates := d.collectCandidates()
		candidates.Ready = nil
		d.commit(candidates)
		// No download ends, so a validator cannot vote outside its first shard.
		for shard, committee := range d.State.Assignment.Shards {
			for _, id := range committee.Members {
				d.IsDown[id] = d.IsDown[id] || !first.Shards[shard].HasMember(id)
			}
			require.GreaterOrEqual(t, len(d.listOnlineMembers(committee)), protocol.ShardQuorum(committee.Size()))
		}
	}
	require.Positive(t, d.State.Epoch)
	clear(d.IsDown)
	d.runEpochs(2)
}

func TestOnlyTheFirstEpochsAndRepairEpochsAreShort(t *testing.T) {
	longtest.SkipIfShort(t)
	network := newNetwork(16, 2)
	parameters := &network.Genesis.Parameters
	parameters.EpochDuration, parameters.WindowEpochs = 30*time.Minute, 2
	d := newDriver(t, network)
	d.runFor(6 * epochDuration)
	require.Equal(t, protocol.Epoch(2), d.State.Epoch)
	d.isDisconnected[0] = true
	d.runFor(epochDuration)
	require.Greater(t, d.State.Epoch, protocol.Epoch(2))
}
