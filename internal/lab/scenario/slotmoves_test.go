package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/protocol"
)

func TestSlotMoveLimitsReportEachExcess(t *testing.T) {
	slots := []int{int(protocol.Address(protocol.DeriveDevelopmentKey(0).Public()).Slot())}
	schedule := bench.Schedule{{Payer: 1, Payee: 0}, {Payer: 1, Payee: 2}, {Payer: 1, Payee: 2}, {Payer: 2, Payee: 1}}
	report := &Report{Report: &bench.Report{Latencies: bench.Latencies{ByPayerCommittee: make([]bench.Summary, 2), Outcomes: []bench.Outcome{
		{Status: client.StatusSettled, EndLatency: 5 * time.Second},
		{Status: client.StatusSettled, EndLatency: 9 * time.Second},
		{Status: client.StatusSettled},
		{Status: client.StatusSettled, PayerShard: 1},
	}}}}
	report.SettleP50Millis = 1000
	report.SlotMoves = SlotMoveReport{loadStart: time.UnixMilli(1000), Audits: []*audit.Report{{BalanceSum: 2, Supply: 1}}}
	report.SlotMoves.addMoves([]checker.Block{
		{Shard: 0, TimeMillis: 2000, SlotChanges: []checker.SlotChange{{Slots: slots, Owner: 0}}},
		{Shard: 0, TimeMillis: 9000, SlotChanges: []checker.SlotChange{{Slots: slots, Owner: 1}}},
		{Shard: 1, TimeMillis: 9000, SlotChanges: []checker.SlotChange{{Slots: slots, Owner: 0}, {Slots: slots, Owner: 1}}},
	}, 2)
	limits := SlotMoveLimits{
		MaxExtraWait: Duration{3 * time.Second}, MaxMovesPerSlot: 1, MinAudits: 2,
		Intervals: []BalanceLimit{{Until: Duration{2 * time.Second}, MaxLoadRatio: 1.3, MaxMoves: new(0)}},
	}
	limits.checkReport(report, schedule)
	require.Equal(t, []string{
		"limits.slot_moves.max_extra_wait is 3s, but it was 4s",
		"limits.slot_moves.max_moves_per_slot is 1, but a slot moved 2 times",
		"limits.slot_moves.min_audits is 2, but 1 audits finished during a move",
		"during a slot move: balances at root height 0 sum to 2, expected the supply of 1",
		"limits.slot_moves.intervals[0]: the busiest shard had 1.50 times the mean load, expected 1 to 1.3",
		"limits.slot_moves.intervals[0].max_moves is 0, but there were 1",
	}, report.Violations)
}
