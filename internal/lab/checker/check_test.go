package checker

import (
	"bytes"
	"encoding/json"
	"go/build"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type violationCase struct {
	name            string
	mutate          func(*fixture)
	expectedMessage string
}

func requireViolations(t *testing.T, promise Promise, cases []violationCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			test.mutate(f)
			report, err := Check(f.Input)
			require.NoError(t, err)
			require.False(t, report.Passed)
			require.Regexp(t, "(?m)^"+string(promise)+": .*"+test.expectedMessage, report.Err().Error())
		})
	}
}

func requirePass(t *testing.T, f *fixture) *Report {
	report, err := Check(f.Input)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	return report
}

func TestCorrectRunPasses(t *testing.T) {
	for name, mutate := range map[string]func(*fixture){
		"unchanged":                     func(*fixture) {},
		"repeated and unordered blocks": func(f *fixture) { f.Blocks = slices.Concat(f.Blocks, f.Blocks); slices.Reverse(f.Blocks) },
		"unproven refusal": func(f *fixture) {
			f.Records = append(f.Records, Record{Type: TypeStatus, Row: rowSettled, Status: "refused"})
		},
		"older read of another client": func(f *fixture) {
			read := f.getRecord(TypeRead, rowLocal)
			read.Client, read.StartMicros = 1, 23
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			mutate(f)
			report, err := Check(f.Input)
			require.NoError(t, err)
			require.Equal(t, &Report{
				BlockCount: 6, TransferCount: 6, ReadCount: 3, AuditCount: 2, EpochCount: 2,
				ViolationCounts: map[Promise]int{}, Violations: []Violation{}, Passed: true,
			}, report)
		})
	}
}

func TestP1ViolationsAreDetected(t *testing.T) {
	requireViolations(t, Durability, []violationCase{
		{"acknowledged transfer lost", func(f *fixture) { f.getBlock(0, 4).Transfers = nil }, "no final block holds it"},
		{"acknowledged blocks lost", func(f *fixture) { f.Blocks = slices.Delete(f.Blocks, 2, 4) }, "span heights 2 to 3"},
		{"audited block lost", func(f *fixture) { f.appendAudit(21, 6, 5) }, "end with block 5"},
		{"result reversed", func(f *fixture) { f.getBlock(0, 4).Transfers[0].IsCommitted = false }, "opposite result"},
		{"acknowledged before execution", func(f *fixture) { f.getRecord(TypeStatus, rowPending).Height = 3 }, "executed only in block 4"},
		{"balance reversed", func(f *fixture) { f.getRecord(TypeAccount, 0).Balance = 37 }, "holds 37 .* leave 7"},
		{"broken parent link", func(f *fixture) { f.getBlock(1, 4).Parent = "fork" }, "has parent"},
		{"head moves backwards", func(f *fixture) { f.appendAudit(21, 4, 5) }, "head 4 at root height 21"},
		{"root fork", func(f *fixture) { f.appendAudit(10, 3, 2) }, "head 3 at root height 10"},
		{"shard fork", func(f *fixture) {
			f.Blocks = append(f.Blocks, *f.getBlock(0, 5))
			f.getBlock(0, 5).Hash = "fork"
		}, "is final with hash"},
	})
}

func TestP2ViolationsAreDetected(t *testing.T) {
	requireViolations(t, Conservation, []violationCase{
		{"overdraft", func(f *fixture) { f.getBlock(0, 3).Transfers[2].IsCommitted = true }, "takes 51 from a balance of 8"},
		{"overdraft by the fee", func(f *fixture) { f.getRecord(TypeAccount, 0).InitialBalance = 92 }, "takes 1 from a balance of 0"},
		{"overdraft by overflow", func(f *fixture) {
			f.getRecord(TypeSend, rowExpired).Amount = math.MaxUint64
			f.appendTransfer(4, rowExpired, true)
		}, "overdraws"},
		{"wrong sum", func(f *fixture) { f.getRecord(TypeAudit, 0).BalanceSum++ }, "sum to 158"},
		{"wrong fees", func(f *fixture) { f.getBlock(1, 5).Fees++ }, "1 in fees, expected 0"},
		{"deposit without a debit", func(f *fixture) { f.getBlock(1, 5).Deposited++ }, "1 in deposits, expected 0"},
		{"uncounted payout", func(f *fixture) { f.getBlock(1, 5).Payouts = []Payment{{Amount: 2}} }, "paid out 0, expected 2"},
		{"forged transfer", func(f *fixture) { f.getBlock(0, 4).Transfers[0].Payments[0].Amount++ }, "no client sent"},
		{"replayed transfer", func(f *fixture) { f.appendTransfer(5, rowPending, true) }, "executed twice"},
		{"reused id", func(f *fixture) { f.appendTransfer(5, rowConflict, false) }, "executed twice"},
		{"debit in another shard", func(f *fixture) { f.getBlock(1, 5).Transfers = f.getBlock(0, 4).Transfers }, "belongs to shard 0"},
		{"credit applied twice", func(f *fixture) { f.getBlock(1, 5).Deliveries = f.newDeliveries(3, 1, 30) }, "applied twice"},
		{"altered credit", func(f *fixture) { f.getBlock(1, 4).Deliveries = f.newDeliveries(3, 1, 31) }, "differ from the debits"},
		{"forged credit", func(f *fixture) { f.getBlock(1, 5).Deliveries = f.newDeliveries(5, 3, 1) }, "without a debit"},
	})
}

func TestP3ViolationsAreDetected(t *testing.T) {
	setRead := func(row int, height, balance uint64) func(*fixture) {
		return func(f *fixture) {
			read := f.getRecord(TypeRead, row)
			read.Height, read.Balance = height, balance
		}
	}
	requireViolations(t, Ordering, []violationCase{
		{"applied in another order", func(f *fixture) { slices.Reverse(f.getBlock(0, 3).Transfers) }, "committed order leaves a balance of 100"},
		{"ordered before an earlier acknowledgement", func(f *fixture) { f.getRecord(TypeStatus, rowLocal).Height = 4 }, "sent after height 4"},
		{"stale read of the payer", setRead(rowPending, 3, 60), "does not reflect row 4"},
		{"stale read of the payee", setRead(rowSettled, 3, 57), "does not reflect row 0"},
		{"wrong balance", setRead(rowSettled, 4, 97), "returned 97, expected 87"},
		{"read of a non-final block", setRead(rowSettled, 6, 87), "above the last final block"},
		{"non-monotonic reads", func(f *fixture) { f.getRecord(TypeRead, rowLocal).StartMicros = 23 }, "had read height 4"},
		{"non-monotonic reads across shards", func(f *fixture) {
			f.getRecord(TypeRead, rowSettled).RootHeight = 15
			read := f.getRecord(TypeRead, rowPending)
			read.StartMicros, read.TimeMicros, read.RootHeight = 23, 24, 14
		}, "had read root height 15"},
	})
}

func TestP4ViolationsAreDetected(t *testing.T) {
	setStatus := func(row int, status string) func(*fixture) {
		return func(f *fixture) { f.getRecord(TypeStatus, row).Status = status }
	}
	requireViolations(t, Atomicity, []violationCase{
		{"debit without credit", func(f *fixture) { f.getBlock(0, 4).Sent[1] = 2 }, "sent 2 credits .* require 3"},
		{"skipped credit", func(f *fixture) { f.getBlock(1, 4).Deliveries = f.newDeliveries(4, 2, 10) }, "from position 2, expected the cursor 1"},
		{"cursor advanced without credit", func(f *fixture) { f.getBlock(1, 5).Cursors[0] = 3 }, "deliveries lead to"},
		{"credit proved before its debit", func(f *fixture) { f.getBlock(1, 4).Deliveries[0].SourceHeight = 2 }, "earlier height 2"},
		{"credit final before its debit", func(f *fixture) { f.appendAudit(15, 2, 4) }, "applied 2 credits .* sent only 1"},
		{"settled without credit", setStatus(rowPending, statusSettled), "no final block applies its credit"},
		{"settled before the credit", func(f *fixture) {
			f.Records = append(f.Records, Record{
				Type: TypeSend, TimeMicros: 21, Row: rowConflict + 1, ID: "f", From: f.remotePayee, To: f.remotePayee, Amount: 1, ValidUntilMillis: fixtureValidUntil,
			})
			f.appendTransfer(5, rowConflict+1, true)
			f.getBlock(1, 4).Transfers, f.getBlock(0, 5).Transfers = f.getBlock(0, 5).Transfers, nil
		}, "a credit of height 4 was reported as settled"},
		{"rejected but committed", setStatus(rowLocal, statusRejected), "opposite result"},
		{"conflict without another transfer", setStatus(rowExpired, statusConflict), "no other transfer"},
		{"expired but committed", func(f *fixture) { f.appendTransfer(4, rowExpired, true) }, "was expired .* executed in block 4"},
		{"expired while valid", func(f *fixture) { f.getRecord(TypeStatus, rowExpired).Height = 4 }, "is valid until 4000"},
		{"executed after valid_until", func(f *fixture) { f.getBlock(0, 4).TimeMillis = fixtureValidUntil + 1 }, "valid only until"},
	})
}

func TestP5ViolationsAreDetected(t *testing.T) {
	requireViolations(t, Agreement, []violationCase{
		{"divergent assignment", func(f *fixture) { f.getRecord(TypeAssignment, 0).Hash = "cc" }, `epoch 1 .* "cc" .* "aa"`},
	})
}

func TestReportBoundsItsMessages(t *testing.T) {
	f := newFixture()
	for range 2 * MaxViolationsPerPromise {
		f.Records = append(f.Records, Record{Type: TypeAssignment, Epoch: 1, Hash: "cc"})
	}
	report, err := Check(f.Input)
	require.NoError(t, err)
	require.Len(t, report.Violations, MaxViolationsPerPromise)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	require.Contains(t, text.String(), "P4: 0 violations\nP5: 40 violations\n  epoch 1")
}

func TestIncompleteInputIsAnError(t *testing.T) {
	for _, test := range []violationCase{
		{"empty history", func(f *fixture) { f.Records = nil }, "start record"},
		{"newer version", func(f *fixture) { f.Records[0].Version = 2 }, "version is 2, expected 1"},
		{"no shards", func(f *fixture) { f.Records[0].ShardCount = 0 }, "shard_count is 0"},
		{"interrupted run", func(f *fixture) { f.Records = f.Records[:10] }, "no end record"},
		{"no second audit", func(f *fixture) { f.Records = append(f.Records[:10], Record{Type: TypeEnd}) }, "no audit after"},
		{"no assignments", func(f *fixture) {
			f.Records = slices.DeleteFunc(f.Records, func(record Record) bool { return record.Type == TypeAssignment })
		}, "no assignment record"},
		{"repeated row", func(f *fixture) { f.getRecord(TypeSend, rowLocal).Row = rowSettled }, "second send record"},
		{"unknown row", func(f *fixture) { f.getRecord(TypeRead, rowLocal).Row = 99 }, "row 99 has no send record"},
		{"unknown status", func(f *fixture) { f.getRecord(TypeStatus, rowLocal).Status = "paid" }, `unknown status "paid"`},
		{"unknown status of an order", func(f *fixture) { f.Records = append(f.Records, Record{Type: TypeOrder, Status: "paid"}) }, `unknown status "paid"`},
		{"short audit", func(f *fixture) { f.appendAudit(15, 3) }, "1 heights, expected 2"},
		{"no blocks", func(f *fixture) { f.Blocks = nil }, "block 2 of shard 0"},
		{"gap", func(f *fixture) { f.Blocks = slices.Delete(f.Blocks, 1, 2) }, "block 3 of shard 0 is missing"},
		{"unknown shard", func(f *fixture) { f.Blocks[0].Shard = 2 }, "outside 0 to 1"},
		{"unknown source", func(f *fixture) { f.getBlock(1, 3).Deliveries[0].Source = -1 }, "source is -1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			test.mutate(f)
			_, err := Check(f.Input)
			require.ErrorContains(t, err, test.expectedMessage)
		})
	}
}

func TestAddressMatchesTheSpecification(t *testing.T) {
	require.Equal(t, 0x48f, deriveAddress(0).getSlot())
}

func TestPackageImportsOnlyTheStandardLibrary(t *testing.T) {
	description, err := build.ImportDir(".", 0)
	require.NoError(t, err)
	for _, path := range description.Imports {
		require.NotContains(t, path, ".", "only the paths of the standard library have no domain")
	}
}

func FuzzCheck(f *testing.F) {
	seed := newFixture()
	seed.addOrder()
	var history bytes.Buffer
	for _, record := range seed.Records {
		require.NoError(f, json.NewEncoder(&history).Encode(record))
	}
	encodedBlocks, err := json.Marshal(seed.Blocks)
	require.NoError(f, err)
	f.Add(history.Bytes(), encodedBlocks)
	f.Fuzz(func(t *testing.T, historyFile, blockFile []byte) {
		var blocks []Block
		_ = json.Unmarshal(blockFile, &blocks) // A partial result is checked too.
		if report, err := Check(Input{History: bytes.NewReader(historyFile), Blocks: blocks}); err == nil {
			require.Equal(t, report.Passed, report.Err() == nil)
		}
	})
}
