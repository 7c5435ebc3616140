package checker

import (
	"errors"
	"fmt"
	"io"
	"strings"
)

// MaxViolationsPerPromise bounds the messages in a Report. One lost block can break thousands of transfers.
const MaxViolationsPerPromise = 20

// Promise names one of the guarantees in docs/guarantees.md.
type Promise string

// The promises.
const (
	Durability   Promise = "P1"
	Conservation Promise = "P2"
	Ordering     Promise = "P3"
	Atomicity    Promise = "P4"
	Agreement    Promise = "P5"
	Settlement   Promise = "settled"
	Idempotency  Promise = "orders"
)

// Violation is one observation that contradicts a promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Message string  `json:"message"`
}

// String returns the promise and the message.
func (v Violation) String() string { return fmt.Sprintf("%s: %s", v.Promise, v.Message) }

// Report is the result of Check. Its counts show how much evidence a pass rests on.
type Report struct {
	BlockCount    int `json:"block_count"`
	TransferCount int `json:"transfer_count"`
	ReadCount     int `json:"read_count"`
	AuditCount    int `json:"audit_count"`
	EpochCount    int `json:"epoch_count"`

	BatchCount         int    `json:"batch_count"`         // Executed transfers with several payees.
	HoldTransferCount  int    `json:"hold_transfer_count"` // Executed opens, captures and voids.
	AccountChargeCount uint64 `json:"account_charge_count"`
	SpendCount         int    `json:"spend_count"`         // Executed transfers that spent a credit as soon as it was settled.
	SettledReadCount   int    `json:"settled_read_count"`  // Reads without tokens that had to include their transfer.
	HeldReadCount      int    `json:"held_read_count"`     // Reads of an account with held funds.
	OrderCount         int    `json:"order_count"`         // Executed orders.
	OrderOutcomeCount  int    `json:"order_outcome_count"` // Calls that returned an order's outcome, repetitions included.
	UpgradeCount       int    `json:"upgrade_count"`
	ShardStartCount    int    `json:"shard_start_count"`
	ShardCloseCount    int    `json:"shard_close_count"`

	ViolationCounts map[Promise]int `json:"violation_counts"`
	Violations      []Violation     `json:"violations"` // The first MaxViolationsPerPromise of each promise.
	Passed          bool            `json:"passed"`
}

// Check checks P1-P5, the meaning of settled, and orders. An error means that the input is malformed or incomplete, and proves nothing.
func Check(input Input) (*Report, error) {
	h, err := indexHistory(input)
	if err != nil {
		return nil, err
	}
	report := &Report{
		TransferCount: len(h.submissions), ReadCount: len(h.reads), AuditCount: len(h.audits),
		ViolationCounts: map[Promise]int{}, Violations: []Violation{},
	}
	chains, err := buildChains(h, input.Blocks, report)
	if err != nil {
		return nil, err
	}
	m := replayChains(h, chains, report)
	checkStreams(m, report)
	checkActiveShards(m, report)
	checkUpgrades(h, chains, report)
	checkOrders(h, m, report)
	checkSubmissions(h, m, report)
	indexSettlements(h, m)
	checkRejections(h, m, report)
	checkAccountPrices(h, m, report)
	checkReads(h, m, report)
	checkAudits(h, m, report)
	checkAssignments(h.assignments, report)
	report.Passed = len(report.Violations) == 0
	return report, nil
}

// checkAssignments requires one assignment hash for each epoch (P5).
func checkAssignments(assignments []*Record, report *Report) {
	firstByEpoch := map[uint64]*Record{}
	for _, assignment := range assignments {
		first := firstByEpoch[assignment.Epoch]
		if first == nil {
			firstByEpoch[assignment.Epoch] = assignment
		} else if first.Hash != assignment.Hash {
			report.addViolation(Agreement, "epoch %d has assignment hash %q at validators %v, and %q at validators %v",
				assignment.Epoch, first.Hash, first.Validators, assignment.Hash, assignment.Validators)
		}
	}
	report.EpochCount = len(firstByEpoch)
}

func (r *Report) addViolation(promise Promise, format string, arguments ...any) {
	r.ViolationCounts[promise]++
	if r.ViolationCounts[promise] <= MaxViolationsPerPromise {
		r.Violations = append(r.Violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

// Err returns the violations as one error, or nil if the run passed.
func (r *Report) Err() error {
	violations := make([]error, len(r.Violations))
	for index, violation := range r.Violations {
		violations[index] = errors.New(violation.String())
	}
	return errors.Join(violations...)
}

// WriteText writes a summary for a terminal.
func (r *Report) WriteText(writer io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Checked %d transfers, %d reads, %d blocks, %d audits and %d epochs\n",
		r.TransferCount, r.ReadCount, r.BlockCount, r.AuditCount, r.EpochCount)
	fmt.Fprintf(&text, "Among them: %d batches, %d account charges, and %d spends and %d reads of a credit that was just settled\n",
		r.BatchCount, r.AccountChargeCount, r.SpendCount, r.SettledReadCount)
	fmt.Fprintf(&text, "Also: %d hold transfers, %d outcomes of %d orders, %d upgrades, and %d starts and %d closures of a shard\n",
		r.HoldTransferCount, r.OrderOutcomeCount, r.OrderCount, r.UpgradeCount, r.ShardStartCount, r.ShardCloseCount)
	for _, promise := range []Promise{Durability, Conservation, Ordering, Atomicity, Agreement, Settlement, Idempotency} {
		fmt.Fprintf(&text, "%s: %d violations\n", promise, r.ViolationCounts[promise])
		for _, violation := range r.Violations {
			if violation.Promise == promise {
				fmt.Fprintf(&text, "  %s\n", violation.Message)
			}
		}
	}
	_, err := io.WriteString(writer, text.String())
	return err
}
