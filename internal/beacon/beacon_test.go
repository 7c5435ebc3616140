package beacon_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/beacon"
	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/codec/codectest"
	"github.com/salvora/salvora/internal/crypto"
	"github.com/salvora/salvora/internal/host/hosttest"
	"github.com/salvora/salvora/internal/rootchain/rootchaintest"
	"github.com/salvora/salvora/protocol"
)

const (
	seedEpoch protocol.Epoch       = 3
	leaderID  protocol.ValidatorID = 16 // Validators 0 to 15 are the holders, with a threshold of 9.
)

type fixture struct {
	*rootchaintest.Network
	world  *hosttest.World
	leader *beacon.Beacon
}

func newFixture() *fixture {
	f := &fixture{Network: rootchaintest.NewNetwork(1, 18, protocol.DefaultParameters(18, 1, time.Minute)), world: hosttest.NewWorld(1)}
	f.leader = f.startBeacon(leaderID)
	f.leader.OpenRound(seedEpoch, f.Genesis.Beacon)
	return f
}

func (f *fixture) startBeacon(id protocol.ValidatorID) *beacon.Beacon {
	return beacon.New(f.world.StartNode(id).NewLoop(), f.Genesis.NetworkID(), f.BeaconShares[id])
}

func (f *fixture) sendShare(from protocol.ValidatorID, share *beacon.Share) {
	f.world.SendPacket(hosttest.Packet{From: from, To: leaderID, Kind: share.Kind(), Payload: codec.Encode(share)})
	f.world.RunFor(time.Second)
}

// sendShares sends shares that sign signedEpoch and claim seedEpoch, from the holders in [first, end).
func (f *fixture) sendShares(signedEpoch protocol.Epoch, first, end protocol.ValidatorID) {
	for id := first; id < end; id++ {
		f.sendShare(id, &beacon.Share{Epoch: seedEpoch, Signature: f.BeaconShares[id].Sign(f.Genesis.NetworkID().BeaconMessage(signedEpoch))})
	}
}

func (f *fixture) recoverSeed() *crypto.BLSSignature {
	f.leader.PollSeed()
	f.world.RunFor(time.Second)
	return f.leader.PollSeed()
}

func TestS14SharesAreReleasedOnlyInAnOpenRound(t *testing.T) {
	f, leaders := newFixture(), []protocol.ValidatorID{leaderID}
	for _, id := range f.Genesis.Beacon.Holders.Members {
		holder := f.startBeacon(id)
		holder.ReleaseShare(leaders)
		holder.OpenRound(seedEpoch, f.Genesis.Beacon)
		holder.ReleaseShare(leaders)
		holder.CloseRound()
		holder.ReleaseShare(leaders)
		require.Equal(t, 1, f.world.GetTraffic(id).SentMessages)
	}
	f.world.RunFor(time.Second)
	require.Equal(t, f.SignSeed(seedEpoch), f.recoverSeed())

	f.leader.OpenRound(seedEpoch+1, f.Genesis.Beacon)
	require.Nil(t, f.recoverSeed(), "the previous epoch's seed is reused")
}

func TestS14NoSeedBelowTheThreshold(t *testing.T) {
	f := newFixture()
	f.sendShares(seedEpoch, 0, 8)
	f.sendShares(seedEpoch, 0, 8)
	require.Nil(t, f.recoverSeed())
	f.sendShares(seedEpoch, 15, 16)
	require.Equal(t, f.SignSeed(seedEpoch), f.recoverSeed())
}

func TestInvalidSharesDoNotChangeOrBlockTheSeed(t *testing.T) {
	f := newFixture()
	f.sendShare(0, &beacon.Share{Epoch: seedEpoch, Signature: crypto.BLSSignature{1, 2, 3}})
	f.sendShares(seedEpoch+1, 1, 7)
	f.sendShares(seedEpoch, 7, 12)
	require.Nil(t, f.recoverSeed())
	f.sendShares(seedEpoch, 12, 16)
	require.Equal(t, f.SignSeed(seedEpoch), f.recoverSeed())
}

func TestShareOfAnotherEpochLeavesTheSeatFree(t *testing.T) {
	f := newFixture()
	f.sendShare(0, &beacon.Share{Epoch: seedEpoch - 1})
	f.sendShares(seedEpoch, 0, 9)
	require.Equal(t, f.SignSeed(seedEpoch), f.recoverSeed())
	require.Empty(t, f.world.GetHandlerErrors())
}

func TestShareOfNonHolderIsRefused(t *testing.T) {
	f := newFixture()
	f.sendShare(17, &beacon.Share{Epoch: seedEpoch})
	require.Len(t, f.world.GetHandlerErrors(), 1)
	require.ErrorContains(t, f.world.GetHandlerErrors()[0], "validator 17 holds no beacon key share")
}

func FuzzShare(f *testing.F) { codectest.Fuzz(f, &beacon.Share{Epoch: seedEpoch}) }
