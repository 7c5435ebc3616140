package scenario

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/internal/lab/scorereport"
)

// Report is the result of a scenario. Its times are milliseconds since the start of the load.
type Report struct {
	*bench.Report
	Faults     []FaultResult       `json:"faults"`
	Latency    []LatencyResult     `json:"latency_limits,omitempty"`
	Scores     *Scores             `json:"scores,omitempty"`
	Leadership *scorereport.Report `json:"leadership,omitempty"`
	Health     *Health             `json:"health,omitempty"`
	SlotMoves  SlotMoveReport      `json:"slot_moves"`
	Changes    ChangeReport        `json:"changes,omitzero"`
	Checker    *checker.Report     `json:"checker"` // nil if its input was incomplete
	Attackers  []int               `json:"attackers,omitempty"`
	Penalized  []int               `json:"penalized,omitempty"`
	// Offenders are the attackers that sent honest validators a proof of their misbehavior.
	Offenders             []int `json:"offenders,omitempty"`
	MaxPenaltyDelayMillis int64 `json:"max_penalty_delay_ms,omitzero"`
	// AttackerSeats holds, for each observed epoch, the number of attackers in each committee.
	AttackerSeats map[uint64][]int              `json:"attacker_seats,omitempty"`
	ClientFlood   []adversary.ClientFloodResult `json:"client_flood,omitempty"` // by validator
	PeakMemoryMiB int                           `json:"peak_memory_mib,omitzero"`
	Handovers     *Handovers                    `json:"handovers,omitempty"`
	Resources     Resources                     `json:"resources,omitempty"`
}

// FaultResult describes one applied Fault.
type FaultResult struct {
	Action       Action        `json:"action"`
	StartMillis  int64         `json:"start_ms"`
	EndMillis    int64         `json:"end_ms"`
	Targets      []int         `json:"targets,omitempty"`
	ResumeMillis int64         `json:"resume_ms,omitzero"` // since StartMillis
	Audit        *audit.Report `json:"audit,omitempty"`
	Error        string        `json:"error,omitempty"`
}

// LatencyResult is the measurement for one LatencyLimit.
type LatencyResult struct {
	bench.Summary
	WorstCommitteeSettleP99Millis float64 `json:"worst_committee_settle_p99_ms"`
}

func (r *Report) addViolation(format string, arguments ...any) {
	r.Violations, r.Passed = append(r.Violations, fmt.Sprintf(format, arguments...)), false
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	for index := range r.Faults {
		fmt.Fprintln(&text, &r.Faults[index])
	}
	if r.Leadership != nil {
		fmt.Fprintln(&text, r.Leadership)
	}
	if r.Scores != nil && r.Scores.CapacityCorrelation != 0 {
		fmt.Fprintln(&text, r.Scores)
	}
	for index, result := range r.Latency {
		fmt.Fprintf(&text, "limits.latency[%d]: worst committee's p99 is %s over %d payments\n",
			index, convertMillis(result.WorstCommitteeSettleP99Millis), result.Submitted)
	}
	if len(r.SlotMoves.Moves) > 0 {
		fmt.Fprintln(&text, &r.SlotMoves)
	}
	if len(r.Penalized) > 0 {
		fmt.Fprintf(&text, "Penalized validators: %v\n", r.Penalized)
	}
	if r.Health != nil {
		fmt.Fprintln(&text, r.Health)
	}
	if r.Handovers != nil {
		fmt.Fprintln(&text, r.Handovers)
	}
	if r.PeakMemoryMiB > 0 {
		fmt.Fprintf(&text, "Peak memory of an honest validator: %d MiB\n", r.PeakMemoryMiB)
	}
	if c := r.Checker; c != nil {
		fmt.Fprintf(&text, "Checked %d blocks, %d transfers, %d reads, %d audits and %d epochs\n",
			c.BlockCount, c.TransferCount, c.ReadCount, c.AuditCount, c.EpochCount)
	}
	if _, err := fmt.Fprintln(output, &text); err != nil {
		return err
	}
	return r.Report.WriteText(output)
}

// String returns one line of text.
func (f *FaultResult) String() string {
	text := fmt.Sprintf("At %s: %s", convertMillis(f.StartMillis), f.Action)
	if len(f.Targets) > 0 {
		text += fmt.Sprintf(" %d validators", len(f.Targets))
	}
	if f.ResumeMillis != 0 {
		text += "; resume time " + convertMillis(f.ResumeMillis).String()
	}
	if f.Audit != nil {
		text += fmt.Sprintf(" at root height %d: sum %v, supply %v", f.Audit.RootHeight, f.Audit.BalanceSum, f.Audit.Supply)
	} else if f.Action == ActionAudit {
		text += " did not finish"
	}
	return text
}

func convertMillis[T int64 | float64](millis T) time.Duration {
	return time.Duration(millis * T(time.Millisecond))
}
