package rootnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

func listWitnesses(state *rootchain.State, id protocol.ValidatorID) []protocol.ValidatorID {
	return restart.ListWitnesses(state, listConnectedRelays(state.Assignment, id), id)
}

// The replacement is only its leases, which it sends under the ID of the first process.
func TestReturningProcessSignsNoNewBlockAndYieldsToItsReplacement(t *testing.T) {
	t.Parallel()
	const replacementID = 1
	for _, isMember := range []bool{false, true} {
		for _, absence := range []time.Duration{5 * time.Second, 3 * testEpochDuration} {
			t.Run(fmt.Sprintf("member %t, absence %s", isMember, absence), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 1)
				v, isCutOff := c.findValidator(isMember), true
				var signed simplex.Position
				c.blockPackets(func(packet hosttest.Packet) bool {
					var renewal restart.LeaseRenewal
					if packet.Kind == restart.KindLeaseRenewal && codec.Decode(packet.Payload, &renewal) == nil && renewal.ProcessID == replacementID {
						return false
					}
					var vote simplex.Vote
					if packet.From == v.id && packet.Kind == simplex.KindVote && codec.Decode(packet.Payload, &vote) == nil && vote.Statement.Kind == protocol.RootNotarize {
						signed = simplex.Position{Epoch: vote.Epoch, View: vote.Statement.View}
					}
					return isCutOff && (packet.From == v.id || packet.To == v.id)
				})
				loop := v.process.NewLoop()
				lease := protocol.Lease{ProcessID: replacementID, LockID: 1, ObservedID: v.node.guard.GetLease().ProcessID, HasCaughtUp: true, StartTime: loop.Now()}
				host.Repeat(loop, restart.LeaseInterval, func() {
					lease.Timestamp = loop.Now()
					v.node.signer.SignLease(&lease)
					loop.Send(&restart.LeaseRenewal{Lease: lease}, slices.DeleteFunc(listWitnesses(c.head, v.id), func(id protocol.ValidatorID) bool { return id == v.id })...)
				})
				height := c.head.Height
				c.world.RunFor(absence)
				isCutOff = false
				returnPosition := simplex.Position{Epoch: c.head.Epoch, View: c.updates[c.head.Height].Proof.Header.View}
				c.world.RunFor(10 * time.Second)
				require.Less(t, v.last.State.Height, height+protocol.RootHeight(3*restart.LeaseInterval/testRound)+2)
				require.True(t, signed.IsBefore(returnPosition), "it has voted for the block of %+v", signed)
				require.ErrorIs(t, v.process.Err(), restart.ErrDuplicateProcess)
			})
		}
	}
}

func TestReturningProcessWithoutAReplacementResumes(t *testing.T) {
	t.Parallel()
	for areWitnessesSilent, timeout := range map[bool]time.Duration{false: testRound, true: leaseDuration + testRound} {
		c := startCluster(t, 1)
		v := c.findValidator(false)
		c.blockPackets(func(packet hosttest.Packet) bool { return packet.From == v.id || packet.To == v.id })
		c.world.RunFor(5 * time.Second)
		c.blockPackets(func(packet hosttest.Packet) bool { return areWitnessesSilent && packet.Kind == restart.KindLeaseReport })
		height := c.head.Height
		c.waitUntil("it has the blocks", 5*time.Second, func() bool { return v.node.store.head.state.Height >= height })
		c.waitUntil("it announces them", timeout, func() bool { return v.last.State.Height >= height })
	}
}

func TestHaltOfTheWholeRootSuspendsNoProcess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.blockPackets(func(hosttest.Packet) bool { return true })
	c.world.RunFor(time.Minute)
	c.blockPackets(func(packet hosttest.Packet) bool {
		require.NotEqual(t, restart.KindLeaseQuery, packet.Kind)
		return false
	})
	c.runEpochs(2)
}

func TestProcessThatWasPausedDuringAHaltAsksItsWitnesses(t *testing.T) {
	t.Parallel()
	hasAsked := false
	c := startCluster(t, 1)
	v := c.findValidator(true)
	c.blockPackets(func(hosttest.Packet) bool { return true })
	v.process.Pause()
	c.world.RunFor(10 * time.Second)
	c.blockPackets(func(packet hosttest.Packet) bool {
		hasAsked = hasAsked || packet.From == v.id && packet.Kind == restart.KindLeaseQuery
		return false
	})
	height := c.head.Height
	v.process.Resume()
	c.waitUntil("it announces a new block", 20*time.Second, func() bool { return v.last.State.Height > height })
	require.True(t, hasAsked)
}

// setFastClocks also advances the monotonic clock of a faulty leader, by which it would limit its own rate.
func (v *testValidator) setFastClocks(offset, initialLag time.Duration) {
	v.process.SetClockOffset(offset)
	v.elapsedOffset = max(v.elapsedOffset, offset+initialLag)
}

// One leader lets the timestamps fall 1.5 s behind. The clock of the next one is just before the end of a new round in each view.
func TestFastBlocksOfAFaultyLeaderSuspendNoMember(t *testing.T) {
	t.Parallel()
	parameters := protocol.DefaultParameters(10, 1, time.Minute)
	parameters.RootSize = 10
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, 10, parameters))
	run := c.updates[c.head.Height].Proof.Header.View.GetRun()
	slow, fast := c.validators[c.head.Assignment.GetRootLeader(run)], c.validators[c.head.Assignment.GetRootLeader(run+1)]
	honest, runEnd := c.listOthers(slow, fast)[0], protocol.View(run*protocol.RootRunLength)
	getView := func() protocol.View { return fast.node.engine.GetNotarizedPosition().View }
	for _, v := range []*testValidator{slow, fast} {
		v.process.SetClockOffset(-1500 * time.Millisecond)
	}
	c.waitUntil("the first run ends", 10*time.Second, func() bool { return getView() >= runEnd })
	firstRound, isSuspended := parameters.GetNextRoundStart(c.head.Timestamp), false
	for range 2500 {
		timestamp := firstRound.Add(time.Duration(min(getView()-runEnd+1, 14))*testRound - 5*time.Millisecond)
		fast.setFastClocks(timestamp.Sub(c.world.Now()), 1500*time.Millisecond)
		c.world.RunFor(time.Millisecond)
		isSuspended = isSuspended || honest.node.guard.GetLease().IsReturning
	}
	require.GreaterOrEqual(t, getView(), runEnd+14)
	require.False(t, isSuspended)
}

// runFastLeaders applies the fault above with runCount fast runs in a row, and reports whether an honest member suspends itself.
func runFastLeaders(t *testing.T, seed uint64, round, clockLag time.Duration, runCount uint64) (isSuspended bool) {
	const memberCount = 35
	parameters := protocol.DefaultParameters(memberCount, 1, time.Minute)
	parameters.RootSize, parameters.RootInterval, parameters.RootTimeout = memberCount, round, 4*round
	c := startClusterOf(t, seed, rootchaintest.NewNetwork(seed, memberCount, parameters))
	run := c.updates[c.head.Height].Proof.Header.View.GetRun()
	var faulty []*testValidator
	for offset := range runCount + 1 {
		faulty = append(faulty, c.validators[c.head.Assignment.GetRootLeader(run+offset)])
		faulty[offset].process.SetClockOffset(-clockLag)
	}
	honest, runEnd := c.listOthers(faulty...)[0], protocol.View(run*protocol.RootRunLength)
	getView := func() protocol.View { return honest.node.engine.GetNotarizedPosition().View }
	c.waitUntil("the first run ends", 40*round, func() bool { return getView() >= runEnd })
	firstRound, firstHeight := parameters.GetNextRoundStart(c.head.Timestamp), c.head.Height
	c.waitUntil("the fast runs end", time.Minute, func() bool {
		for _, v := range faulty[1:] {
			blockCount := v.node.engine.GetVoteLog().GetSyncedPosition().View + 1 - runEnd
			v.setFastClocks(firstRound.Add(time.Duration(blockCount)*round-5*time.Millisecond).Sub(c.world.Now()), clockLag)
		}
		isSuspended = honest.node.guard.GetLease().IsReturning
		return isSuspended || getView() >= runEnd+protocol.View(runCount*protocol.RootRunLength)
	})
	require.True(t, isSuspended || c.head.Height >= firstHeight+protocol.RootRunLength/2, "the members nullified the fast runs")
	return isSuspended
}

// findSuspension tries several seeds, because the outcome depends on the phase of the rounds at the first start.
func findSuspension(t *testing.T, round, clockLag time.Duration, runCount uint64) bool {
	return slices.ContainsFunc([]uint64{3, 4, 5, 6, 7, 8}, func(seed uint64) bool { return runFastLeaders(t, seed, round, clockLag, runCount) })
}

func TestFastBlocksWithLongRoundsSuspendNoMember(t *testing.T) {
	t.Parallel()
	require.False(t, findSuspension(t, 2*testRound, 1500*time.Millisecond, 1))
}

func TestFastBlocksOfConsecutiveLeadersSuspendNoMember(t *testing.T) {
	t.Parallel()
	require.False(t, findSuspension(t, testRound, 1500*time.Millisecond, 6))
}

func TestFastBlocksWithRoundsOfOneSecondSuspendNoMember(t *testing.T) {
	t.Parallel()
	require.False(t, findSuspension(t, time.Second, 500*time.Millisecond, 1))
}

func TestWithheldFinalizationsWithRoundsOfOneSecondSuspendNoMember(t *testing.T) {
	t.Parallel()
	parameters := protocol.DefaultParameters(7, 1, time.Minute)
	parameters.RootInterval, parameters.RootTimeout = time.Second, 4*time.Second
	c := newCluster(t, 1, rootchaintest.NewNetwork(1, 7, parameters))
	c.startValidators(c.validators...)
	c.waitUntilSynced(time.Minute)
	height := c.head.Height
	c.isFinalizationWithheld = true
	c.world.RunFor(simplex.MaxPendingFinalizeVotes * time.Second)
	c.isFinalizationWithheld = false
	c.waitUntil("the blocks are final", 10*time.Second, func() bool {
		require.False(t, slices.ContainsFunc(c.validators, func(v *testValidator) bool { return v.node.guard.GetLease().IsReturning }))
		return c.head.Height > height+2*simplex.MaxPendingFinalizeVotes
	})
	require.Less(t, c.finalTimes[height+simplex.MaxPendingFinalizeVotes]-c.finalTimes[height+1], testRound)
}
