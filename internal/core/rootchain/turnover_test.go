package rootchain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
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

func TestWaitBeforeTheFirstSampleBlamesNoValidator(t *testing.T) {
	d := newMembershipDriver(t, 4, 1)
	d.VotingKeys = append(d.VotingKeys, newOperatorKeys(4).voting)
	d.commitDeposit(newOperatorKeys(4).identity.Public())
	d.commitRequest(4, func(request *protocol.MembershipRequest) { request.Info.PeerAddress = "" })
	for range 2 {
		require.ErrorIs(t, rootchain.CheckAdmission(d.State, 4), rootchain.ErrNoSample)
		require.ErrorIs(t, rootchain.CheckExit(d.State, 0), rootchain.ErrNoSample)
		d.closeEpoch()
	}
	d.closeEpochsUntil(func() bool { return d.hasSeat(4) })
}

func TestOutboundOnlyJoinerIsToldOfStalledValidators(t *testing.T) {
	d := newMembershipDriver(t, 4, 1)
	id := d.joinValidator()
	d.commitRequest(id, func(request *protocol.MembershipRequest) { request.IsExit, request.Info.PeerAddress = true, "" })
	d.isDisconnected[0] = true
	d.runUntil(func() bool { return d.State.IsStalled(0) })
	require.ErrorContains(t, rootchain.CheckAdmission(d.State, id), "4 more have one, but are offline or in a stalled committee")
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
	longtest.SkipIfShort(t)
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

// padRegistry appends copies of entry, each with an identity of its own, until the registry has size entries.
func (d membershipDriver) padRegistry(size int, entry rootchain.Validator) {
	state := *d.State
	state.Validators = slices.Clip(state.Validators)
	for id := len(state.Validators); id < size; id++ {
		entry.Identity = protocol.Address{0xff, byte(id), byte(id >> 8)}
		state.Validators = append(state.Validators, entry)
	}
	d.State = &state
}

func TestS13AbsentValidatorsDoNotCloseAdmission(t *testing.T) {
	for _, status := range []rootchain.MembershipStatus{rootchain.Exited, rootchain.Released} {
		d := newMembershipDriver(t, 8, 1)
		d.padRegistry(protocol.MaxCommitteeSize, rootchain.Validator{Membership: rootchain.Membership{Status: status}})
		require.ErrorIs(t, d.State.CheckMembershipRequest(new(d.newRequest(8, nil))), rootchain.ErrNoDeposit)
	}
}

func TestS13FullRegistryReusesTheEarliestExit(t *testing.T) {
	longtest.SkipIfShort(t)
	const registrySize = 1 << 14
	d := newMembershipDriver(t, 8, 1)
	d.commitRequest(0, setExit)
	d.closeEpochsUntil(func() bool { return !d.hasSeat(0) })
	first, second := d.joinValidator(), d.joinValidator()
	oldExit := d.newRequest(int(second), setExit)
	d.commitRequest(second, setExit)
	d.closeEpochsUntil(func() bool { return d.hasSeat(first) })
	d.commitRequest(first, setExit)

	unpadded := d.State
	d.padRegistry(registrySize, rootchain.Validator{Membership: rootchain.Membership{Status: rootchain.Exited}})
	require.ErrorContains(t, d.State.CheckMembershipRequest(new(d.newRequest(20, nil))), "registry has reached its limit", "a locked bond keeps its ID")
	d.State = unpadded
	d.closeEpochsUntil(func() bool { return rootchain.IsRevoked(d.State, first) })
	d.padRegistry(registrySize, rootchain.Validator{Membership: rootchain.Membership{Status: rootchain.Exited}})

	// The keys of the replaced entry join again, and its old requests stay invalid.
	for _, join := range []struct {
		keyIndex int
		id       protocol.ValidatorID
	}{{20, second}, {int(second), first}} {
		if join.id == first { // Unlike second, it had a seat.
			require.ErrorContains(t, d.State.CheckMembershipRequest(new(d.newRequest(join.keyIndex, nil))), "registry has reached its limit", "an unexpired archive keeps its ID")
			d.State.Validators[first].Membership.SeatEndTime = d.State.Timestamp.Add(-protocol.HistoryDuration)
		}
		keys := newOperatorKeys(join.keyIndex)
		d.commitDeposit(keys.identity.Public())
		d.commitAction(&rootchain.MembershipAction{MembershipRequest: d.newRequest(join.keyIndex, nil)})
		require.Equal(t, keys.buildInfo(), d.State.Validators[join.id].ValidatorInfo)
		d.VotingKeys[join.id] = keys.voting
	}
	require.ErrorIs(t, d.State.CheckMembershipRequest(&oldExit), rootchain.ErrRequestRecorded)
	require.Len(t, d.State.Validators, registrySize)

	d.closeEpochsUntil(func() bool { return d.hasSeat(second) })
	require.False(t, d.hasSeat(first), "the lower ID joined later")
	require.Equal(t, reputation.MaxTrust/2, d.State.Validators[second].Trust, "a joiner inherits no tenure")
	d.closeEpochsUntil(func() bool { return d.hasSeat(first) })
}

func TestS13MemberOfAStalledCommitteeIsCheckedBeforeItsExit(t *testing.T) {
	d := newMembershipDriver(t, 12, 2)
	d.runEpochs(3)
	d.isDisconnected[0] = true
	d.runEpochs(3)
	committee := d.State.Assignment.Shards[0]
	for _, id := range committee.Members {
		require.ErrorContains(t, rootchain.CheckExit(d.State, id), "would be offline", "validator %d", id)
	}
	d.isDisconnected[0] = false
	d.closeEpochsUntil(func() bool { return rootchain.CheckExit(d.State, committee.Members[0]) == nil })
}

func TestS15ReturnerThatCannotBeAdmittedBlocksNoRelease(t *testing.T) {
	const returner, dead = 11, 0
	d := newMembershipDriver(t, 6, 1)
	for range 6 {
		d.seatJoiner(true)
	}
	d.IsDown[returner] = true
	d.closeEpochsUntil(func() bool { return !d.hasSeat(returner) })
	d.IsDown[dead] = true
	d.runEpochs(2)
	d.commitAction(d.newHeartbeat(returner))
	for range 2*d.State.Parameters.WindowEpochs + d.State.Parameters.CohortCount {
		d.commitQueueHeartbeats()
		d.runEpochs(1)
	}
	require.Equal(t, rootchain.Waiting, d.getMembership(returner).Status)
	require.Equal(t, rootchain.Released, d.getMembership(dead).Status)
}

func TestS13WaitingOutboundOnlyValidatorsRefuseNoReachableJoiner(t *testing.T) {
	d := newMembershipDriver(t, 8, 1)
	d.padRegistry(8+256, rootchain.Validator{Membership: rootchain.Membership{Status: rootchain.Waiting}})
	require.ErrorIs(t, d.State.CheckMembershipRequest(new(d.newRequest(8, nil))), rootchain.ErrNoDeposit)
}

// commitQueueHeartbeats records the due heartbeat of each waiting validator.
func (d membershipDriver) commitQueueHeartbeats() {
	d.isSeedWithheld = true // So that the epoch stays open.
	for id := range protocol.ValidatorID(len(d.State.Validators)) {
		if d.getMembership(id).Status == rootchain.Waiting && rootchain.IsHeartbeatDue(d.State, id, protocol.RuleSet{}) {
			d.commitAction(d.newHeartbeat(id))
		}
	}
	d.isSeedWithheld = false
}

// requireRootQuorum closes epochCount epochs, in each of which a root quorum must be online.
func (d membershipDriver) requireRootQuorum(epochCount int) {
	d.t.Helper()
	for range epochCount {
		d.closeEpoch()
		root := d.State.Assignment.Root
		require.GreaterOrEqual(d.t, len(d.listOnlineMembers(root)), protocol.RootQuorum(root.Size()), "epoch %d", d.State.Epoch)
	}
}

func TestS13JoinerThatNeverStartsReplacesNoExit(t *testing.T) {
	for leaver := range protocol.ValidatorID(3) { // Each is in another cohort.
		d := newMembershipDriver(t, 3, 1)
		d.runEpochs(3)
		d.IsDown[d.joinValidator()] = true
		d.closeEpoch()
		d.commitRequest(leaver, setExit)
		d.requireRootQuorum(6)
		clear(d.IsDown)
		d.closeEpochsUntil(func() bool { return !d.hasSeat(leaver) })
	}
}

func TestS13JoinerThatNeverStartsIsNotReachable(t *testing.T) {
	d := newMembershipDriver(t, 4, 1)
	for range 4 {
		d.seatJoiner(true)
	}
	d.runEpochs(3)
	d.IsDown[d.joinValidator()] = true
	for range 6 {
		d.closeEpoch()
		require.ErrorContains(t, rootchain.CheckExit(d.State, 0), "4 of 7 validators would have no peer address")
	}
}

func TestS13JoinersThatNeverStartTakeNoRootQuorum(t *testing.T) {
	d := newMembershipDriver(t, 4, 1)
	d.runEpochs(3)
	first, second := d.joinValidator(), d.joinValidator()
	d.IsDown[first], d.IsDown[second] = true, true
	d.requireRootQuorum(6)
	d.IsDown[second] = false
	d.commitAction(d.newHeartbeat(second))
	d.closeEpochsUntil(func() bool { return d.hasSeat(second) })
}

func TestS13CommitteeThatIsStalledForAWindowCountsAsOffline(t *testing.T) {
	d := newMembershipDriver(t, 12, 1)
	d.runEpochs(3)
	d.isDisconnected[0] = true
	d.runEpochs(protocol.Epoch(d.State.Parameters.WindowEpochs + 2))
	require.ErrorContains(t, rootchain.CheckExit(d.State, 0), "would be offline")
}

// A fifth never votes, and returns as soon as it is released.
func TestS13ReturnersDoNotTakeEveryAdmission(t *testing.T) {
	longtest.SkipIfShort(t)
	const seatCount, faultyCount, honestReturner = 100, 20, 99
	d := newMembershipDriver(t, seatCount, 1)
	d.IsDown[honestReturner] = true
	d.closeEpochsUntil(func() bool { return !d.hasSeat(honestReturner) })
	runAttack := func(epochCount int) {
		for range epochCount {
			for id := range protocol.ValidatorID(faultyCount) {
				if d.IsDown[id] = true; !d.hasSeat(id) && d.getMembership(id).Status == rootchain.Released {
					d.commitAction(d.newHeartbeat(id))
				}
			}
			d.closeEpoch()
		}
	}
	runAttack(10)
	d.IsDown[honestReturner] = false
	d.commitAction(d.newHeartbeat(honestReturner))
	joiner := d.joinValidator()
	runAttack(40)
	require.Equal(t, []bool{true, true}, []bool{d.hasSeat(honestReturner), d.hasSeat(joiner)})
}

func TestS15ReturnerBehindJoinersCountsAgainstTheReleaseLimit(t *testing.T) {
	const returner, absentee = 1, 2
	d := newMembershipDriver(t, 10, 1)
	d.State.Parameters.WindowEpochs = 2
	d.IsDown[returner] = true
	d.closeEpochsUntil(func() bool { return d.getMembership(returner).Status == rootchain.Released })
	for range 10 {
		d.joinValidator()
	}
	d.closeEpoch()
	d.IsDown[returner], d.IsDown[absentee] = false, true
	d.commitAction(d.newHeartbeat(returner))
	for range 3 * d.State.Parameters.WindowEpochs {
		d.commitQueueHeartbeats()
		d.closeEpoch()
		require.Equal(t, rootchain.Waiting, d.getMembership(returner).Status)
		require.Equal(t, rootchain.Seated, d.getMembership(absentee).Status)
	}
}
