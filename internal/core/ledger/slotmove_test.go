package ledger_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// moveFixture is a move of one account's slot from shard 0 to shard 1.
type moveFixture struct {
	*ledgertest.Network
	t     *testing.T
	moved ledgertest.Account
	paid  *protocol.Transfer // Of 5 units from moved, after the staged copy.
	move  *protocol.SlotMove
}

func startMove(t *testing.T) *moveFixture {
	n := ledgertest.NewNetwork(3, 2, 0)
	n.Root.Slots.Moves = []protocol.SlotMove{{Source: 0, Destination: 1, Slots: []protocol.Slot{n.Accounts[0][0].Address.Slot()}, StartHeight: 1}}
	return &moveFixture{Network: n, t: t, moved: n.Accounts[0][0], move: &n.Root.Slots.Moves[0]}
}

// newMoveFixture returns a fenced move whose destination has staged an outdated copy.
func newMoveFixture(t *testing.T) *moveFixture {
	f := startMove(t)
	f.requireImport(protocol.ImportStaged)
	f.paid = f.NewTransfer(f.moved, f.Accounts[0][1].Address, 5)
	f.CommitBlock(0, f.paid)
	f.freezeSlots()
	return f
}

func (f *moveFixture) freezeSlots() {
	f.move.FreezeHeight, f.move.Inbound, f.move.IsFenced = f.Root.Height, make([]protocol.Position, len(f.States)), true
	f.finalizeVerified(f.BuildBlock(0))
}

// commitSelfPayments adds count replay entries to the moving slot.
func (f *moveFixture) commitSelfPayments(count int) {
	transfers := make([]*protocol.Transfer, count)
	for index := range transfers {
		transfers[index] = f.NewTransfer(f.moved, f.moved.Address, 1)
	}
	f.CommitBlock(0, transfers...)
}

func (f *moveFixture) buildImport() *ledger.Execution {
	slotCopy, fits := f.States[0].CopySlots(f.move.Slots)
	require.True(f.t, fits)
	records, err := codec.Clone(slotCopy).Verify(f.move, nil)
	require.NoError(f.t, err)
	execution, _ := f.States[1].Build(f.Root, ledger.Draft{SlotRecords: records})
	return execution
}

func (f *moveFixture) requireImport(expected protocol.ImportStage) {
	execution := f.buildImport()
	require.Equal(f.t, expected, execution.Block.Body.SlotImport.Stage)
	f.finalizeVerified(execution)
}

func (f *moveFixture) hasEqualDigests() bool {
	return f.States[0].Header().Slots.Exports[0].Digest == f.States[1].Header().Slots.Import.Digest
}

// finalizeVerified checks the block as a voter does, and continues from a snapshot of its state.
func (f *moveFixture) finalizeVerified(execution *ledger.Execution) {
	header := execution.State.Header()
	require.NoError(f.t, verifyBlock(f.States[header.Shard], f.Root, codec.Clone(execution.Block)))
	f.FinalizeBlock(execution)
	importer := ledger.NewImporter(f.Config, header)
	for index := range execution.State.ChunkCount() {
		chunk, err := ledger.DecodeChunk(header, execution.State.EncodeChunk(index))
		require.NoError(f.t, err)
		importer.Add(chunk)
	}
	var err error
	f.States[header.Shard], err = importer.Finish()
	require.NoError(f.t, err)
}

func (f *moveFixture) endMove(owner protocol.ShardID) {
	slots, change := &f.Root.Slots, protocol.SlotChange{Slots: f.move.Slots, Destination: 1, Owner: owner}
	*slots = protocol.SlotMap{SlotTable: slots.ApplyChange(change), Version: slots.Version + 1, Changes: []protocol.SlotChange{change}}
}

func (f *moveFixture) requireNotOwned(shard protocol.ShardID) {
	_, err := f.States[shard].ProveBalance(f.moved.Address)
	require.ErrorIs(f.t, err, protocol.ErrSlotNotOwned)
}

func TestS17MoveKeepsBalancesAndOutcomesInOneShard(t *testing.T) {
	for name, owner := range map[string]protocol.ShardID{"completed": 1, "aborted": 0} {
		t.Run(name, func(t *testing.T) {
			f, other := newMoveFixture(t), 1-owner
			f.requireImport(protocol.ImportSealed)
			require.True(t, f.hasEqualDigests())
			require.Nil(t, f.buildImport().Block.Body.SlotImport)
			f.requireNotOwned(1)
			f.endMove(owner)
			for shard := range protocol.ShardID(3) {
				f.finalizeVerified(f.BuildBlock(shard))
			}

			f.requireNotOwned(other)
			_, exists := f.States[other].GetBalance(f.moved.Address)
			require.False(t, exists)
			require.Zero(t, f.States[other].CountRecords(protocol.TableReplay))
			debit := f.NewTransfer(f.moved, f.Accounts[2][0].Address, 1)
			require.ErrorIs(t, f.States[other].CheckAdmission(f.Root, debit), ledger.ErrUnknownPayer)
			require.ErrorIs(t, f.States[owner].CheckAdmission(f.Root, f.paid), ledger.ErrDuplicate, "S7")

			f.CommitBlock(2, f.NewTransfer(f.Accounts[2][0], f.moved.Address, 20))
			state := f.CommitBlock(owner, debit).State
			proof, err := state.ProveBalance(f.moved.Address)
			require.NoError(t, err)
			account, _, err := proof.VerifyAccount(state.Header(), f.moved.Address)
			require.NoError(t, err)
			require.EqualValues(t, initialBalance-5+20-1, account.Balance)
		})
	}
}

func TestS10RecordOfAnotherOwnerProvesNothing(t *testing.T) {
	f := newMoveFixture(t)
	proof, err := f.States[0].ProveOutcome(f.moved.Address, protocol.TransferKey{})
	require.NoError(t, err)
	header := *f.States[0].Header()
	header.Shard = 1 // A destination that has imported the slot holds the same slot record.
	_, _, err = proof.VerifyOutcome(&header, f.moved.Address, protocol.TransferKey{})
	require.ErrorIs(t, err, protocol.ErrSlotNotOwned)
}

func TestS17FrozenSlotTakesNoDebitOrCredit(t *testing.T) {
	f := newMoveFixture(t)
	for shard, transfer := range map[protocol.ShardID]*protocol.Transfer{
		0: f.NewTransfer(f.moved, f.Accounts[0][1].Address, 1),
		2: f.NewBatch(f.Accounts[2][0], protocol.Payment{Payee: f.Accounts[2][1].Address, Amount: 1}, protocol.Payment{Payee: f.moved.Address, Amount: 1}),
	} {
		state := f.States[shard]
		require.NoError(t, state.CheckAdmission(f.Root, transfer))
		execution, exclusions := state.Build(f.Root, ledger.Draft{Transfers: []*protocol.Transfer{transfer}})
		require.Equal(t, []ledger.Exclusion{{Transfer: transfer, Err: ledger.ErrSlotFrozen}}, exclusions)
		require.ErrorIs(t, state.Validate(f.Root, appendTransfer(execution.Block, transfer)), ledger.ErrSlotFrozen)
	}
}

func TestImportConvergesInSmallBlocksWhileTheSourcePrunes(t *testing.T) {
	f := startMove(t)
	f.commitSelfPayments(1800)
	for _, stage := range []protocol.ImportStage{protocol.ImportPartial, protocol.ImportPartial, protocol.ImportStaged} {
		f.requireImport(stage)
	}
	require.Nil(t, f.buildImport().Block.Body.SlotImport)
	for f.States[0].CountRecords(protocol.TableReplay) >= 1800 {
		f.commitSelfPayments(1)
	}
	f.freezeSlots()
	f.requireImport(protocol.ImportSealed)
	for range ledger.ReplayGraceBlocks {
		f.CommitBlock(0)
		require.True(t, f.hasEqualDigests())
	}
}

func TestS17AlteredRecordsGiveAnotherDigest(t *testing.T) {
	for table := range protocol.SlotTableCount {
		f := newMoveFixture(t)
		block := f.buildImport().Block
		records := &block.Body.SlotImport.Records[table]
		*records = nil
		if table == protocol.TableSlots {
			*records = protocol.AppendSlotRecord(nil, protocol.SlotRecord{Slot: f.move.Slots[0], Watermark: 1})
		}
		if table == protocol.TableHolds {
			*records = protocol.AppendHoldRecord(nil, protocol.NewHoldKey(f.moved.Address.AccountKey(), protocol.Hash{1}), protocol.HoldRecord{Remaining: 1})
		}
		sealPayload(block)
		require.ErrorContains(t, verifyBlock(f.States[1], f.Root, block), "import report", "table %d", table)
	}
}

func TestS17InvalidSlotFieldsAreRefused(t *testing.T) {
	setRecords := func(table protocol.Table, getRecords func(*moveFixture, []byte) []byte) func(*moveFixture, *protocol.ShardBody) {
		return func(f *moveFixture, body *protocol.ShardBody) {
			body.SlotImport.Records[table] = getRecords(f, body.SlotImport.Records[table])
		}
	}
	for expected, alter := range map[string]func(*moveFixture, *protocol.ShardBody){
		"no move of slots [7]":     func(_ *moveFixture, body *protocol.ShardBody) { body.SlotImport.Slots = []protocol.Slot{7} },
		"started at root height 2": func(_ *moveFixture, body *protocol.ShardBody) { body.SlotImport.StartHeight++ },
		"started at root height 1": func(f *moveFixture, _ *protocol.ShardBody) { f.Root.Slots.Moves = nil },
		"already sealed":           func(f *moveFixture, _ *protocol.ShardBody) { f.States[1] = f.buildImport().State },
		"already stored": func(f *moveFixture, _ *protocol.ShardBody) {
			f.move.IsFenced = false
			f.States[1] = f.buildImport().State
		},
		"not a multiple":  setRecords(protocol.TableAccounts, func(_ *moveFixture, records []byte) []byte { return records[1:] }),
		"does not follow": setRecords(protocol.TableReplay, func(_ *moveFixture, records []byte) []byte { return slices.Repeat(records, 2) }),
		"not part of the move": setRecords(protocol.TableAccounts, func(f *moveFixture, _ []byte) []byte {
			return protocol.AppendAccountRecord(nil, f.Accounts[1][0].Address.AccountKey(), protocol.Account{Balance: protocol.MaxAmount})
		}),
		"with owner 0": setRecords(protocol.TableSlots, func(f *moveFixture, _ []byte) []byte {
			return protocol.AppendSlotRecord(nil, protocol.SlotRecord{Slot: f.move.Slots[0], Owner: 1})
		}),
		"slot exports are": func(_ *moveFixture, body *protocol.ShardBody) { body.SlotExports = []protocol.SlotExport{{}} },
		"from version 0 to version 0": func(f *moveFixture, body *protocol.ShardBody) {
			body.SlotChanges = []protocol.SlotChange{{Slots: f.move.Slots, Owner: 1}}
		},
		"from version 0 to version 1": func(f *moveFixture, _ *protocol.ShardBody) { f.endMove(0) },
	} {
		f := newMoveFixture(t)
		block := f.buildImport().Block
		alter(f, &block.Body)
		block.Header.Parent = f.States[1].HeaderHash()
		sealPayload(block)
		require.ErrorContains(t, verifyBlock(f.States[1], f.Root, block), expected)
	}
}

func TestIncompleteSlotCopyIsRefused(t *testing.T) {
	for expected, alter := range map[string]func(*ledger.SlotCopy){
		"shard is 2":    func(slotCopy *ledger.SlotCopy) { slotCopy.Header.Shard = 2 },
		"proof count":   func(slotCopy *ledger.SlotCopy) { slotCopy.Proofs = slotCopy.Proofs[1:] },
		"state root is": func(slotCopy *ledger.SlotCopy) { slotCopy.Summary.Tables[protocol.TableReplay] = trie.Root{} },
		"table 2 of slot": func(slotCopy *ledger.SlotCopy) {
			slotCopy.Proofs[protocol.TableReplay].Nodes = []trie.ProofNode{{Root: slotCopy.Summary.Tables[protocol.TableReplay]}}
		},
	} {
		f := newMoveFixture(t)
		slotCopy, _ := f.States[0].CopySlots(f.move.Slots)
		alter(slotCopy)
		_, err := slotCopy.Verify(f.move, nil)
		require.ErrorContains(t, err, expected)
	}
}

// startLargeMove is startMove for a slot with size bytes of further accounts.
func startLargeMove(t *testing.T, size int) *moveFixture {
	f := startMove(t)
	f.States[0] = ledgertest.AddEmptyAccounts(f.States[0], f.Genesis, size/protocol.TableAccounts.GetLayout().RecordSize, f.move.Slots...)
	f.Genesis.Shards[0] = f.States[0].Roots()
	f.BindGenesis()
	f.Root.Slots.Moves = []protocol.SlotMove{*f.move}
	return f
}

func TestCopyOfChangesNeedsTheSameOldestRun(t *testing.T) {
	f := startLargeMove(t, 2<<20)
	fullCopy, _ := f.States[0].CopySlots(f.move.Slots)
	base, err := codec.Clone(fullCopy).Verify(f.move, nil)
	require.NoError(t, err)
	f.commitSelfPayments(1)
	changes, _ := f.States[0].CopySlotChanges(f.move.Slots)
	require.Less(t, codec.MeasureSize(changes), 4<<10)
	_, err = changes.Verify(f.move, nil)
	require.ErrorIs(t, err, trie.ErrUnknownBase)
	actual, err := codec.Clone(changes).Verify(f.move, base)
	require.NoError(t, err)
	fullCopy, _ = f.States[0].CopySlots(f.move.Slots)
	expected, err := codec.Clone(fullCopy).Verify(f.move, nil)
	require.NoError(t, err)
	require.True(t, reflect.DeepEqual(expected, actual))

	other := startLargeMove(t, 2<<20+protocol.TableAccounts.GetLayout().RecordSize)
	changes, _ = other.States[0].CopySlotChanges(other.move.Slots)
	_, err = changes.Verify(f.move, base)
	require.ErrorIs(t, err, trie.ErrUnknownBase)
}

func TestOversizedSlotCanLeaveARetiringShard(t *testing.T) {
	f := startLargeMove(t, protocol.MaxMoveSize)
	_, fits := f.States[0].CopySlots(f.move.Slots)
	smaller := startLargeMove(t, protocol.MaxMoveSize*99/100)
	_, smallerFits := smaller.States[0].CopySlots(smaller.move.Slots)
	knownbug.Expect(t, "oversized-slot", knownbug.Checks{
		Fixed: func(t testing.TB) { require.True(t, fits) },
		Bound: func(t testing.TB) { require.True(t, smallerFits) },
	})
}

func TestHeadersReportEachTransferOnceDespitePruning(t *testing.T) {
	n := ledgertest.NewNetwork(2, 3, 0)
	expected, reported := map[protocol.Slot]uint32{}, map[protocol.Slot]uint32{}
	const loadedBlockCount = 5 * ledger.ReplayGraceBlocks
	for height := range loadedBlockCount + protocol.LoadReportPeriod {
		var transfers []*protocol.Transfer
		for index, payer := range n.Accounts[0] {
			if height < loadedBlockCount && height%(index+1) == 0 {
				transfers = append(transfers, n.NewTransfer(payer, payer.Address, 1))
				expected[payer.Address.Slot()]++
			}
		}
		for _, load := range n.CommitBlock(0, transfers...).Block.Header.Slots.Loads {
			reported[load.Slot] += load.TransferCount
			require.Positive(t, load.SizeKiB)
		}
	}
	require.Equal(t, expected, reported)
	require.Less(t, n.States[0].CountRecords(protocol.TableReplay), loadedBlockCount*11/6)

	block := n.BuildBlock(0).Block
	block.Header.Slots.Loads = []protocol.SlotLoad{{TransferCount: 1}}
	require.ErrorContains(t, verifyBlock(n.States[0], n.Root, block), "slot loads")
}

func TestMovedPayeeCostsNoAccountPriceInAnyShard(t *testing.T) {
	for owner := range protocol.ShardID(2) {
		n := newPricedNetwork()
		n.Root.Slots.Moves = []protocol.SlotMove{{Source: 0, Destination: 1, Slots: []protocol.Slot{n.Accounts[0][0].Address.Slot()}, StartHeight: 1}}
		f := &moveFixture{Network: n, t: t, moved: n.Accounts[0][0], move: &n.Root.Slots.Moves[0]}
		f.requireImport(protocol.ImportStaged)
		f.commitSelfPayments(1)
		f.freezeSlots()
		f.requireImport(protocol.ImportSealed)
		f.endMove(owner)
		for shard := range protocol.ShardID(2) {
			for range 2 {
				execution := f.BuildBlock(shard, f.NewTransfer(f.Accounts[shard][1], f.moved.Address, 1))
				require.Empty(t, listChargedTransfers(execution.Block.Body), "owner %d, shard %d", owner, shard)
				f.finalizeVerified(execution)
			}
		}
	}
}
