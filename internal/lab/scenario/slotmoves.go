package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/protocol"
)

// importPollInterval is well below one root block, which is as long as a head may show a seal.
const importPollInterval = 50 * time.Millisecond

// SlotMoveLimits are the requirements on slot moves. A zero field sets none.
type SlotMoveLimits struct {
	MaxExtraWait    Duration       `toml:"max_extra_wait"`
	MaxMovesPerSlot int            `toml:"max_moves_per_slot"`
	MinAudits       int            `toml:"min_audits"`
	Intervals       []BalanceLimit `toml:"intervals"`
}

// BalanceLimit bounds the imbalance of the payments that are due in [From, Until), and the moves that
// complete in that time.
type BalanceLimit struct {
	From         Duration `toml:"from"`
	Until        Duration `toml:"until"` // default: the end of the load
	MinLoadRatio float64  `toml:"min_load_ratio"`
	MaxLoadRatio float64  `toml:"max_load_ratio"`
	MaxMoves     *int     `toml:"max_moves"`
}

// SlotMoveReport describes the slot moves of a run.
type SlotMoveReport struct {
	Moves              []SlotMoveResult `json:"moves,omitempty"`
	MaxExtraWaitMillis int64            `json:"max_extra_wait_ms"`
	MaxMovesPerSlot    int              `json:"max_moves_per_slot"`
	LoadRatios         []float64        `json:"load_ratios"` // by window of the benchmark
	IntervalLoadRatios []float64        `json:"interval_load_ratios,omitempty"`
	Audits             []*audit.Report  `json:"audits,omitempty"` // at root heights where two states held a slot

	loadStart time.Time
}

// SlotMoveResult describes one move. If it was aborted, Destination equals Source.
type SlotMoveResult struct {
	TimeMillis  int64 `json:"time_ms"` // of the destination's first block as the owner
	Source      int   `json:"source"`
	Destination int   `json:"destination"`
	Slots       []int `json:"slots"`
	// ExtraWaitMillis is the longest latency of a payment from or to the slots that was unresolved at
	// TimeMillis, minus the run's median latency.
	ExtraWaitMillis int64 `json:"extra_wait_ms"`
}

// String returns one line of text.
func (m *SlotMoveReport) String() string {
	return fmt.Sprintf("Slot moves: %d, longest extra wait %v, %d audits during moves; busiest shard over the mean by window: %.2f",
		len(m.Moves), convertMillis(m.MaxExtraWaitMillis), len(m.Audits), m.LoadRatios)
}

func (l *SlotMoveLimits) validate(s *Scenario) error {
	errs := []error{
		checkRange("limits.slot_moves.max_moves_per_slot", l.MaxMovesPerSlot, 0, math.MaxInt32),
		checkRange("limits.slot_moves.min_audits", l.MinAudits, 0, math.MaxUint8),
	}
	for index := range l.Intervals {
		limit, key := &l.Intervals[index], fmt.Sprintf("limits.slot_moves.intervals[%d]", index)
		limit.Until = cmp.Or(limit.Until, s.Workload.Duration)
		errs = append(errs,
			checkInterval(key, limit.From, limit.Until, &s.Workload),
			checkRange(key+".min_load_ratio", limit.MinLoadRatio, 0, protocol.MaxShards),
			checkRange(key+".max_load_ratio", limit.MaxLoadRatio, 0, protocol.MaxShards),
			checkOptionalRange(key+".max_moves", limit.MaxMoves, 0, math.MaxInt32),
		)
	}
	return errors.Join(errs...)
}

// auditMoves audits root heights at which a destination's head has sealed its import or holds part of it, in turn.
// It stops after MinAudits of them or at the end of the load. checkReport reports a shortfall.
func auditMoves(ctx context.Context, s *Scenario, observer *client.Client, genesis *protocol.Genesis) []*audit.Report {
	ctx, cancel := context.WithTimeout(ctx, s.Workload.Duration.Duration)
	defer cancel()
	audits := make([]*audit.Report, s.Limits.SlotMoves.MinAudits)
	stages := []protocol.ImportStage{protocol.ImportSealed, protocol.ImportPartial}
	var auditors sync.WaitGroup
	for offset, stage := range stages {
		auditors.Go(func() {
			for index := offset; index < len(audits); index += len(stages) {
				audits[index] = auditAtStage(ctx, observer, genesis, stage)
			}
		})
	}
	auditors.Wait()
	return slices.DeleteFunc(audits, func(result *audit.Report) bool { return result == nil })
}

// auditAtStage returns nil if ctx ends first.
func auditAtStage(ctx context.Context, observer *client.Client, genesis *protocol.Genesis, stage protocol.ImportStage) *audit.Report {
	isAtStage := func(head *protocol.ShardHeader) bool {
		return head.Slots.Import.StartHeight > 0 && head.Slots.Import.Stage == stage
	}
	for ; ctx.Err() == nil; time.Sleep(importPollInterval) {
		if heads, err := observer.GetHeads(ctx); err == nil && slices.ContainsFunc(heads.Headers, isAtStage) {
			if result, err := audit.RunAt(ctx, observer, genesis, nil, heads); err == nil {
				return result
			}
		}
	}
	return nil
}

// addMoves takes the moves from the final blocks of a network that started from the genesis table.
func (m *SlotMoveReport) addMoves(blocks []checker.Block, shardCount int) {
	for index := range blocks {
		for _, change := range blocks[index].SlotChanges {
			if change.Owner == blocks[index].Shard && len(change.Slots) > 0 {
				offset := int64(blocks[index].TimeMillis) - m.loadStart.UnixMilli()
				m.Moves = append(m.Moves, SlotMoveResult{TimeMillis: offset, Destination: change.Owner, Slots: change.Slots})
			}
		}
	}
	slices.SortStableFunc(m.Moves, func(a, b SlotMoveResult) int { return cmp.Compare(a.TimeMillis, b.TimeMillis) })
	owners, moveCounts := protocol.NewSlotTable(shardCount), map[int]int{}
	for index := range m.Moves {
		move := &m.Moves[index]
		for _, slot := range move.Slots {
			move.Source, owners[slot] = int(owners[slot]), protocol.ShardID(move.Destination)
			if move.Source != move.Destination {
				moveCounts[slot]++
				m.MaxMovesPerSlot = max(m.MaxMovesPerSlot, moveCounts[slot])
			}
		}
	}
}

// checkReport completes report.SlotMoves, and adds a violation for each limit that it exceeds.
func (l *SlotMoveLimits) checkReport(report *Report, schedule bench.Schedule) {
	m := &report.SlotMoves
	for index := range m.Moves {
		move := &m.Moves[index]
		move.ExtraWaitMillis = max(measureLongestWait(move, schedule, report.Outcomes)-convertMillis(report.SettleP50Millis), 0).Milliseconds()
		m.MaxExtraWaitMillis = max(m.MaxExtraWaitMillis, move.ExtraWaitMillis)
	}
	for index := range time.Duration(len(report.Windows)) {
		m.LoadRatios = append(m.LoadRatios, measureLoadRatio(schedule, report.Report, index*bench.WindowDuration, (index+1)*bench.WindowDuration))
	}
	if wait := convertMillis(m.MaxExtraWaitMillis); l.MaxExtraWait.Duration > 0 && wait > l.MaxExtraWait.Duration {
		report.addViolation("limits.slot_moves.max_extra_wait is %v, but it was %v", l.MaxExtraWait, wait)
	}
	if l.MaxMovesPerSlot > 0 && m.MaxMovesPerSlot > l.MaxMovesPerSlot {
		report.addViolation("limits.slot_moves.max_moves_per_slot is %d, but a slot moved %d times", l.MaxMovesPerSlot, m.MaxMovesPerSlot)
	}
	if len(m.Audits) < l.MinAudits {
		report.addViolation("limits.slot_moves.min_audits is %d, but %d audits finished during a move", l.MinAudits, len(m.Audits))
	}
	for _, result := range m.Audits {
		if err := result.CheckSupply(); err != nil {
			report.addViolation("during a slot move: %v", err)
		}
	}
	for index := range l.Intervals {
		l.Intervals[index].checkReport(fmt.Sprintf("limits.slot_moves.intervals[%d]", index), report, schedule)
	}
}

func (l *BalanceLimit) checkReport(key string, report *Report, schedule bench.Schedule) {
	m, ratio := &report.SlotMoves, measureLoadRatio(schedule, report.Report, l.From.Duration, l.Until.Duration)
	m.IntervalLoadRatios = append(m.IntervalLoadRatios, ratio)
	if maximum := cmp.Or(l.MaxLoadRatio, math.Inf(1)); ratio == 0 || ratio < l.MinLoadRatio || ratio > maximum {
		report.addViolation("%s: the busiest shard had %.2f times the mean load, expected %v to %v", key, ratio, max(l.MinLoadRatio, 1), maximum)
	}
	moveCount := 0
	for _, move := range m.Moves {
		if offset := convertMillis(move.TimeMillis); offset >= l.From.Duration && offset < l.Until.Duration {
			moveCount++
		}
	}
	if l.MaxMoves != nil && moveCount > *l.MaxMoves {
		report.addViolation("%s.max_moves is %d, but there were %d", key, *l.MaxMoves, moveCount)
	}
}

func measureLongestWait(move *SlotMoveResult, schedule bench.Schedule, outcomes []bench.Outcome) (longest time.Duration) {
	isMoved := func(account uint32) bool {
		return slices.Contains(move.Slots, int(protocol.Address(protocol.DeriveDevelopmentKey(uint64(account)).Public()).Slot()))
	}
	for row, entry := range schedule {
		age, latency := convertMillis(move.TimeMillis)-entry.Offset, outcomes[row].EndLatency
		if age >= 0 && latency > max(age, longest) && (isMoved(entry.Payer) || isMoved(entry.Payee)) {
			longest = latency
		}
	}
	return longest
}

// measureLoadRatio divides the busiest shard's count by the mean count of the settled payments that were
// due in [from, until). A payment counts in the shard that proved it. The result is 0 without any.
func measureLoadRatio(schedule bench.Schedule, report *bench.Report, from, until time.Duration) float64 {
	counts, total := make([]int, len(report.ByPayerCommittee)), 0
	for row, entry := range schedule {
		if outcome := &report.Outcomes[row]; entry.Offset >= from && entry.Offset < until && outcome.Status == client.StatusSettled {
			counts[outcome.PayerShard]++
			total++
		}
	}
	if total == 0 {
		return 0
	}
	return float64(slices.Max(counts)*len(counts)) / float64(total)
}
