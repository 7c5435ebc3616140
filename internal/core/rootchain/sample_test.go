package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// listUnderperformers returns the validators whose work share is below the maximum. It requires that all have full trust.
func (d *driver) listUnderperformers() (ids []protocol.ValidatorID) {
	for id, validator := range d.State.Validators {
		require.Equal(d.t, reputation.MaxTrust, validator.Trust, "validator %d", id)
		if validator.WorkShare < reputation.MaxTrust {
			ids = append(ids, protocol.ValidatorID(id))
		}
	}
	return ids
}

func (d *driver) runUntilSample() {
	d.runUntil(func() bool { return len(d.State.Shards[0].Samples) > 0 })
}

func newReportBody(report *protocol.VoteReport) *protocol.RootBody {
	return &protocol.RootBody{Reports: []*protocol.VoteReport{report}}
}

func TestReportRules(t *testing.T) {
	d := newDriver(t, newNetwork(5, 1))
	d.runUntilSample()
	sample := &d.State.Shards[0].Samples[0]
	d.requireRefused(newReportBody(d.SignReport(sample, nil, 0)), "adds nothing")
	d.requireRefused(newReportBody(d.SignReport(sample, []uint16{1, 2})), "2 delays for 5 seats")
	altered := d.SignReport(sample, []uint16{1, 2, 3, 0, 0})
	altered.Delays[0]++
	require.ErrorIs(t, d.State.VerifySignatures(d.BLS, newReportBody(altered)), crypto.ErrInvalidBLSSignature)
	altered.Votes.Signers = protocol.Bitmap{1, 1}
	d.requireRefused(newReportBody(altered), "bitmap has 2 bytes")

	// The sample keeps the first delays.
	d.commit(newReportBody(d.SignReport(sample, []uint16{1, 2, 3, 0, 0}, 0)))
	d.commit(newReportBody(d.SignReport(sample, []uint16{90, 90, 90, 90, 0}, 3)))
	require.Equal(t, protocol.Bitmap{0b1111}, d.State.Shards[0].Samples[0].Voted)

	late := newReportBody(d.SignReport(sample, nil, 4))
	require.Equal(t, late, d.State.Filter(late))
	d.Advance(3 * d.State.Parameters.LeaderTimeout)
	require.Empty(t, d.State.Filter(late))
	d.requireRefused(late, "adds nothing")
	d.CloseEpoch()
	measured := (sample.Leader + 1) % 3
	expected := []reputation.Measurement{{Leader: sample.Leader, Rate: reputation.ComputeRate(uint16(measured) + 1)}}
	require.Equal(t, expected, d.State.Evidence.GetEvidence(measured).Measurements)
}

func TestValidatorDownForAnEpochHasALowerWorkShareForOneWindow(t *testing.T) {
	longtest.SkipIfShort(t)
	const absentee = protocol.ValidatorID(3)
	d := newDriver(t, newNetwork(20, 2))
	d.runEpochs(1)
	d.IsDown[absentee] = true
	d.runEpochs(1)
	require.Equal(t, []protocol.ValidatorID{absentee}, d.listUnderperformers())
	evidence := d.State.Evidence.GetEvidence(absentee)
	require.Less(t, evidence.Votes, evidence.Samples)
	require.Equal(t, d.State.Validators[absentee].WorkShare, evidence.ComputeWorkShare(reputation.MaxTrust))

	clear(d.IsDown)
	d.runEpochs(protocol.Epoch(d.State.Parameters.WindowEpochs) - 1)
	require.Equal(t, []protocol.ValidatorID{absentee}, d.listUnderperformers())
	d.runEpochs(1)
	require.Empty(t, d.listUnderperformers())
}

func TestUnfairScoreDistanceAndOmissionCostNoTrust(t *testing.T) {
	longtest.SkipIfShort(t)
	d := newDriver(t, newNetwork(40, 2))
	isDistant := func(id protocol.ValidatorID) bool { return id >= 34 }
	d.getDelay = func(leader, voter protocol.ValidatorID) uint16 {
		switch {
		case !isDistant(voter):
			return 10
		case leader%5 == 0:
			return 0
		}
		return 310
	}
	d.runEpochs(8)
	require.Empty(t, d.listUnderperformers())
	for id, validator := range d.State.Validators {
		expected := reputation.Capacity(10 * reputation.ProbeSize / int(d.getDelay(1, protocol.ValidatorID(id))))
		require.Equal(t, expected, validator.Capacity, "validator %d", id)
	}
}

func TestUnfairScoreTimeoutsCostOnlyTheLeadersWorkShare(t *testing.T) {
	for _, test := range []struct {
		name          string
		injectFault   func(*driver)
		hasTermFailed bool
	}{
		{"takeover", (*driver).takeOver, true},
		{"root stalls before the reports", func(d *driver) { d.CommitAt(d.State.Timestamp.Add(time.Hour), &protocol.RootBody{}) }, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			d := newDriver(t, newNetwork(40, 2))
			d.runUntil(func() bool { return d.State.Shards[0].Term.GetIndex() > 1 && len(d.State.Shards[0].Samples) > 0 })
			var expected []protocol.ValidatorID
			if test.hasTermFailed {
				expected = append(expected, d.State.Shards[0].Term.Leader)
			}
			test.injectFault(d)
			d.runEpochs(1)
			require.Equal(t, expected, d.listUnderperformers())
		})
	}
}

func TestUnfairScoreConsecutiveTimeoutsCostOnlyThoseLeadersWorkShare(t *testing.T) {
	d := newDriver(t, newNetwork(40, 2))
	d.runUntil(func() bool { return d.State.Shards[0].Term.GetIndex() > 1 && len(d.State.Shards[0].Samples) > 0 })
	var leaders []protocol.ValidatorID
	for range 2 {
		leaders = append(leaders, d.State.Shards[0].Term.Leader)
		d.takeOver()
	}
	d.runEpochs(1)
	require.ElementsMatch(t, leaders, d.listUnderperformers())
}

func TestUnfairScoreDisconnectedCommitteeLosesOnlyItsLeadersWorkShare(t *testing.T) {
	d := newDriver(t, newNetwork(40, 2))
	d.runUntil(func() bool { return d.State.GetHead(0).Term.GetIndex() > 1 }) // The first term of a network never counts as failed.
	d.runUntilSample()
	d.isDisconnected[0] = true
	d.runEpochs(2)
	clear(d.isDisconnected)
	d.runEpochs(1)
	var leaders []protocol.ValidatorID
	for _, update := range d.Updates {
		leaders = append(leaders, update.State.Shards[0].Term.Leader)
	}
	require.NotEmpty(t, d.listUnderperformers())
	require.Subset(t, leaders, d.listUnderperformers())
}

func TestS15AbsenteesKeepShardSeatsAndAtMostTenPercentLoseTheRoot(t *testing.T) {
	longtest.SkipIfShort(t)
	const validatorCount, absenteeCount = 40, 8
	network := newNetwork(validatorCount, 2)
	network.Genesis.Parameters.RootSize = 35
	d := newDriver(t, network)
	for id := range protocol.ValidatorID(absenteeCount) {
		d.IsDown[id] = true
	}
	d.runEpochs(2)
	for range 4 {
		for id := range protocol.ValidatorID(validatorCount) {
			_, hasSeat := d.State.Assignment.FindShard(id)
			require.True(t, hasSeat)
		}
		// 4 of the 8 absentees are excluded, and the sample omits one of the other 36 validators.
		require.Contains(t, []int{31, 32}, len(d.listOnlineMembers(d.State.Assignment.Root)))
		d.runEpochs(1)
	}
}

func TestL2LeaderThatFailsEarlyMeasuresNobody(t *testing.T) {
	for _, isReportLate := range []bool{false, true} {
		d := newDriver(t, rootchaintest.NewNetwork(1, 5, protocol.DefaultParameters(5, 1, time.Minute)))
		d.runUntilSample()
		sample := &d.State.Shards[0].Samples[0]
		bodies := []*protocol.RootBody{newReportBody(d.SignReport(sample, []uint16{90, 90, 90, 90, 90}, 4)), newHeaderBody(d.Certify(d.NewTakeoverHeader(0)))}
		if isReportLate {
			slices.Reverse(bodies)
		}
		d.commit(bodies[0])
		d.commit(bodies[1])
		require.True(t, d.State.Shards[0].Samples[0].Voted.Has(4), "the sample outlives its term")
		require.Zero(t, rootchain.RankShards(d.State)[0].QuorumCapacity)
		d.CloseEpoch()
		lie := reputation.Measurement{Leader: sample.Leader, Rate: reputation.ComputeRate(90)}
		require.NotContains(t, d.State.Evidence.GetEvidence((sample.Leader+1)%5).Measurements, lie)
	}
}

// False delays shorten the epochs, and the root records no vote of one member in one of them.
func TestS15ShortEpochWithoutAVoteCostsNoTrust(t *testing.T) {
	d := newDriver(t, rootchaintest.NewNetwork(1, 40, protocol.DefaultParameters(40, 2, time.Minute)))
	d.runFor(45 * time.Second)
	d.getDelay = func(leader, _ protocol.ValidatorID) uint16 {
		if d.State.Assignment.Shards[1].HasMember(leader) {
			return 1000
		}
		return 10
	}
	d.runEpochs(2)
	start, omitted := d.State.Timestamp, d.listFollowers()[0]
	d.IsDown[omitted] = true
	d.runEpochs(1)
	require.Less(t, d.State.Timestamp.Sub(start), time.Minute)
	require.Equal(t, []protocol.ValidatorID{omitted}, d.listUnderperformers())
}
