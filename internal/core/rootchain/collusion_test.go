package rootchain_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// commitFastRun finalizes the empty blocks of one root leader that advances the root's clock as fast as it can.
func (d *driver) commitFastRun() { d.finishRun(d.State.Parameters.RootTimeout) }

func TestL4OneRootLeaderCannotFailAHandover(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	successor := d.runUntilSuccessor()
	d.commitFastRun()
	require.Equal(t, successor, d.State.Shards[0].GetNewestTerm())
}

// Members report the votes that their leader has omitted after half of a sample's lifetime.
func TestS15OneRootLeaderCannotCloseASampleBeforeOmittedVotesArrive(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.runUntil(func() bool { return len(d.State.Shards[0].Samples) > 0 })
	block := d.State.Shards[0].Samples[0].Block
	d.runFor(d.State.Parameters.LeaderTimeout * 3 / 2)
	d.commitFastRun()
	_, isOpen := d.State.Shards[0].FindSample(block)
	require.True(t, isOpen)
}

func TestS14SevenRootLeadersCannotReplaceASeed(t *testing.T) {
	d := newDriver(t, rootchaintest.NewNetwork(1, 20, protocol.DefaultParameters(20, 1, 8*time.Second)))
	d.isSeedWithheld = true
	d.runFor(time.Second)
	d.State.NextBeacon = new(*d.State.Beacon)
	d.State.NextBeacon.Number++
	runDuration := protocol.RootRunLength * d.State.Parameters.RootInterval
	d.runFor(7 * runDuration)
	require.Zero(t, d.State.Beacon.Number)
	d.runFor(runDuration)
	require.NotZero(t, d.State.Beacon.Number)
}

// A root of 31 has at most 10 faulty members. In a large one, they are up to 40% of the leaders (L2).
func TestS14FaultyLeadersInARowGainNoNewDraw(t *testing.T) {
	longtest.SkipIfShort(t)
	likelyRunCount := int(math.Log(protocol.MaxEpochRisk) / math.Log(2*protocol.AssumedAttackerShare))
	for rootSize, faultyRunCount := range map[int]int{31: 10, 100: likelyRunCount} {
		d := newDriver(t, rootchaintest.NewNetwork(1, rootSize, protocol.DefaultParameters(rootSize, 1, 8*time.Second)))
		d.isSeedWithheld = true
		d.runFor(time.Second)
		d.State.NextBeacon = new(*d.State.Beacon)
		d.State.NextBeacon.Number++
		runDuration := protocol.RootRunLength * d.State.Parameters.RootInterval
		d.runFor(time.Duration(faultyRunCount) * runDuration)
		require.Zero(t, d.State.Beacon.Number, "rootSize %d", rootSize)
		d.runFor(runDuration)
		require.NotZero(t, d.State.Beacon.Number, "rootSize %d", rootSize)
	}
}
