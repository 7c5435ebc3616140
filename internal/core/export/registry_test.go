package export

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

func TestSettledRegistryCanStartANetwork(t *testing.T) {
	const bond = 1000
	registry := make([]Validator, 9)
	for id := range registry {
		registry[id] = Validator{ValidatorInfo: protocol.ValidatorInfo{Identity: protocol.Address{byte(id)}}, Bond: bond, IsSeated: true}
		if id < 6 {
			registry[id].PeerAddress = "host:1"
		}
	}
	registry[0].IsExitRequested, registry[1].IsExitRequested, registry[2].IsExitRequested = true, true, true
	registry[3].IsSeated, registry[3].IsReleased = false, true
	l := &Ledger{Manifest: Manifest{Shape: genesis.Shape{CommitteeCount: 1, Bond: bond}, IsDevelopment: true}, Accounts: make([][]byte, protocol.SlotCount)}

	payouts := l.settleRegistry(registry)
	require.NoError(t, protocol.CheckGenesisSeats(l.GetParameters(), l.Validators))
	require.Len(t, l.Validators, 8, "the other seats may be dead, so the exiting ones stay")
	require.Equal(t, protocol.CarriedMembership{Exiting: []protocol.ValidatorID{0, 1, 2}, Released: []protocol.ValidatorInfo{registry[3].ValidatorInfo}}, l.Membership)
	require.Empty(t, payouts)

	require.NoError(t, l.RemoveValidators([]protocol.Address{registry[1].Identity}))
	require.Equal(t, []protocol.ValidatorID{0, 1}, l.Membership.Exiting)
	require.Equal(t, 1, l.CountAccounts())
	require.ErrorContains(t, l.RemoveValidators([]protocol.Address{registry[1].Identity}), "none of the 7 seated")
}

func TestPendingForfeitGoesToTheRewardPool(t *testing.T) {
	l := new(Ledger)
	payouts := l.settleRegistry([]Validator{{Bond: 1000, Owed: 7, Forfeit: 30}, {Bond: 1000, Forfeit: 1000}, {Bond: 1000, Forfeit: 1000, IsBanned: true}})
	require.Equal(t, []protocol.Payment{{Amount: 977}}, payouts)
	require.EqualValues(t, 2030, l.RewardPool)
}

func TestReleasedValidatorGetsASeatWhereTheGenesisNeedsItsPeerAddress(t *testing.T) {
	registry := []Validator{{IsSeated: true}, {IsSeated: true}, {IsSeated: true}, {IsReleased: true}, {IsReleased: true}}
	for id := range registry {
		if registry[id].Identity[0] = byte(id); id >= 3 {
			registry[id].PeerAddress = "host:1"
		}
	}
	l := &Ledger{Manifest: Manifest{Shape: genesis.Shape{CommitteeCount: 2}, IsDevelopment: true}}
	l.settleRegistry(registry)
	require.NoError(t, protocol.CheckSuccessorSeats(l.GetParameters(), l.Validators))
	require.Equal(t, []protocol.ValidatorInfo{registry[4].ValidatorInfo}, l.Membership.Released)

	registry[2].PeerAddress = "host:1"
	l = &Ledger{Manifest: Manifest{Shape: genesis.Shape{CommitteeCount: 2}, IsDevelopment: true}}
	l.settleRegistry(registry)
	require.Len(t, l.Membership.Released, 2, "they may be dead, and an import with one committee needs neither")
}

func TestReleasedValidatorsGetNoSeatsWhereTheSeatedOnesSuffice(t *testing.T) {
	const seatedCount = protocol.MinProductionValidators * 2 / 3
	registry := make([]Validator, protocol.MinProductionValidators)
	for id := range registry {
		info := protocol.ValidatorInfo{Identity: protocol.Address{byte(id)}, PeerAddress: "host:1"}
		registry[id] = Validator{ValidatorInfo: info, IsSeated: id < seatedCount, IsReleased: id >= seatedCount}
	}
	l := &Ledger{Manifest: Manifest{Shape: genesis.Shape{CommitteeCount: 1}}}
	require.Empty(t, l.settleRegistry(registry))
	require.NoError(t, protocol.CheckSuccessorSeats(l.GetParameters(), l.Validators))
	require.Len(t, l.Membership.Released, len(registry)-seatedCount, "they may be dead, and would hold over a third of the seats")
	require.Len(t, l.Validators, seatedCount)
}

// Of 4 seated validators, 3 are outbound-only. The 2 released ones may be dead, and would hold a third of the seats.
func TestSuccessorKeepsTheOutboundOnlyShareOfItsPredecessor(t *testing.T) {
	registry := make([]Validator, 6)
	for id := range registry {
		registry[id] = Validator{ValidatorInfo: protocol.ValidatorInfo{Identity: protocol.Address{byte(id)}}, IsSeated: id < 4, IsReleased: id >= 4}
		if id >= 3 {
			registry[id].PeerAddress = "host:1"
		}
	}
	l := &Ledger{Manifest: Manifest{Shape: genesis.Shape{CommitteeCount: 1}, IsDevelopment: true}}
	l.settleRegistry(registry)
	require.Len(t, l.Validators, 4)
	require.NoError(t, protocol.CheckSuccessorSeats(l.GetParameters(), l.Validators))
	require.ErrorContains(t, protocol.CheckGenesisSeats(l.GetParameters(), l.Validators), "expected at most half")
	require.ErrorContains(t, protocol.CheckSuccessorSeats(l.GetParameters(), l.Validators[:3]), "0 validators would have a peer address")
}
