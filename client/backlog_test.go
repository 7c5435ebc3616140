package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/mempool"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func TestBacklogDrainsOldestFirstOnlyAfterAShortOutage(t *testing.T) {
	const refusedCount = 2 * minDrainCount
	for outage, expectedFirst := range map[time.Duration]int{2 * time.Second: 0, 2 * maxFIFOAge: minDrainCount + 1} {
		start, node, open := time.Now(), new(endpoint), new(stream)
		tracked := tracker{client: &Client{shardCount: 1}, uncommitted: make(map[protocol.Hash][]*submission), sender: &sender{
			nodes:  &directory{answerTimeout: time.Hour, routes: []route{{active: []*endpoint{node}, rankTime: start.Add(time.Hour)}}},
			shards: make([]shardProgress, 1), streams: map[*endpoint]*stream{node: open},
		}}
		addSubmissions := func(count int, now time.Time) {
			for range count {
				tracked.startSubmissions([]*submission{{ctx: t.Context(), onReceipt: func(Receipt) {}}}, now)
			}
		}
		addSubmissions(refusedCount, start)
		refusal := &salvorav1.TransferEvent{Status: salvorav1.Status_STATUS_BUSY, Reason: mempool.ReasonOverloaded.String(), RetryAfterMs: 1000}
		for _, s := range open.unsent {
			require.NoError(t, tracked.applyClaim(s, refusal, start))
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
