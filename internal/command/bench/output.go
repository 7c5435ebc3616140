package bench

import (
	"bufio"
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

// WriteText writes the report for a terminal.
func (r *Report) WriteText(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TRANSFERS\tSUBMITTED\tSETTLED\tREJECTED\tEXPIRED\tUNRESOLVED\tCOMMIT P99\tSETTLE P50\tSETTLE P99")
	r.writeRow(table, "all")
	for committee, summary := range r.ByPayerCommittee {
		summary.writeRow(table, fmt.Sprint("from committee ", committee))
	}
	for committee, summary := range r.ByPayeeCommittee {
		summary.writeRow(table, fmt.Sprint("to committee ", committee))
	}
	for index, summary := range r.Windows {
		start := time.Duration(index) * WindowDuration
		summary.writeRow(table, fmt.Sprintf("sent at %.0f-%.0f s", start.Seconds(), (start+WindowDuration).Seconds()))
	}
	fmt.Fprintf(table, "\nSettled per second: %.1f\nWorst committee's settle p99: %.0f ms\nReshuffles: %d\n",
		r.SettledPerSecond, r.WorstCommitteeSettleP99Millis, r.ReshuffleCount)
	fmt.Fprintf(table, "Load generator's send lag p99: %.0f ms\n", r.SendLagP99Millis)
	fmt.Fprintf(table, "Validator CPU: %.1f s, or %.0f us per transfer per committee member\n", r.ValidatorCPUSeconds, r.MemberCPUMicros)
	fmt.Fprintf(table, "Peer bytes per transfer: the median member received %.0f, and none sent over %.0f\n", r.MedianReceivedBytes, r.MaxSentBytes)
	if r.EntryCPUMicros != 0 {
		fmt.Fprintf(table, "Entry node CPU: about %.0f us per payment\n", r.EntryCPUMicros)
	}
	fmt.Fprintf(table, "Reshuffles invisible: %t; %s\n", r.ReshuffleImpact.IsInvisible, r.ReshuffleImpact.FormatFigures())
	if r.Audit != nil {
		if err := r.Audit.WriteText(table); err != nil {
			return err
		}
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(table, "FAILED:", violation)
	}
	if r.Passed {
		fmt.Fprintln(table, "All checks passed")
	}
	return table.Flush()
}

func (s *Summary) writeRow(table io.Writer, label string) {
	fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%.0f ms\t%.0f ms\t%.0f ms\n",
		label, s.Submitted, s.Settled, s.Rejected, s.Expired, s.Unresolved, s.CommitP99Millis, s.SettleP50Millis, s.SettleP99Millis)
}

// OutcomesHeader is the first line of Options.Outcomes.
const OutcomesHeader = "row,status\n"

func writeOutcomes(writer io.Writer, outcomes []Outcome) error {
	buffer := bufio.NewWriter(writer)
	fmt.Fprint(buffer, OutcomesHeader)
	for row, result := range outcomes {
		status := "unresolved"
		if result.isResolved() {
			status = result.Status.String()
		}
		fmt.Fprintf(buffer, "%d,%s\n", row, status)
	}
	return buffer.Flush()
}
