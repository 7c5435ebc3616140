package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/protocol"
)

// readAfterGap counts a backlog of 160 s from a cursor that skips a gap. The shards arrive one after the other, as they do
// if only some have a gap.
func readAfterGap(eventCount int) (_ *feedBuffer, events []accountEvent) {
	const spanMillis = 160_000
	events, start, end := newBacklog(eventCount)
	for index := range events {
		events[index].Timestamp = protocol.Timestamp(index * spanMillis / eventCount)
	}
	slices.SortStableFunc(events, func(a, b accountEvent) int { return int(a.Shard) - int(b.Shard) })
	start.GetAccount().HasGap, end.GetAccount().RootBlock.Timestamp = true, spanMillis
	buffer := newFeedBuffer(start)
	buffer.setTargets(end)
	buffer.addEvents(events)
	return buffer, events
}

func TestCursorAfterARepeatedGapOutlastsThePruningDuringTwoReads(t *testing.T) {
	buffer, events := readAfterGap(16_000)
	cursor, description := buffer.ages.skipOldest(buffer.delivered, 5*time.Second)
	require.Contains(t, description, "skips its oldest "+cursor.GetAccount().Balance.String()+" events")
	require.InDelta(t, 2100, cursor.GetAccount().Balance.Int64(), 100, "20 s and part of a bucket")

	resumed := newFeedBuffer(cursor)
	resumed.setTargets(buffer.targets...)
	resumed.addEvents(slices.DeleteFunc(events, func(event accountEvent) bool { return event.Timestamp < 20_000 }))
	require.True(t, resumed.getShortfall().IsZero())
}

func TestCursorAfterARepeatedGapSkipsNoStoredEventOfAQuietAccount(t *testing.T) {
	buffer, _ := readAfterGap(800)
	cursor, description := buffer.ages.skipOldest(buffer.delivered, 5*time.Second)
	require.Equal(t, buffer.delivered, cursor)
	require.Empty(t, description)
}

func TestBlockScanResumesAtTheNextStoredBlock(t *testing.T) {
	const end = 10_000
	for _, test := range []struct{ first, gapStart, gapEnd, expected protocol.Height }{
		{first: 50, gapStart: 100, gapEnd: 164, expected: 50},
		{first: 100, gapStart: 100, gapEnd: 164, expected: 164},
		{first: 100, gapStart: 100, gapEnd: end, expected: end},
		{first: 100, gapStart: 1, gapEnd: 2000, expected: 2500},
	} {
		height, err := findStoredHeight(test.first, end, func(height protocol.Height) (bool, error) {
			return (height < test.gapStart || height >= test.gapEnd) && (height < 5000 || height > 5100), nil
		})
		require.NoError(t, err)
		require.Equal(t, test.expected, height, "%+v", test)
	}
}

func TestGapInTheSecondReadOfABacklogIsMeasuredUpToTheProof(t *testing.T) {
	const prunedCount = 1500 // More than the first waypoint follows.
	events, start, end := newBacklog(3500)
	f := &feed{gateway: &Gateway{node: new(nodepool.Endpoint)}, buffer: newFeedBuffer(start), end: end, position: end}
	f.buffer.maxPages = 1
	f.buffer.setTargets(end)
	f.buffer.addEvents(events)
	require.ErrorIs(t, f.deliverPages(t.Context()), errRestartStream)
	readRest := func() error {
		f.buffer.addEvents(events[prunedCount:])
		f.position, f.end, f.gap = end, end, &GapError{Reason: "pruned"}
		return f.deliverPages(t.Context())
	}
	require.ErrorIs(t, readRest(), errRestartStream)
	var gap *GapError
	require.ErrorAs(t, readRest(), &gap)
	require.EqualValues(t, prunedCount, gap.ResumeCursor.GetAccount().Balance.Int64())
}
