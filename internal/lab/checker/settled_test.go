package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	rowSpend          = rowConflict + 1
	settledRootHeight = 15
	settledTimeMicros = 20
)

// readWithoutTokens makes a second client read the payee of rowSettled after the block that stages its credit.
func (f *fixture) readWithoutTokens(rootHeight, confirmedCount, balance uint64) {
	f.stageCredits()
	f.getRecord(TypeStatus, rowSettled).SettledRootHeight = settledRootHeight
	f.Records = append(f.Records, Record{
		Type: TypeRead, Client: 1, WithoutTokens: true, Row: rowSettled, Account: f.remotePayee,
		Shard: 1, Height: 3, RootHeight: rootHeight, Confirmed: []uint64{confirmedCount, 0}, Balance: balance,
	})
}

// rejectSpend makes block 4 of shard 1 reject a transfer of remotePayee, whose balance of 57 lacks the staged credit of 30.
func (f *fixture) rejectSpend(sendMicros int64, amount uint64) {
	f.stageCredits()
	f.Records = append(f.Records, Record{
		Type: TypeSend, TimeMicros: sendMicros, Row: rowSpend, ID: "f", From: f.remotePayee, To: f.payer, Amount: amount, ValidUntilMillis: fixtureValidUntil,
	})
	block := f.getBlock(1, 4)
	block.Transfers = []Transfer{{
		Payer: deriveAddress(f.remotePayee), ID: "f", ValidUntilMillis: fixtureValidUntil, Payments: []Payment{{deriveAddress(f.payer), amount}},
		MaxCharge: 1, Fee: 1, DebitIndex: 1,
	}}
	block.Cursors[0], block.Fees, f.getBlock(1, 5).Fees = 1, 1, 1
	f.getAccountRecord(f.remotePayee).Balance--
}

func (f *fixture) getAccountRecord(index uint64) *Record {
	for position := range f.Records {
		if record := &f.Records[position]; record.Type == TypeAccount && record.Account == index {
			return record
		}
	}
	return nil
}

// sendPricedBatch sets an account price of 5, and makes rowPending also pay 2 twice to one new payee in shard 1.
func (f *fixture) sendPricedBatch() *Transfer {
	f.Records[0].AccountPrice, f.Records[0].AccountCount = 5, 100
	newPayee, transfer := findAccount(1, 100), &f.getBlock(0, 4).Transfers[0]
	for range 2 {
		sent := f.getRecord(TypeSend, rowPending)
		sent.MorePayments = append(sent.MorePayments, RecordPayment{newPayee, 2})
		transfer.Payments = append(transfer.Payments, Payment{deriveAddress(newPayee), 2})
	}
	transfer.MaxCharge, transfer.Fee, transfer.AccountPrice = 8, 3, 5
	for _, block := range []*Block{f.getBlock(0, 4), f.getBlock(0, 5)} {
		block.Fees, block.Sent[1] = block.Fees+2+5, block.Sent[1]+1
	}
	f.getRecord(TypeRead, rowPending).Balance -= 11
	f.getAccountRecord(f.localPayee).Balance -= 11
	return transfer
}

// chargeSettledPayee makes rowPending pay the account price for a payee whose first credit has
// settled at settledRootHeight. The block of rowPending has the time 4,000 and rootHeight.
func (f *fixture) chargeSettledPayee(validUntilMillis, rootHeight uint64) {
	transfer, newPayee := f.sendPricedBatch(), findAccount(1, 100)
	f.Records = append(f.Records,
		Record{Type: TypeSend, Row: rowSpend, ID: "f", From: f.remotePayee, To: newPayee, Amount: 5, ValidUntilMillis: fixtureValidUntil},
		Record{Type: TypeStatus, TimeMicros: 99, Row: rowSpend, Status: statusSettled, Shard: 1, Height: 3, SettledRootHeight: settledRootHeight})
	f.appendShardTransfer(f.getBlock(1, 3), rowSpend, true)
	for height := uint64(3); height <= 5; height++ {
		f.getBlock(1, height).Fees++
	}
	f.getAccountRecord(f.remotePayee).Balance -= 6
	f.getRecord(TypeRead, rowSettled).Balance -= 6
	f.getRecord(TypeSend, rowPending).ValidUntilMillis, transfer.ValidUntilMillis = validUntilMillis, validUntilMillis
	f.getBlock(0, 4).RootHeight = rootHeight
}

func TestCorrectSettlementsAndBatchesPass(t *testing.T) {
	for name, mutate := range map[string]func(*fixture){
		"read at the settled root height":     func(f *fixture) { f.readWithoutTokens(settledRootHeight, 1, 87) },
		"read at an earlier root height":      func(f *fixture) { f.readWithoutTokens(settledRootHeight-1, 0, 57) },
		"spend before the settlement":         func(f *fixture) { f.rejectSpend(settledTimeMicros-1, 86) },
		"spend that leaves out the fee":       func(f *fixture) { f.rejectSpend(settledTimeMicros+1, 87) },
		"batch with an account charge":        func(f *fixture) { f.sendPricedBatch() },
		"payee that settled after the anchor": func(f *fixture) { f.chargeSettledPayee(63_999, 45) },
		"spend of the account price": func(f *fixture) {
			f.sendPricedBatch()
			f.rejectSpend(settledTimeMicros+1, 82)
		},
	} {
		f := newFixture()
		mutate(f)
		report, err := Check(f.Input)
		require.NoError(t, err, name)
		require.NoError(t, report.Err(), name)
	}
}

func TestViolationsOfSettledAreDetected(t *testing.T) {
	requireViolations(t, Settlement, []violationCase{
		{"read omits the credit", func(f *fixture) { f.readWithoutTokens(settledRootHeight, 0, 57) }, "counts 1 credits of shard 0, but 2 were settled"},
		{"later read omits the credit", func(f *fixture) { f.readWithoutTokens(settledRootHeight+3, 0, 57) }, "but 2 were settled"},
		{"spend is rejected", func(f *fixture) { f.rejectSpend(settledTimeMicros+1, 86) }, "rejects row 6 for lack of 30"},
		{"spend above the account price is rejected", func(f *fixture) {
			f.sendPricedBatch()
			f.rejectSpend(settledTimeMicros+1, 81)
		}, "rejects row 6 for lack of 30"},
	})
	requireViolations(t, Ordering, []violationCase{
		{"balance omits a confirmed credit", func(f *fixture) { f.readWithoutTokens(settledRootHeight, 1, 57) }, "returned 57, expected 87"},
	})
	requireViolations(t, Atomicity, []violationCase{
		{"credit is staged after the settlement", func(f *fixture) {
			f.rejectSpend(settledTimeMicros+1, 999)
			f.getBlock(1, 3).Staged, f.getBlock(1, 4).Staged = nil, f.getBlock(1, 3).Staged
		}, "was reported as settled"},
		{"only an invented credit is staged", func(f *fixture) {
			f.getRecord(TypeStatus, rowPending).Status, f.getBlock(1, 5).Staged = statusSettled, f.newDeliveries(4, 2, 999)
		}, "no final block applies its credit or stages it"},
	})
}

func TestViolationsOfBatchesAndAccountPricesAreDetected(t *testing.T) {
	requireViolations(t, Conservation, []violationCase{
		{"altered payment", func(f *fixture) { f.sendPricedBatch().Payments[2].Amount++ }, "which no client sent"},
		{"one fee for three payees", func(f *fixture) { f.sendPricedBatch(); f.getBlock(0, 4).Fees -= 2 }, "collected 9 in fees, expected 11"},
		{"free account", func(f *fixture) { f.sendPricedBatch().AccountPrice = 0 }, "account prices of 0, expected 5"},
		{"payee charged twice", func(f *fixture) { f.sendPricedBatch().AccountPrice = 10 }, "account prices of 10, expected 5"},
		{"charge above max_charge", func(f *fixture) { f.sendPricedBatch().MaxCharge-- }, "8, above its max_charge of 7"},
		{"wrong fee in the debit", func(f *fixture) { f.sendPricedBatch().Fee = 1 }, "records a fee of 1 .* expected 3"},
		{"charge for a genesis account of another shard", func(f *fixture) {
			f.sendPricedBatch()
			f.Records[0].AccountCount = 0
		}, "account prices of 5, expected 0 to 0"},
		{"charge for a payee that had settled at the anchor", func(f *fixture) { f.chargeSettledPayee(64_000, 15) }, "account prices of 5, expected 0 to 0"},
		{"charge by an expired proof", func(f *fixture) { f.chargeSettledPayee(63_999, 46) }, "account prices of 5, expected 0 to 0"},
		{"charge for a rejection", func(f *fixture) { f.getBlock(0, 3).Transfers[2].AccountPrice = 5 }, "account prices of 5, expected 0"},
		{"account price is spent", func(f *fixture) { f.Records[0].AccountPrice = 8 }, "balance of 8, of which 0 is spendable"},
	})
	requireViolations(t, Ordering, []violationCase{
		{"skipped debit index", func(f *fixture) { f.getBlock(0, 3).Transfers[1].DebitIndex++ }, "debit index 10, expected 9"},
		{"rejection without a debit index", func(f *fixture) { f.getBlock(0, 3).Transfers[2].DebitIndex-- }, "debit index 9, expected 10"},
		{"execution before the anchor", func(f *fixture) { f.chargeSettledPayee(64_001, 15) }, "whose anchor time is later"},
	})
}
