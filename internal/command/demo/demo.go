// Package demo owns the demonstration: a temporary cluster of real processes that settles payments through
// reshuffles and the crash of a leader.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/command/cluster"
)

const (
	validatorCount = 12
	committeeCount = 3
	accountCount   = 10_000
	epochDuration  = 5 * time.Second
	transferRate   = 200
	loadDuration   = 15 * time.Second

	// killOffset and restartOffset count from the start of the load.
	killOffset    = 2 * time.Second
	restartOffset = 9 * time.Second
	pollInterval  = 500 * time.Millisecond
	runTimeout    = 3 * time.Minute
)

// Run runs the demonstration, and then stops and deletes its cluster, after an error too. The running
// program must provide the validator command. progress must be safe for concurrent use.
func Run(ctx context.Context, progress io.Writer) (report *bench.Report, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, runTimeout, fmt.Errorf("the demo's timeout of %v expired", runTimeout))
	defer cancel()
	directory, err := os.MkdirTemp("", "salvora-demo-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	fmt.Fprintf(progress, "Starting %d validator processes in %d committees, in %s\n", validatorCount, committeeCount, directory)
	c, err := cluster.Create(ctx, directory, cluster.Options{
		ValidatorCount: validatorCount, CommitteeCount: committeeCount, AccountCount: accountCount, EpochDuration: epochDuration,
	})
	if err != nil {
		return nil, err
	}
	defer func() {
		fmt.Fprintln(progress, "Stopping the validators and deleting their data")
		err = errors.Join(err, c.Down())
	}()
	if err := c.Up(ctx); err != nil {
		return nil, err
	}
	return runLoad(ctx, c, progress)
}

func runLoad(ctx context.Context, c *cluster.Cluster, progress io.Writer) (*bench.Report, error) {
	schedule, err := bench.GenerateSchedule(bench.Workload{Name: bench.WorkloadRetail, Rate: transferRate, Duration: loadDuration}, accountCount)
	if err != nil {
		return nil, err
	}
	var report *bench.Report
	group, ctx := errgroup.WithContext(ctx)
	startFaults := func() { group.Go(func() error { return injectFaults(ctx, c, progress) }) }
	group.Go(func() (err error) {
		report, err = bench.Run(ctx, bench.Options{Cluster: c, Schedule: schedule, Progress: progress, OnStart: startFaults})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return report, nil
}

// injectFaults kills and restarts the leader of committee 0, and describes each reshuffle during the load.
func injectFaults(ctx context.Context, c *cluster.Cluster, progress io.Writer) error {
	var previous *cluster.Status
	var leader int
	var wasKilled, wasRestarted bool
	for startTime := time.Now(); time.Since(startTime) < loadDuration || !wasRestarted; time.Sleep(pollInterval) {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		if previous != nil && status.Epoch > previous.Epoch {
			fmt.Fprintf(progress, "Epoch %d: reshuffled; validators that changed committee: %v\n", status.Epoch, listMovers(previous, status))
		}
		previous = status
		switch elapsed := time.Since(startTime); {
		case !wasKilled && elapsed >= killOffset:
			if leader, wasKilled = findLeader(status); wasKilled {
				fmt.Fprintf(progress, "Killing validator %d, the leader of committee 0, with SIGKILL\n", leader)
				err = c.Kill(leader)
			}
		case wasKilled && !wasRestarted && elapsed >= restartOffset:
			fmt.Fprintf(progress, "Restarting validator %d\n", leader)
			wasRestarted, err = true, c.Start(ctx, leader)
		}
		if err != nil {
			return err
		}
	}
	if err := c.WaitReady(ctx, leader); err != nil {
		return err
	}
	fmt.Fprintf(progress, "Validator %d has caught up\n", leader)
	return nil
}

// findLeader returns the leader of committee 0 according to the first ready validator.
func findLeader(status *cluster.Status) (index int, found bool) {
	reporter := slices.IndexFunc(status.Validators, func(validator cluster.ValidatorStatus) bool { return validator.Ready })
	if reporter < 0 {
		return 0, false
	}
	return int(status.Validators[reporter].Report.GetShards()[0].GetLeader()), true
}

func listMovers(before, after *cluster.Status) (indices []int) {
	for index, validator := range after.Validators {
		if validator.Committee != before.Validators[index].Committee {
			indices = append(indices, index)
		}
	}
	return indices
}
