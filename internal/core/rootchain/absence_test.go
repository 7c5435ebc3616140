package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// The number of absentees limits the exclusions from the root, and so changes its sample.
func TestS12ReturnAfterTheFreezeDoesNotChangeTheRoot(t *testing.T) {
	const returner = 1
	d := newMembershipDriver(t, 21, 1)
	d.State.Parameters.RootSize = 10
	d.IsDown[returner] = true
	d.closeEpochsUntil(func() bool { return !d.hasSeat(returner) })
	d.runEpochs(protocol.Epoch(d.State.Parameters.WindowEpochs))
	d.IsDown[2], d.IsDown[3] = true, true
	d.runEpochs(3)
	opening := d.State
	d.isSeedWithheld = true
	d.commitAction(d.newHeartbeat(returner))
	d.isSeedWithheld = false
	d.closeEpoch()
	require.NoError(t, opening.VerifyNextAssignment(d.State.Assignment))
}

func TestS13JoinersThatStopInTheQueueTakeNoRootQuorum(t *testing.T) {
	d := newMembershipDriver(t, 4, 1)
	d.runEpochs(3)
	d.isSeedWithheld = true
	for range 3 {
		id := d.joinValidator()
		d.commitAction(d.newHeartbeat(id))
		d.IsDown[id] = true
	}
	d.isSeedWithheld = false
	d.requireRootQuorum(6)
	const last = 6
	d.IsDown[last] = false
	d.commitAction(d.newHeartbeat(last))
	d.closeEpochsUntil(func() bool { return d.hasSeat(last) })
}

// Both joiners stop in the epoch before the first one's seat begins.
func TestS13JoinersThatStopAroundAnAdmissionTakeNoRootQuorum(t *testing.T) {
	d := newMembershipDriver(t, 4, 1)
	d.runEpochs(3)
	d.isSeedWithheld = true
	first, second := d.joinValidator(), d.joinValidator()
	d.IsDown[first], d.IsDown[second] = true, true
	d.closeEpochWithHeartbeats(first, second)
	d.closeEpochWithHeartbeats(first, second)
	d.requireRootQuorum(4)
	clear(d.IsDown)
	d.closeEpochsUntil(func() bool { return d.hasSeat(second) })
}

func TestS13ExitWaitsAfterFailuresLateInTheEpoch(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, shardCount := range map[string]int{"missed samples": 1, "stalled committee": 2} {
		t.Run(name, func(t *testing.T) {
			const leaver = 1 // Its cohort changes when epoch 4 opens.
			d := newMembershipDriver(t, 7, shardCount)
			d.runEpochs(3)
			d.isSeedWithheld = true
			d.commitRequest(leaver, setExit)
			d.runFor(20 * time.Second)
			smallest := slices.MinFunc(d.State.Assignment.Shards, func(a, b *protocol.Committee) int { return a.Size() - b.Size() })
			for _, id := range slices.DeleteFunc(slices.Clone(smallest.Members), func(id protocol.ValidatorID) bool { return id == leaver })[:2] {
				d.IsDown[id] = true
			}
			d.runFor(20 * time.Second)
			d.isSeedWithheld = false
			d.requireRootQuorum(3)
			clear(d.IsDown)
			d.closeEpochsUntil(func() bool { return !d.hasSeat(leaver) })
		})
	}
}

// closeEpochWithHeartbeats first records the due heartbeats of senders.
func (d membershipDriver) closeEpochWithHeartbeats(senders ...protocol.ValidatorID) {
	d.isSeedWithheld = true
	d.runFor(10 * time.Second)
	for _, id := range senders {
		if rootchain.IsHeartbeatDue(d.State, id, protocol.RuleSet{}) {
			d.commitAction(d.newHeartbeat(id))
		}
	}
	d.isSeedWithheld = false
	d.closeEpoch()
}

// requireExitOnceAllVote checks that a blocked exit is only delayed.
func (d membershipDriver) requireExitOnceAllVote(t testing.TB, leaver protocol.ValidatorID) {
	clear(d.IsDown)
	for range d.State.Parameters.CohortCount + 1 {
		d.closeEpoch()
	}
	require.Equal(t, rootchain.Exited, d.getMembership(leaver).Status)
}

// The fifth avoids its release with a heartbeat in every heartbeatPeriod epochs.
func TestS13SlowMembersAndAFifthThatWithholdsVotesBlockNoExit(t *testing.T) {
	longtest.SkipIfShort(t)
	const leaver = 19
	slow, faulty := []protocol.ValidatorID{0, 1, 2}, []protocol.ValidatorID{3, 4, 5, 6}
	for _, heartbeatPeriod := range []int{1, 3} {
		d := newMembershipDriver(t, 20, 1)
		for _, id := range slices.Concat(slow, faulty) {
			d.IsDown[id] = true
		}
		d.commitRequest(leaver, setExit)
		for epoch := range 2 * d.State.Parameters.CohortCount {
			senders := slow
			if epoch%heartbeatPeriod == 0 {
				senders = slices.Concat(slow, faulty)
			}
			d.closeEpochWithHeartbeats(senders...)
		}
		knownbug.Expect(t, "members-13", knownbug.Checks{
			Fixed: func(t testing.TB) { require.False(t, d.hasSeat(leaver)) },
			Bound: func(t testing.TB) { d.requireExitOnceAllVote(t, leaver) },
		})
	}
}

func TestS13SilentFifthBlocksNoExitAmongOutboundOnlyValidators(t *testing.T) {
	longtest.SkipIfShort(t)
	const leaver = 7
	faulty := []protocol.ValidatorID{0, 1, 2}
	d := newMembershipDriver(t, 9, 1)
	for range 6 {
		d.seatJoiner(true)
	}
	d.IsDown[0], d.IsDown[1], d.IsDown[2] = true, true, true
	d.closeEpochWithHeartbeats(faulty...)
	d.commitRequest(leaver, setExit)
	for range 2 * d.State.Parameters.CohortCount {
		d.closeEpochWithHeartbeats()
		d.closeEpochWithHeartbeats()
		d.closeEpochWithHeartbeats(faulty...)
	}
	knownbug.Expect(t, "members-13", knownbug.Checks{
		Fixed: func(t testing.TB) { require.False(t, d.hasSeat(leaver)) },
		Bound: func(t testing.TB) { d.requireExitOnceAllVote(t, leaver) },
	})
}

func TestS13HeartbeatAfterARestartHidesNoLaterFailure(t *testing.T) {
	const leaver = 1 // Its cohort changes when epoch 4 opens.
	d := newMembershipDriver(t, 7, 1)
	d.runEpochs(3)
	d.isSeedWithheld = true
	d.commitRequest(leaver, setExit)
	d.IsDown[2], d.IsDown[3] = true, true
	d.runFor(20 * time.Second)
	d.commitAction(d.newHeartbeat(2))
	d.commitAction(d.newHeartbeat(3))
	d.isSeedWithheld = false
	d.requireRootQuorum(3)
}

// Heartbeats in every epoch show neither that a validator still runs, nor that its root votes arrive in time.
func TestS13ExitDoesNotRelyOnValidatorsThatSendOnlyHeartbeats(t *testing.T) {
	const leaver = 1 // Its cohort changes when epoch 4 opens.
	d := newMembershipDriver(t, 7, 1)
	d.runEpochs(1)
	d.IsDown[2], d.IsDown[3] = true, true
	d.commitRequest(leaver, setExit)
	for range 3 {
		d.closeEpochWithHeartbeats(2, 3)
	}
	d.requireRootQuorum(3)
}

func TestS15NetworkOfUnderTenSeatsReplacesEveryDeadFounder(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, seatCount := range []int{4, 5, 7} {
		d := newMembershipDriver(t, seatCount, 1)
		for id := range protocol.ValidatorID(seatCount) {
			d.IsDown[id] = true
			joiner := d.joinValidator()
			d.closeEpochsUntil(func() bool {
				d.commitQueueHeartbeats()
				return d.hasSeat(joiner) && !d.hasSeat(id)
			})
			require.Equal(t, rootchain.Released, d.getMembership(id).Status)
		}
		require.Equal(t, seatCount, d.State.Assignment.Root.Size())
	}
}

// With 4 or 7 seats, the root would need as many votes from fewer validators.
func TestS15ReleaseBeyondTenPercentMustLowerTheRootQuorum(t *testing.T) {
	longtest.SkipIfShort(t)
	for seatCount, expectedCount := range map[int]int{4: 4, 5: 4, 6: 5, 7: 7, 8: 7, 9: 8} {
		d := newMembershipDriver(t, seatCount, 1)
		d.IsDown[1] = true
		d.runEpochs(12)
		require.Equal(t, expectedCount, d.State.Assignment.Root.Size(), "%d seats", seatCount)
	}
}

func TestS15NetworkOfUnderTenSeatsReleasesOneValidatorInAWindow(t *testing.T) {
	d := newMembershipDriver(t, 9, 1)
	d.IsDown[1], d.IsDown[2] = true, true
	d.closeEpochsUntil(func() bool { return !d.hasSeat(1) && !d.hasSeat(2) })
	first, second := d.getMembership(1).SeatEpoch, d.getMembership(2).SeatEpoch
	require.Greater(t, int(max(first, second)-min(first, second)), d.State.Parameters.WindowEpochs)
}

// Invariant: beside a dead seat that a release can remove, no admission makes the root depend on the joiner.
// The 4 founders therefore remain a root quorum for every epoch in which the second joiner stops.
func TestS13JoinerThatStopsBesideADeadSeatTakesNoRootQuorum(t *testing.T) {
	longtest.SkipIfShort(t)
	const epochCount = 10
	var haltingStopEpochs []int // Relative to the epoch of the joins.
	for stopEpoch := range epochCount {
		d := newMembershipDriver(t, 4, 1)
		d.runEpochs(3)
		d.isSeedWithheld = true
		first, second := d.joinValidator(), d.joinValidator()
		d.IsDown[first] = true
		for epoch := range epochCount + 3 {
			if d.isSeedWithheld = true; epoch <= stopEpoch && rootchain.IsHeartbeatDue(d.State, second, protocol.RuleSet{}) {
				d.commitAction(d.newHeartbeat(second))
			}
			d.isSeedWithheld, d.IsDown[second] = false, epoch >= stopEpoch
			d.closeEpoch()
			if root := d.State.Assignment.Root; len(d.listOnlineMembers(root)) < protocol.RootQuorum(root.Size()) {
				haltingStopEpochs = append(haltingStopEpochs, stopEpoch)
				break
			}
		}
	}
	require.Empty(t, haltingStopEpochs)
}

// seatStoppedJoiner stops deadCount founders, and seats a joiner that sends heartbeats until its admission and never votes.
// It returns the online root members beyond the quorum.
func seatStoppedJoiner(t *testing.T, seatCount, deadCount int) (spareVoteCount int) {
	d := newMembershipDriver(t, seatCount, 1)
	d.runEpochs(3)
	for id := range protocol.ValidatorID(deadCount) {
		d.IsDown[id] = true
	}
	d.isSeedWithheld = true
	joiner := d.joinValidator()
	d.IsDown[joiner] = true
	for range 16 {
		if d.closeEpochWithHeartbeats(joiner); d.hasSeat(joiner) {
			break
		}
	}
	require.True(t, d.hasSeat(joiner))
	root := d.State.Assignment.Root
	return len(d.listOnlineMembers(root)) - protocol.RootQuorum(root.Size())
}

func TestS13StoppedJoinerTakesNoRootQuorumBesideDeadFounders(t *testing.T) {
	longtest.SkipIfShort(t)
	for seatCount, deadCount := range map[int]int{5: 1, 8: 2, 10: 3, 11: 3} {
		require.GreaterOrEqual(t, seatStoppedJoiner(t, seatCount, deadCount), 0, "%d seats", seatCount)
	}
}

func TestS13StoppedJoinerTakesNoRootQuorumFromFourOrSevenSeats(t *testing.T) {
	for seatCount, deadCount := range map[int]int{4: 1, 7: 2} {
		require.GreaterOrEqual(t, seatStoppedJoiner(t, seatCount, deadCount), 0, "%d seats", seatCount)
	}
}

// Each founder is in another cohort. The root has 4 seats in every epoch, and only a running joiner replaces the dead founder.
func TestS13OnlyARunningJoinerReplacesADeadFounder(t *testing.T) {
	longtest.SkipIfShort(t)
	for dead := range protocol.ValidatorID(4) {
		for _, isJoinerRunning := range []bool{true, false} {
			d := newMembershipDriver(t, 4, 1)
			d.IsDown[dead] = true
			d.runEpochs(2)
			joiner := d.joinValidator()
			d.IsDown[joiner] = !isJoinerRunning
			for range 14 {
				if isJoinerRunning {
					d.closeEpochWithHeartbeats(joiner)
				} else {
					d.closeEpoch()
				}
				require.Equal(t, 4, d.State.Assignment.Root.Size())
			}
			require.Equal(t, isJoinerRunning, d.hasSeat(joiner))
			require.Equal(t, !isJoinerRunning, d.hasSeat(dead))
		}
	}
}

// A validator that sends only heartbeats is never released.
func TestS13StoppedJoinerBesideAValidatorThatSendsOnlyHeartbeatsTakesNoRootQuorum(t *testing.T) {
	const faulty = 1
	d := newMembershipDriver(t, 5, 1)
	d.IsDown[faulty] = true
	d.runEpochs(2)
	d.isSeedWithheld = true
	joiner := d.joinValidator()
	d.IsDown[joiner] = true
	for range 6 {
		if d.closeEpochWithHeartbeats(faulty, joiner); d.hasSeat(joiner) {
			break
		}
	}
	root := d.State.Assignment.Root
	require.True(t, d.hasSeat(joiner))
	require.GreaterOrEqual(t, len(d.listOnlineMembers(root)), protocol.RootQuorum(root.Size()))
}

// The running founders are a bare quorum, and the others send heartbeats, so that no release helps. Three joiners send heartbeats
// and never vote, or one joiner votes until it stops.
func TestS13NoScheduleOfStoppedJoinersTakesTheRootQuorum(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for seatCount := 1; seatCount <= 9; seatCount++ {
		for _, test := range []struct{ joinerCount, stopEpoch int }{{3, 1}, {3, 12}, {1, 1}, {1, 2}, {1, 3}, {1, 5}} {
			d := newMembershipDriver(t, seatCount, 1)
			var failed, joiners []protocol.ValidatorID
			for id := range protocol.ValidatorID(seatCount - protocol.RootQuorum(seatCount)) {
				d.IsDown[id], failed = true, append(failed, id)
			}
			d.runEpochs(3)
			d.isSeedWithheld = true
			for index := range test.joinerCount {
				joiners = append(joiners, d.joinValidator())
				d.IsDown[joiners[index]] = test.joinerCount > 1 || len(failed) == 0
			}
			for epoch := range 8 {
				if epoch == test.stopEpoch {
					d.IsDown[joiners[0]], joiners = true, nil
				}
				d.closeEpochWithHeartbeats(slices.Concat(failed, joiners)...)
				root := d.State.Assignment.Root
				require.GreaterOrEqual(t, len(d.listOnlineMembers(root)), protocol.RootQuorum(root.Size()), "%d seats, %+v, epoch %d", seatCount, test, epoch)
			}
			require.True(t, d.getMembership(protocol.ValidatorID(seatCount)).SeatEpoch > 0, "%d seats, %+v", seatCount, test)
		}
	}
}

func TestS15RootOmitsOnlyNonVotersWhoseSeatsRaiseItsQuorum(t *testing.T) {
	longtest.SkipIfShort(t)
	for seatCount, expectedCount := range map[int]int{10: 10, 11: 10, 12: 10, 13: 13} {
		d := newMembershipDriver(t, seatCount, 1)
		d.IsDown[0], d.IsDown[1], d.IsDown[2] = true, true, true
		for range 5 {
			d.closeEpochWithHeartbeats(0, 1, 2)
		}
		require.Equal(t, expectedCount, d.State.Assignment.Root.Size(), "%d seats", seatCount)
		require.Len(t, d.listOnlineMembers(d.State.Assignment.Root), seatCount-3)
		clear(d.IsDown)
		d.runEpochs(3)
		require.Equal(t, seatCount, d.State.Assignment.Root.Size())
	}
}

// Two of 11 validators alternate their heartbeats, so that one always seems dead and neither is released. A third one is slow.
func TestS13FifthThatAlternatesHeartbeatsBlocksNoAdmission(t *testing.T) {
	const slow = 2
	d := newMembershipDriver(t, 11, 1)
	d.IsDown[0], d.IsDown[1], d.IsDown[slow] = true, true, true
	d.runEpochs(3)
	d.isSeedWithheld = true
	joiner := d.joinValidator()
	d.commitAction(d.newHeartbeat(joiner))
	d.closeEpochWithHeartbeats(0, slow, joiner)
	require.Equal(t, rootchain.Seated, d.getMembership(joiner).Status)
}

// The first joiner votes for an epoch and then dies, while the second is in the queue.
func TestS13JoinerTakesNoRootQuorumBesideAValidatorThatDiedAfterItsJoin(t *testing.T) {
	d := newMembershipDriver(t, 4, 1)
	d.runEpochs(3)
	d.isSeedWithheld = true
	first, second := d.joinValidator(), d.joinValidator()
	for !d.hasSeat(first) {
		d.closeEpochWithHeartbeats(first, second)
	}
	d.isSeedWithheld = true
	d.runFor(20 * time.Second)
	d.IsDown[first], d.IsDown[second] = true, true
	d.runFor(20 * time.Second)
	d.closeEpochWithHeartbeats(second)
	d.requireRootQuorum(3)
}

// A waiting returner counts against the limit on releases.
func TestS13ReturnerWaitsForNoReleaseThatItPrevents(t *testing.T) {
	const returner, dead = 0, 1
	d := newMembershipDriver(t, 6, 1)
	d.IsDown[returner] = true
	d.closeEpochsUntil(func() bool { return !d.hasSeat(returner) })
	d.IsDown[returner], d.IsDown[dead] = false, true
	d.runEpochs(1)
	d.closeEpochWithHeartbeats(returner)
	require.Equal(t, rootchain.Seated, d.getMembership(returner).Status)
}

func TestS15SeatMinimumBlocksNoReleaseThatLowersTheRootQuorum(t *testing.T) {
	const stopped, leaver = 4, 5
	d := newMembershipDriver(t, 6, 1)
	d.commitRequest(leaver, setExit)
	d.closeEpochsUntil(func() bool { return !d.hasSeat(leaver) })
	d.IsDown[stopped] = true
	d.runEpochs(16)
	require.False(t, d.hasSeat(stopped))
}

func TestS15ReleasesBelowTheSeatMinimumMustLowerTheRootQuorum(t *testing.T) {
	longtest.SkipIfShort(t)
	for seatCount, expectedCount := range map[int]int{6: 4, 10: 7, 12: 7} {
		d := newMembershipDriver(t, seatCount, 1)
		for id := range protocol.ValidatorID(seatCount - expectedCount + 1) {
			d.IsDown[id] = true
			d.runEpochs(12)
		}
		require.Equal(t, expectedCount, d.State.Assignment.Root.Size(), "%d seats", seatCount)
	}
}

// A validator that sends heartbeats is never released, so only admissions can restore a spare root vote.
func TestS13FifthThatSendsOnlyHeartbeatsBlocksNoAdmission(t *testing.T) {
	const faulty = 1
	d := newMembershipDriver(t, 5, 1)
	d.IsDown[faulty] = true
	d.runEpochs(2)
	d.isSeedWithheld = true
	joiner := d.joinValidator()
	for range 6 {
		d.closeEpochWithHeartbeats(faulty, joiner)
	}
	require.True(t, d.hasSeat(joiner))
}

// A release from 48 seats would lower the root quorum from 33 to 32.
func TestS15ProductionReleasesKeepTheSeatMinimum(t *testing.T) {
	longtest.SkipIfShort(t)
	const seatCount, stopped = 64, 63
	d := newMembershipDriver(t, seatCount, 1)
	d.State.Parameters.Development = false
	for id := range protocol.ValidatorID(seatCount / 4) {
		d.commitRequest(id, setExit)
	}
	d.closeEpochsUntil(func() bool { return d.State.Assignment.Root.Size() == 48 })
	d.IsDown[stopped] = true
	d.runEpochs(12)
	require.True(t, d.hasSeat(stopped))
}

func TestL8EveryCommitteeHasAPeerAddressWithHalfOutboundOnly(t *testing.T) {
	d := newMembershipDriver(t, 18, 6)
	for id := range protocol.ValidatorID(9) {
		d.commitRequest(id, func(request *protocol.MembershipRequest) { request.Info.PeerAddress = "" })
	}
	unreachableCount := 0
	for range 24 {
		d.closeEpoch()
		for _, committee := range d.State.Assignment.Shards {
			if !slices.ContainsFunc(committee.Members, func(id protocol.ValidatorID) bool { return d.State.Validators[id].PeerAddress != "" }) {
				unreachableCount++
			}
		}
	}
	require.Zero(t, unreachableCount)
}

func TestS12AddressChangeAfterTheFreezeDoesNotChangeTheAssignment(t *testing.T) {
	d := newMembershipDriver(t, 18, 6)
	for id := range protocol.ValidatorID(9) {
		d.closeEpoch()
		opening := d.State
		d.isSeedWithheld = true
		d.commitRequest(id, func(request *protocol.MembershipRequest) { request.Info.PeerAddress = "" })
		d.isSeedWithheld = false
		d.closeEpoch()
		require.NoError(t, opening.VerifyNextAssignment(d.State.Assignment))
	}
}

// Four founders and two joiners may shrink to three seats. Two exits are pending when they move to a new genesis.
func TestMoveHoldsBackNoPendingExit(t *testing.T) {
	for version, seatCount := range map[protocol.Version]int{0: 5, protocol.Version5: 4} {
		d := newMembershipDriver(t, 6, 1)
		d.Genesis.ProtocolVersion, d.Genesis.Membership.Exiting = version, []protocol.ValidatorID{2, 3}
		d = membershipDriver{newDriver(t, d.Network)}
		d.runEpochs(16)
		require.Equal(t, seatCount, d.State.CountValidators(rootchain.Seated), "protocol_version %d", version)
	}
}
