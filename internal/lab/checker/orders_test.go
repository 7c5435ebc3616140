package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Rows of addOrder.
const (
	rowAbandoned = rowConflict + 1 + iota
	rowPaid
	rowRepeated
	rowOtherAmount
)

// addOrder lets localPayee, which has 49, order 5 for itself. Block 5 executes it as its debit 2.
func (f *fixture) addOrder() *Transfer {
	for index, status := range []string{"unknown", statusSettled, statusCommitted, statusConflict} {
		f.Records = append(f.Records, Record{
			Type: TypeOrder, Row: rowAbandoned + index, Client: index, StartMicros: int64(25 + 10*index), TimeMicros: int64(30 + 10*index),
			Name: "invoice", From: f.localPayee, To: f.localPayee, Amount: 5, Status: status, DebitIndex: 2, ValidUntilMillis: fixtureValidUntil,
		})
	}
	f.getRecord(TypeOrder, rowOtherAmount).Amount++
	return f.executeOrder(5, fixtureValidUntil)
}

// executeOrder appends a transfer with the key of addOrder to block 5 of shard 0.
func (f *fixture) executeOrder(amount, validUntilMillis uint64) *Transfer {
	block, self := f.getBlock(0, 5), deriveAddress(f.localPayee)
	f.debitCounts[f.localPayee]++
	block.Transfers = append(block.Transfers, Transfer{
		Payer: self, ID: computeOrderID("invoice"), ValidUntilMillis: validUntilMillis, Payments: []Payment{{self, amount}},
		IsCommitted: true, MaxCharge: 1, Fee: 1, DebitIndex: f.debitCounts[f.localPayee],
	})
	block.Fees++
	f.getAccountRecord(f.localPayee).Balance--
	return &block.Transfers[len(block.Transfers)-1]
}

func TestCorrectOrdersPass(t *testing.T) {
	for name, mutate := range map[string]func(*fixture){
		"paid": func(*fixture) {},
		"same name of another payer": func(f *fixture) {
			call := f.getRecord(TypeOrder, rowAbandoned)
			call.From, f.getRecord(TypeOrder, rowPaid).StartMicros = f.payer, 25
		},
		"rejected": func(f *fixture) {
			transfer := &f.getBlock(0, 5).Transfers[0]
			transfer.IsCommitted, transfer.Payments[0].Amount = false, 500
			for row, status := range map[int]string{rowAbandoned: "unknown", rowPaid: statusRejected, rowRepeated: statusRejected} {
				call := f.getRecord(TypeOrder, row)
				call.Status, call.Amount = status, 500
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.addOrder()
			mutate(f)
			report := requirePass(t, f)
			require.Equal(t, 1, report.OrderCount)
			require.Equal(t, 3, report.OrderOutcomeCount)
		})
	}
}

func TestOrderViolationsAreDetected(t *testing.T) {
	withOrder := func(mutate func(f *fixture, repetition *Record, executed *Transfer)) func(*fixture) {
		return func(f *fixture) {
			executed := f.addOrder()
			mutate(f, f.getRecord(TypeOrder, rowRepeated), executed)
		}
	}
	setStatus := func(row int, status string) func(*fixture) {
		return withOrder(func(f *fixture, _ *Record, _ *Transfer) { f.getRecord(TypeOrder, row).Status = status })
	}
	requireViolations(t, Conservation, []violationCase{
		{"paid again with a later anchor", withOrder(func(f *fixture, _ *Record, _ *Transfer) { f.executeOrder(5, fixtureValidUntil+1) }), "executed twice"},
		{"other payments paid too", withOrder(func(f *fixture, _ *Record, _ *Transfer) { f.executeOrder(6, fixtureValidUntil) }), "executed twice"},
		{"paid again with another id", withOrder(func(f *fixture, _ *Record, _ *Transfer) { f.executeOrder(5, fixtureValidUntil).ID = "new" }), "no client sent"},
		{"payments that no call ordered", withOrder(func(_ *fixture, _ *Record, executed *Transfer) { executed.Payments[0].Amount = 4 }), "no client sent"},
	})
	requireViolations(t, Idempotency, []violationCase{
		{"paid without an execution", withOrder(func(f *fixture, _ *Record, _ *Transfer) { f.getBlock(0, 5).Transfers = nil }), "settled .* no final block holds its key"},
		{"outcome of another name", withOrder(func(_ *fixture, repetition *Record, _ *Transfer) { repetition.Name = "other" }), `"other" .* no final block`},
		{"outcome of another payer", withOrder(func(f *fixture, repetition *Record, _ *Transfer) { repetition.From = f.payer }), "no final block holds its key"},
		{"repetition returns another debit", withOrder(func(_ *fixture, repetition *Record, _ *Transfer) { repetition.DebitIndex++ }), "returned debit 3, .* is debit 2"},
		{"repetition returns another anchor", withOrder(func(_ *fixture, repetition *Record, _ *Transfer) { repetition.ValidUntilMillis++ }), "valid until 9001"},
		{"rejection reported as paid", withOrder(func(_ *fixture, _ *Record, executed *Transfer) { executed.IsCommitted = false }), "was settled .* opposite result"},
		{"payment reported as rejected", setStatus(rowRepeated, statusRejected), "was rejected .* opposite result"},
		{"payment reported as expired", setStatus(rowRepeated, statusExpired), "does not expire"},
		{"conflict for the same payments", setStatus(rowRepeated, statusConflict), "the same payments"},
		{"other payments reported as paid", setStatus(rowOtherAmount, statusSettled), "other payments"},
	})
	requireViolations(t, Ordering, []violationCase{
		{"executed before its first call", withOrder(func(f *fixture, _ *Record, _ *Transfer) {
			f.Records = slices.DeleteFunc(f.Records, func(record Record) bool { return record.Row == rowAbandoned })
		}), "sent after height 5"},
	})
	requireViolations(t, Atomicity, []violationCase{
		{"settled without its credit", withOrder(func(f *fixture, _ *Record, executed *Transfer) {
			executed.Payments[0].Payee, f.getBlock(0, 5).Sent[1] = deriveAddress(f.remotePayee), 4
			for row := rowAbandoned; row <= rowRepeated; row++ {
				f.getRecord(TypeOrder, row).To = f.remotePayee
			}
		}), "no final block applies its credit"},
	})
}

// The expected value is from: printf 'salvora order:invoice' | sha256sum.
func TestOrderIDMatchesTheSpecification(t *testing.T) {
	require.Equal(t, "627652cb2d6d63998dbba292bffd305c", computeOrderID("invoice"))
}
