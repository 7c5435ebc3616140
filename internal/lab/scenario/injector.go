package scenario

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/partition"
)

const (
	partitionFileName = "partition.json"
	backupSuffix      = ".backup"
	// stopDelay lets the system calls of a process finish after SIGSTOP.
	stopDelay = 20 * time.Millisecond
)

// injector applies actions to this machine's processes, links and disks, and tracks their effect on the
// validators of all machines. Only listRunning is safe for concurrent use.
type injector struct {
	cluster  *cluster.Cluster
	cuts     []partition.Cut
	backedUp []int
	leavers  []leaver

	mutex                    sync.Mutex
	killed, paused, upgraded []int
}

func (i *injector) getPartitionPath() string {
	return filepath.Join(i.cluster.Directory, partitionFileName)
}

// listRunning returns the validators that no fault has killed or paused.
func (i *injector) listRunning() []int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	indices := make([]int, len(i.cluster.Validators))
	for index := range indices {
		indices[index] = index
	}
	return subtractIndices(indices, slices.Concat(i.killed, i.paused))
}

// filterLocal returns those of indices that run on this machine.
func (i *injector) filterLocal(indices []int) []int {
	return slices.DeleteFunc(slices.Clone(indices), func(index int) bool { return !i.cluster.Validators[index].Local })
}

// getDefaultTargets returns the targets of an action that has no selector.
func (i *injector) getDefaultTargets(action Action) []int {
	switch action {
	case ActionRestart:
		return i.killed
	case ActionRollback:
		return i.backedUp
	default:
		return nil
	}
}

// applyAction applies any action but ActionAudit. peers is the other side of a partition.
func (i *injector) applyAction(ctx context.Context, action Action, targets, peers []int) error {
	switch action {
	case ActionKill:
		return i.killProcesses(targets)
	case ActionRestart:
		return i.restartProcesses(ctx, targets, func(string) error { return nil })
	case ActionPause:
		i.setStopped(i.killed, mergeIndices(i.paused, targets))
		return i.cluster.Signal(syscall.SIGSTOP, i.filterLocal(targets)...)
	case ActionPartition:
		i.cuts = append(i.cuts, partition.Cut{targets, peers})
		return partition.WriteFile(i.getPartitionPath(), i.cuts)
	case ActionHeal:
		err := errors.Join(i.cluster.Signal(syscall.SIGCONT, i.filterLocal(i.paused)...), partition.WriteFile(i.getPartitionPath(), nil))
		i.cuts = nil
		i.setStopped(i.killed, nil)
		return err
	case ActionWipe:
		return i.restartProcesses(ctx, targets, os.RemoveAll)
	case ActionBackup:
		return i.backUpDisks(targets)
	case ActionRollback:
		i.backedUp = nil
		return i.restartProcesses(ctx, targets, restoreBackup)
	default:
		panic("scenario: the injector cannot apply action " + action)
	}
}

func (i *injector) setStopped(killed, paused []int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.killed, i.paused = killed, paused
}

// killProcesses also reports an earlier crash, which a restart would hide.
func (i *injector) killProcesses(targets []int) error {
	crashErr := i.cluster.CheckProcesses(i.filterLocal(i.listRunning())...)
	i.setStopped(mergeIndices(i.killed, targets), subtractIndices(i.paused, targets))
	return errors.Join(crashErr, i.cluster.Kill(i.filterLocal(targets)...))
}

// restartProcesses calls editDisk with each target's data directory while all targets are stopped.
func (i *injector) restartProcesses(ctx context.Context, targets []int, editDisk func(directory string) error) error {
	if err := i.killProcesses(targets); err != nil {
		return err
	}
	for _, index := range i.filterLocal(targets) {
		if err := editDisk(i.cluster.Validators[index].GetDataDirectory()); err != nil {
			return err
		}
	}
	defer i.setStopped(subtractIndices(i.killed, targets), i.paused)
	return i.cluster.Start(ctx, i.filterLocal(targets)...)
}

// backUpDisks pauses one validator at a time, so that each copy is a point-in-time snapshot.
func (i *injector) backUpDisks(targets []int) error {
	i.backedUp = mergeIndices(i.backedUp, targets)
	for _, index := range i.filterLocal(targets) {
		err := i.cluster.Signal(syscall.SIGSTOP, index)
		time.Sleep(stopDelay)
		directory := i.cluster.Validators[index].GetDataDirectory()
		err = errors.Join(err, os.RemoveAll(directory+backupSuffix), os.CopyFS(directory+backupSuffix, os.DirFS(directory)))
		if !slices.Contains(i.paused, index) {
			err = errors.Join(err, i.cluster.Signal(syscall.SIGCONT, index))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func restoreBackup(directory string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.Rename(directory+backupSuffix, directory)
}
