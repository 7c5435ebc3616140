package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// requireSenderRefused uses a request that any other sender could submit.
func (d membershipDriver) requireSenderRefused(sender protocol.ValidatorID) {
	operation := signOperation(d.State, &rootchain.MembershipAction{MembershipRequest: d.newRequest(0, nil)}, sender, newOperatorKeys(int(sender)).identity)
	d.requireRefused(&protocol.RootBody{Operations: []*protocol.Operation{operation}}, "is banned or has exited")
}

func TestS13BannedAndExitedValidatorsAreRevoked(t *testing.T) {
	const banned, exited = 1, 2
	d := newMembershipDriver(t, 12, 2)
	d.banValidator(banned)
	d.commitRequest(exited, setExit)
	d.requireSenderRefused(banned)
	require.False(t, rootchain.IsRevoked(d.State, banned), "its seat still counts (S2)")

	d.closeEpochsUntil(func() bool { return rootchain.IsRevoked(d.State, banned) })
	require.False(t, d.hasSeat(banned))
	d.closeEpochsUntil(func() bool { return rootchain.IsRevoked(d.State, exited) })
	require.Equal(t, new(d.getMembership(exited)).GetUnlockEpoch(&d.State.Parameters), d.State.Epoch)
	d.requireSenderRefused(exited)
}

func TestS13ShortEpochsDoNotRevokeAValidatorWithALockedBond(t *testing.T) {
	const exited = 2
	d := newMembershipDriver(t, 12, 2)
	d.commitRequest(exited, setExit)
	d.closeEpochsUntil(func() bool {
		m := d.getMembership(exited)
		return m.Status == rootchain.Exited && d.State.Epoch+1 == m.GetUnlockEpoch(&d.State.Parameters)
	})
	d.State.Validators[exited].Membership.ExitTime = d.State.Timestamp // As if those epochs took no time.
	d.closeEpoch()
	require.False(t, rootchain.IsRevoked(d.State, exited))
	d.closeEpochsUntil(func() bool { return rootchain.IsRevoked(d.State, exited) })
	m := d.getMembership(exited)
	require.Zero(t, m.Bond)
	require.GreaterOrEqual(t, d.State.Timestamp, m.GetUnlockTime(&d.State.Parameters))
}

func TestS16RevocationWaitsForABlockOfEveryLaterCommittee(t *testing.T) {
	d := newMembershipDriver(t, 12, 2)
	d.banValidator(1)
	d.closeEpochsUntil(func() bool { return !d.hasSeat(1) })
	d.isDisconnected[0] = true
	d.runEpochs(2)
	require.False(t, rootchain.IsRevoked(d.State, 1))
	d.isDisconnected[0] = false
	d.closeEpochsUntil(func() bool { return rootchain.IsRevoked(d.State, 1) })
}

func TestAtMostHalfOfTheValidatorsBecomeOutboundOnly(t *testing.T) {
	d := newMembershipDriver(t, 8, 2)
	removeAddress := func(request *protocol.MembershipRequest) { request.Info.PeerAddress = "" }
	for id := range protocol.ValidatorID(4) {
		d.commitRequest(id, removeAddress)
	}
	for _, index := range []int{4, 8} { // A member, and a joiner that has not yet paid.
		require.ErrorContains(t, d.State.CheckMembershipRequest(new(d.newRequest(index, removeAddress))), "expected at most half")
	}
	d.commitRequest(3, func(request *protocol.MembershipRequest) { request.Info.PeerAddress, request.IsExit = "", true })
}

// The remainder of a cohort goes to the smallest committees, so sizes must not depend on who exits.
func TestS12CommitteeSizesDoNotDependOnWhichMemberExits(t *testing.T) {
	var expectedSizes []int
	leftShards := map[protocol.ShardID]bool{}
	for id := protocol.ValidatorID(2); id < 18; id += 4 {
		d := newMembershipDriver(t, 18, 3)
		shard, _ := d.State.Assignment.FindShard(id)
		leftShards[shard] = true
		d.commitRequest(id, setExit)
		var sizes []int
		for range 7 {
			d.closeEpoch()
			for _, committee := range d.State.Assignment.Shards {
				sizes = append(sizes, committee.Size())
			}
		}
		if expectedSizes == nil {
			expectedSizes = sizes
		}
		require.False(t, d.hasSeat(id))
		require.Equal(t, expectedSizes, sizes)
	}
	require.Len(t, leftShards, 3)
}
