package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

const (
	// The pause between readiness polls grows with their cost, which the starting validators pay.
	minReadyPollInterval  = 100 * time.Millisecond
	readyPollPerValidator = 2 * time.Millisecond
	progressInterval      = 2 * time.Second
	maxLogExcerptBytes    = 2048
)

// Up starts this machine's stopped validators and waits until all of its validators are ready; a
// machine without validators waits for all others. After an error or cancellation, it stops the
// validators that it started.
func (c *Cluster) Up(ctx context.Context) error {
	local := c.ListLocal()
	started, err := c.startStopped(ctx, c.sortRootLast(local))
	if err == nil {
		reportProgress(c.Progress, "Started %d validators", len(started))
		err = c.waitReady(ctx, local, func(validator *Validator) error {
			if slices.Contains(started, validator.Index) {
				return validator.newExitError()
			}
			// A process that was killed just before this call can have looked alive.
			started = append(started, validator.Index)
			return c.Start(ctx, validator.Index)
		})
	}
	if err != nil {
		return errors.Join(err, c.Stop(started...))
	}
	return nil
}

// sortRootLast returns indices with the first root's members last. Every validator queries all of them at its
// start, and paces the handshakes only with peers that refused its first dial. The first epoch then also
// begins with all other validators running.
func (c *Cluster) sortRootLast(indices []int) []int {
	root := schedule.NewGenesisState(c.Genesis).Assignment.Root
	var members, others []int
	for _, index := range indices {
		if root.HasMember(protocol.ValidatorID(index)) {
			members = append(members, index)
		} else {
			others = append(others, index)
		}
	}
	return append(others, members...)
}

// WaitReady waits until the validators at indices, or all validators if there are no indices, have
// reported that payments work. It fails at once if a local one of them is not running. It does not
// wait for an underprovisioned validator.
func (c *Cluster) WaitReady(ctx context.Context, indices ...int) error {
	return c.waitReady(ctx, indices, (*Validator).newExitError)
}

func (c *Cluster) waitReady(ctx context.Context, indices []int, onStopped func(*Validator) error) error {
	pending := slices.DeleteFunc(slices.Clone(c.Validators), func(validator Validator) bool {
		return len(indices) > 0 && !slices.Contains(indices, validator.Index)
	})
	validatorCount, reportedAt, problem := len(pending), time.Now(), "no answer yet"
	for ctx.Err() == nil {
		statuses := c.queryValidators(ctx, pending)
		if ctx.Err() != nil {
			break
		}
		pending = nil
		for _, status := range statuses {
			validator := &c.Validators[status.Index]
			if validator.Local && status.PID == 0 {
				if err := onStopped(validator); err != nil {
					return err
				}
			}
			if !status.Ready && !c.hasOnlyExpectedProblems(&status) && !c.IsUnderprovisioned(status.Index) {
				pending = append(pending, *validator)
				problem = fmt.Sprintf("validator %d: %s", validator.Index, status.Problem)
			}
		}
		if len(pending) == 0 {
			return nil
		}
		if time.Since(reportedAt) >= progressInterval {
			reportedAt = time.Now()
			reportProgress(c.Progress, "%d of %d validators are ready (%s)", validatorCount-len(pending), validatorCount, problem)
		}
		realtime.Sleep(ctx, minReadyPollInterval+time.Duration(len(pending))*readyPollPerValidator)
	}
	return fmt.Errorf("%d of %d validators are not ready (%s): %w", len(pending), validatorCount, problem, context.Cause(ctx))
}

func (c *Cluster) hasOnlyExpectedProblems(status *ValidatorStatus) bool {
	return c.IsExpectedProblem != nil && status.Report != nil &&
		!slices.ContainsFunc(status.Report.GetProblems(), func(problem string) bool { return !c.IsExpectedProblem(problem) })
}

// CheckProcesses returns an error, with the end of its log, for the first of indices that is not running.
func (c *Cluster) CheckProcesses(indices ...int) error {
	for _, index := range indices {
		if validator := &c.Validators[index]; validator.FindPID() == 0 {
			return validator.newExitError()
		}
	}
	return nil
}

// newExitError quotes the end of the validator's log, which normally names the cause.
func (v *Validator) newExitError() error {
	var excerpt []byte
	if file, err := os.Open(v.getPath(logFileName)); err == nil {
		defer file.Close()
		_, _ = file.Seek(-maxLogExcerptBytes, io.SeekEnd) // Fails for a shorter file, which is then read whole.
		excerpt, _ = io.ReadAll(file)
	}
	return fmt.Errorf("validator %d is not running; %s ends with:\n%s", v.Index, v.getPath(logFileName), strings.TrimSpace(string(excerpt)))
}
