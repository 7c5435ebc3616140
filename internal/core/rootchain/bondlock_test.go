package rootchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// replayHeartbeats closes epochCount epochs. In each, it commits a heartbeat that id signed just after signingTime, if the root accepts that.
func (d membershipDriver) replayHeartbeats(id protocol.ValidatorID, signingTime protocol.Timestamp, epochCount int) {
	for index := range protocol.Timestamp(epochCount) {
		action := &rootchain.HeartbeatAction{Heartbeat: protocol.Heartbeat{Validator: id, Timestamp: signingTime + index}}
		action.Sign(d.State.Network, newOperatorKeys(int(id)).identity)
		body := d.collectCandidates()
		body.Operations = d.newActionBody(action).Operations
		d.commit(body)
		d.closeEpoch()
	}
}

func TestS13ReplayedHeartbeatsDoNotExtendABondLock(t *testing.T) {
	const exited = 2
	d := newMembershipDriver(t, 12, 2)
	d.commitRequest(exited, setExit)
	d.closeEpochsUntil(func() bool { return !d.hasSeat(exited) })
	d.replayHeartbeats(exited, d.State.Timestamp, d.State.Parameters.CohortCount+d.State.Parameters.WindowEpochs)
	require.Equal(t, map[protocol.Address]protocol.Amount{d.State.Validators[exited].Identity: testBond}, d.closeEpoch())
}

func TestS15ReplayedHeartbeatsDoNotKeepAStoppedValidatorSeated(t *testing.T) {
	const stopped = 2
	d := newMembershipDriver(t, 12, 1)
	d.IsDown[stopped] = true
	d.replayHeartbeats(stopped, d.State.Timestamp, 3*d.State.Parameters.WindowEpochs+d.State.Parameters.CohortCount)
	require.Equal(t, rootchain.Released, d.getMembership(stopped).Status)
}

func TestS16OnlyAFormerSeatHolderStaysConnectedAfterItsBondLock(t *testing.T) {
	const banned, exited = 1, 2
	d := newMembershipDriver(t, 12, 2)
	d.banValidator(banned)
	d.commitRequest(exited, setExit)
	neverSeated := d.joinValidator()
	d.commitRequest(neverSeated, setExit)
	for _, id := range []protocol.ValidatorID{banned, exited, neverSeated} {
		d.closeEpochsUntil(func() bool { return rootchain.IsRevoked(d.State, id) })
		require.Equal(t, id != exited, rootchain.IsConnectionRefused(d.State, id), "validator %d", id)
	}
	d.requireSenderRefused(exited)
	require.Empty(t, d.State.Validators[neverSeated].PeerAddress)
	d.State.Timestamp = d.getMembership(exited).ExitTime.Add(protocol.HistoryDuration) - 1
	require.False(t, rootchain.IsConnectionRefused(d.State, exited))
	d.State.Timestamp++
	require.True(t, rootchain.IsConnectionRefused(d.State, exited))
}

func TestS16ExitedValidatorKeepsItsPeerAddressUntilItsArchiveExpires(t *testing.T) {
	const exited = 2
	d := newMembershipDriver(t, 12, 2)
	d.commitRequest(exited, setExit)
	d.closeEpochsUntil(func() bool { return rootchain.IsRevoked(d.State, exited) })
	d.closeEpoch()
	require.NotEmpty(t, d.State.Validators[exited].PeerAddress)
	require.Empty(t, d.State.Validators[exited].APIURL)
	d.State.Validators[exited].Membership.SeatEndTime = d.State.Timestamp.Add(-protocol.HistoryDuration)
	d.closeEpoch()
	require.Empty(t, d.State.Validators[exited].PeerAddress)
}

func TestS16HaltsDoNotShortenTheTimeForWhichPeersAcceptALeaver(t *testing.T) {
	const exited = 2
	d := newMembershipDriver(t, 12, 2)
	d.commitRequest(exited, setExit)
	d.closeEpochsUntil(func() bool { return rootchain.IsRevoked(d.State, exited) })
	skipTime := func(duration time.Duration) {
		block, state := d.State.Build(d.State.GetLastView()+1, d.State.GetLastView(), d.State.Timestamp.Add(duration), &protocol.RootBody{})
		block.Header.StateHash = state.Hash()
		decoded, err := rootchain.DecodeState(state.Encode(), &block.Header, nil)
		require.NoError(t, err)
		require.Equal(t, state.GetHistoryTime(), decoded.GetHistoryTime())
		d.State = state
	}
	for range 23 {
		skipTime(3 * protocol.HistoryDuration)
		require.False(t, rootchain.IsConnectionRefused(d.State, exited))
	}
	for range 40 {
		skipTime(3 * protocol.HistoryDuration)
		require.True(t, rootchain.IsConnectionRefused(d.State, exited))
	}
	for range 25 {
		skipTime(time.Hour)
	}
	require.Equal(t, d.State.Timestamp, d.State.GetHistoryTime())
}
