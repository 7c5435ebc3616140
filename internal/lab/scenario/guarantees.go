package scenario

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/internal/lab/blockrecord"
	"github.com/salvora/salvora/internal/lab/checker"
)

// checkGuarantees runs the checker for P1-P5 on the history, the final blocks, the audits during faults
// and the assignment hashes.
func (r *runner) checkGuarantees(ctx context.Context, report *Report, history io.ReadSeeker) error {
	if report.Audit == nil {
		return errors.New("the audit after the load is missing")
	}
	r.monitor.pollValidators(ctx)
	input := checker.Input{History: bufio.NewReader(history), Records: r.monitor.listAssignmentRecords()}
	newestAudit := report.Audit
	for _, fault := range report.Faults {
		if fault.Audit != nil {
			input.Records = append(input.Records, convertAudit(fault.Audit))
			if fault.Audit.RootHeight > newestAudit.RootHeight {
				newestAudit = fault.Audit
			}
		}
	}
	var err error
	if input.Blocks, err = blockrecord.FinishDownloads(ctx, r.followers, blockrecord.ConvertIntegers[uint64](newestAudit.Heights), finishTimeout); err != nil {
		return err
	}

	if _, err := history.Seek(0, io.SeekStart); err != nil {
		return err
	}
	fmt.Fprintln(r.cluster.Progress, "Checking the history")
	if report.Checker, err = checker.Check(input); err != nil {
		return err
	}
	report.SlotMoves.addMoves(input.Blocks, r.scenario.Cluster.CommitteeCount)
	for _, violation := range report.Checker.Violations {
		report.addViolation("%v", violation)
	}
	return nil
}

func convertAudit(result *audit.Report) checker.Record {
	return checker.Record{
		Type: checker.TypeAudit, RootHeight: uint64(result.RootHeight), Heights: blockrecord.ConvertIntegers[uint64](result.Heights),
		BalanceSum: uint64(result.BalanceSum), Supply: uint64(result.Supply),
	}
}
