package gateway_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// retireShard makes shard 1 inactive after one more block.
func (f *fixture) retireShard() {
	f.network.Do(func(simulation *querytest.Network) {
		slots := &simulation.Chain.State.Slots
		slots.InactiveCount, slots.SlotTable = 1, new(protocol.SlotTable)
	})
	require.Eventually(f.t, func() (isRetired bool) {
		f.network.Do(func(simulation *querytest.Network) {
			shard := simulation.Shards[1]
			isRetired = shard.GetState().Header().IsInactive()
			shard.IsFrozen = isRetired
		})
		return isRetired
	}, testTimeout, time.Millisecond)
}

func TestLostBlocksOfARetiredShardAreAGapUntilAPeerFillsThem(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: faults.wrapHandler})
	outdatedDirectory, newAddress := f.directory, protocol.Address(protocol.DeriveDevelopmentKey(1<<40).Public())
	f.startGateway()
	f.waitForReadiness(http.StatusOK, "ready")
	f.stopGateway()
	f.directory = t.TempDir()
	f.startGateway()
	peerURL, paid := f.url, f.payMerchant(1)
	f.requireFeed(peerURL, protocol.NewGenesisCursor(shardCount), paid) // The scripted holders do not archive a shard's last blocks.
	f.retireShard()
	faults.floors[1].Store(uint64(f.getCursor()[1].GetHeight()))
	faults.isShardArchiveLost[1].Store(true)

	for _, directory := range []string{outdatedDirectory, t.TempDir()} {
		f.directory = directory
		f.startGateway()
		page, err := f.newReader(f.url).GetHistory(f.ctx, newAddress, f.getCursor(), 1)
		require.NoError(t, err, "the account has no event")
		require.True(t, page.IsBalanceChecked)
		_, err = f.readFeed(f.url, protocol.NewGenesisCursor(shardCount))
		gap, isGap := errors.AsType[*client.GapError](err)
		require.True(t, isGap, err)
		f.requireFeed(f.url, gap.ResumeCursor)
		f.waitForReadiness(http.StatusServiceUnavailable, "the history of shard 1 has a gap")
		f.stopGateway()
	}

	f.directory, f.retention = outdatedDirectory, time.Second
	f.startGateway()
	_, err := f.newReader(f.url).GetHistory(f.ctx, newAddress, f.getCursor(), 1) // It waits until the gap is known.
	require.NoError(t, err)
	f.waitForReadiness(http.StatusOK, "ready")

	f.directory, f.retention, f.peerURLs = t.TempDir(), 0, []string{peerURL}
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), paid)
}
