package paymentstore

import (
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/protocol"
)

const (
	shardCount   = 3
	accountCount = 5
)

type blockID struct {
	shard  protocol.ShardID
	height protocol.Height
}

type eventID struct {
	blockID
	index int
}

// fixture keeps a model of the store: the blocks that it must hold.
type fixture struct {
	t      *testing.T
	random *rand.Rand
	store  *Store
	heads  [shardCount]protocol.ShardHeader
	blocks map[blockID]*protocol.ShardBlock
}

func openStore(directory string, network protocol.NetworkID) (*Store, error) {
	return Open(Config{directory, network, shardCount, slog.New(slog.DiscardHandler), func(error) {}, time.Hour, nil})
}

func newSegment(blocks ...*protocol.ShardBlock) *protocol.Segment {
	return &protocol.Segment{Blocks: blocks, Proof: protocol.BlockProof{Final: protocol.HeaderProof{Header: blocks[len(blocks)-1].Header}}}
}

func newFixture(t *testing.T, seed uint64) *fixture {
	store, err := openStore(t.TempDir(), protocol.NetworkID{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0)), store: store, blocks: make(map[blockID]*protocol.ShardBlock)}
}

func (f *fixture) drawAddress() protocol.Address {
	return protocol.Address{byte(f.random.IntN(accountCount))}
}

// appendBlocks stores blockCount blocks after a gap of gapSize. Block time equals height.
func (f *fixture) appendBlocks(shard protocol.ShardID, gapSize protocol.Height, blockCount int) (blocks []*protocol.ShardBlock) {
	head := &f.heads[shard]
	head.Height += gapSize
	for range blockCount {
		var body protocol.ShardBody
		for index := range f.random.IntN(20) {
			body.Transfers = append(body.Transfers, &protocol.Transfer{
				Payer: f.drawAddress(), ID: protocol.TransferID{byte(index)},
				Payments: []protocol.Payment{{Payee: f.drawAddress(), Amount: 1}, {Payee: f.drawAddress(), Amount: 2}},
			})
			body.Debits = append(body.Debits, protocol.Debit{Result: protocol.Result(f.random.IntN(2))})
		}
		if index := protocol.TransferGroupSize + 1; index < len(body.Transfers) {
			body.Transfers[index] = body.Transfers[index].WithWitness(&protocol.PayeeProof{Payee: body.Transfers[index].Payments[0].Payee})
			body.WitnessHash = protocol.HashWitnesses(body.Transfers)
		}
		*head = protocol.ShardHeader{
			Shard: shard, Height: head.Height + 1, Timestamp: protocol.Timestamp(head.Height + 1), Parent: head.Hash(), TransferCount: uint32(len(body.Transfers)),
		}
		head.PayloadRoot, head.PayloadSize = body.ComputeHashAndSize()
		block := &protocol.ShardBlock{Header: *head, Body: body}
		blocks, f.blocks[blockID{shard, head.Height}] = append(blocks, block), block
	}
	require.NoError(f.t, f.store.AddSegment(newSegment(blocks...)))
	return blocks
}

func (f *fixture) pruneBlocks(shard protocol.ShardID, cutoff protocol.Height) {
	require.NoError(f.t, f.store.PruneBlocks(shard, protocol.Timestamp(cutoff)))
	for id := range f.blocks {
		if id.shard == shard && id.height < min(cutoff, f.heads[shard].Height) {
			delete(f.blocks, id)
			_, err := readBlock(f.store.db, shard, id.height)
			require.Error(f.t, err)
		}
	}
}

func (f *fixture) listExpected(query Query) (ids []eventID) {
	for id, block := range f.blocks {
		for index, transfer := range block.Body.Transfers {
			if query.matchesEvent(&Event{Transfer: transfer, Debit: block.Body.Debits[index]}) {
				ids = append(ids, eventID{id, index})
			}
		}
	}
	return ids
}

// readAll follows the cursors through every gap. It returns the proved events and the number of skipped blocks.
func (f *fixture) readAll(query Query) (ids []eventID, skippedCount protocol.Height) {
	for {
		query.Limit = 1 + f.random.IntN(40)
		page, err := f.store.ReadPage(&query)
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, len(page.Events), query.Limit)
		ids, query.Cursor = append(ids, f.verifyEvents(page.Events)...), page.Cursor
		if page.IsLast && page.ResumeCursor == nil {
			return ids, skippedCount
		}
		for shard, offset := range page.ResumeCursor {
			skippedCount += (max(offset.TransferOffset, page.Cursor[shard].TransferOffset) - min(offset.TransferOffset, page.Cursor[shard].TransferOffset)).GetHeight()
			query.Cursor = page.ResumeCursor
		}
	}
}

func (f *fixture) verifyEvents(events []Event) (ids []eventID) {
	var proof *protocol.BlockProof
	for _, event := range events {
		if event.BlockProof != nil {
			proof = new(protocol.BlockProof)
			require.NoError(f.t, codec.Decode(event.BlockProof, proof))
		}
		header, err := proof.VerifyAncestry()
		require.NoError(f.t, err)
		var group protocol.TransferGroup
		require.NoError(f.t, codec.Decode(event.TransferProof, &group))
		transfer, debit, err := group.VerifyTransfer(header, event.Offset.GetIndex())
		require.NoError(f.t, err)
		require.Equal(f.t, transfer, event.Transfer)
		require.Equal(f.t, debit, event.Debit)
		ids = append(ids, eventID{blockID{header.Shard, header.Height}, event.Offset.GetIndex()})
	}
	return ids
}

func TestFeedGapEveryBlockIsReadOrReportedMissing(t *testing.T) {
	longtest.SkipIfShort(t)
	const segmentBlocks = 8192
	gapSizes := []protocol.Height{0, 0, 0, 1, segmentBlocks - 4}
	for seed := range uint64(8) {
		f := newFixture(t, seed)
		f.appendBlocks(0, segmentBlocks-3, 6)
		for range 24 {
			shard := protocol.ShardID(f.random.IntN(shardCount))
			if height := f.heads[shard].Height; f.random.IntN(8) == 0 {
				f.pruneBlocks(shard, height+2-min(height, protocol.Height(f.random.IntN(12))))
			} else {
				f.appendBlocks(shard, gapSizes[f.random.IntN(len(gapSizes))], 1+f.random.IntN(4))
			}
		}
		progress, err := f.store.GetProgress()
		require.NoError(t, err)
		missingCount := f.heads[0].Height + f.heads[1].Height + f.heads[2].Height - protocol.Height(len(f.blocks))
		for _, query := range []Query{{Address: f.drawAddress()}, {Address: protocol.Address{accountCount}}, {TransferID: &protocol.TransferID{9}}} {
			query.Cursor = protocol.NewGenesisCursor(shardCount)
			feed, skippedCount := f.readAll(query)
			require.ElementsMatch(t, f.listExpected(query), feed, "seed %d", seed)
			require.Equal(t, missingCount, skippedCount, "seed %d", seed)

			query.Cursor, query.IsDescending = progress.Cursor, true
			history, skippedCount := f.readAll(query)
			require.ElementsMatch(t, feed, history, "seed %d", seed)
			require.Equal(t, missingCount, skippedCount, "seed %d", seed)
		}
	}
}

func TestSegmentHasTheWitnessesOfItsBlocksUntilTheyArePruned(t *testing.T) {
	f := newFixture(t, 1)
	blocks := f.appendBlocks(0, 0, 16)
	require.True(t, slices.ContainsFunc(blocks, func(block *protocol.ShardBlock) bool { return block.Body.WitnessHash != nil }))
	segment, err := f.store.ReadSegment(0, 16)
	require.NoError(t, err)
	require.NoError(t, segment.VerifyBlocks())
	require.Equal(t, codec.Encode(newSegment(blocks...)), codec.Encode(segment))

	f.pruneBlocks(0, 16)
	for height := range uint64(16) {
		_, err := readBytes(f.store.db, newKey(tableWitnesses, 0, height))
		require.ErrorIs(t, err, pebble.ErrNotFound)
	}
}

func TestShardsAreMergedByBlockTime(t *testing.T) {
	f := newFixture(t, 1)
	for shard := range protocol.ShardID(shardCount) {
		f.appendBlocks(shard, 0, 6-int(shard))
	}
	progress, err := f.store.GetProgress()
	require.NoError(t, err)
	require.EqualValues(t, 4, progress.HeadTime)
	feed, _ := f.readAll(Query{Cursor: protocol.NewGenesisCursor(shardCount)})
	require.True(t, slices.IsSortedFunc(feed, func(a, b eventID) int { return int(a.height) - int(b.height) }))
	history, _ := f.readAll(Query{Cursor: progress.Cursor, IsDescending: true})
	slices.Reverse(history)
	require.Equal(t, feed, history)
}

func TestOverlappingSegmentsInAnyOrderGiveEachEventOnce(t *testing.T) {
	source, f := newFixture(t, 1), newFixture(t, 2)
	blocks := source.appendBlocks(0, 0, 40)
	for _, index := range f.random.Perm(len(blocks)) {
		require.NoError(t, f.store.AddSegment(newSegment(blocks[index:min(index+3, len(blocks))]...)))
	}
	query := Query{Cursor: protocol.NewGenesisCursor(shardCount)}
	feed, skippedCount := f.readAll(query)
	require.ElementsMatch(t, source.listExpected(query), feed)
	require.Zero(t, skippedCount)
}

func TestHistoryEndsBeforeEventsThatMissingBlocksCouldPrecede(t *testing.T) {
	f := newFixture(t, 1)
	f.appendBlocks(0, 0, 20)
	f.appendBlocks(1, 10, 10)
	f.appendBlocks(2, 0, 3)
	progress, err := f.store.GetProgress()
	require.NoError(t, err)
	beyondStore := slices.Clone(progress.Cursor)
	beyondStore[2].TransferOffset = protocol.NewTransferOffset(12, 0)
	for _, query := range []Query{
		{Cursor: progress.Cursor, IsFilling: func(Gap) bool { return true }},
		{Cursor: beyondStore, MaxTimes: []protocol.Timestamp{20, 20, 11}},
	} {
		query.IsDescending, query.Limit, query.OmitProofs = true, 1000, true
		page, err := f.store.ReadPage(&query)
		require.NoError(t, err)
		require.NotEmpty(t, page.Events)
		require.GreaterOrEqual(t, page.Events[len(page.Events)-1].Timestamp, protocol.Timestamp(11))
		require.True(t, page.IsWaiting)
		require.Nil(t, page.ResumeCursor)
	}
}

func TestLongerRetentionTurnsPrunedBlocksIntoAGap(t *testing.T) {
	f := newFixture(t, 1)
	config := f.store.Config
	config.Directory = t.TempDir()
	for expectedGapCount, retention := range []time.Duration{time.Hour, 2 * time.Hour} {
		var err error
		f.store, err = Open(config)
		require.NoError(t, err)
		f.appendBlocks(0, 0, 4)
		f.pruneBlocks(0, 3)
		require.NoError(t, f.store.Close())
		config.Retention = retention
		reopened, err := Open(config)
		require.NoError(t, err)
		gapEnds, _, err := reopened.ListGapEnds(0)
		require.NoError(t, err)
		require.Len(t, gapEnds, expectedGapCount)
		require.NoError(t, reopened.Close())
	}
}

func TestPageCrossesASlowLinkWithinTheWriteTimeout(t *testing.T) {
	const maxByteCount = 5 * 384_000 / 8 // Half of the timeout at 384 kbit/s.
	f := newFixture(t, 1)
	for range 50 {
		f.appendBlocks(0, 0, 4)
	}
	page, err := f.store.ReadPage(&Query{Cursor: protocol.NewGenesisCursor(shardCount), Limit: 1000})
	require.NoError(t, err)
	var byteCount int
	for _, event := range page.Events {
		byteCount += len(event.BlockProof) + len(event.TransferProof)
	}
	require.Less(t, byteCount, maxByteCount)
	require.False(t, page.IsLast)
}

func TestFormat1DirectoryIsRefusedByName(t *testing.T) {
	_, err := openStore(filepath.Join(newFixture(t, 1).store.Directory, databaseName), protocol.NetworkID{})
	require.ErrorContains(t, err, "format 1")
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestOpenRefusesDirectoryInUseOrOfAnotherNetwork(t *testing.T) {
	directory := t.TempDir()
	store, err := openStore(directory, protocol.NetworkID{1})
	require.NoError(t, err)
	_, err = openStore(directory, protocol.NetworkID{1})
	require.ErrorContains(t, err, "no other gateway may be using")
	require.NotErrorIs(t, err, ErrDamaged)
	require.NoError(t, store.Close())
	_, err = openStore(directory, protocol.NetworkID{2})
	require.ErrorIs(t, err, protocol.ErrWrongNetwork)
	require.NotErrorIs(t, err, ErrDamaged)
}

func FuzzCoverage(f *testing.F) {
	codectest.Fuzz(f, &coverage{ranges: []heightRange{{1, 5}, {9, 9}}, headTime: 7})
}

func FuzzBlockRecord(f *testing.F) {
	codectest.Fuzz(f, new(blockRecord), &blockRecord{proof: new(protocol.BlockProof)})
}

func FuzzPayloadLeaves(f *testing.F) { codectest.Fuzz(f, &payloadLeaves{{1}, {2}}) }
func TestEventHasTheAccountPriceOfItsOwnTransfer(t *testing.T) {
	f, merchant, other := newFixture(t, 1), protocol.Address{1}, protocol.Address{2}
	credit := &protocol.Transfer{Payer: other, Payments: []protocol.Payment{{Payee: merchant, Amount: 1}}}
	debit := &protocol.Transfer{Payer: merchant, Payments: []protocol.Payment{{Payee: other, Amount: 1}}}
	block := &protocol.ShardBlock{Header: protocol.ShardHeader{Height: 1, TransferCount: 2}, Body: protocol.ShardBody{
		Transfers: []*protocol.Transfer{credit, debit}, Debits: []protocol.Debit{{AccountPrice: 1}, {}},
	}}
	require.NoError(t, f.store.AddSegment(newSegment(block)))
	page, err := f.store.ReadPage(&Query{Address: merchant, Cursor: protocol.NewGenesisCursor(shardCount), Limit: 2})
	require.NoError(t, err)
	require.Len(t, page.Events, 2)
	require.EqualValues(t, 1, page.Events[0].AccountPrice)
	require.Zero(t, page.Events[1].AccountPrice)
}
