package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/protocol"
)

func TestS3SuccessorFollowsTheClosingBlockInOneRootBlock(t *testing.T) {
	d := newDriver(t, newNetwork(8, 1))
	successor, term := d.runUntilSuccessor(), d.State.Shards[0].Term
	require.NotEqual(t, term.Leader, successor.Leader)
	closing := d.newNextHeader(0)
	closing.Closing = true
	closing.RootHeight, closing.Timestamp = d.State.GetHead(0).RootHeight, d.State.GetHead(0).Timestamp

	early := d.newNextHeader(0)
	early.Term = successor.Number
	d.requireRefused(newHeaderBody(d.Certify(early)), "expected term 1")
	late := d.NewHeader(closing)
	late.Term = term.Number
	d.requireRefused(newHeaderBody(d.Certify(closing), d.Certify(late)), "expected term 2")
	unopened := d.NewHeader(closing)
	unopened.RootHeight, unopened.Timestamp = closing.RootHeight, closing.Timestamp
	d.requireRefused(newHeaderBody(d.Certify(closing), d.Certify(unopened)), "root height")

	first := d.NewHeader(closing)
	d.commit(newHeaderBody(d.Certify(first), d.Certify(closing)))
	require.Equal(t, first, d.State.GetHead(0))
	require.Equal(t, *successor, d.State.Shards[0].Term)
	require.Nil(t, d.State.Shards[0].Successor)
}

func TestS3ForcedEndInvalidatesBothTerms(t *testing.T) {
	d := newDriver(t, newNetwork(8, 1))
	successor, term := d.runUntilSuccessor(), d.State.Shards[0].Term
	closing := d.newNextHeader(0)
	closing.Closing = true
	delayed := newHeaderBody(d.Certify(closing), d.Certify(d.NewHeader(closing)))
	parameters := d.State.Parameters
	d.Advance(2 * parameters.LeaderTimeout)
	d.finishRun(parameters.RootInterval)
	require.Equal(t, delayed, d.State.Filter(delayed))

	d.Advance(parameters.RootInterval)
	require.Equal(t, successor.Number+1, d.State.Shards[0].Term.Number)
	require.NotEqual(t, term.Leader, d.State.Shards[0].Term.Leader)
	require.Empty(t, d.State.Filter(delayed))
	require.ErrorIs(t, d.State.VerifySignatures(d.BLS, delayed), rootchain.ErrUnknownCommittee)
	d.requireRefused(delayed, "expected term 3")
}

func TestTimeoutNeedsAQuorumOrTheLeader(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	quorum := protocol.TimeoutQuorum(20)
	partial := newTimeoutBody(d.SignTimeout(0, d.listFollowers()[:quorum-1]...))
	require.NoError(t, d.State.VerifySignatures(d.BLS, partial))
	require.Equal(t, partial, d.State.Filter(partial))
	d.requireRefused(partial, "9 timeout votes")
	unverifiable := d.SignTimeout(0)
	unverifiable.Term++
	d.requireRefused(newTimeoutBody(d.SignTimeout(0), unverifiable), "term 2 of shard 0 is not open")

	signers := d.listFollowers()[:quorum]
	d.commit(newTimeoutBody(d.SignTimeout(0, signers...)))
	require.Contains(t, signers, d.State.Shards[0].Term.Leader)
	d.commit(newTimeoutBody(d.SignTimeout(0, d.State.Shards[0].Term.Leader)))
	require.Equal(t, protocol.TermNumber(3), d.State.Shards[0].Term.Number)
	require.Equal(t, 2, d.State.Shards[0].FailedTerms)
	d.CommitHeaders(d.newNextHeader(0))
	require.Zero(t, d.State.Shards[0].FailedTerms)
}

func TestL4TimeoutVotesExpire(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	votes := newTimeoutBody(d.SignTimeout(0))
	d.runFor(d.State.Parameters.LeaderTimeout)
	require.Empty(t, d.State.Filter(votes))
	d.requireRefused(votes, "is not open")
}

func TestL4DeadNomineeIsNeverAnnounced(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.runUntil(func() bool { return d.State.Shards[0].Nominee != nil })
	term, nominee := d.State.Shards[0].Term, d.State.Shards[0].Nominee.ID
	d.IsDown[nominee] = true
	require.NotEqual(t, nominee, d.runUntilSuccessor().Leader)
	require.Equal(t, term, d.State.Shards[0].Term)
	require.Empty(t, d.State.ListExcluded())
}

func TestL3SlowLeaderHandsOverWithoutAnExclusion(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.commit(newTimeoutBody(d.SignTimeout(0)))
	d.commit(newTimeoutBody(d.SignTimeoutFor(protocol.TimeoutSlow, 0)))
	d.runFor(2 * d.State.Parameters.RootInterval)
	require.True(t, d.State.GetHead(0).Closing)
	require.Empty(t, d.State.ListExcluded())
}

func TestL4ResignationsReachHalfOfTheSeatsBeforeAnyRepeats(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	var leaders []protocol.ValidatorID
	for range 60 {
		d.commit(newTimeoutBody(d.SignTimeout(0, d.State.Shards[0].Term.Leader)))
		leader := d.State.Shards[0].Term.Leader
		require.NotContains(t, leaders[max(len(leaders)-10, 0):], leader)
		leaders = append(leaders, leader)
	}
}

func TestL4ExclusionDoublesOnRepeats(t *testing.T) {
	network := newNetwork(1, 1)
	network.Genesis.Parameters.RootTimeout, network.Genesis.Parameters.LeaderTimeout = time.Hour, 24*time.Hour
	d := newDriver(t, network)
	d.commit(newTimeoutBody(d.SignTimeout(0)))
	for _, expected := range []time.Duration{15 * time.Minute, 30 * time.Minute, time.Hour} {
		start := d.commit(newTimeoutBody(d.SignTimeout(0))).State.Timestamp
		for len(d.State.ListExcluded()) > 0 {
			d.CommitAt(d.State.Timestamp.Add(time.Minute), &protocol.RootBody{})
		}
		require.Equal(t, expected, d.State.Timestamp.Sub(start))
	}
}

func TestColludersThatSignFirstDoNotKeepTheLeadership(t *testing.T) {
	d := newDriver(t, newNetwork(100, 1))
	signers := d.State.Assignment.Shards[0].Members[:protocol.TimeoutQuorum(100)]
	otherLeaderCount := 0
	for range 40 {
		d.commit(newTimeoutBody(d.SignTimeout(0, signers...)))
		if int(d.State.Shards[0].Term.Leader) >= len(signers) {
			otherLeaderCount++
		}
	}
	require.Greater(t, otherLeaderCount, 3, "the expectation is 54% of every second term")
}

func TestProgressDeadlineBacksOff(t *testing.T) {
	d := newDriver(t, newNetwork(8, 1))
	d.isDisconnected[0], d.isSeedWithheld = true, true
	for _, timeoutCount := range []time.Duration{4, 5, 6, 7, 8, 8} {
		term := d.State.Shards[0].Term
		d.runUntil(func() bool { return d.State.Shards[0].Term.Number > term.Number })
		require.Equal(t, timeoutCount*d.State.Parameters.LeaderTimeout, d.State.Timestamp.Sub(term.OpenTime))
	}
}

func TestOneRootLeaderCannotEndATerm(t *testing.T) {
	network := newNetwork(4, 1)
	network.Genesis.Parameters.RootTimeout = time.Hour
	d := newDriver(t, network)
	for range protocol.RootRunLength + 1 {
		require.Equal(t, protocol.TermNumber(1), d.State.Shards[0].Term.Number)
		d.CommitAt(d.State.Timestamp.Add(time.Minute), &protocol.RootBody{})
	}
	require.Equal(t, protocol.TermNumber(2), d.State.Shards[0].Term.Number)
}

func TestRootStallExpiresNothing(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	d.runUntilSuccessor()
	before := d.State.Shards[0]
	require.NotEmpty(t, before.Samples)
	d.CommitAt(d.State.Timestamp.Add(time.Hour), &protocol.RootBody{})
	d.Advance(d.State.Parameters.RootTimeout)
	require.Same(t, before, d.State.Shards[0])
	d.Advance(d.State.Parameters.RootInterval) // The shard starts to lag.
	require.EqualExportedValues(t, before, d.State.Shards[0])
	require.True(t, d.State.IsAcceptingCredits(0))
	require.Zero(t, d.State.Epoch)
}

func TestDownAndOutboundOnlyValidatorsNeitherLeadNorRelay(t *testing.T) {
	const validatorCount, outboundOnlyCount, excludedCount = 50, 5, 10
	network := newNetwork(validatorCount, 2)
	for id := range outboundOnlyCount {
		network.Genesis.Validators[id].PeerAddress = ""
	}
	d := newDriver(t, network)
	d.runFor(epochDuration/2 - d.State.Parameters.SampleInterval) // A sample can take two runs, or half of the epoch.
	for id := protocol.ValidatorID(outboundOnlyCount); id < excludedCount; id++ {
		d.IsDown[id] = true
	}
	d.runFor(2 * d.State.Parameters.SampleInterval)
	detectionHeight := d.State.Height
	d.runEpochs(4)
	for _, update := range d.Updates[detectionHeight:] {
		state := update.State
		for _, record := range state.Shards {
			require.True(t, record.Term.OpenHeight < detectionHeight || record.Term.Leader >= excludedCount)
		}
		if update.Block.Header.Kind == protocol.RootClosing {
			require.Subset(t, state.Assignment.Root.Members[excludedCount:], state.Assignment.RootLeaders)
		}
	}
}

// The term duration and the progress deadline apply only while no successor is announced, and the
// progress deadline only after two runs of root leaders.
func TestRootStallEndsNoTermWithoutSuccessor(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	d.runUntil(func() bool { return d.State.GetHead(0).Height == 1 })
	term := d.State.Shards[0].Term
	d.CommitAt(d.State.Timestamp.Add(time.Hour), &protocol.RootBody{})
	d.Advance(2*d.State.Parameters.RootTimeout + d.State.Parameters.RootInterval)
	require.Equal(t, term, d.State.Shards[0].Term)
	require.Nil(t, d.State.Shards[0].Successor)
}

func TestL4FailedTermReturnsToTheNewestLiveStandby(t *testing.T) {
	d := newDriver(t, rootchaintest.NewNetwork(1, 40, protocol.DefaultParameters(40, 1, time.Hour)))
	d.runUntil(func() bool { return len(d.State.Shards[0].Standbys) == 3 })
	standbys := d.State.Shards[0].Standbys
	d.runUntil(func() bool { return d.State.Shards[0].Term.Leader != standbys[2] })
	require.NotContains(t, standbys, d.State.Shards[0].Term.Leader)
	for _, expected := range []protocol.ValidatorID{standbys[1], standbys[0]} {
		signers := slices.DeleteFunc(d.listFollowers(), func(id protocol.ValidatorID) bool { return id == standbys[2] })
		d.commit(newTimeoutBody(d.SignTimeout(0, signers...)))
		require.Equal(t, expected, d.State.Shards[0].Term.Leader)
	}
	require.NotContains(t, d.State.Shards[0].Standbys, standbys[1], "its term has failed")
	d.commit(newTimeoutBody(d.SignTimeoutFor(protocol.TimeoutSlow, 0)))
	require.Equal(t, standbys[2:], d.State.Shards[0].Standbys, "a slow leader is no standby")
}

func TestL2StandbyOnlyCompletesTheFailedTerm(t *testing.T) {
	d := newDriver(t, rootchaintest.NewNetwork(1, 40, protocol.DefaultParameters(40, 1, time.Hour)))
	successor, duration := d.runUntilSuccessor(), d.State.Parameters.TermDuration
	d.runUntil(func() bool { return d.State.Shards[0].Term.Number == successor.Number })
	d.runFor(duration * 3 / 4)
	d.commit(newTimeoutBody(d.SignTimeout(0, successor.Leader)))
	term := d.State.Shards[0].Term
	require.Contains(t, d.State.Shards[0].Standbys, term.Leader)
	d.runUntil(func() bool { return d.State.Shards[0].Nominee != nil })
	require.Equal(t, duration/2, d.State.Timestamp.Sub(term.OpenTime), "a standby gets the minimum term, and not a full one")
}

func TestL2ReshuffleLeavesAReplacementItsMinimumTerm(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.runFor(epochDuration - time.Second)
	d.commit(newTimeoutBody(d.SignTimeout(0)))
	term := d.State.Shards[0].Term
	d.runUntil(func() bool { return d.State.Shards[0].Nominee != nil })
	require.Equal(t, term.Epoch+1, d.State.Epoch)
	require.GreaterOrEqual(t, d.State.Timestamp.Sub(term.OpenTime), d.State.Parameters.TermDuration/2)
	require.Contains(t, d.State.Shards[0].Standbys, term.Leader)
}

func TestL3SlowDrawnLeaderIsReplacedByAStandbyAtOnce(t *testing.T) {
	d := newDriver(t, rootchaintest.NewNetwork(1, 40, protocol.DefaultParameters(40, 1, time.Hour)))
	successor, standby := d.runUntilSuccessor(), d.State.Shards[0].Term.Leader
	d.runUntil(func() bool { return d.State.Shards[0].Term.Number == successor.Number })
	d.commit(newTimeoutBody(d.SignTimeoutFor(protocol.TimeoutSlow, 0)))
	require.Equal(t, standby, d.State.Shards[0].Term.Leader)
	require.Empty(t, d.State.ListExcluded())
}
