package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

func TestBlockFromTheFutureDeletesNoHistory(t *testing.T) {
	store, err := paymentstore.Open(paymentstore.Config{Directory: t.TempDir(), ShardCount: 1, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer store.Close()
	for index, offset := range []time.Duration{0, 48 * time.Hour} {
		header := protocol.ShardHeader{Height: protocol.Height(index + 1), Timestamp: protocol.NewTimestamp(time.Now().Add(offset))}
		require.NoError(t, store.AddSegment(&protocol.Segment{
			Blocks: []*protocol.ShardBlock{{Header: header}}, Proof: protocol.BlockProof{Final: protocol.HeaderProof{Header: header}},
		}))
		restarted := &pruner{store: store, retention: 24 * time.Hour, startTime: time.Now()}
		require.NoError(t, restarted.observeHead(header.Timestamp))
		require.NoError(t, restarted.repeatDeletion())
	}
	segment, err := store.ReadSegment(0, 1)
	require.NoError(t, err)
	require.NotNil(t, segment)
}

func TestRetentionClockFollowsNoStep(t *testing.T) {
	const start, step = protocol.Timestamp(1e12), 48 * time.Hour
	for name, test := range map[string]struct{ blockStep, wallStep, expected time.Duration }{
		"no step":    {0, 0, time.Second},
		"block time": {step, 0, time.Second},
		"wall clock": {0, step, time.Second},
		"both":       {step, step, maxClockRate * time.Second},
	} {
		var clock retentionClock
		require.Equal(t, start, clock.advanceTime(start, start, 0), name)
		actual := clock.advanceTime(start.Add(time.Second+test.blockStep), start.Add(time.Second+test.wallStep), time.Second)
		require.Equal(t, start.Add(test.expected), actual, name)
	}
}

func TestBlocksBeforeALongHaltAreKeptForTheRetentionAfterIt(t *testing.T) {
	store, err := paymentstore.Open(paymentstore.Config{Directory: t.TempDir(), ShardCount: 1, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer store.Close()
	const haltedHeight, retentionHours = 3, 24
	header := protocol.ShardHeader{Timestamp: protocol.NewTimestamp(time.Now().Add(-1000 * time.Hour))}
	for header.Height <= haltedHeight+retentionHours {
		interval := time.Hour
		if header.Height == haltedHeight {
			interval = 72 * time.Hour
		}
		header = protocol.ShardHeader{Height: header.Height + 1, Parent: header.Hash(), Timestamp: header.Timestamp.Add(interval)}
		require.NoError(t, store.AddSegment(&protocol.Segment{
			Blocks: []*protocol.ShardBlock{{Header: header}}, Proof: protocol.BlockProof{Final: protocol.HeaderProof{Header: header}},
		}))
		restarted := &pruner{store: store, retention: retentionHours * time.Hour, startTime: time.Now()}
		require.NoError(t, restarted.observeHead(header.Timestamp))
		height, err := store.FindStoredHeight(0, haltedHeight)
		require.NoError(t, err)
		require.Equal(t, header.Height <= haltedHeight+retentionHours, height > 0, "head height %d", header.Height)
	}
}

func TestHaltWithinAGapDeletesNoHistory(t *testing.T) {
	store, err := paymentstore.Open(paymentstore.Config{Directory: t.TempDir(), ShardCount: 1, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer store.Close()
	now := protocol.NewTimestamp(time.Now())
	for _, header := range []protocol.ShardHeader{{Height: 1, Timestamp: now.Add(-30 * time.Hour)}, {Height: 300, Timestamp: now}} {
		require.NoError(t, store.AddSegment(&protocol.Segment{
			Blocks: []*protocol.ShardBlock{{Header: header}}, Proof: protocol.BlockProof{Final: protocol.HeaderProof{Header: header}},
		}))
	}
	require.NoError(t, (&pruner{store: store, retention: 24 * time.Hour, startTime: time.Now()}).observeHead(now))
	height, err := store.FindStoredHeight(0, 2)
	require.NoError(t, err)
	require.EqualValues(t, 1, height)
}

func TestRetiredShardIsPrunedWithShardZero(t *testing.T) {
	const retentionHours, retiredShard = 24, 2
	store, err := paymentstore.Open(paymentstore.Config{Directory: t.TempDir(), ShardCount: 3, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer store.Close()
	startTime := protocol.NewTimestamp(time.Now().Add(-1000 * time.Hour))
	addBlock := func(shard protocol.ShardID, height protocol.Height, offset time.Duration) protocol.Timestamp {
		header := protocol.ShardHeader{Shard: shard, Height: height, Timestamp: startTime.Add(offset)}
		header.Slots.InactiveCount = 1
		require.NoError(t, store.AddSegment(&protocol.Segment{
			Blocks: []*protocol.ShardBlock{{Header: header}}, Proof: protocol.BlockProof{Final: protocol.HeaderProof{Header: header}},
		}))
		return header.Timestamp
	}
	isStored := func(shard protocol.ShardID, height protocol.Height) bool {
		storedHeight, err := store.FindStoredHeight(shard, height)
		require.NoError(t, err)
		return storedHeight == height
	}
	for shard := range protocol.ShardID(3) {
		addBlock(shard, 1, 0)
		addBlock(shard, 2, time.Hour)
	}
	// The network halts for 72 hours after height 2, and shard 1 remains stalled.
	for height := protocol.Height(3); height <= 3+retentionHours; height++ {
		restarted := &pruner{store: store, retention: retentionHours * time.Hour, startTime: time.Now()}
		require.NoError(t, restarted.observeHead(addBlock(0, height, time.Duration(70+height)*time.Hour)))
		require.Equal(t, height <= 1+retentionHours, isStored(retiredShard, 1), "head height %d", height)
	}
	require.True(t, isStored(retiredShard, 2), "the newest block ends the shard's history")
	require.True(t, isStored(1, 1), "a stalled shard keeps its blocks")
}
