package orders_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

const (
	shardCount                     = 3
	genesisTime protocol.Timestamp = 1_000_000
)

var errPruned = errors.New("pruned")

// randomArchive holds shards that stall, while the payer's slot moves between them. It implements orders.SegmentReader.
type randomArchive struct {
	random     *rand.Rand
	payer      protocol.Address
	blocks     [shardCount][]*protocol.ShardBlock
	debits     []*orders.Debit
	account    receipt.Balance
	ownedSince protocol.SlotVersion
	lossRate   float64
	readCount  int
}

func newRandomArchive(seed uint64, moveRate float64) *randomArchive {
	a := &randomArchive{random: rand.New(rand.NewPCG(seed, 0)), payer: protocol.Address{1}}
	var owner protocol.ShardID
	var version protocol.SlotVersion
	var stallEnds [shardCount]int
	for round, now := 0, genesisTime; round < 100; round++ {
		now = now.Add(time.Duration(a.random.IntN(3)) * 2 * time.Second)
		isMoving, next := a.random.Float64() < moveRate, protocol.ShardID(a.random.IntN(shardCount))
		for shard := range protocol.ShardID(shardCount) {
			if a.random.IntN(20) == 0 {
				stallEnds[shard] = round + a.random.IntN(60)
			}
			// A move needs a block of its source and one of its destination.
			if round == 0 || stallEnds[shard] <= round || isMoving && (shard == owner || shard == next) || shard == owner && round == 99 {
				a.addBlock(shard, now, version, shard == owner)
			}
		}
		if isMoving && round < 99 {
			if version, now = version+1, now+1; next != owner {
				owner, a.ownedSince = next, version
			}
		}
	}
	return a
}

func (a *randomArchive) addBlock(shard protocol.ShardID, now protocol.Timestamp, version protocol.SlotVersion, isOwner bool) {
	block := &protocol.ShardBlock{Header: protocol.ShardHeader{Shard: shard, Height: protocol.Height(len(a.blocks[shard]) + 1), Timestamp: now}}
	block.Header.Slots.Version = version
	for isOwner && a.random.IntN(5) == 0 {
		debit := &orders.Debit{Transfer: &protocol.Transfer{Payer: a.payer}, Index: protocol.DebitIndex(len(a.debits) + 1), Timestamp: now}
		a.debits = append(a.debits, debit)
		block.Body.Transfers, block.Body.Debits = append(block.Body.Transfers, debit.Transfer), append(block.Body.Debits, protocol.Debit{Index: debit.Index})
	}
	if a.blocks[shard] = append(a.blocks[shard], block); isOwner {
		a.account = receipt.Balance{DebitCount: protocol.DebitIndex(len(a.debits)), BlockTime: now, Shard: shard}
		a.account.Coverage.OwnedSince = a.ownedSince
	}
}

func (a *randomArchive) readSegment(shard protocol.ShardID, lastIndex int) (*receipt.IndexedSegment, error) {
	if a.readCount++; a.random.Float64() < a.lossRate {
		return nil, errPruned
	}
	return receipt.NewIndexedSegment(&protocol.Segment{Blocks: a.blocks[shard][max(lastIndex-a.random.IntN(6), 0) : lastIndex+1]}), nil
}

func (a *randomArchive) ReadThrough(shard protocol.ShardID, timestamp protocol.Timestamp) (*receipt.IndexedSegment, error) {
	index := slices.IndexFunc(a.blocks[shard], func(block *protocol.ShardBlock) bool { return block.Header.Timestamp > timestamp })
	if head := len(a.blocks[shard]) - 1; index < 0 || a.random.IntN(4) == 0 {
		index = head
	}
	return a.readSegment(shard, index)
}

func (a *randomArchive) ReadParent(child *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	return a.readSegment(child.Shard, int(child.Height)-2)
}

// runScan requires that no step claims a period with an unknown debit. A random part of the debits is known before.
func (a *randomArchive) runScan(t *testing.T) error {
	var log orders.Log
	log.AddBoundary(orders.Boundary{Count: a.account.DebitCount, Timestamp: a.account.BlockTime})
	for _, debit := range a.debits {
		if a.random.IntN(3) == 0 {
			log.AddDebit(debit)
		}
	}
	scan := orders.NewScan(a, a.payer, &a.account, shardCount, genesisTime)
	for count := a.account.DebitCount; log.GetSpan(count).Start.Count > 0; {
		require.Less(t, a.readCount, 1000)
		debits, newStart, err := scan.ReadBefore(log.GetSpan(count).Start.Timestamp)
		if err != nil {
			return err
		}
		for _, debit := range debits {
			log.AddDebit(debit)
		}
		start := log.GetSpan(count).Start
		if start.Count > 0 {
			require.LessOrEqual(t, a.debits[start.Count-1].Timestamp, newStart)
		}
		log.AddBoundary(orders.Boundary{Count: start.Count, Timestamp: min(start.Timestamp, newStart)})
	}
	return nil
}

func TestScanPassesNoDebitWhileSlotsMoveAndShardsStall(t *testing.T) {
	longtest.SkipIfShort(t)
	failureCount := 0
	for seed := range uint64(1000) {
		require.NoError(t, newRandomArchive(seed, 0.1).runScan(t), "seed %d", seed)
		lossy := newRandomArchive(seed, 0.1)
		lossy.lossRate = 0.02
		if err := lossy.runScan(t); err != nil {
			require.ErrorIs(t, err, errPruned, "seed %d", seed)
			failureCount++
		}
	}
	require.Positive(t, failureCount)
}

func TestScanReadsOneShardIfNoSlotHasMoved(t *testing.T) {
	readCount := 0
	for seed := range uint64(20) {
		archive := newRandomArchive(seed, 0)
		archive.blocks[1], archive.blocks[2] = nil, nil // A read of them panics.
		require.NoError(t, archive.runScan(t))
		readCount += archive.readCount
	}
	require.Positive(t, readCount)
}

func TestScanReadsNoOtherShardAfterAFailureIfNoSlotHasMoved(t *testing.T) {
	failureCount := 0
	for seed := range uint64(20) {
		archive := newRandomArchive(seed, 0)
		if archive.lossRate = 1; archive.runScan(t) != nil { // A scan without a missing debit reads nothing.
			require.Equal(t, 1, archive.readCount, "seed %d", seed)
			failureCount++
		}
	}
	require.Positive(t, failureCount)
}
