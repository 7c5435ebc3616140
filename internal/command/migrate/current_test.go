package migrate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

func newRegistryState(validators ...rootchain.Validator) *rootchain.State {
	return &rootchain.State{Validators: validators}
}

func TestMoveSeatsNoKeysThatTheOwnerHasReplaced(t *testing.T) {
	oldInfo, newInfo := keys.GenerateValidator().BuildInfo("host:1", ""), keys.GenerateValidator().BuildInfo("host:1", "")
	newInfo.Owner = oldInfo.Identity
	unchanged, replaced := newRegistryState(rootchain.Validator{ValidatorInfo: oldInfo}), newRegistryState(rootchain.Validator{ValidatorInfo: newInfo})
	pending := newRegistryState(rootchain.Validator{
		ValidatorInfo: oldInfo, NextKeys: &rootchain.OnlineKeys{Identity: newInfo.Identity, VotingKey: newInfo.VotingKey, Possession: newInfo.Possession},
	})
	reused := newRegistryState(rootchain.Validator{ValidatorInfo: newInfo, Membership: rootchain.Membership{JoinHeight: 9}})
	for name, test := range map[string]struct {
		root, last *rootchain.State
		expected   protocol.ValidatorInfo
	}{
		"unchanged":                {unchanged, unchanged, oldInfo},
		"pending":                  {pending, pending, newInfo},
		"rollback of a request":    {unchanged, pending, newInfo},
		"rollback of a change":     {unchanged, replaced, newInfo},
		"rollback of a reuse of 0": {unchanged, reused, oldInfo},
	} {
		require.Equal(t, test.expected, listRegistry(test.root, test.last)[0].ValidatorInfo, name)
	}
}

func TestMoveCarriesAWaitingValidatorOnlyIfItHasHadASeat(t *testing.T) {
	root := newRegistryState(
		rootchain.Validator{Membership: rootchain.Membership{Status: rootchain.Waiting}}, // An earlier move has carried it.
		rootchain.Validator{Membership: rootchain.Membership{Status: rootchain.Waiting, JoinHeight: 9, SeatEpoch: 3}},
		rootchain.Validator{Membership: rootchain.Membership{Status: rootchain.Waiting, JoinHeight: 9}},
	)
	for id, validator := range listRegistry(root, root) {
		require.Equal(t, id < 2, validator.IsReleased, "validator %d", id)
	}
}

func TestRollbackUndoesNoBanAndNoExitRequest(t *testing.T) {
	last := newRegistryState(rootchain.Validator{Penalty: rootchain.Penalty{IsBanned: true}}, rootchain.Validator{Membership: rootchain.Membership{IsExitRequested: true}})
	registry := listRegistry(newRegistryState(make([]rootchain.Validator, 2)...), last)
	require.True(t, registry[0].IsBanned)
	require.True(t, registry[1].IsExitRequested)
}

func TestBlocksBeforeALongHaltBelongToTheLastDay(t *testing.T) {
	const haltTime = protocol.Timestamp(1_000_000)
	exported := &export.Ledger{Manifest: export.Manifest{
		Timestamp: haltTime.Add(30 * time.Hour), HaltDuration: 29 * time.Hour,
		ShardEnds: []export.ShardEnd{{Height: 20}}, Predecessors: []protocol.Predecessor{{Version: protocol.GenesisVersion}},
	}}
	require.Len(t, listUnknownRanges(exported, []export.BlockRange{{FirstHeight: 10, LastHeight: 20, MinTime: haltTime, MaxTime: exported.Timestamp}}), 1)
}

func TestExpiredBlocksOfARetiredShardStopNoMove(t *testing.T) {
	const retirementTime = protocol.Timestamp(1_000_000)
	countUnknown := func(age time.Duration) int {
		return len(listUnknownRanges(&export.Ledger{Manifest: export.Manifest{
			Timestamp: retirementTime.Add(age), ShardEnds: []export.ShardEnd{{Height: 20, Timestamp: retirementTime}},
			Predecessors: []protocol.Predecessor{{Version: protocol.GenesisVersion}},
		}}, nil))
	}
	require.Zero(t, countUnknown(26*time.Hour))
	require.Equal(t, 1, countUnknown(time.Hour))
}
