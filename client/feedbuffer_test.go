package client

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// newBacklog returns credits of 1 in three shards, and the cursors before and after them.
func newBacklog(eventCount int) (events []accountEvent, start, end protocol.FeedCursor) {
	const shardCount = 3
	random := rand.New(rand.NewPCG(1, 0))
	start = protocol.NewGenesisCursor(shardCount).WithAccount(&protocol.AccountCursor{AccountTotals: protocol.NewAccountTotals(0, 0)})
	end = start
	for index := range eventCount {
		header := &protocol.ShardHeader{Shard: protocol.ShardID(random.IntN(shardCount)), Height: protocol.Height(index + 1)}
		payout := &PayoutEvent{Amount: 1, Shard: header.Shard, Offset: protocol.NewTransferOffset(header.Height, 0)}
		events, end = append(events, accountEvent{Effect: payout.GetEffect(), header: header, payout: payout}), end.Advance(payout.GetEffect())
	}
	return events, start, end
}

func TestLongBacklogIsProvedBeforeItsFirstPageInBoundedMemory(t *testing.T) {
	const eventCount, maxPages = 7500, 2
	events, start, end := newBacklog(eventCount)
	buffer := newFeedBuffer(start)
	buffer.maxPages = maxPages
	buffer.setTargets(end)
	for index := range events {
		require.False(t, buffer.getShortfall().IsZero())
		buffer.addEvents(events[index : index+1])
		require.LessOrEqual(t, len(buffer.pages), maxPages)
	}
	require.True(t, buffer.getShortfall().IsZero())
	require.Empty(t, buffer.takePages())

	deliveredCount := 0
	for index := range events {
		if buffer.addEvents(events[index : index+1]); !buffer.getShortfall().IsZero() {
			continue
		}
		for _, page := range buffer.takePages() {
			for _, payout := range page.Payouts {
				require.Equal(t, *events[deliveredCount].payout, payout)
				deliveredCount++
			}
			resumed := newFeedBuffer(page.Cursor)
			resumed.setTargets(end)
			resumed.addEvents(events)
			require.True(t, resumed.getShortfall().IsZero(), "each page's cursor resumes the feed")
			require.EqualValues(t, deliveredCount, page.Cursor.GetAccount().Balance.Int64())
		}
	}
	require.Equal(t, eventCount, deliveredCount)
}

func TestSecondReadOfABacklogCannotOmitAnEvent(t *testing.T) {
	events, start, end := newBacklog(2500)
	buffer := newFeedBuffer(start)
	buffer.maxPages = 1
	buffer.setTargets(end)
	buffer.addEvents(events)
	require.Empty(t, buffer.takePages())
	buffer.addEvents(events[1:])
	require.EqualValues(t, 1, buffer.getShortfall().Balance.Int64())
}
