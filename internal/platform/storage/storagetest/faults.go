package storagetest

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
)

// ErrInjected is the error of an operation that FailOperation or CrashAtOperation selected.
var ErrInjected = errors.New("injected I/O error")

// ErrDiskFull is the error of a write past the limit of SetCapacity.
const ErrDiskFull = syscall.ENOSPC

// faults is the injection state. An operation is a create, write, truncate, sync, rename or remove.
type faults struct {
	operationCount   int
	syncCount        int
	failingOperation int  // 0: none
	failsPermanently bool // operations after failingOperation fail too
	capacity         int  // 0: unlimited
}

func (m *MemoryFS) runOperation(operation, name string, apply func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.operationCount++
	err := ErrInjected
	if m.operationCount < m.failingOperation || (m.operationCount > m.failingOperation && !m.failsPermanently) {
		err = apply()
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: name, Err: err}
	}
	return nil
}

// FailOperation makes the n-th operation from now (n >= 1) fail without effect.
func (m *MemoryFS) FailOperation(n int) { m.scheduleFailure(n, false) }

// CrashAtOperation makes the n-th operation from now (n >= 1) and all later ones fail, until Crash.
func (m *MemoryFS) CrashAtOperation(n int) { m.scheduleFailure(n, true) }

func (m *MemoryFS) scheduleFailure(n int, permanent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failingOperation, m.failsPermanently = m.operationCount+n, permanent
}

// SetCapacity limits the total size of all files; a write past it is partial. 0 removes the limit.
func (m *MemoryFS) SetCapacity(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = byteCount
}

func (m *MemoryFS) limitToCapacity(byteCount int) int {
	if m.capacity == 0 {
		return byteCount
	}
	return max(0, min(byteCount, m.capacity-m.sumFileSizes()))
}

func (m *MemoryFS) sumFileSizes() (byteCount int) {
	for _, node := range m.entries {
		byteCount += len(node.data)
	}
	return byteCount
}

// Usage counts a filesystem's operations and contents.
type Usage struct {
	OperationCount int // creates, writes, truncations, syncs, renames and removals
	SyncCount      int // file and directory syncs
	ByteCount      int // current total size of all files
}

// GetUsage returns the current counters.
func (m *MemoryFS) GetUsage() Usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return Usage{OperationCount: m.operationCount, SyncCount: m.syncCount, ByteCount: m.sumFileSizes()}
}

// FlipBit durably inverts one bit of the existing file name. bitIndex wraps around at the end of the
// file, and an empty file stays unchanged.
func (m *MemoryFS) FlipBit(name string, bitIndex int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.entries[name]
	if data := slices.Clone(node.data); len(data) > 0 {
		data[bitIndex/8%len(data)] ^= 1 << (bitIndex % 8)
		*node = *newSyncedInode(data)
	}
}

// Crash simulates a power loss. Each unsynced directory change survives or not, and unsynced writes are
// kept, dropped or torn; with a nil random, nothing unsynced survives. Crash closes all files and
// cancels injected errors.
func (m *MemoryFS) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, change := range m.unsyncedChanges {
		if random != nil && random.IntN(2) == 0 {
			change.applyTo(m.syncedEntries)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.syncedEntries)) {
		m.syncedEntries[name] = newSyncedInode(m.syncedEntries[name].drawSurvivingData(random))
	}
	m.entries, m.unsyncedChanges = maps.Clone(m.syncedEntries), nil
	m.failingOperation, m.failsPermanently = 0, false
	m.crashCount++
}

func (n *inode) drawSurvivingData(random *rand.Rand) []byte {
	if random == nil || random.IntN(3) == 0 {
		return n.syncedData
	}
	if len(n.data) == n.stableSize || random.IntN(3) == 0 {
		return n.clearLostRanges(n.data)
	}
	data := slices.Clone(n.data[:n.stableSize+1+random.IntN(len(n.data)-n.stableSize)])
	if tail := data[n.stableSize:]; random.IntN(2) == 0 {
		// The file size reached the disk, but a range of the data did not.
		start := random.IntN(len(tail))
		clear(tail[start : start+1+random.IntN(len(tail)-start)])
	}
	return n.clearLostRanges(data)
}

// Clone returns an independent, fully synced copy of the current contents, as a backup would hold them.
func (m *MemoryFS) Clone() *MemoryFS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemoryFS()
	for name, node := range m.entries {
		clone.entries[name] = newSyncedInode(node.data)
	}
	clone.syncedEntries = maps.Clone(clone.entries)
	return clone
}

// ReadSyncedFiles returns, in name order, the contents that the files under directory keep after any
// power loss. Later writes do not change the result, which must not be modified.
func (m *MemoryFS) ReadSyncedFiles(directory string) (contents [][]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(m.syncedEntries)) {
		if strings.HasPrefix(name, directory+"/") {
			contents = append(contents, m.syncedEntries[name].syncedData)
		}
	}
	return contents
}
