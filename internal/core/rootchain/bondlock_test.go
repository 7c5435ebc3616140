package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func TestS16HeartbeatsOfAnExitedValidatorDelayItsRevocation(t *testing.T) {
	const exited = 2
	d := newMembershipDriver(t, 12, 2)
	d.commitRequest(exited, setExit)
	d.closeEpochsUntil(func() bool { return !d.hasSeat(exited) })
	for range 20 {
		require.Empty(t, d.closeEpoch())
		require.False(t, rootchain.IsRevoked(d.State, exited))
		d.commitAction(d.newHeartbeat(exited))
		require.False(t, rootchain.IsHeartbeatDue(d.State, exited), "the root records one heartbeat in each epoch")
	}
	for range d.State.Parameters.WindowEpochs - 1 {
		require.Empty(t, d.closeEpoch())
	}
	require.Equal(t, map[protocol.Address]protocol.Amount{d.State.Validators[exited].Identity: testBond}, d.closeEpoch())
	require.True(t, rootchain.IsRevoked(d.State, exited))
	require.False(t, rootchain.IsHeartbeatDue(d.State, exited), "a revocation is permanent")
}

func TestS16BondLockCannotBeExtendedOnceTheArchiveHasExpired(t *testing.T) {
	const exited = 2
	d := newMembershipDriver(t, 12, 2)
	d.commitRequest(exited, setExit)
	d.closeEpochsUntil(func() bool { return !d.hasSeat(exited) })
	d.closeEpoch()
	require.True(t, rootchain.IsHeartbeatDue(d.State, exited))
	d.State.Timestamp = d.getMembership(exited).ExitTime.Add(protocol.HistoryDuration)
	require.False(t, rootchain.IsHeartbeatDue(d.State, exited))
}
