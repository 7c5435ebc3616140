package genesis

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func newOptions(seed, accountCount uint64) Options {
	return Options{Seed: seed, ValidatorCount: 8, AccountCount: accountCount, Parameters: protocol.DefaultParameters(8, 2, time.Minute), Timestamp: 1000}
}

func buildNetwork(t *testing.T, options Options) *Network {
	network, err := NewDevelopment(options)
	require.NoError(t, err)
	return network
}

func TestDevelopmentNetworkDependsOnlyOnItsOptions(t *testing.T) {
	const accountCount = 5000
	network := buildNetwork(t, newOptions(1, accountCount))
	require.Equal(t, network.Genesis, buildNetwork(t, newOptions(1, accountCount)).Genesis)
	require.NotEqual(t, network.Genesis.Validators[0], buildNetwork(t, newOptions(2, 0)).Genesis.Validators[0])
	require.NoError(t, network.Genesis.VerifyKeys())
	require.EqualValues(t, accountCount*protocol.DevelopmentBalance, network.Genesis.Supply)

	slots := protocol.NewSlotTable(2)
	for index := range uint64(accountCount) {
		address := protocol.Address(protocol.DeriveDevelopmentKey(index).Public())
		balance, _ := network.States[slots.GetOwner(address)].GetBalance(address)
		require.EqualValues(t, protocol.DevelopmentBalance, balance)
	}
}

func TestBuildRefusesInvalidSpecifications(t *testing.T) {
	valid := buildNetwork(t, newOptions(1, 0)).Genesis
	for expectedError, modify := range map[string]func(*Specification){
		"validator count 0":        func(s *Specification) { s.Validators = nil },
		"shard count 0":            func(s *Specification) { s.Parameters.ShardCount = 0 },
		"committees are too small": func(s *Specification) { s.Parameters.Development = false },
		"same identity":            func(s *Specification) { s.Validators = append(s.Validators, s.Validators[0]) },
		"small-order key":          func(s *Specification) { s.Accounts = []protocol.Payment{{Amount: 1}} },
		"duplicate addresses": func(s *Specification) {
			s.Accounts = []protocol.Payment{{Payee: protocol.Address{2}, Amount: 1}, {Payee: protocol.Address{2}, Amount: 2}}
		},
		"takes the supply above": func(s *Specification) {
			s.Accounts = []protocol.Payment{{Payee: protocol.Address{2}, Amount: protocol.MaxAmount}, {Payee: protocol.Address{2}, Amount: 1}}
		},
	} {
		specification := Specification{Parameters: valid.Parameters, Validators: valid.Validators}
		modify(&specification)
		_, err := Build(t.Context(), specification)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestDerivationStopsWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := NewDevelopmentContext(ctx, newOptions(1, 1_000_000))
	require.ErrorIs(t, err, context.Canceled)
}
