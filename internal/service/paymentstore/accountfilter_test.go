package paymentstore

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// filterFixture has a chain of one shard, in which the kept account is paid in every 700th block and in one run of blocks.
type filterFixture struct {
	*testing.T
	directory string
	store     *Store
	blocks    []*protocol.ShardBlock // By height, from 1. Block time is the height in seconds.
}

var keptAddress, otherAddress = protocol.Address{1}, protocol.Address{2}

func isPaidAt(height protocol.Height) bool { return height%700 == 0 || height > 100 && height <= 105 }

func newFilterFixture(t *testing.T, blockCount protocol.Height) *filterFixture {
	f := &filterFixture{T: t, directory: t.TempDir(), blocks: []*protocol.ShardBlock{{}}}
	for height := protocol.Height(1); height <= blockCount; height++ {
		var body protocol.ShardBody
		for index := range 20 {
			payment := protocol.Payment{Payee: otherAddress, Amount: 1}
			if index == 11 && isPaidAt(height) {
				payment.Payee = keptAddress
			}
			body.Transfers = append(body.Transfers, &protocol.Transfer{Payer: protocol.Address{3}, Reference: []byte{byte(height)}, Payments: []protocol.Payment{payment}})
			body.Debits = append(body.Debits, protocol.Debit{})
		}
		header := protocol.ShardHeader{Height: height, Timestamp: protocol.Timestamp(height * 1000), Parent: f.blocks[height-1].Header.Hash(), TransferCount: 20}
		header.PayloadRoot, header.PayloadSize = body.ComputeHashAndSize()
		f.blocks = append(f.blocks, &protocol.ShardBlock{Header: header, Body: body})
	}
	f.reopenStore(keptAddress)
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	return f
}

func (f *filterFixture) getConfig(accounts ...protocol.Address) Config {
	return Config{Directory: f.directory, ShardCount: 1, Logger: slog.New(slog.DiscardHandler), OnDamage: func(error) {}, Retention: time.Hour, Accounts: accounts}
}

func (f *filterFixture) reopenStore(accounts ...protocol.Address) {
	if f.store != nil {
		require.NoError(f, f.store.Close())
	}
	var err error
	f.store, err = Open(f.getConfig(accounts...))
	require.NoError(f, err)
}

func (f *filterFixture) addBlocks(first, last protocol.Height, segmentSize int) {
	for blocks := range slices.Chunk(f.blocks[first:last+1], segmentSize) {
		require.NoError(f, f.store.AddSegment(newSegment(blocks...)))
	}
}

// readHeights returns the heights of the proved events, newest first, and the last height before the first gap.
func (f *filterFixture) readHeights(query Query) (heights []protocol.Height, missingHeight protocol.Height) {
	progress, err := f.store.GetProgress()
	require.NoError(f, err)
	query.Cursor, query.IsDescending, query.Limit = progress.Cursor, true, math.MaxInt
	for {
		page, err := f.store.ReadPage(&query)
		require.NoError(f, err)
		for _, event := range page.Events {
			heights = append(heights, event.Offset.GetHeight())
			if event.BlockProof != nil {
				requireProvedEvent(f.T, &event)
			}
		}
		if query.Cursor = page.Cursor; page.IsLast {
			return heights, (page.Cursor[0].TransferOffset - 1).GetHeight()
		}
	}
}

func (f *filterFixture) requireHistory(expectedMissing protocol.Height, expected ...protocol.Height) {
	f.Helper()
	heights, missingHeight := f.readHeights(Query{Address: keptAddress})
	require.Equal(f, expected, heights)
	require.Equal(f, expectedMissing, missingHeight)
}

func (f *filterFixture) countKeys(t table) (count int) {
	keys, err := f.store.db.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(t)}, UpperBound: []byte{byte(t + 1)}})
	require.NoError(f, err)
	defer keys.Close()
	for isValid := keys.First(); isValid; isValid = keys.Next() {
		count++
	}
	return count
}

func TestFilteredStoreKeepsOnlyTheBlocksOfItsAccounts(t *testing.T) {
	f := newFilterFixture(t, 2500)
	f.addBlocks(1000, 2500, 7)
	f.requireHistory(999, 2100, 1400)
	f.addBlocks(500, 1010, 600)
	f.addBlocks(1, 499, 50)
	f.reopenStore(keptAddress)
	f.requireHistory(0, 2100, 1400, 700, 105, 104, 103, 102, 101)
	require.Equal(t, 8, f.countKeys(tableGroups))
	require.Equal(t, 8+6, f.countKeys(tableBlocks), "with both ends of the three downloads")
	require.Zero(t, f.countKeys(tableBodies))

	heights, _ := f.readHeights(Query{Address: keptAddress, Reference: []byte{103}})
	require.Equal(t, []protocol.Height{103}, heights)
	_, err := f.store.ReadPage(&Query{Address: otherAddress, Cursor: protocol.NewGenesisCursor(1)})
	require.ErrorIs(t, err, ErrAccountNotKept)
	_, err = f.store.ReadDebits(otherAddress, 1, 1)
	require.ErrorIs(t, err, ErrAccountNotKept)
	segment, err := f.store.ReadSegment(0, 700)
	require.NoError(t, err)
	require.Nil(t, segment)

	cutoff, err := f.store.ExcludeHalts(0, 800_000)
	require.NoError(t, err)
	require.NoError(t, f.store.PruneBlocks(0, cutoff))
	f.reopenStore(keptAddress)
	f.requireHistory(998, 2100, 1400) // The next header is that of height 999.
}

func TestAccountThatIsChosenLaterHasAGap(t *testing.T) {
	f := newFilterFixture(t, 120)
	f.addBlocks(1, 110, 3)
	require.NoError(t, f.store.Close())
	_, err := Open(f.getConfig())
	require.ErrorIs(t, err, ErrAccountNotKept)
	f.store = nil
	f.reopenStore(keptAddress, otherAddress)
	f.addBlocks(111, 120, 3)
	requireGap := func() {
		f.requireHistory(0, 105, 104, 103, 102, 101)
		heights, missingHeight := f.readHeights(Query{Address: otherAddress})
		require.Len(t, heights, 10*20)
		require.EqualValues(t, 110, missingHeight)
	}
	requireGap()
	f.salvageStore(keptAddress, otherAddress)
	requireGap()
}

func (f *filterFixture) salvageStore(accounts ...protocol.Address) {
	require.NoError(f, f.store.db.Flush())
	require.NoError(f, f.store.Close())
	require.NoError(f, Quarantine(f.directory))
	f.store = nil
	f.reopenStore(accounts...)
	require.NoError(f, f.store.SalvageBlocks(f.Context()))
	f.reopenStore(accounts...)
}

func TestSalvageOfAFilteredStoreReportsALostEventAsAGap(t *testing.T) {
	f := newFilterFixture(t, 2500)
	f.addBlocks(1, 2500, 100)
	f.salvageStore(keptAddress)
	f.requireHistory(0, 2100, 1400, 700, 105, 104, 103, 102, 101)
	require.NoError(t, f.store.db.Delete(newGroupKey(0, 1400, 1), nil))
	f.salvageStore(keptAddress)
	f.requireHistory(2099, 2100)
	children, _, err := f.store.ListGapEnds(0)
	require.NoError(t, err)
	require.Equal(t, []*protocol.ShardHeader{&f.blocks[2100].Header}, children)
	f.addBlocks(701, 2099, 100)
	f.requireHistory(0, 2100, 1400, 700, 105, 104, 103, 102, 101)
}

func requireProvedEvent(t *testing.T, event *Event) {
	var proof protocol.BlockProof
	var group protocol.TransferGroup
	require.NoError(t, errors.Join(codec.Decode(event.BlockProof, &proof), codec.Decode(event.TransferProof, &group)))
	header, err := proof.VerifyAncestry()
	require.NoError(t, err)
	transfer, _, err := group.VerifyTransfer(header, event.Offset.GetIndex())
	require.NoError(t, err)
	require.Equal(t, event.Transfer, transfer)
}

func TestProgressIgnoresAnInactiveShardWithAndWithoutAFilter(t *testing.T) {
	for _, accounts := range [][]protocol.Address{nil, {keptAddress}} {
		store, err := Open(Config{Directory: t.TempDir(), ShardCount: 2, Logger: slog.New(slog.DiscardHandler), OnDamage: func(error) {}, Retention: time.Hour, Accounts: accounts})
		require.NoError(t, err)
		block := &protocol.ShardBlock{Header: protocol.ShardHeader{Height: 1, Timestamp: 1000}}
		block.Header.Slots.InactiveCount = 1
		require.NoError(t, store.AddSegment(newSegment(block)))
		progress, err := store.GetProgress()
		require.NoError(t, errors.Join(err, store.Close()))
		require.Equal(t, block.Header.Timestamp, progress.HeadTime, accounts)
	}
}
