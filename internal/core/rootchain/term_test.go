package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

func TestS3SuccessorFollowsTheClosingBlockInOneRootBlock(t *testing.T) {
	d := newDriver(t, newNetwork(8, 1))
	successor, term := d.runUntilSuccessor(), d.State.Shards[0].Term
	require.NotEqual(t, term.Leader, successor.Leader)
	closing := d.newNextHeader(0)
	closing.Closing = true

	late := d.NewHeader(closing)
	late.Term = term.Number
	d.requireRefused(newHeaderBody(d.Certify(closing), d.Certify(late)), "neither published nor")
	early := d.NewHeader(closing)
	early.Closing = true
	d.requireRefused(newHeaderBody(d.Certify(closing), d.Certify(early)), "before the handover")

	first := d.NewHeader(closing)
	d.commit(newHeaderBody(d.Certify(first), d.Certify(closing)))
	require.Equal(t, first, d.State.GetHead(0))
	require.Equal(t, *successor, d.State.Shards[0].Term)
	require.False(t, d.State.Shards[0].IsHandoverDue)
}

func TestS3TakeoverKeepsCertifiedBlocksAndEndsEveryEarlierTerm(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.takeOver()
	record := d.State.Shards[0]
	kept := d.newNextHeader(0)
	first, dropped, skipped := d.NewHeader(kept), d.NewHeader(kept), d.NewHeader(kept)
	first.Term, skipped.Term = record.Successors[1].NewAttempt(d.State.Height).Number, record.Successors[0].Number
	lowerAttempt := d.NewHeader(first)
	lowerAttempt.Term--
	obsolete := []*protocol.CertifiedHeader{d.Certify(dropped), d.Certify(skipped), d.Certify(lowerAttempt)}

	d.commit(newHeaderBody(obsolete[0], d.Certify(first), d.Certify(kept)))
	require.Equal(t, first, d.State.GetHead(0), "of two blocks at one height, that of the later term is preferred")
	require.Equal(t, record.Successors[2:], d.State.Shards[0].Successors[:rootchain.SuccessorCount-2])
	for _, certified := range obsolete {
		certified.Header.Height, certified.Header.Parent = first.Height+1, first.Hash()
		require.Empty(t, d.State.Filter(newHeaderBody(certified)))
		d.requireRefused(newHeaderBody(certified), "neither published nor")
	}
	counts := d.State.CountTerms(record.Term.Committee)
	for seat, id := range record.Term.Committee.Members {
		require.Equal(t, id == record.Term.Leader || id == record.Successors[0].Leader, counts[seat].FailedTerms == 1, "validator %d", id)
	}
}

func TestS3ForcedEndInvalidatesEveryPublishedTerm(t *testing.T) {
	d := newDriver(t, newNetwork(8, 1))
	d.runUntilSuccessor()
	record := d.State.Shards[0]
	closing := d.newNextHeader(0)
	closing.Closing = true
	delayed := newHeaderBody(d.Certify(closing), d.Certify(d.NewHeader(closing)))
	for d.State.Shards[0].Term.Number == record.Term.Number {
		require.Equal(t, delayed, d.State.Filter(delayed))
		d.commit(&protocol.RootBody{})
	}
	require.Greater(t, d.State.Shards[0].Term.Number, record.Successors[rootchain.SuccessorCount-1].Number)
	require.Empty(t, d.State.Filter(delayed))
	require.ErrorIs(t, d.State.VerifySignatures(d.BLS, delayed), rootchain.ErrUnknownCommittee)
	d.requireRefused(delayed, "neither published nor")
}

func TestTakeoverByTheLastSuccessorPublishesTheNextOnes(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	header, last := d.newNextHeader(0), d.State.Shards[0].Successors[rootchain.SuccessorCount-1]
	header.Term = last.Number
	d.commit(newHeaderBody(d.Certify(header)))
	require.Equal(t, last, d.State.Shards[0].Term)
	require.Len(t, d.State.Shards[0].Successors, rootchain.SuccessorCount)
}

func TestL2EachCandidateLeadsOnceBeforeAnyRepeats(t *testing.T) {
	longtest.SkipIfShort(t)
	d := newDriver(t, rootchaintest.NewNetwork(1, 20, protocol.DefaultParameters(20, 1, time.Hour)))
	var leaders []protocol.ValidatorID
	for range 20 {
		term := d.State.Shards[0].Term
		leaders = append(leaders, term.Leader)
		d.runUntil(func() bool { return d.State.Shards[0].Term.GetIndex() > term.GetIndex() })
	}
	require.ElementsMatch(t, d.State.Assignment.Shards[0].Members, leaders)
}

func TestL4AbsentSuccessorIsWithdrawn(t *testing.T) {
	d := newDriver(t, rootchaintest.NewNetwork(1, 20, protocol.DefaultParameters(20, 1, time.Hour)))
	successors := d.State.Shards[0].Successors
	d.IsDown[successors[0].Leader] = true
	withdrawn := newHeaderBody(d.Certify(d.NewTakeoverHeader(0)))
	withdrawn.Headers[0].Header.Height = 1 << 20
	require.Equal(t, successors[1], *d.runUntilSuccessor())
	require.Empty(t, d.State.Filter(withdrawn))
}

// The successor may already have built on the closing block.
func TestLostAtTheBoundaryDueSuccessorOutlastsTheEpoch(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.runFor(time.Second)
	successor := d.runUntilSuccessor()
	for epoch := d.State.Epoch; d.State.Epoch == epoch; {
		d.commit(newHeaderBody(d.Certify(d.newNextHeader(0))))
		require.Equal(t, successor, d.State.Shards[0].GetNewestTerm())
	}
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
		require.EqualValues(t, 1, d.State.Shards[0].Term.GetIndex())
		d.CommitAt(d.State.Timestamp.Add(time.Minute), &protocol.RootBody{})
	}
	require.Greater(t, d.State.Shards[0].Term.GetIndex(), protocol.TermIndex(1))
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
	downHeight := d.State.Height
	d.runUntil(func() bool {
		return len(d.State.Shards[0].Absent)+len(d.State.Shards[1].Absent) == excludedCount-outboundOnlyCount
	})
	detectionHeight := d.State.Height
	require.LessOrEqual(t, detectionHeight, downHeight+2*protocol.RootRunLength+protocol.RootHeight(d.State.Parameters.SampleInterval/d.State.Parameters.RootInterval))
	d.runEpochs(4)
	for _, update := range d.Updates[detectionHeight:] {
		state := update.State
		for _, record := range state.Shards {
			for _, term := range append([]rootchain.Term{record.Term}, record.Successors...) {
				require.True(t, term.OpenHeight < detectionHeight || term.Leader >= excludedCount)
			}
		}
		if update.Block.Header.Kind == protocol.RootClosing {
			require.Subset(t, state.Assignment.Root.Members, state.Assignment.RootLeaders)
			require.GreaterOrEqual(t, slices.Min(state.Assignment.RootLeaders), protocol.ValidatorID(excludedCount))
		}
	}
}

func TestRootStallEndsNoTermWithoutSuccessor(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	d.runUntil(func() bool { return d.State.GetHead(0).Height == 1 })
	term := d.State.Shards[0].Term
	d.CommitAt(d.State.Timestamp.Add(time.Hour), &protocol.RootBody{})
	d.Advance(2*d.State.Parameters.RootTimeout + d.State.Parameters.RootInterval)
	require.Equal(t, term, d.State.Shards[0].Term)
	require.False(t, d.State.Shards[0].IsHandoverDue)
}

func TestL2ReshuffleLeavesAReplacementItsMinimumTerm(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.runFor(epochDuration - time.Second)
	d.takeOver()
	term, start := d.State.Shards[0].Term, d.State.Timestamp
	d.runUntilSuccessor()
	require.Equal(t, term.Epoch+1, d.State.Epoch)
	require.GreaterOrEqual(t, d.State.Timestamp.Sub(start), d.State.Parameters.TermDuration/2)
}

func TestL4AbsentSuccessorsExtendNoTermBeyond30Seconds(t *testing.T) {
	longtest.SkipIfShort(t)
	for viewOffset := range protocol.RootRunLength {
		d := newDriver(t, rootchaintest.NewNetwork(1, 20, protocol.DefaultParameters(20, 1, time.Hour)))
		for range viewOffset {
			d.CommitAt(d.State.Timestamp.Add(time.Millisecond), &protocol.RootBody{})
		}
		term := d.State.Shards[0].Term
		for _, successor := range d.State.Shards[0].Successors {
			d.IsDown[successor.Leader] = true
		}
		d.runUntil(func() bool { return d.State.Shards[0].Term.GetIndex() > term.GetIndex() })
		require.LessOrEqual(t, d.State.Timestamp.Sub(term.OpenTime), 30*time.Second, "view offset %d", viewOffset)
	}
}

func TestL4TakeoversReachOverAFifthOfTheSeatsBeforeAnyRepeats(t *testing.T) {
	for seatCount, distinctCount := range map[int]int{3: 1, 20: 4} {
		d := newDriver(t, rootchaintest.NewNetwork(1, seatCount, protocol.DefaultParameters(seatCount, 1, time.Hour)))
		var leaders []protocol.ValidatorID
		for range 60 {
			d.takeOver()
			leader := d.State.Shards[0].Term.Leader
			require.NotContains(t, leaders[max(len(leaders)-distinctCount, 0):], leader, "%d seats, after %v", seatCount, leaders)
			leaders = append(leaders, leader)
		}
	}
}

func TestWorkingLeaderKeepsALongTermAfterTheFirstEpochs(t *testing.T) {
	for version, expectedCounts := range map[protocol.Version][]int{protocol.FirstProtocolVersion: {2, 2, 2}, protocol.Version5: {2, 2, 0}} {
		network := newNetwork(20, 1)
		network.Genesis.ProtocolVersion, network.Genesis.Parameters.TermDuration = version, epochDuration/4
		d := newDriver(t, network)
		for epoch, expectedCount := range expectedCounts {
			d.runUntil(func() bool { return d.State.Shards[0].Term.Epoch == protocol.Epoch(epoch) })
			first := d.State.Shards[0].Term.GetIndex()
			d.runFor(epochDuration * 11 / 16)
			require.EqualValues(t, expectedCount, d.State.Shards[0].Term.GetIndex()-first, "handovers in epoch %d of version %d", epoch, version)
			require.EqualValues(t, epoch, d.State.Epoch)
		}
	}
}

func TestLongTermEndsAndReplacesItsAbsentSuccessors(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.runUntil(func() bool { return d.State.Shards[0].Term.Epoch == 2 })
	d.State.Parameters.EpochDuration, d.State.Parameters.ShortEpochDuration = time.Hour, time.Hour
	term, absent := d.State.Shards[0].Term, d.State.Shards[0].Successors[0].Leader
	d.IsDown[absent] = true
	d.runFor(4 * d.State.Parameters.TermDuration)
	require.Equal(t, term, d.State.Shards[0].Term)
	require.NotEqual(t, absent, d.State.Shards[0].Successors[0].Leader)
	successor := d.State.Shards[0].Successors[0]
	d.runFor(12 * d.State.Parameters.TermDuration)
	require.Equal(t, successor, d.State.Shards[0].Term)
}

func TestL2LongTermCountsAsTheShortOnesThatItReplaces(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.runUntil(func() bool { return d.State.Shards[0].Term.Epoch == 2 })
	d.State.Parameters.EpochDuration, d.State.Parameters.ShortEpochDuration = time.Hour, time.Hour
	countAddedTerms := func(endTerm func()) (ledCount, failedCount uint32) {
		term := d.State.Shards[0].Term
		seat, _ := term.Committee.FindSeat(term.Leader)
		before := d.State.CountTerms(term.Committee)[seat]
		endTerm()
		require.Equal(t, term.GetIndex()+1, d.State.Shards[0].Term.GetIndex())
		after := d.State.CountTerms(term.Committee)[seat]
		return after.LedTerms - before.LedTerms, after.FailedTerms - before.FailedTerms
	}
	ledCount, failedCount := countAddedTerms(func() {
		successor := d.runUntilSuccessor().GetIndex()
		d.runUntil(func() bool { return d.State.Shards[0].Term.GetIndex() == successor })
	})
	require.Equal(t, []uint32{15, 0}, []uint32{ledCount, failedCount})
	for _, durationCount := range []uint32{0, 1, 10} {
		ledCount, failedCount = countAddedTerms(func() {
			d.runFor(time.Duration(durationCount) * d.State.Parameters.TermDuration)
			d.takeOver()
		})
		require.Equal(t, []uint32{max(durationCount, 1) - 1, 1}, []uint32{ledCount, failedCount})
	}
}

func TestSlowMemberLeadsOnlyAShortTerm(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.runUntil(func() bool { return d.State.Shards[0].Term.Epoch == 2 })
	d.State.Parameters.EpochDuration, d.State.Parameters.ShortEpochDuration = time.Hour, time.Hour
	term := d.State.Shards[0].Term
	for id := range d.State.Validators {
		d.State.Validators[id].Capacity = 1400
	}
	d.State.Validators[term.Leader].Capacity = 500
	d.runFor(4 * d.State.Parameters.TermDuration)
	require.Equal(t, term.GetIndex()+1, d.State.Shards[0].Term.GetIndex())
}

func TestL2ProvenLeaderTakesOverFromTheFirstLeaderOfAnEpoch(t *testing.T) {
	d := newDriver(t, newNetwork(40, 2))
	stayCount := 0
	for epoch := protocol.Epoch(1); epoch <= 8; epoch++ {
		d.runEpochs(1)
		outgoing, committee := d.State.Shards[0].Term.Leader, d.State.Assignment.Shards[0]
		d.runUntil(func() bool { return d.State.Shards[0].Term.Epoch == epoch })
		first, fallback := d.State.Shards[0].Term.Leader, d.State.Shards[0].Successors[0].Leader
		require.NotEqual(t, first, fallback)
		if seat, _ := committee.FindSeat(fallback); committee.HasMember(outgoing) {
			require.Equal(t, outgoing, fallback, "epoch %d", epoch)
			stayCount++
		} else {
			require.Positive(t, d.State.CountTerms(committee)[seat].LedTerms, "epoch %d", epoch)
		}
	}
	require.Positive(t, stayCount)
}
