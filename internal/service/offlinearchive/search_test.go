package offlinearchive

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

const (
	shardCapacity, activeShardCount = 4, 3
	lastBlockTime                   = protocol.Timestamp(100_000)
)

// newActiveShardSearcher returns a Searcher with one segment of each active shard. That of shard 2 holds events.
func newActiveShardSearcher(slotVersion uint64, events ...export.Event) *Searcher {
	s := NewSearcher(&Archive{files: make([][]segmentFile, activeShardCount)})
	for shard := range protocol.ShardID(activeShardCount) {
		file := segmentFile{protocol.SegmentRange{FirstHeight: 1, LastHeight: 1, LastTime: lastBlockTime}, fmt.Sprint(shard)}
		block := &export.Block{Shard: shard, Height: 1, SlotVersion: slotVersion, InactiveCount: shardCapacity - activeShardCount}
		if shard == 2 {
			block.Events = events
		}
		s.archive.files[shard], s.cache[file.path] = []segmentFile{file}, newIndexedSegment(&export.Segment{ShardCount: shardCapacity, Blocks: []*export.Block{block}})
	}
	return s
}

func TestS7SearchCountsOnlyActiveShards(t *testing.T) {
	transfer := &export.Transfer{ValidUntil: lastBlockTime - 1, MaxValidity: time.Second}
	transfer.IDWindow = export.Period{First: transfer.ValidUntil, Last: transfer.ValidUntil}
	for index := uint64(0); transfer.Payer.Slot()%shardCapacity != 1 || transfer.Payer.Slot()%activeShardCount != 2; index++ {
		transfer.Payer = protocol.DeriveDevelopmentKey(index).Public()
	}
	status, err := newActiveShardSearcher(0, export.Event{Transfer: transfer, Status: receipt.StatusCommitted}).SearchTransfer(transfer, lastBlockTime)
	require.NoError(t, err)
	require.Equal(t, receipt.StatusCommitted, status, "shard 1 has never owned the payer")

	searcher := newActiveShardSearcher(1)
	status, err = searcher.SearchTransfer(transfer, lastBlockTime)
	require.NoError(t, err)
	require.Equal(t, receipt.StatusExpired, status, "shard 3 has never had a block")

	searcher.cache["0"].Blocks[0].InactiveCount = 0
	_, err = searcher.SearchTransfer(transfer, lastBlockTime)
	require.ErrorContains(t, err, "of shard 3")
}

func TestS7SearchProvesExpiryAcrossARetirement(t *testing.T) {
	const activeTime, retirementTime, retiredCount = lastBlockTime - 500, lastBlockTime - 400, shardCapacity - activeShardCount + 1
	transfer := &export.Transfer{ValidUntil: lastBlockTime - 1, MaxValidity: time.Second}
	transfer.IDWindow = export.Period{First: transfer.ValidUntil, Last: transfer.ValidUntil}
	newSearcher := func() (s *Searcher, shardZeroBlock, lastBlock *export.Block) {
		s = newActiveShardSearcher(1)
		first, last := s.cache["0"], s.cache["2"].Blocks[0]
		first.Blocks[0].Timestamp = activeTime
		first.Blocks = append(first.Blocks, &export.Block{Height: 2, Timestamp: lastBlockTime, SlotVersion: 1, InactiveCount: retiredCount})
		last.Timestamp, last.InactiveCount, s.archive.files[2][0].LastTime = retirementTime, retiredCount, retirementTime
		return s, first.Blocks[1], last
	}
	searcher, _, _ := newSearcher()
	status, err := searcher.SearchTransfer(transfer, lastBlockTime)
	require.NoError(t, err)
	require.Equal(t, receipt.StatusExpired, status)

	searcher, _, lastBlock := newSearcher()
	lastBlock.InactiveCount--
	_, err = searcher.SearchTransfer(transfer, lastBlockTime)
	require.ErrorContains(t, err, "height 2 of shard 2", "the archive ends before the shard's inactive block")

	searcher, shardZeroBlock, _ := newSearcher()
	shardZeroBlock.InactiveCount--
	_, err = searcher.SearchTransfer(transfer, lastBlockTime)
	require.ErrorContains(t, err, "height 2 of shard 2", "the shard became active again")

	searcher, _, _ = newSearcher()
	searcher.archive.files[2][0].FirstHeight, searcher.archive.files[2][0].LastHeight = 2, 2
	searcher.archive.files[2][0].FirstTime = retirementTime
	_, err = searcher.SearchTransfer(transfer, lastBlockTime)
	require.ErrorContains(t, err, "height 1 of shard 2", "a block before the inactive one is missing")
}

// A shard that starts again after a day has a first block whose parent has expired.
func TestRangeOfASegmentBoundsTheEarlierBlocksByItsParent(t *testing.T) {
	segment := &export.Segment{Range: protocol.SegmentRange{FirstTime: 5, LastTime: lastBlockTime}, Blocks: []*export.Block{{Timestamp: lastBlockTime}}}
	require.EqualValues(t, 5, getBlockRange(segment).MinTime)
}
