package retry

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func TestL9LoadIsSpreadOverFastMembersWithoutHedges(t *testing.T) {
	f := newFixture(t)
	f.addLoad("payer", 2000, 0, 10*time.Second)
	f.runUntilDone()
	require.LessOrEqual(t, f.maxLatencies["payer"], normalLatency)
	require.LessOrEqual(t, f.sentCount, f.addedCount+memberCount/2)
	for node, count := range f.sentCounts {
		require.True(t, node > 0 && node%2 == 0, "node %d is not a fast member", node)
		require.Less(t, count, 10*300)
	}
}

func TestLoadLeavesAMemberThatHasBecomeTheLeader(t *testing.T) {
	f := newFixture(t)
	f.addLoad("payer", 2000, 0, 6*time.Second)
	f.RunFor(2 * time.Second)
	leader := f.shards[0].route.active[0].id
	f.SetMembers(0, newMembers(leader))
	f.RunFor(time.Second)
	sentCount := f.sentCounts[leader]
	f.runUntilDone()
	require.Equal(t, sentCount, f.sentCounts[leader])
	require.LessOrEqual(t, f.maxLatencies["payer"], normalLatency)
}

func TestL7FaultyMembersDelayATransferOnce(t *testing.T) {
	for name, test := range map[string]struct {
		answer   func(*fixture, NodeID, *Transfer)
		maxDelay time.Duration
	}{
		"silent": {func(*fixture, NodeID, *Transfer) {}, minHedgeDelay},
		"dead":   {func(f *fixture, node NodeID, _ *Transfer) { f.HandleFailure(node, "reset", f.Elapsed()) }, FlushInterval},
		"busy": {func(f *fixture, node NodeID, transfer *Transfer) {
			f.sendClaim(node, transfer, receipt.StatusBusy, salvorav1.BusyReason_BUSY_REASON_COMMITTEE_OVERLOADED)
		}, FlushInterval},
		"drops after acknowledging": {func(f *fixture, node NodeID, transfer *Transfer) {
			f.sendClaim(node, transfer, receipt.StatusPending, 0)
		}, normalLatency + minHedgeDelay},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addLoad("payer", 1000, 0, 10*time.Second)
			f.After(3*time.Second, func() {
				faulty := f.shards[0].route.active[0].id
				f.intercept = func(node NodeID, batch []*Transfer) bool {
					for index := 0; node == faulty && index < len(batch); index++ {
						test.answer(f, node, batch[index])
					}
					return node == faulty
				}
			})
			f.runUntilDone()
			require.LessOrEqual(t, f.maxLatencies["payer"], normalLatency+test.maxDelay)
			require.Less(t, f.sentCount, f.addedCount*103/100)
		})
	}
}

func TestL7FalseMemberListCannotBlockATransfer(t *testing.T) {
	for _, status := range []receipt.Status{receipt.StatusPending, receipt.StatusBusy, receipt.StatusRefused} {
		f := newFixture(t)
		f.intercept = func(node NodeID, batch []*Transfer) bool {
			for index := 0; node > 0 && index < len(batch); index++ {
				f.sendClaim(node, batch[index], receipt.StatusPending, 0)
				f.sendClaim(node, batch[index], status, 0)
			}
			return node > 0
		}
		f.addLoad("payer", 1000, 0, time.Second)
		f.runUntilDone()
		require.Less(t, f.maxLatencies["payer"], 15*time.Second, "status %s", status)
	}
}

func TestL6BacklogOfAStallDrainsAtThePeakRate(t *testing.T) {
	const stallDuration, peakRate = 20 * time.Second, 8000
	f := newFixture(t)
	f.addLoad("payer", 1250, 0, stallDuration)
	f.blockLimit = 0
	f.After(stallDuration, func() { f.blockLimit = peakRate / int(time.Second/round) })
	f.runUntilDone()
	require.LessOrEqual(t, f.Elapsed(), stallDuration+time.Duration(f.addedCount)*time.Second/peakRate+normalLatency)
	require.Less(t, f.sentCount, f.addedCount*115/100)
}

func TestL6SilentCommitteeGetsFewCopiesAndItsBacklogAtOnce(t *testing.T) {
	const stallDuration = 20 * time.Second
	f := newFixture(t)
	f.intercept = func(NodeID, []*Transfer) bool { return f.Elapsed() > time.Second && f.Elapsed() < stallDuration }
	f.addLoad("payer", 1250, 0, stallDuration)
	f.RunFor(stallDuration + 2*round)
	require.Len(t, f.watchers, f.addedCount)
	f.runUntilDone()
	require.Less(t, f.sentCount, f.addedCount*115/100)
}

// A member acknowledges a small payment only when it has the payee's proof, which can outlast every attempt.
func TestL6LateProofsEndTheSilenceOfAFlow(t *testing.T) {
	f := newFixture(t)
	f.intercept = func(node NodeID, batch []*Transfer) bool {
		for _, transfer := range batch {
			if f.watchers[transfer] == nil {
				f.queue, f.watchers[transfer] = append(f.queue, transfer), []NodeID{node}
			}
		}
		return true
	}
	f.addLoad("payer", 50, 0, 30*time.Second)
	f.runUntilDone()
	require.Less(t, f.maxLatencies["payer"], 5*time.Second)
}

func TestL6RefusalsOfAFormerLeaderDoNotSlowTheDrain(t *testing.T) {
	const outageStart, outageDuration = 2 * time.Second, 3 * time.Second
	f := newFixture(t)
	f.getBusyReason = func(*Transfer) salvorav1.BusyReason {
		if f.Elapsed() > outageStart && f.term == 0 {
			return salvorav1.BusyReason_BUSY_REASON_COMMITTEE_OVERLOADED
		}
		return 0
	}
	f.After(outageStart+outageDuration, func() { f.term++ })
	f.addLoad("payer", 2500, 0, 15*time.Second)
	f.runUntilDone()
	require.LessOrEqual(t, f.maxLatencies["payer"], outageDuration+2*normalLatency+2*round)
}

func TestL6PauseDoesNotCopyAnOvertakenBacklog(t *testing.T) {
	f := newFixture(t)
	f.addLoad("heavy", 20_000, time.Second, time.Second)
	f.addLoad("other", 1000, 0, 10*time.Second)
	random := rand.New(rand.NewPCG(1, 1))
	f.repeatCallback(round, func() { // A fair queue reorders the backlog.
		random.Shuffle(len(f.queue), func(a, b int) { f.queue[a], f.queue[b] = f.queue[b], f.queue[a] })
		if f.blockLimit = 750; f.Elapsed() > 4*time.Second && f.Elapsed() < 6*time.Second {
			f.blockLimit = 0
		}
	})
	f.runUntilDone()
	require.Less(t, f.sentCount, f.addedCount*115/100)
}

func TestBurstOfOnePayerDelaysNoOther(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	f.getBusyReason = func(transfer *Transfer) salvorav1.BusyReason {
		if transfer.Owner == "heavy" && len(f.queue) >= 2*f.blockLimit {
			return salvorav1.BusyReason_BUSY_REASON_PAYER_OVER_SHARE
		}
		return 0
	}
	f.addLoad("heavy", 25_000, time.Second, 4*time.Second)
	f.addLoad("other", 100, 0, 15*time.Second)
	f.runUntilDone()
	require.LessOrEqual(t, f.maxLatencies["other"], normalLatency+2*round)
	require.Less(t, f.Elapsed(), 17*time.Second, "at 85% of the committee's rate, the last proof arrives at 17 s")
	require.Less(t, f.sentCount, 5*f.addedCount/2)
}

// limitQueue makes the committee refuse transfers with reason while maxLength are queued.
func (f *fixture) limitQueue(maxLength int, reason salvorav1.BusyReason) {
	f.getBusyReason = func(*Transfer) salvorav1.BusyReason {
		if len(f.queue) >= maxLength {
			return reason
		}
		return 0
	}
}

func TestNewTransfersDoNotWaitForTheBacklogOfAnOverload(t *testing.T) {
	f := newFixture(t)
	f.blockLimit = 250
	f.limitQueue(4*f.blockLimit, salvorav1.BusyReason_BUSY_REASON_COMMITTEE_OVERLOADED)
	f.addLoad("overload", 2500, 0, 10*time.Second)
	f.addLoad("later", 500, 13*time.Second, 10*time.Second)
	f.runUntilDone()
	require.Less(t, f.maxLatencies["later"], 3*time.Second)
	require.Less(t, f.Elapsed(), 32*time.Second, "the committee needs 30 s at its full rate")
	require.Less(t, f.sentCount, 2*f.addedCount)
}

func TestLastingOverloadLeavesNoQueueAtTheLeader(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	f.blockLimit = 500
	f.limitQueue(32*f.blockLimit, salvorav1.BusyReason_BUSY_REASON_PAYER_OVER_SHARE)
	for payer := range 300 {
		f.addLoad(strconv.Itoa(payer), 20, 0, 45*time.Second)
	}
	f.addLoad("later", 500, 50*time.Second, 10*time.Second)
	f.RunFor(45 * time.Second)
	require.Greater(t, len(f.isFinal), 45*2000*9/10)
	f.RunFor(20 * time.Second)
	require.Positive(t, f.maxLatencies["later"])
	require.Less(t, f.maxLatencies["later"], 2*time.Second)
}

func TestTransferThatNeedsItsOwnProofHidesNoExpiredBacklog(t *testing.T) {
	f := newFixture(t)
	s, lookupCount := f.shards[0], 0
	s.flows[0].window.size = 0 // As in an overload, no backlog is sent.
	f.intercept = func(NodeID, []*Transfer) bool { return true }
	s.expired.lookUp = func(_ *protocol.ShardHeader, transfers []*Transfer) { lookupCount += len(transfers) }
	for index := range 1 + minLookupTransfers {
		transfer := &Transfer{Signed: &protocol.Transfer{Payments: make([]protocol.Payment, 1)}, Owner: "payer"}
		transfer.ValidUntil = protocol.Timestamp(min(index, 1))
		copy(transfer.BodyHash[:], strconv.Itoa(index))
		f.AddTransfer(transfer, 0)
	}
	for height := range 2 {
		s.expired.recordHead(&protocol.ShardHeader{Height: protocol.Height(1 + height), Timestamp: protocol.Timestamp(1 + height)})
		f.RunFor(3 * collectionTime)
	}
	require.Equal(t, minLookupTransfers, lookupCount)
}

func TestFailedLookupLeavesSomeExpiredTransfersToSingleProofs(t *testing.T) {
	var lookupSizes []int
	set := expiredSet{head: &protocol.ShardHeader{Timestamp: 1}}
	var started []*Transfer
	set.lookUp = func(_ *protocol.ShardHeader, transfers []*Transfer) {
		started, lookupSizes = transfers, append(lookupSizes, len(transfers))
	}
	for range 2*minLookupTransfers + 1 {
		require.True(t, set.addIfExpired(new(Transfer)))
	}
	for step, expectedCount := range []int{0, minLookupTransfers, minLookupTransfers + 1} {
		now := time.Duration(step) * collectionTime
		require.Len(t, set.takeUndecidable(now), expectedCount)
		set.finishLookup(started, false, now)
	}
	require.Equal(t, []int{2*minLookupTransfers + 1, minLookupTransfers + 1}, lookupSizes)
}

func TestBacklogForAStalledDestinationDelaysNoOtherPayment(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	f.blockLimit = 1000
	f.getBusyReason = func(transfer *Transfer) salvorav1.BusyReason {
		if transfer.Owner == "blocked" && f.Elapsed() < 30*time.Second {
			return salvorav1.BusyReason_BUSY_REASON_DESTINATION
		}
		return 0
	}
	f.addLoad("blocked", 600, 0, 30*time.Second)
	f.addLoad("other", 600, 0, 40*time.Second)
	f.runUntilDone()
	require.Less(t, f.maxLatencies["other"], 5*time.Second/2)
	require.Less(t, f.Elapsed(), 42*time.Second)
}

func TestRefusalsDoNotLeaveTheWindowClosedOnASlowNetwork(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	f.finalityDelay = 2500 * time.Millisecond
	f.getBusyReason = func(*Transfer) salvorav1.BusyReason {
		if f.Elapsed() > 5*time.Second && f.Elapsed() < 6*time.Second {
			return salvorav1.BusyReason_BUSY_REASON_COMMITTEE_OVERLOADED
		}
		return 0
	}
	f.addLoad("first", 2500, 0, 25*time.Second)
	f.addLoad("later", 2500, 25*time.Second, 5*time.Second)
	f.runUntilDone()
	require.LessOrEqual(t, f.maxLatencies["later"], f.finalityDelay+2*round)
}

func TestOverloadByManyPayersKeepsTheCommitteeBusyWithFewRefusals(t *testing.T) {
	longtest.SkipIfShort(t)
	const duration, capacity = 20 * time.Second, 4000
	f := newFixture(t)
	f.blockLimit = capacity / int(time.Second/round)
	f.limitQueue(capacity, salvorav1.BusyReason_BUSY_REASON_PAYER_OVER_SHARE)
	for payer := range 1000 {
		f.addLoad(strconv.Itoa(payer), 4*capacity/1000, time.Duration(payer)*time.Millisecond, duration)
	}
	f.RunFor(duration / 2)
	finalCount, sentCount := len(f.isFinal), f.sentCount
	f.RunFor(duration / 2)
	require.GreaterOrEqual(t, len(f.isFinal)-finalCount, capacity*10*95/100)
	require.Less(t, f.sentCount-sentCount, capacity*10*2)
}

func TestBacklogIsNotSpentOnTransfersThatAreAboutToExpire(t *testing.T) {
	f := newFixture(t)
	s, sent := f.shards[0], make(map[protocol.Timestamp]int)
	f.intercept = func(_ NodeID, batch []*Transfer) bool {
		for _, transfer := range batch {
			sent[transfer.ValidUntil]++
		}
		return false
	}
	s.expired.recordHead(&protocol.ShardHeader{Height: 1})
	s.flows[0].window.size, f.blockLimit = minWindow, 0
	soon, late := protocol.Timestamp(0).Add(time.Second), protocol.Timestamp(0).Add(time.Minute)
	for index, validUntil := range slices.Concat(slices.Repeat([]protocol.Timestamp{soon}, minWindow), slices.Repeat([]protocol.Timestamp{late}, minWindow)) {
		transfer := &Transfer{Signed: &protocol.Transfer{Payments: make([]protocol.Payment, 1)}, Owner: "payer"}
		copy(transfer.BodyHash[:], strconv.Itoa(index))
		transfer.Payer, transfer.ValidUntil = protocol.Address(transfer.BodyHash), validUntil
		f.AddTransfer(transfer, -2*maxRetryDelay)
		f.addedCount++
	}
	f.RunFor(round)
	require.Zero(t, sent[soon])
	f.blockLimit = minWindow
	f.runUntilDone()
}

func TestQueueingDelayLengthensTheWaitBeforeAHedge(t *testing.T) {
	f := newFixture(t)
	f.addLoad("payer", 1000, 0, 20*time.Second)
	f.RunFor(2 * time.Second)
	f.finalityDelay += time.Second
	f.RunFor(5 * time.Second)
	slowNode, sentCount := f.shards[0].route.active[0].id, f.sentCount
	f.intercept = func(node NodeID, batch []*Transfer) bool {
		if node != slowNode || f.watchers[batch[0]] != nil {
			return false
		}
		f.sendClaim(node, batch[0], receipt.StatusPending, 0)
		f.After(minHedgeDelay+round, func() { f.admitBatch(node, batch) })
		return true
	}
	f.RunFor(10 * time.Second)
	require.Less(t, f.sentCount-sentCount, 10*1000*102/100)
}

// The nodes acknowledge late, so transfers wait in the client at times although no node refuses any.
func TestLatencyAndStallsOfTheRootCloseNoWindow(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	random := rand.New(rand.NewPCG(1, 2))
	f.repeatCallback(time.Second, func() { f.finalityDelay = time.Second + time.Duration(random.Int64N(int64(4*time.Second))) })
	f.intercept = func(node NodeID, batch []*Transfer) bool {
		f.After(time.Duration(random.Int64N(int64(3*round))), func() { f.admitBatch(node, batch) })
		return true
	}
	f.addLoad("payer", 2500, 0, 30*time.Second)
	for range 30 {
		f.RunFor(time.Second)
		require.EqualValues(t, maxWindow, f.shards[0].flows[0].window.size)
	}
	f.runUntilDone()
	require.Less(t, f.maxLatencies["payer"], 5*time.Second+4*minHedgeDelay)
}

func TestSlowRootDoesNotProlongAnOverload(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	f.getBusyReason = func(*Transfer) salvorav1.BusyReason {
		if f.Elapsed() > 3*time.Second && f.Elapsed() < 8*time.Second && f.sentCount%4 != 0 {
			return salvorav1.BusyReason_BUSY_REASON_PAYER_OVER_SHARE
		}
		return 0
	}
	f.After(4*time.Second, func() { f.finalityDelay = 2500 * time.Millisecond })
	f.addLoad("payer", 3000, 0, 30*time.Second)
	f.RunFor(25 * time.Second)
	for _, flow := range f.shards[0].flows {
		require.Zero(t, flow.backlog.Len()+len(flow.expiring), "the leader's queue has long been empty")
		for _, item := range flow.recent {
			require.Less(t, f.Elapsed()-item.transfer.startTime, time.Second)
		}
	}
	f.runUntilDone()
}

func TestFloodOfOnePayerWaitsInItsClient(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	f.blockLimit = 500
	f.addLoad("flood", 8000, 0, 20*time.Second)
	f.RunFor(15 * time.Second)
	require.Less(t, len(f.queue), 6*f.blockLimit)
	require.Greater(t, len(f.isFinal), 14*2000*95/100)
}

// The nodes learn of each block at different times.
func TestHedgesCauseNoFurtherHedgesAtAHighLatency(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	f.finalityDelay, f.maxProofDelay = 2500*time.Millisecond, round
	f.addLoad("payer", 1200, 0, 30*time.Second)
	f.runUntilDone()
	require.Less(t, f.sentCount, f.addedCount*110/100)
}

// The stall causes refusals and a long wait, as an overload does. Afterwards the hosts and the root are slower than before.
func TestL6BacklogOfAStallIsNoOverload(t *testing.T) {
	longtest.SkipIfShort(t)
	const stallDuration = 10 * time.Second
	f := newFixture(t)
	blockLimit := f.blockLimit
	f.limitQueue(2000, salvorav1.BusyReason_BUSY_REASON_COMMITTEE_OVERLOADED)
	f.After(3*time.Second, func() { f.blockLimit = 0 })
	f.After(3*time.Second+stallDuration, func() { f.blockLimit, f.finalityDelay, f.certifyMillis = blockLimit, 1500*time.Millisecond, 400 })
	f.addLoad("payer", 1500, 0, 40*time.Second)
	f.runUntilDone()
	require.Less(t, f.maxLatencies["payer"], 2*stallDuration)
}

// For 12 s a leader on a slow host keeps a short queue. The handover then refuses the transfers of one second.
func TestPayerCatchesUpAtOnceAfterASlowLeader(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	f.finalityDelay, f.certifyMillis = 1500*time.Millisecond, 600
	blockLimit := f.blockLimit
	f.After(5*time.Second, func() { f.blockLimit, f.finalityDelay = 720, 2500*time.Millisecond })
	f.After(17*time.Second, func() { f.blockLimit = blockLimit })
	f.getBusyReason = func(transfer *Transfer) salvorav1.BusyReason {
		if transfer.startTime > 15*time.Second && transfer.startTime < 16*time.Second && f.Elapsed() < 19*time.Second+round {
			return salvorav1.BusyReason_BUSY_REASON_PAYER_OVER_SHARE
		}
		return 0
	}
	f.addLoad("payer", 3300, 0, 40*time.Second)
	f.runUntilDone()
	require.Less(t, f.maxLatencies["payer"], 8*time.Second)
}

// runAfterSlowLeaders lets leaders on slow hosts serve half of 3,000 transfers/s for 6 s, and refuse what exceeds maxQueueLength.
// Their successor has spare capacity, but each certificate takes over a round. It returns the longest latency.
func runAfterSlowLeaders(t *testing.T, maxQueueLength int) time.Duration {
	const payerCount, payerRate = 300, 10
	f := newFixture(t)
	f.finalityDelay, f.certifyMillis = 1250*time.Millisecond, 300
	blockLimit := f.blockLimit
	f.limitQueue(maxQueueLength, salvorav1.BusyReason_BUSY_REASON_COMMITTEE_OVERLOADED)
	f.After(5*time.Second, func() { f.blockLimit = 350 })
	f.After(11*time.Second, func() { f.blockLimit, f.term = blockLimit, 1 })
	for payer := range payerCount {
		f.addLoad(strconv.Itoa(payer), payerRate, time.Duration(payer)*time.Second/(payerCount*payerRate), 30*time.Second)
	}
	f.runUntilDone()
	return slices.Max(slices.Collect(maps.Values(f.maxLatencies)))
}

func TestCertificateTimeOfAnIdleCommitteeDoesNotProlongAnOverload(t *testing.T) {
	require.Less(t, runAfterSlowLeaders(t, 2000), 14*time.Second)
}

func TestManyPayersCatchUpAfterSlowLeaders(t *testing.T) {
	require.Less(t, runAfterSlowLeaders(t, 2200), 11*time.Second)
}

// The committee has 5% more capacity than the payer needs, so the backlog of a stall lasts for as long as the load.
func TestPayerNearCapacityLeavesNoTransferBehind(t *testing.T) {
	const stallDuration = 6 * time.Second
	f := newFixture(t)
	f.blockLimit, f.validUntil = 1050, protocol.Timestamp(0).Add(time.Minute)
	f.After(3*time.Second, func() { f.blockLimit = 0 })
	f.After(3*time.Second+stallDuration, func() { f.blockLimit = 1050 })
	f.limitQueue(8*1050, salvorav1.BusyReason_BUSY_REASON_PAYER_OVER_SHARE)
	f.addLoad("payer", 4000, 0, 30*time.Second)
	f.runUntilDone()
	require.Less(t, f.maxLatencies["payer"], stallDuration+3*normalLatency)
}

func TestLargePayerDoesNotWaitForItsBacklogAfterAnOverloadByMany(t *testing.T) {
	const overloadDuration = 15 * time.Second
	f := newFixture(t)
	f.blockLimit, f.validUntil = 500, protocol.Timestamp(0).Add(time.Minute)
	f.limitQueue(4*f.blockLimit, salvorav1.BusyReason_BUSY_REASON_PAYER_OVER_SHARE)
	for payer := range 200 {
		f.addLoad(strconv.Itoa(payer), 20, time.Duration(payer)*time.Second/4000, overloadDuration)
	}
	f.addLoad("large", 5000, 0, overloadDuration)
	f.RunFor(overloadDuration + 5*time.Second)
	transfer := &Transfer{Signed: &protocol.Transfer{Payments: make([]protocol.Payment, 1)}, Owner: "later"}
	copy(transfer.Payer[:], "large")
	require.Positive(t, f.shards[0].payerFlows[transfer.Payer].backlog.Len())
	f.AddTransfer(transfer, f.Elapsed())
	require.True(t, f.RunUntil(func() bool { return transfer.IsDone }, 3*time.Second))
}

// The committee carries 2,200 transfers/s with slow certificates, and serves the 1,400/s of the neighbors first. Before that,
// it carries 800/s for 10 s, and refuses half of the neighbors' attempts.
func TestNeighborsDoNotYieldToAFloodingPayerOfTheSameClient(t *testing.T) {
	const neighborCount, neighborRate = 140, 10
	f := newFixture(t)
	f.blockLimit, f.finalityDelay, f.certifyMillis = 550, time.Second, 300
	f.After(3*time.Second, func() { f.blockLimit, f.finalityDelay, f.certifyMillis = 200, 2500*time.Millisecond, 1200 })
	f.After(13*time.Second, func() { f.blockLimit = 550 })
	isOfPayer := func(transfer *Transfer) bool { return transfer.Owner == "payer" }
	f.repeatCallback(round/2, func() {
		neighbors := slices.DeleteFunc(slices.Clone(f.queue), isOfPayer)
		f.queue = slices.Concat(neighbors, slices.DeleteFunc(f.queue, func(transfer *Transfer) bool { return !isOfPayer(transfer) }))
	})
	f.getBusyReason = func(transfer *Transfer) salvorav1.BusyReason {
		if f.blockLimit == 200 && !isOfPayer(transfer) && f.Random().IntN(2) == 0 {
			return salvorav1.BusyReason_BUSY_REASON_COMMITTEE_OVERLOADED
		}
		return 0
	}
	f.addLoad("payer", 3500, 0, 40*time.Second)
	for neighbor := range neighborCount {
		f.addLoad("early "+strconv.Itoa(neighbor), neighborRate, time.Duration(neighbor)*time.Millisecond, 30*time.Second)
		f.addLoad("late "+strconv.Itoa(neighbor), neighborRate, 30*time.Second+time.Duration(neighbor)*time.Millisecond, 10*time.Second)
	}
	f.runUntilDone()
	for neighbor := range neighborCount {
		require.Less(t, f.maxLatencies["late "+strconv.Itoa(neighbor)], 5*time.Second)
	}
}
