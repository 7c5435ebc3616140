package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/shirou/gopsutil/v4/disk"
	"github.com/shirou/gopsutil/v4/mem"
)

// Needs of an idle cluster, averaged over a rotation; journal/experiments/memory-and-disk.md has the measurements.
const (
	validatorMemoryBytes = 28 << 20
	validatorDiskBytes   = 8 << 20
	// For each account of a validator's shard. A quarter of the validators also hold their next shard.
	replicaMemoryBytes = 60
	replicaDiskBytes   = 50
	// For each account of the network. The memory is released before the validators start.
	genesisMemoryBytes = 200
	genesisDiskBytes   = 30
	// spareFileCount covers a process's open files other than one socket for each validator.
	spareFileCount = 128
)

// resources holds what a cluster needs on one machine, or what that machine has available.
type resources struct {
	memoryBytes, diskBytes uint64
	fileCount              uint64 // for one process
}

func estimateResources(options Options) resources {
	var localCount uint64
	for index := range options.ValidatorCount {
		if options.isLocal(index) {
			localCount++
		}
	}
	shardAccountCount := options.AccountCount / uint64(options.CommitteeCount)
	socketCount := options.ValidatorCount
	if len(options.Hosts) == 0 {
		socketCount *= portsPerValidator // See portReservation.
	}
	return resources{
		memoryBytes: max(localCount*(validatorMemoryBytes+shardAccountCount*replicaMemoryBytes), options.AccountCount*genesisMemoryBytes),
		diskBytes:   localCount*(validatorDiskBytes+shardAccountCount*replicaDiskBytes) + options.AccountCount*genesisDiskBytes,
		fileCount:   uint64(socketCount + spareFileCount),
	}
}

// checkResources refuses a cluster that this machine cannot hold in directory, which need not exist.
func checkResources(directory string, options Options) error {
	memory, memoryErr := mem.VirtualMemory()
	usage, diskErr := disk.Usage(directory)
	if parent := filepath.Dir(directory); errors.Is(diskErr, fs.ErrNotExist) && parent != directory {
		return checkResources(parent, options)
	}
	var fileLimit syscall.Rlimit // The Go runtime has raised the soft limit as far as it can.
	if err := errors.Join(memoryErr, diskErr, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit)); err != nil {
		return fmt.Errorf("read the resources available for %s: %w", directory, err)
	}
	if containerLimit, err := memlimit.FromCgroup(); err == nil {
		memory.Available = min(memory.Available, containerLimit)
	}
	return estimateResources(options).checkWithin(resources{memoryBytes: memory.Available, diskBytes: usage.Free, fileCount: fileLimit.Cur})
}

func (r resources) checkWithin(available resources) error {
	var fileErr error
	if r.fileCount > available.fileCount {
		fileErr = fmt.Errorf("the cluster needs %d open files per process, but the limit (ulimit -Hn) is %d", r.fileCount, available.fileCount)
	}
	return errors.Join(checkBytes("memory", r.memoryBytes, available.memoryBytes), checkBytes("disk space", r.diskBytes, available.diskBytes), fileErr)
}

func checkBytes(name string, requiredBytes, availableBytes uint64) error {
	if requiredBytes <= availableBytes {
		return nil
	}
	return fmt.Errorf("the cluster needs about %.1f GB of %s on this machine, but %.1f GB is available; use fewer validators or accounts, or more hosts",
		float64(requiredBytes)/1e9, name, float64(availableBytes)/1e9)
}
