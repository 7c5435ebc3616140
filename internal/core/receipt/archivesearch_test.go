package receipt_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

const movingShardCount, movingPayerCount = 3, 4

var errMissingSegment = errors.New("the segment is missing")

// movingArchive holds shards that stall, while the payers' slots move between them. It implements receipt.SegmentReader.
type movingArchive struct {
	segments  [movingShardCount][]*receipt.IndexedSegment
	isMissing map[*receipt.IndexedSegment]bool
	readCount int

	queries  []receipt.ArchiveQuery
	executed []*receipt.IndexedSegment // By query; nil for a transfer that no block holds.
}

func newMovingArchive(seed uint64, moveRate, lossRate float64) *movingArchive {
	random, a := rand.New(rand.NewPCG(seed, 0)), &movingArchive{isMissing: map[*receipt.IndexedSegment]bool{}}
	var blocks [movingShardCount][]*protocol.ShardBlock
	var owners [movingPayerCount]protocol.ShardID
	var version protocol.SlotVersion
	var stallEnds [movingShardCount]int
	var transfers []*protocol.Transfer
	now := protocol.Timestamp(1_000_000)
	for round := range 300 {
		now = now.Add(time.Second)
		if random.Float64() < moveRate {
			version, owners[random.IntN(movingPayerCount)] = version+1, protocol.ShardID(random.IntN(movingShardCount))
		}
		payer := random.IntN(movingPayerCount)
		transfer := &protocol.Transfer{
			Payer: protocol.Address{byte(payer), byte(payer)}, ID: protocol.TransferID{byte(round)}, Payments: make([]protocol.Payment, 1),
			AnchorTime: now.Add(-time.Duration(random.IntN(61)) * time.Second),
		}
		if round < 200 && round/20%4 != 3 {
			transfers = append(transfers, transfer)
		}
		for shard := range protocol.ShardID(movingShardCount) {
			if random.IntN(30) == 0 {
				stallEnds[shard] = round + random.IntN(20)
			}
			if stallEnds[shard] > round && round > 0 {
				continue
			}
			block := &protocol.ShardBlock{Header: protocol.ShardHeader{Shard: shard, Height: protocol.Height(len(blocks[shard]) + 1), Timestamp: now}}
			if block.Header.Slots.Version = version; shard == owners[payer] && round < 200 && random.IntN(2) == 0 {
				block.Body = protocol.ShardBody{Transfers: []*protocol.Transfer{transfer}, Debits: []protocol.Debit{{Result: protocol.ResultCommitted}}}
			}
			blocks[shard] = append(blocks[shard], block)
		}
	}
	executed := map[*protocol.Transfer]*receipt.IndexedSegment{}
	for shard, remaining := range blocks {
		for len(remaining) > 0 {
			count := min(1+random.IntN(6), len(remaining))
			segment := receipt.NewIndexedSegment(&protocol.Segment{Blocks: remaining[:count]})
			a.segments[shard], a.isMissing[segment], remaining = append(a.segments[shard], segment), random.Float64() < lossRate, remaining[count:]
			for _, block := range segment.Blocks {
				for _, transfer := range block.Body.Transfers {
					executed[transfer] = segment
				}
			}
		}
	}
	for _, transfer := range transfers {
		header := protocol.ShardHeader{Shard: owners[transfer.Payer[0]], Sent: make([]protocol.Position, movingShardCount), Slots: protocol.SlotReport{Version: version}}
		a.queries = append(a.queries, receipt.ArchiveQuery{Subject: new(receipt.NewSubject(transfer)), Pruned: &protocol.HeaderProof{Header: header}, Watermark: now})
		a.executed = append(a.executed, executed[transfer])
	}
	return a
}

func (a *movingArchive) readSegment(shard protocol.ShardID, query protocol.SegmentQuery) (*receipt.IndexedSegment, error) {
	a.readCount++
	index := slices.IndexFunc(a.segments[shard], func(segment *receipt.IndexedSegment) bool {
		return segment.GetRange().LastHeight >= query.Height && segment.GetRange().LastTime > query.Timestamp
	})
	if index < 0 || a.isMissing[a.segments[shard][index]] {
		return nil, errMissingSegment
	}
	return a.segments[shard][index], nil
}

func (a *movingArchive) ReadAfter(shard protocol.ShardID, timestamp protocol.Timestamp) (*receipt.IndexedSegment, error) {
	return a.readSegment(shard, protocol.SegmentQuery{Timestamp: receipt.RoundUpSegmentTime(timestamp)})
}

func (a *movingArchive) ReadParent(child *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	return a.readSegment(child.Shard, protocol.SegmentQuery{Height: child.Height - 1})
}

func (a *movingArchive) ReadChild(parent *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	return a.readSegment(parent.Shard, protocol.SegmentQuery{Height: parent.Height + 1})
}

func (*movingArchive) FindInactiveHead(protocol.ShardID) (*protocol.ShardHeader, error) {
	return nil, errors.New("all shards are active")
}

func listArchivedStatuses(t *testing.T, reader receipt.SegmentReader, queries ...receipt.ArchiveQuery) []receipt.Status {
	statuses := make([]receipt.Status, len(queries))
	receipt.SearchArchive(reader, queries, func(index int, status receipt.ArchivedStatus) {
		require.Zero(t, statuses[index], "query %d has two statuses", index)
		statuses[index] = status.Status
	})
	return statuses
}

func TestS7JointArchiveSearchIsRightWhileSlotsMoveAndSegmentsAreMissing(t *testing.T) {
	counts := map[receipt.Status]int{}
	for seed := range uint64(60) {
		lossRate := 0.02 * float64(seed%2)
		archive := newMovingArchive(seed, 0.02*float64(seed%3), lossRate)
		for index, status := range listArchivedStatuses(t, archive, archive.queries...) {
			expected := receipt.StatusExpired
			if archive.executed[index] != nil {
				expected = receipt.StatusCommitted
			}
			if counts[status]++; status == receipt.StatusPruned && lossRate > 0 {
				expected = listArchivedStatuses(t, archive, archive.queries[index])[0] // Other queries never cost one its status.
			}
			require.Equal(t, expected, status, "seed %d, query %d", seed, index)
		}
	}
	require.Len(t, counts, 3)
}

func TestJointArchiveSearchReadsEachSegmentOfAShardOnce(t *testing.T) {
	archive := newMovingArchive(1, 0, 0)
	listArchivedStatuses(t, archive, archive.queries...)
	require.LessOrEqual(t, archive.readCount, len(archive.segments[0]))
}

// stalledArchive fails each read of stalledShard after readTimeout.
type stalledArchive struct {
	*movingArchive
	stalledShard protocol.ShardID
	readTimeout  time.Duration
}

func (a stalledArchive) ReadAfter(shard protocol.ShardID, timestamp protocol.Timestamp) (*receipt.IndexedSegment, error) {
	if shard == a.stalledShard {
		time.Sleep(a.readTimeout)
		return nil, errMissingSegment
	}
	return a.movingArchive.ReadAfter(shard, timestamp)
}

func TestStalledShardDoesNotDelayTheSearchInAFormerOwner(t *testing.T) {
	const stalledShard, readTimeout = 0, time.Minute
	archive := stalledArchive{newMovingArchive(1, 0.1, 0), stalledShard, readTimeout}
	index := slices.IndexFunc(archive.executed, func(segment *receipt.IndexedSegment) bool {
		return segment != nil && segment.GetRange().Shard == 2
	})
	query := archive.queries[index]
	query.Pruned.Header.Shard = 1 // The payer's current owner.
	var delay time.Duration
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		require.Equal(t, []receipt.Status{receipt.StatusCommitted}, listArchivedStatuses(t, archive, query))
		delay = time.Since(startTime)
	})
	knownbug.Expect(t, "moved-payer-search", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, delay, readTimeout) },
		Bound: func(t testing.TB) { require.LessOrEqual(t, delay, 2*readTimeout) },
	})
}
