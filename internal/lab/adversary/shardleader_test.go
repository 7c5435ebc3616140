package adversary_test

import (
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/protocol"
)

func TestL3LeaderThatWithholdsWorkIsReplacedAndIsNoCandidate(t *testing.T) {
	for _, behavior := range []string{"drop-forwards", "censor", "withhold-proposals", "withhold-credits"} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, options{behaviors: []string{behavior}, validatorCount: 26, epochDuration: 24 * time.Second})
			n.awaitSecondTerm()
			term, deadline := n.getTerm(), n.world.Elapsed()+3*time.Second
			require.True(t, n.isColluder(term.Leader))
			for index := 0; n.getTerm().Number == term.Number; index++ {
				require.Less(t, n.world.Elapsed(), deadline)
				n.submitPayment(n.accounts[index%accountCount])
				n.world.RunFor(10 * time.Millisecond)
			}
			n.runUntil(func() bool { return n.getRoot().Epoch == 1 }, time.Minute)
			require.EqualValues(t, 1, n.getRoot().Evidence.GetEvidence(term.Leader).FailedTerms)
			require.NotContains(t, schedule.SelectCandidates(n.getRoot(), term.Committee), term.Leader)
			for _, id := range n.honest {
				require.Zero(t, n.getRoot().Evidence.GetEvidence(id).FailedTerms, "validator %d", id)
			}
		})
	}
}

// L2 bounds an expected share, and one run has only about 33 terms, so each run checks the candidates, and the sum of all runs the terms.
func TestL2FalseCapacityAndLoadGiveNoHoldOnTheLeadership(t *testing.T) {
	longtest.SkipIfShort(t)
	var colluderTermCount, termCount atomic.Int64
	t.Cleanup(func() {
		require.Positive(t, termCount.Load())
		require.LessOrEqual(t, 100*colluderTermCount.Load(), 38*termCount.Load())
	})
	for seed := range uint64(8) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, options{
				behaviors: []string{"fake-capacity", "false-load", "false-delays"}, seed: seed, validatorCount: 20, colluderCount: 4,
			})
			n.world.After(0, func() { n.requireCandidateShare(40) })
			n.runPayments(7 * n.Genesis.Parameters.EpochDuration)
			countTerms := func(ids []protocol.ValidatorID) (count int64) {
				for _, id := range ids {
					count += int64(n.getRoot().Evidence.GetEvidence(id).LedTerms)
				}
				return count
			}
			colluderTermCount.Add(countTerms(n.colluders))
			termCount.Add(countTerms(n.colluders) + countTerms(n.honest))
			var capacities []reputation.Capacity
			for _, id := range n.honest {
				require.Equal(t, reputation.MaxTrust, n.getRoot().Validators[id].Trust, "validator %d", id)
				require.Equal(t, reputation.MaxTrust, n.getRoot().Validators[id].WorkShare, "validator %d", id)
				capacities = append(capacities, n.getRoot().Validators[id].Capacity)
			}
			require.Greater(t, reputation.ComputeMedian(capacities), reputation.Capacity(500))
		})
	}
}

// requireCandidateShare checks in every second that the colluders are at most maxPercent of the candidates of all shards.
func (n *network) requireCandidateShare(maxPercent int) {
	var candidates []protocol.ValidatorID
	for _, committee := range n.getRoot().Assignment.Shards {
		candidates = append(candidates, schedule.SelectCandidates(n.getRoot(), committee)...)
	}
	count := len(candidates)
	require.LessOrEqual(n.t, 100*(count-len(slices.DeleteFunc(candidates, n.isColluder))), maxPercent*count)
	n.world.After(time.Second, func() { n.requireCandidateShare(maxPercent) })
}

// runLeaderThatServesFewTransfers returns after that leader's term, or after 3 s. The leader takes one forward in each
// block interval. With isRefusing, it refuses the others instead of dropping them.
func runLeaderThatServesFewTransfers(t *testing.T, payerCount int, isRefusing bool) (*network, rootchain.Term) {
	n := startNetwork(t, options{validatorCount: 26, accountCount: max(payerCount, accountCount), epochDuration: 24 * time.Second})
	term := n.awaitSecondTerm()
	deadline, serviceTime := n.world.Elapsed()+3*time.Second, time.Duration(0)
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var forward ingress.Forward
		if packet.Kind != forward.Kind() || packet.To != term.Leader || codec.Decode(packet.Payload, &forward) != nil {
			return hosttest.DefaultLink()
		}
		if n.world.Elapsed() >= serviceTime {
			serviceTime = n.world.Elapsed() + n.Genesis.Parameters.BlockInterval
			return hosttest.DefaultLink()
		}
		if isRefusing {
			reply := &ingress.Acknowledgement{IDs: []uint64{forward.ID}}
			for _, transfer := range forward.Transfers {
				reply.Refusals = append(reply.Refusals, ingress.Refusal{Key: transfer.Key(), Reason: ingress.BusyPayerOverShare})
			}
			n.world.After(0, func() { n.world.SendMessage(term.Leader, forward.Origin, reply) })
		}
		return hosttest.BlockedLink()
	})
	for index := 0; n.getTerm().Number == term.Number && n.world.Elapsed() < deadline; index++ {
		n.submitPayment(n.accounts[index%payerCount])
		n.world.RunFor(5 * time.Millisecond)
	}
	return n, term
}

func TestLeaderThatRefusesMostTransfersOfEachPayerIsReplaced(t *testing.T) {
	t.Parallel()
	n, term := runLeaderThatServesFewTransfers(t, 8, true)
	require.Greater(t, n.getTerm().Number, term.Number)
}

// With few payers, every block serves one of them.
func TestL3LeaderThatServesFewTransfersLosesWorkShare(t *testing.T) {
	t.Parallel()
	for _, payerCount := range []int{8, accountCount, 512} {
		n, term := runLeaderThatServesFewTransfers(t, payerCount, false)
		require.Greater(t, n.getTerm().Number, term.Number, "%d payers", payerCount)
		n.runUntil(func() bool { return n.getRoot().Epoch == 1 }, time.Minute)
		require.Less(t, n.getRoot().Validators[term.Leader].WorkShare, reputation.MaxTrust, "%d payers", payerCount)
	}
}

func TestLeaderThatPushesFalseCreditsToTheOnlyOtherShardLosesWorkShare(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, options{behaviors: []string{"push-false-credits"}, epochDuration: 24 * time.Second})
	n.awaitSecondTerm()
	leader := n.getTerm().Leader
	require.True(t, n.isColluder(leader))
	maxLatency := n.runPayments(6 * time.Second)
	n.runUntil(func() bool { return n.getRoot().Epoch == 1 }, time.Minute)
	knownbug.Expect(t, "K28", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, n.getRoot().Validators[leader].WorkShare, reputation.MaxTrust) },
		Bound: func(t testing.TB) { require.Less(t, maxLatency, 750*time.Millisecond) },
	})
}

// losesWorkShare runs a leader with behavior in one of three shards, under load.
// runFaultyLeader reports whether the leader loses work share, and the largest latency of the payments, which must all settle.
func runFaultyLeader(t *testing.T, behavior string, seed uint64, linkDelay time.Duration) (isPenalized bool, maxLatency time.Duration) {
	n := startNetwork(t, options{behaviors: []string{behavior}, validatorCount: 18, shardCount: 3, seed: seed, linkDelay: linkDelay, epochDuration: 24 * time.Second})
	n.awaitSecondTerm()
	leader := n.getTerm().Leader
	require.True(t, n.isColluder(leader))
	for index := range 800 {
		n.submitPayment(n.accounts[index%accountCount])
		n.world.RunFor(5 * time.Millisecond)
	}
	n.runUntil(func() bool { return n.getRoot().Epoch == 1 }, time.Minute)
	for _, id := range n.honest {
		require.Zero(t, n.getRoot().Evidence.GetEvidence(id).FailedTerms, "validator %d", id)
	}
	require.True(t, n.isSettled())
	return n.getRoot().Validators[leader].WorkShare < reputation.MaxTrust, slices.Max(n.latencies)
}

// About half of the seeds fail, because a pull ends before the root shows the delay.
func TestLeaderThatDelaysCreditsOnShortLinksLosesWorkShare(t *testing.T) {
	t.Parallel()
	isPenalized, maxLatency := true, time.Duration(0)
	for seed := uint64(0); seed < 12 && isPenalized; seed++ {
		isPenalized, maxLatency = runFaultyLeader(t, "delay-credits=2s", seed, 50*time.Millisecond)
	}
	knownbug.Expect(t, "K28", knownbug.Checks{
		Fixed: func(t testing.TB) { require.True(t, isPenalized) },
		Bound: func(t testing.TB) {
			require.Less(t, maxLatency, 2500*time.Millisecond, "the delay plus one settlement")
		},
	})
}

// Late credits are the fault of either end, so only a third shard shows which. On short links, a pull would hide them.
func TestL3LeaderThatWithholdsBlocksOrCreditsLosesWorkShare(t *testing.T) {
	for _, behavior := range []string{"withhold-proposals", "push-false-credits", "delay-credits=2s", "withhold-certificates"} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			isPenalized, maxLatency := runFaultyLeader(t, behavior, 0, 80*time.Millisecond)
			checkWorkShare := func(t testing.TB) { require.True(t, isPenalized) }
			if behavior == "withhold-certificates" {
				knownbug.Expect(t, "K28", knownbug.Checks{
					Fixed: checkWorkShare,
					Bound: func(t testing.TB) { require.Less(t, maxLatency, 4*time.Second) },
				})
			} else {
				checkWorkShare(t)
			}
		})
	}
}
