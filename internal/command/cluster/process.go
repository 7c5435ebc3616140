package cluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sync/errgroup"
)

const (
	pollInterval = 20 * time.Millisecond
	// maxParallelStarts bounds the starts that wait for their process to appear.
	maxParallelStarts = 16
	// exitTimeout is how long processes may take to exit after a signal.
	exitTimeout = 15 * time.Second
)

// FindPID returns the ID of the validator's process, or 0 if it is stopped. IDs are reused, so the
// recorded one counts only while it runs a validator from this directory, which may have been renamed since.
func (v *Validator) FindPID() int {
	data, _ := os.ReadFile(v.getPath(pidFileName))
	pid, err := strconv.ParseInt(strings.TrimSpace(string(data)), 10, 32)
	if err != nil || pid <= 0 {
		return 0
	}
	recorded, expected := &process.Process{Pid: int32(pid)}, v.getArguments()
	arguments, _ := recorded.CmdlineSlice()
	if len(arguments) <= len(expected) || arguments[1] != expected[0] ||
		!slices.Equal(arguments[1:1+len(expected)], expected) && !v.isWorkingDirectoryOf(recorded) {
		return 0
	}
	return int(pid)
}

func (v *Validator) isWorkingDirectoryOf(running *process.Process) bool {
	path, pathErr := running.Cwd()
	actual, actualErr := os.Stat(path)
	expected, expectedErr := os.Stat(v.Directory)
	return errors.Join(pathErr, actualErr, expectedErr) == nil && os.SameFile(actual, expected)
}

func (v *Validator) getArguments() []string {
	return []string{"validator", "--config", v.getPath(configFileName)}
}

// Start starts those of indices that are stopped. The processes outlive the caller.
func (c *Cluster) Start(ctx context.Context, indices ...int) error {
	_, err := c.startStopped(ctx, indices)
	return err
}

// startStopped returns the indices that it tried to start, with an error too.
func (c *Cluster) startStopped(ctx context.Context, indices []int) (started []int, err error) {
	if err := c.checkLocal(indices); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(ctx, c.Directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	defer func() { c.isNew = false }()
	starts, startCtx := errgroup.WithContext(ctx)
	starts.SetLimit(maxParallelStarts)
	reportedAt := time.Now()
	for checkedCount, index := range indices {
		if time.Since(reportedAt) >= progressInterval {
			reportedAt = time.Now()
			reportProgress(c.Progress, "%d of %d validators are running", checkedCount, len(indices))
		}
		if validator := &c.Validators[index]; startCtx.Err() == nil && !slices.Contains(started, index) && validator.FindPID() == 0 {
			started = append(started, index)
			starts.Go(func() error {
				if err := c.startProcess(validator); err != nil {
					return fmt.Errorf("start validator %d: %w", index, err)
				}
				return nil
			})
		}
	}
	if err := starts.Wait(); err != nil {
		return started, err
	}
	return started, context.Cause(ctx)
}

func (c *Cluster) buildCommand(validator *Validator) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	arguments := validator.getArguments()
	if c.isNew {
		arguments = append(arguments, "--new-network="+strconv.Itoa(os.Getpid()))
	}
	if c.GetArguments != nil {
		arguments = append(arguments, c.GetArguments(validator.Index)...)
	}
	limits, err := c.GetLimits(validator.Index)
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable, arguments...)
	command.Dir = validator.Directory
	// Validators share the cores: a scheduler thread for each core in each process would exhaust
	// process IDs and waste time spinning. A later entry wins, so the caller can override this.
	threadCount := max(2*runtime.NumCPU()/len(c.ListLocal()), int(math.Ceil(limits.CPUCores)), 1)
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(min(threadCount, runtime.NumCPU()))}, os.Environ()...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // Detaches from the terminal's signals.
	return command, nil
}

func (c *Cluster) startProcess(validator *Validator) error {
	command, err := c.buildCommand(validator)
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(validator.getPath(logFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()

	command.Stdout, command.Stderr = logFile, logFile
	if err := startWithTimerSlack(command); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	if err := os.WriteFile(validator.getPath(pidFileName), fmt.Appendln(nil, command.Process.Pid), 0o644); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	// The kernel publishes the command line shortly after Start returns.
	for timeout := time.After(exitTimeout); validator.FindPID() == 0; {
		select {
		case exitErr := <-exited:
			return errors.Join(exitErr, validator.newExitError())
		case <-timeout:
			return errors.Join(fmt.Errorf("process %d does not show the arguments %q", command.Process.Pid, command.Args[1:]), command.Process.Kill())
		case <-time.After(time.Millisecond):
		}
	}
	return nil
}

// Signal sends signal to those of indices that are running.
func (c *Cluster) Signal(signal syscall.Signal, indices ...int) error {
	err := c.checkLocal(indices)
	if err != nil {
		return err
	}
	for _, index := range indices {
		if pid := c.Validators[index].FindPID(); pid != 0 {
			if signalErr := syscall.Kill(pid, signal); signalErr != nil && !errors.Is(signalErr, syscall.ESRCH) {
				err = errors.Join(err, fmt.Errorf("signal validator %d (process %d): %w", index, pid, signalErr))
			}
		}
	}
	return err
}

// Kill ends the processes of indices with SIGKILL, and waits until they have exited.
func (c *Cluster) Kill(indices ...int) error {
	if err := c.Signal(syscall.SIGKILL, indices...); err != nil {
		return err
	}
	return c.waitForExit(indices)
}

// Stop shuts down the processes of indices, paused ones too. It kills those that outlast exitTimeout.
func (c *Cluster) Stop(indices ...int) error {
	if c.Signal(syscall.SIGTERM, indices...) == nil && c.Signal(syscall.SIGCONT, indices...) == nil && c.waitForExit(indices) == nil {
		return nil
	}
	return c.Kill(indices...)
}

// Down stops all of this machine's validators, and keeps their data.
func (c *Cluster) Down() error { return c.Stop(c.ListLocal()...) }

func (c *Cluster) waitForExit(indices []int) error {
	deadline := time.Now().Add(exitTimeout)
	for _, index := range indices {
		for c.Validators[index].FindPID() != 0 {
			if time.Now().After(deadline) {
				return fmt.Errorf("validator %d has not exited after %v", index, exitTimeout)
			}
			time.Sleep(pollInterval)
		}
	}
	return nil
}
