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
	require.Len(t, l.Validators, 6)
	require.Equal(t, protocol.CarriedMembership{Exiting: []protocol.ValidatorID{0}, Released: []protocol.ValidatorInfo{registry[3].ValidatorInfo}}, l.Membership)
	require.Equal(t, []protocol.Payment{{Payee: registry[1].Identity, Amount: bond}, {Payee: registry[2].Identity, Amount: bond}}, payouts)

	require.NoError(t, l.RemoveValidators([]protocol.Address{registry[0].Identity}))
	require.Empty(t, l.Membership.Exiting)
	require.Equal(t, 1, l.CountAccounts())
	require.ErrorContains(t, l.RemoveValidators([]protocol.Address{registry[0].Identity}), "none of the 5 seated")
}
