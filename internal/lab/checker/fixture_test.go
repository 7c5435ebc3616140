package checker

import (
	"fmt"
	"slices"
)

// Rows of the fixture.
const (
	rowSettled = iota // To the other shard.
	rowLocal          // Within the payer's shard.
	rowRejected
	rowExpired
	rowPending  // Committed; its credit is not yet applied.
	rowConflict // Reuses the id of rowSettled.
)

const (
	fixtureSupply     = 157
	fixtureValidUntil = 9000
)

// fixture is a correct run on two shards, with a fee of 1, that starts at height 2 with one pending credit.
type fixture struct {
	Input
	payer, localPayee, remotePayee uint64
	debitCounts                    map[uint64]uint64
}

func findAccount(shard int, firstIndex uint64) uint64 {
	for deriveAddress(firstIndex).getSlot()%2 != shard {
		firstIndex++
	}
	return firstIndex
}

func newFixture() *fixture {
	f := &fixture{payer: findAccount(0, 0), remotePayee: findAccount(1, 0)}
	f.debitCounts = map[uint64]uint64{f.payer: 7}
	f.localPayee = findAccount(0, f.payer+1)
	f.Records = []Record{
		{Type: TypeStart, Version: HistoryVersion, ShardCount: 2, Fee: 1, Supply: fixtureSupply},
		{Type: TypeAudit, Phase: PhaseBefore, RootHeight: 10, Heights: []uint64{2, 2}, BalanceSum: fixtureSupply},
		{Type: TypeSend, Row: rowSettled, ID: "a", From: f.payer, To: f.remotePayee, Amount: 30, ValidUntilMillis: fixtureValidUntil},
		{Type: TypeSend, Row: rowLocal, ID: "b", From: f.payer, To: f.localPayee, Amount: 60, ValidUntilMillis: fixtureValidUntil},
		{Type: TypeSend, Row: rowRejected, ID: "c", From: f.payer, To: f.localPayee, Amount: 50, ValidUntilMillis: fixtureValidUntil},
		{Type: TypeSend, Row: rowExpired, ID: "d", From: f.payer, To: f.payer, Amount: 1, ValidUntilMillis: 4000},
		{Type: TypeSend, Row: rowConflict, ID: "a", From: f.payer, To: f.remotePayee, Amount: 31, ValidUntilMillis: fixtureValidUntil},
		{Type: TypeStatus, TimeMicros: 10, Row: rowLocal, Status: statusSettled, Height: 3},
		{Type: TypeStatus, TimeMicros: 10, Row: rowRejected, Status: statusRejected, Height: 3},
		{Type: TypeStatus, TimeMicros: 10, Row: rowConflict, Status: statusConflict, Height: 3},
		{Type: TypeSend, TimeMicros: 11, Row: rowPending, ID: "e", From: f.localPayee, To: f.remotePayee, Amount: 10, ValidUntilMillis: fixtureValidUntil},
		{Type: TypeStatus, TimeMicros: 20, Row: rowSettled, Status: statusSettled, Height: 3},
		{Type: TypeStatus, TimeMicros: 20, Row: rowPending, Status: statusCommitted, Height: 4},
		{Type: TypeStatus, TimeMicros: 30, Row: rowExpired, Status: statusExpired, Height: 5},
		{Type: TypeRead, StartMicros: 21, TimeMicros: 22, Row: rowSettled, Account: f.remotePayee, Shard: 1, Height: 4, Balance: 87},
		{Type: TypeRead, StartMicros: 21, TimeMicros: 22, Row: rowPending, Account: f.localPayee, Height: 4, Balance: 49},
		{Type: TypeRead, StartMicros: 11, TimeMicros: 25, Row: rowLocal, Account: f.localPayee, Height: 3, Balance: 60},
		{Type: TypeRead, StartMicros: 40, TimeMicros: 50, Row: rowLocal, Account: f.payer, Error: "timeout"},
		{Type: TypeAudit, Phase: PhaseAfter, RootHeight: 20, Heights: []uint64{5, 5}, BalanceSum: fixtureSupply},
		{Type: TypeAccount, Account: f.payer, InitialBalance: 100, Balance: 7},
		{Type: TypeAccount, Account: f.localPayee, Balance: 49},
		{Type: TypeAccount, Account: f.remotePayee, InitialBalance: 57, Balance: 97},
		{Type: TypeAssignment, Epoch: 1, Hash: "aa", Validators: []int{0, 1}},
		{Type: TypeAssignment, Epoch: 2, Hash: "bb", Validators: []int{0, 1}},
		{Type: TypeEnd},
		{Type: TypeAssignment, Epoch: 1, Hash: "aa", Validators: []int{2}},
	}
	for shard := range 2 {
		for height := uint64(2); height <= 5; height++ {
			f.Blocks = append(f.Blocks, Block{
				Shard: shard, Height: height, Hash: fmt.Sprint(shard, height), Parent: fmt.Sprint(shard, height-1),
				TimeMillis: 1000 * height, Sent: make([]uint64, 2), Cursors: make([]uint64, 2),
			})
		}
	}
	for index, header := range []struct{ fees, sent, cursor uint64 }{{0, 1, 0}, {3, 2, 1}, {4, 3, 2}, {4, 3, 2}} {
		source, destination := f.getBlock(0, uint64(2+index)), f.getBlock(1, uint64(2+index))
		source.Fees, source.Sent[1], destination.Cursors[0] = header.fees, header.sent, header.cursor
	}
	f.appendTransfer(3, rowSettled, true)
	f.appendTransfer(3, rowLocal, true)
	f.appendTransfer(3, rowRejected, false)
	f.appendTransfer(4, rowPending, true)
	f.getBlock(1, 3).Deliveries = f.newDeliveries(2, 0, 7)
	f.getBlock(1, 4).Deliveries = f.newDeliveries(3, 1, 30)
	return f
}

func (f *fixture) getBlock(shard int, height uint64) *Block {
	return &f.Blocks[slices.IndexFunc(f.Blocks, func(block Block) bool { return block.Shard == shard && block.Height == height })]
}

// getRecord returns the first match. Records without a row have row 0.
func (f *fixture) getRecord(recordType string, row int) *Record {
	return &f.Records[slices.IndexFunc(f.Records, func(record Record) bool { return record.Type == recordType && record.Row == row })]
}

// appendTransfer adds the transfer of row to a block of shard 0.
func (f *fixture) appendTransfer(height uint64, row int, isCommitted bool) {
	f.appendShardTransfer(f.getBlock(0, height), row, isCommitted)
}

func (f *fixture) appendShardTransfer(block *Block, row int, isCommitted bool) {
	sent := f.getRecord(TypeSend, row)
	block.Transfers = append(block.Transfers, Transfer{
		Payer: deriveAddress(sent.From), ID: sent.ID, ValidUntilMillis: sent.ValidUntilMillis,
		Payments: []Payment{{deriveAddress(sent.To), sent.Amount}}, IsCommitted: isCommitted,
		MaxCharge: 1, Fee: 1, DebitIndex: f.debitCounts[sent.From] + 1,
	})
	f.debitCounts[sent.From]++
}

// newDeliveries returns one credit of shard 0 for remotePayee.
func (f *fixture) newDeliveries(sourceHeight, start, amount uint64) []Delivery {
	return []Delivery{{SourceHeight: sourceHeight, Start: start, Batches: [][]Payment{{{deriveAddress(f.remotePayee), amount}}}}}
}

func (f *fixture) appendAudit(rootHeight uint64, heights ...uint64) {
	f.Records = append(f.Records, Record{Type: TypeAudit, RootHeight: rootHeight, Heights: heights, BalanceSum: fixtureSupply})
}

// extendChains appends empty blocks to both shards, one for each second, up to lastHeight.
func (f *fixture) extendChains(lastHeight uint64) {
	for height := uint64(2 + len(f.Blocks)/2); height <= lastHeight; height++ {
		for shard := range 2 {
			parent := f.getBlock(shard, height-1)
			f.Blocks = append(f.Blocks, Block{
				Shard: shard, Height: height, Hash: fmt.Sprint(shard, height), Parent: parent.Hash, TimeMillis: 1000 * height,
				Fees: parent.Fees, Sent: slices.Clone(parent.Sent), Cursors: slices.Clone(parent.Cursors),
			})
		}
	}
}
