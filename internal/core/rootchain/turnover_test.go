package rootchain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

// seatJoiner registers a validator, and runs until it has a seat.
func (d membershipDriver) seatJoiner(isOutboundOnly bool) {
	id := protocol.ValidatorID(len(d.State.Validators))
	keys := newOperatorKeys(int(id))
	d.VotingKeys = append(d.VotingKeys, keys.voting)
	d.commitDeposit(keys.identity.Public())
	d.commitRequest(id, func(request *protocol.MembershipRequest) {
		if isOutboundOnly {
			request.Info.PeerAddress = ""
		}
	})
	d.closeEpochsUntil(func() bool { return d.hasSeat(id) })
}

func TestS13ExitWaitsForAReachableReplacement(t *testing.T) {
	d := newMembershipDriver(t, 4, 1)
	for range 4 {
		d.seatJoiner(true)
	}
	d.commitRequest(0, setExit)
	for range 6 {
		d.closeEpoch()
	}
	require.True(t, d.hasSeat(0))
	require.ErrorContains(t, rootchain.CheckExit(d.State, 0), "4 of 7 validators would have no peer address")

	d.commitRequest(0, func(request *protocol.MembershipRequest) { request.IsExit, request.Info.PeerAddress = true, "moved:1" })
	require.Equal(t, "moved:1", d.State.Validators[0].PeerAddress)
	d.seatJoiner(false)
	d.closeEpochsUntil(func() bool { return !d.hasSeat(0) })
}

// closeEpoch accounts for every bond and reward.
func TestS13MembershipTurnsOverTwice(t *testing.T) {
	const seatCount = 12
	d := newMembershipDriver(t, seatCount, 1)
	for id := range protocol.ValidatorID(2 * seatCount) {
		d.seatJoiner(id%2 == 1 && id%seatCount != 1) // The most that the limit of half admits.
		switch id % 4 {
		case 0:
			d.commitRequest(id, setExit)
		case 1:
			d.banValidator(id)
		default:
			d.IsDown[id] = true
		}
		d.closeEpochsUntil(func() bool { return !d.hasSeat(id) })
	}
	require.Equal(t, seatCount, d.State.Assignment.Root.Size())
}

func TestS13ExitedValidatorsDoNotCloseAdmission(t *testing.T) {
	d := newMembershipDriver(t, 8, 1)
	requireAdmission := func(t testing.TB, exitedCount int) {
		state, exited := *d.State, rootchain.Validator{Membership: rootchain.Membership{Status: rootchain.Exited}}
		state.Validators = slices.Concat(state.Validators, slices.Repeat([]rootchain.Validator{exited}, exitedCount))
		require.ErrorIs(t, state.CheckMembershipRequest(new(d.newRequest(8, nil))), rootchain.ErrNoDeposit)
	}
	requireAdmission(t, protocol.MaxCommitteeSize)
	knownbug.Expect(t, "N45", func(t testing.TB) { requireAdmission(t, 1<<14) })
}
