package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// isNextEpochShort runs d to the end of the current epoch.
func (d *driver) isNextEpochShort() bool {
	start := d.State.EpochStart
	d.runEpochs(1)
	return d.State.EpochStart.Sub(start) < epochDuration
}

func (d *driver) requireWorst(shard protocol.ShardID, condition rootchain.Condition) {
	d.t.Helper()
	worst := rootchain.RankShards(d.State)[0]
	require.Equal(d.t, condition.String(), worst.Condition.String())
	require.Equal(d.t, shard, worst.Shard)
}

func TestSlowQuorumShortensEpochsUntilRotationRepairsIt(t *testing.T) {
	longtest.SkipIfShort(t)
	const seatCount = 20
	for slowCount, isSlow := range map[int]bool{protocol.TimeoutQuorum(seatCount) - 1: false, 14: true} {
		d := newDriver(t, newNetwork(3*seatCount, 3))
		require.False(t, d.isNextEpochShort())
		slow := d.State.Assignment.Shards[2].Members[:slowCount]
		d.getDelay = func(_, voter protocol.ValidatorID) uint16 {
			if slices.Contains(slow, voter) {
				return 100
			}
			return 10
		}
		d.runFor(epochDuration / 4)
		require.Empty(t, rootchain.DescribeRepairs(d.State), "only one leader has reported the slowdown")
		require.Equal(t, isSlow, d.isNextEpochShort(), "%d slow members", slowCount)
		if isSlow {
			d.requireWorst(2, rootchain.ConditionSlow)
			require.Equal(t, []string{"epoch 2 is shortened from 16s to 5.333s"}, rootchain.DescribeRepairs(d.State))
			d.runEpochs(3)
			require.False(t, d.isNextEpochShort())
		}
	}
}

func TestProbesThatLoadDelaysShortenNoEpoch(t *testing.T) {
	for transferCount, isShort := range map[uint32]bool{10: true, 6000: false} {
		d := newDriver(t, newNetwork(12, 3))
		d.transferCount = transferCount
		d.runEpochs(1)
		d.getDelay = func(leader, _ protocol.ValidatorID) uint16 {
			if shard, _ := d.State.Assignment.FindShard(leader); shard == 0 {
				return 100
			}
			return 10
		}
		require.Equal(t, isShort, d.isNextEpochShort(), "%d transfers in each block", transferCount)
	}
}

func TestS12FalseReportsShortenOnlyABoundedShareOfEpochs(t *testing.T) {
	d := newDriver(t, newNetwork(12, 3))
	d.getDelay = func(leader, _ protocol.ValidatorID) uint16 {
		if shard, _ := d.State.Assignment.FindShard(leader); shard == 0 {
			return 1000
		}
		return 10
	}
	for epoch, expected := range []bool{true, true, true, true, false, true, false, true} {
		require.Equal(t, expected, d.isNextEpochShort(), "epoch %d", epoch)
	}
}

func TestFalseHealthOccasionalBlocksDoNotHideASlowCommittee(t *testing.T) {
	d := newDriver(t, newNetwork(12, 3))
	d.isSeedWithheld = true
	for range 2 {
		header := d.newNextHeader(1)
		d.isDisconnected[1] = true
		d.runFor(7 * time.Second / 2)
		d.requireWorst(1, rootchain.ConditionLagging)
		require.Len(t, d.commit(newHeaderBody(d.Certify(header))).Block.Body.Headers, 1)
	}
	d.runFor(2 * time.Second)
	d.requireWorst(1, rootchain.ConditionSlow)
	require.NotEmpty(t, rootchain.DescribeRepairs(d.State))

	d.isDisconnected[1] = false
	d.runFor(2 * time.Second)
	require.Empty(t, rootchain.DescribeRepairs(d.State))
}

func TestShortEpochWaitsForItsMovers(t *testing.T) {
	d := newDriver(t, newNetwork(240, 6))
	d.isDisconnected[1] = true
	d.runFor(epochDuration / 2)
	d.requireWorst(1, rootchain.ConditionStalled)
	require.Less(t, rootchain.GetEpochDuration(d.State), epochDuration/2)
	require.Zero(t, d.State.Epoch)
	d.commit(&protocol.RootBody{Ready: []*protocol.ReadyCertificate{d.SignReady(1)}})
	require.EqualValues(t, 1, d.State.Epoch)
}

// commitCredits finalizes a block of each shard but silent. In it, shards 1 and 2 each send sentCount
// credits to shard 0, which applies up to appliedCount of those from each shard that is not silent.
func (d *driver) commitCredits(sentCount, appliedCount protocol.Position, silent ...protocol.ShardID) {
	destination := d.newNextHeader(0)
	headers := []*protocol.ShardHeader{destination}
	for source := protocol.ShardID(1); source <= 2; source++ {
		if header := d.newNextHeader(source); !slices.Contains(silent, source) {
			destination.Cursors[source] = min(destination.Cursors[source]+appliedCount, header.Sent[0])
			header.Sent[0] += sentCount
			headers = append(headers, header)
		}
	}
	if slices.Contains(silent, 0) {
		headers = headers[1:]
	}
	body := new(protocol.RootBody)
	for _, header := range headers {
		header.Closing = d.State.Shards[header.Shard].IsHandoverDue
		body.Headers = append(body.Headers, d.Certify(header))
	}
	require.Len(d.t, d.commit(body).Block.Body.Headers, len(headers))
}

func TestUnboundedGrowthEveryonePaysOneSlowCommittee(t *testing.T) {
	const sentCount, appliedCount, roundCount, overdueRounds = 100, 25, 300, 16
	d := newDriver(t, newNetwork(12, 3))
	for range roundCount {
		if d.State.IsAcceptingCredits(0) {
			d.commitCredits(sentCount, appliedCount)
		} else {
			require.GreaterOrEqual(t, rootchain.RankShards(d.State)[0].Condition, rootchain.ConditionLagging)
			d.commitCredits(0, appliedCount)
		}
		require.LessOrEqual(t, int(d.State.GetCreditBacklog(0)), 2*sentCount*2*overdueRounds)
	}
	require.Greater(t, int(d.State.GetHead(0).Cursors[1]), roundCount*appliedCount*9/10, "backpressure left the destination idle")
}

func TestL6ReplacedLeaderCausesNoBackpressure(t *testing.T) {
	d := newDriver(t, newNetwork(12, 3))
	d.commitCredits(100, 100)
	for term := d.State.Shards[0].Term.Number; d.State.Shards[0].Term.Number == term; {
		d.commitCredits(100, 0, 0)
	}
	for !d.State.IsStalled(0) {
		require.True(t, d.State.IsAcceptingCredits(0))
		d.commitCredits(100, 0, 0)
	}
	require.False(t, d.State.IsAcceptingCredits(0), "a dead destination must be busy before the debit")
	for range 20 {
		d.commitCredits(100, 500)
		require.True(t, d.State.IsAcceptingCredits(0))
	}
}

// The destination stages every credit in time, and applies it over 4 s later.
func TestSlowRootCausesNoBackpressure(t *testing.T) {
	const rootInterval, delayCount = 900 * time.Millisecond, 5
	d := newDriver(t, newNetwork(12, 3))
	roots := []*rootchain.State{d.State}
	for range 25 {
		old := roots[max(len(roots)-delayCount, 0)]
		destination, source, other := d.newNextHeader(0), d.newNextHeader(1), d.newNextHeader(2)
		source.Sent[0] += 100
		destination.Cursors[1] = old.GetHead(1).Sent[0]
		claims := []protocol.CreditClaim{{Source: 1, Term: source.Term, Height: source.Height, OutboxRoot: source.OutboxRoot}}
		destination.ClaimsHash = protocol.HashClaims(claims)
		body := new(protocol.RootBody)
		for _, header := range []*protocol.ShardHeader{destination, source, other} {
			header.Closing = d.State.Shards[header.Shard].IsHandoverDue
			body.Headers = append(body.Headers, d.Certify(header))
		}
		body.Headers[0].Claims.Listed = claims
		require.Len(t, d.CommitAt(d.State.Timestamp.Add(rootInterval), body).Block.Body.Headers, 3)
		roots = append(roots, d.State)
		require.True(t, d.State.IsAcceptingCredits(0))
		require.False(t, d.State.IsSlow(0))
	}
	require.Less(t, d.State.GetHead(0).Cursors[1], d.State.GetHead(1).Sent[0])
	require.Zero(t, d.State.GetCreditBacklog(0))
}

// The root records each header 4 s after the root block on which it was built.
func TestSlowRootMakesNoShardSlow(t *testing.T) {
	d := newDriver(t, newNetwork(12, 3))
	for range 8 {
		body := new(protocol.RootBody)
		for shard := range protocol.ShardID(3) {
			header := d.newNextHeader(shard)
			header.Closing = d.State.Shards[shard].IsHandoverDue
			body.Headers = append(body.Headers, d.Certify(header))
		}
		require.Len(t, d.CommitAt(d.State.Timestamp.Add(4*time.Second), body).Block.Body.Headers, 3)
		require.False(t, d.State.IsSlow(0))
	}
}

func TestFastCommitteeAcceptsALargeBacklog(t *testing.T) {
	d := newDriver(t, newNetwork(12, 3))
	for range 40 {
		d.commitCredits(protocol.MaxBlockPayments, protocol.MaxBlockPayments)
		require.True(t, d.State.IsAcceptingCredits(0))
	}
}

func TestS9CreditsOfAStalledSourceBlockNoOther(t *testing.T) {
	d := newDriver(t, newNetwork(12, 3))
	d.commitCredits(100, 0)
	for range 40 {
		d.commitCredits(100, 100, 2)
		require.True(t, d.State.IsAcceptingCredits(0))
	}
	require.EqualValues(t, 200, d.State.GetCreditBacklog(0))
}
