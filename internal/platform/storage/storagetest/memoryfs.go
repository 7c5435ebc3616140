// Package storagetest owns an in-memory storage.FS that models power loss, I/O errors, a full disk
// and bit flips.
package storagetest

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/salvora/salvora/internal/platform/storage"
)

// inode holds one file's contents. Stored bytes are never overwritten, so slices of them can be shared.
type inode struct {
	data       []byte
	syncedData []byte
	// stableSize is the length of the prefix of data that has not changed since the last sync.
	stableSize int
	// lostRanges are the byte ranges that a failed sync has dropped. They stay readable until a crash.
	lostRanges [][2]int
}

func newSyncedInode(data []byte) *inode {
	return &inode{data: slices.Clip(data), syncedData: data, stableSize: len(data)}
}

func (n *inode) truncate(size int) {
	n.data = slices.Clip(n.data[:min(size, len(n.data))])
	n.stableSize = min(n.stableSize, size)
	for index, lost := range n.lostRanges {
		n.lostRanges[index] = [2]int{min(lost[0], size), min(lost[1], size)}
	}
}

// entryChange is one atomic directory update: a creation, a removal, or both for a rename.
type entryChange struct {
	directory              string
	removedName, addedName string
	node                   *inode
}

func (c entryChange) applyTo(entries map[string]*inode) {
	delete(entries, c.removedName)
	if c.node != nil {
		entries[c.addedName] = c.node
	}
}

// MemoryFS is a storage.FS that keeps synced and unsynced state apart. Directories are implicit.
type MemoryFS struct {
	mutex           sync.Mutex
	entries         map[string]*inode
	syncedEntries   map[string]*inode
	unsyncedChanges []entryChange
	crashCount      int
	faults
}

// NewMemoryFS returns an empty filesystem.
func NewMemoryFS() *MemoryFS {
	return &MemoryFS{entries: map[string]*inode{}, syncedEntries: map[string]*inode{}}
}

// Create implements storage.FS.
func (m *MemoryFS) Create(name string) (file storage.File, err error) {
	err = m.runOperation("create", name, func() error {
		if m.entries[name] == nil {
			m.changeEntry(entryChange{directory: path.Dir(name), addedName: name, node: &inode{}})
		}
		m.entries[name].truncate(0)
		file = m.newFile(name)
		return nil
	})
	return file, err
}

// Open implements storage.FS.
func (m *MemoryFS) Open(name string) (storage.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return m.newFile(name), nil
}

// Rename implements storage.FS.
func (m *MemoryFS) Rename(oldName, newName string) error {
	return m.runOperation("rename", oldName, func() error {
		node := m.entries[oldName]
		if node == nil {
			return fs.ErrNotExist
		}
		m.changeEntry(entryChange{directory: path.Dir(newName), removedName: oldName, addedName: newName, node: node})
		return nil
	})
}

// Remove implements storage.FS.
func (m *MemoryFS) Remove(name string) error {
	return m.runOperation("remove", name, func() error {
		for _, entry := range slices.Sorted(maps.Keys(m.entries)) {
			if entry == name || strings.HasPrefix(entry, name+"/") {
				m.changeEntry(entryChange{directory: path.Dir(name), removedName: entry})
			}
		}
		return nil
	})
}

// List implements storage.FS.
func (m *MemoryFS) List(directory string) ([]string, error) {
	directory = path.Clean(directory)
	var names []string
	for _, entry := range m.ListFiles() {
		if relative, found := strings.CutPrefix(entry, directory+"/"); found || directory == "." {
			name, _, _ := strings.Cut(relative, "/")
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// ListFiles returns the sorted paths of all files.
func (m *MemoryFS) ListFiles() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.entries))
}

// SyncDirectory implements storage.FS.
func (m *MemoryFS) SyncDirectory(directory string) error {
	directory = path.Clean(directory)
	return m.runOperation("sync", directory, func() error {
		m.syncCount++
		m.unsyncedChanges = slices.DeleteFunc(m.unsyncedChanges, func(change entryChange) bool {
			// The second case is a removed tree that was created again, which makes its removal durable.
			synced := change.directory == directory ||
				(change.removedName != "" && path.Dir(change.removedName) == directory)
			if synced {
				change.applyTo(m.syncedEntries)
			}
			return synced
		})
		return nil
	})
}

func (m *MemoryFS) changeEntry(change entryChange) {
	change.applyTo(m.entries)
	m.unsyncedChanges = append(m.unsyncedChanges, change)
}

func (m *MemoryFS) newFile(name string) *memoryFile {
	return &memoryFile{fs: m, name: name, node: m.entries[name], crashCount: m.crashCount}
}

type memoryFile struct {
	fs         *MemoryFS
	name       string
	node       *inode
	crashCount int
	closed     bool
}

func (f *memoryFile) isClosed() bool { return f.closed || f.crashCount != f.fs.crashCount }

func (f *memoryFile) runOperation(operation string, apply func() error) error {
	return f.fs.runOperation(operation, f.name, func() error {
		if f.isClosed() {
			return fs.ErrClosed
		}
		return apply()
	})
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.isClosed() {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: fs.ErrClosed}
	}
	count := copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *memoryFile) Write(data []byte) (count int, err error) {
	err = f.runOperation("write", func() error {
		count = f.fs.limitToCapacity(len(data))
		f.node.data = append(f.node.data, data[:count]...)
		if count < len(data) {
			return ErrDiskFull
		}
		return nil
	})
	return count, err
}

func (f *memoryFile) Size() (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return int64(len(f.node.data)), nil
}

func (f *memoryFile) Truncate(size int64) error {
	return f.runOperation("truncate", func() error {
		f.node.truncate(int(size))
		return nil
	})
}

// Sync fails as on Linux: the unwritten bytes then count as written, so no later call makes them durable.
func (f *memoryFile) Sync() error {
	n := f.node
	err := f.runOperation("sync", func() error {
		f.fs.syncCount++
		n.syncedData, n.stableSize = n.clearLostRanges(n.data), len(n.data)
		return nil
	})
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if errors.Is(err, ErrInjected) && !f.isClosed() && !f.fs.failsPermanently {
		n.lostRanges, n.stableSize = append(n.lostRanges, [2]int{n.stableSize, len(n.data)}), len(n.data)
	}
	return err
}

func (n *inode) clearLostRanges(data []byte) []byte {
	for _, lost := range n.lostRanges {
		data = slices.Clone(data)
		clear(data[lost[0]:lost[1]])
	}
	return data
}

func (f *memoryFile) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.closed = true
	return nil
}
