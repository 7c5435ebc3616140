package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/mempool"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func newTestTracker(start time.Time) (*tracker, *stream) {
	node := new(endpoint)
	open := &stream{node: node}
	return &tracker{
		client: &Client{shardCount: 1}, uncommitted: make(map[protocol.Hash][]*submission),
		resends: make(resendBudget), overShareTimes: make(map[protocol.Address]time.Time), parkedGroups: make(map[resendGroup]bool),
		sender: &sender{
			nodes:  &directory{answerTimeout: time.Hour, routes: []route{{active: []*endpoint{node}, rankTime: start.Add(time.Hour)}}},
			shards: make([]shardProgress, 1), streams: map[*endpoint]*stream{node: open},
		},
	}, open
}

func newRefusal(reason mempool.Reason) *salvorav1.TransferEvent {
	return &salvorav1.TransferEvent{Status: salvorav1.Status_STATUS_BUSY, Reason: reason.String(), RetryAfterMs: 1000}
}

func TestNoPayerWaitsBehindOneThatIsOverItsShare(t *testing.T) {
	start := time.Now()
	tracked, open := newTestTracker(start)
	addSubmission := func(payer byte) *submission {
		s := &submission{ctx: t.Context(), onReceipt: func(Receipt) {}}
		s.Payer = protocol.Address{payer}
		tracked.startSubmissions([]*submission{s}, start)
		return s
	}
	for _, reason := range []mempool.Reason{mempool.ReasonPayerOverShare, mempool.ReasonOverloaded} {
		require.NoError(t, tracked.applyClaim(addSubmission(1), newRefusal(reason), start))
	}
	for range 2 * minDrainCount {
		addSubmission(1)
	}
	other := addSubmission(2)
	tracked.sendBacklog(start)
	require.False(t, other.isInFlight)
	tracked.sendBacklog(start.Add(time.Second))
	require.True(t, slices.Contains(open.unsent, other))
	require.False(t, tracked.sender.shards[0].hasQueue)
}

func TestBacklogDrainsOldestFirstOnlyAfterAShortOutage(t *testing.T) {
	const refusedCount = 2 * minDrainCount
	for outage, expectedFirst := range map[time.Duration]int{2 * time.Second: 0, 2 * maxFIFOAge: minDrainCount + 1} {
		start := time.Now()
		tracked, open := newTestTracker(start)
		addSubmissions := func(count int, now time.Time) {
			for range count {
				tracked.startSubmissions([]*submission{{ctx: t.Context(), onReceipt: func(Receipt) {}}}, now)
			}
		}
		addSubmissions(refusedCount, start)
		for _, s := range open.unsent {
			require.NoError(t, tracked.applyClaim(s, newRefusal(mempool.ReasonOverloaded), start))
		}
		open.unsent = nil
		addSubmissions(1, start)
		tracked.sendBacklog(start)
		require.Empty(t, open.unsent)

		tracked.sender.shards[0].head = &protocol.ShardHeader{Load: protocol.ShardLoad{BlockLimit: (minDrainCount - resendsPerScan) * spareDivisor}}
		tracked.sendBacklog(start.Add(outage))
		require.True(t, slices.Equal(tracked.submissions[expectedFirst:][:minDrainCount], open.unsent), "outage of %v", outage)
		addSubmissions(1, start.Add(outage))
		require.Equal(t, outage > maxFIFOAge, len(open.unsent) > minDrainCount, "outage of %v", outage)
	}
}

func TestOnlyFullScansVisitTheBacklogOfAnOverload(t *testing.T) {
	const refusedCount = 10 * resendsPerScan
	start := time.Now().Add(-2 * maxFIFOAge)
	tracked, open := newTestTracker(start)
	tracked.poller.dueTime = start.Add(time.Hour)
	for index := range refusedCount {
		tracked.startSubmissions([]*submission{{ctx: t.Context(), onReceipt: func(Receipt) {}}}, start)
		open.unsent[0].Payer[0] = byte(index % 2) // Both payers share one allowance.
		require.NoError(t, tracked.applyClaim(open.unsent[0], newRefusal(mempool.ReasonPayerOverShare), start))
		open.unsent = nil
	}
	for _, step := range []struct {
		fullScanDelay time.Duration
		expectedCount int
	}{{0, resendsPerScan}, {time.Hour, resendsPerScan}, {0, 2 * resendsPerScan}} {
		tracked.fullScanTime = start.Add(step.fullScanDelay)
		tracked.runScan()
		require.Len(t, open.unsent, step.expectedCount)
		require.Len(t, tracked.unparked, step.expectedCount)
	}
}

func TestSweepIsAppliedInBatches(t *testing.T) {
	p := newSweeper(1)
	p.shards[0].isActive = true
	p.results <- &sweep{submissions: make([]*submission, maxSweepBatch+1)}
	for _, expectedCount := range []int{maxSweepBatch, 1} {
		require.True(t, p.shards[0].isActive)
		require.Len(t, p.takeBatch(<-p.results, time.Now()), expectedCount)
	}
	require.False(t, p.shards[0].isActive)
}

func TestOverloadBacklogUsesOnlySpareCapacity(t *testing.T) {
	for load, expected := range map[protocol.ShardLoad]int{
		{BlockLimit: 1800}:                      100,
		{BlockLimit: 1800, QueuedPayments: 900}: 0,
		{BlockLimit: 1800, RefusalRate: 1}:      0,
		{BlockLimit: 1 << 30}:                   899,
	} {
		require.Equal(t, resendsPerScan+expected, countSpareCapacity(&protocol.ShardHeader{TransferCount: 1000, Load: load}), "%+v", load)
	}
}
