package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
)

const (
	chunkFileFormat = "salvora chunks"
	offsetSize      = 8
	// maxUnsyncedSize bounds the bytes that one fsync of a chunk file writes, because the fsync of a
	// block waits for them on the same disk.
	maxUnsyncedSize = 4 << 20
)

// ChunkFile is a file of indexed chunks. It takes them in any order under a provisional name, and is
// immutable after Commit. Read and Count may run concurrently with any method.
//
// The records are: file header, chunks (keyed by index), offset table, and an empty trailer whose key
// is the table's offset.
type ChunkFile struct {
	fs           FS
	file         File
	unsyncedSize int

	mutex   sync.Mutex
	name    string
	size    int64
	offsets map[uint64]int64 // by chunk index
}

// CreateChunkFile creates or truncates the provisional file name.
func CreateChunkFile(filesystem FS, name string) (*ChunkFile, error) {
	return newChunkFile(filesystem, name, filesystem.Create, func(f *ChunkFile) error {
		return f.writeRecords(newFileHeader(chunkFileFormat))
	})
}

// ResumeChunkFile opens a provisional file, and truncates it at its first damaged record. Its errors
// are those of OpenChunkFile. After a crash inside Commit, it also lists the last two records as chunks.
func ResumeChunkFile(filesystem FS, name string) (*ChunkFile, error) {
	return newChunkFile(filesystem, name, filesystem.Open, (*ChunkFile).scanChunks)
}

// OpenChunkFile opens a committed file. The error wraps fs.ErrNotExist for a missing file and
// ErrCorrupt for a damaged one.
func OpenChunkFile(filesystem FS, name string) (*ChunkFile, error) {
	return newChunkFile(filesystem, name, filesystem.Open, (*ChunkFile).readTable)
}

func newChunkFile(filesystem FS, name string, open func(string) (File, error), initialize func(*ChunkFile) error) (*ChunkFile, error) {
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	f := &ChunkFile{fs: filesystem, file: file, name: name, offsets: map[uint64]int64{}}
	if err := initialize(f); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", name, err), file.Close())
	}
	return f, nil
}

func (f *ChunkFile) scanChunks() error {
	size, err := f.file.Size()
	if err != nil {
		return err
	}
	f.size = newFileHeader(chunkFileFormat).getSize()
	err = scanRecords(f.file, size, chunkFileFormat, func(offset int64, chunk record) error {
		f.offsets[chunk.key], f.size = offset, offset+chunk.getSize()
		return nil
	})
	if errors.Is(err, ErrCorrupt) && len(f.offsets) > 0 {
		return f.file.Truncate(f.size)
	}
	return err
}

func (f *ChunkFile) readTable() (err error) {
	if f.size, err = f.file.Size(); err != nil {
		return err
	}
	if _, err := readFileHeader(f.file, f.size, chunkFileFormat); err != nil {
		return err
	}
	trailer, err := readRecord(f.file, f.size-recordHeaderSize, f.size)
	if err != nil {
		return err
	}
	table, err := readRecord(f.file, int64(trailer.key), f.size)
	if err != nil {
		return err
	}
	if entryCount := len(table.data) / offsetSize; uint64(entryCount) != table.key {
		return fmt.Errorf("%w: offset table has %d entries, expected %d", ErrCorrupt, entryCount, table.key)
	}
	for index := range table.key {
		f.offsets[index] = int64(binary.LittleEndian.Uint64(table.data[index*offsetSize:]))
	}
	return nil
}

// Append adds the chunk at index to a provisional file.
func (f *ChunkFile) Append(index int, data []byte) error {
	offset := f.size
	if err := f.writeRecords(record{key: uint64(index), data: data}); err != nil {
		return fmt.Errorf("write chunk %d of %s: %w", index, f.name, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.offsets[uint64(index)] = offset
	return nil
}

func (f *ChunkFile) writeRecords(records ...record) error {
	if f.unsyncedSize >= maxUnsyncedSize {
		f.unsyncedSize = 0
		if err := syncProvisionalFile(f.fs, f.file, f.name); err != nil {
			return err
		}
	}
	for _, added := range records {
		if err := added.checkSize(); err != nil {
			return err
		}
	}
	count, err := writeRecords(f.file, records...)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.size, f.unsyncedSize = f.size+int64(count), f.unsyncedSize+count
	return err
}

// Commit atomically and durably replaces name, in the same directory, with a provisional file that
// holds every index below Count. The file stays open.
func (f *ChunkFile) Commit(name string) error {
	table := record{key: uint64(len(f.offsets))}
	for index := range table.key {
		offset, found := f.offsets[index]
		if !found {
			return fmt.Errorf("write %s: chunk %d of %d is missing", name, index, table.key)
		}
		table.data = binary.LittleEndian.AppendUint64(table.data, uint64(offset))
	}
	err := f.writeRecords(table, record{key: uint64(f.size)})
	if err == nil {
		err = publishFile(f.fs, f.file, f.name, name)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.name = name
	return nil
}

// syncProvisionalFile removes the file after a failure: a later process would read pages that never reach the disk.
func syncProvisionalFile(filesystem FS, file File, name string) error {
	if err := file.Sync(); err != nil {
		return errors.Join(err, filesystem.Remove(name))
	}
	return nil
}

// publishFile makes file, which is open as oldName, durable as newName.
func publishFile(filesystem FS, file File, oldName, newName string) error {
	if err := syncProvisionalFile(filesystem, file, oldName); err != nil {
		return err
	}
	if err := filesystem.Rename(oldName, newName); err != nil {
		return err
	}
	return filesystem.SyncDirectory(path.Dir(newName))
}

// Count returns the number of chunks.
func (f *ChunkFile) Count() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.offsets)
}

// ListIndices returns the ascending indices of the chunks.
func (f *ChunkFile) ListIndices() []int {
	indices := make([]int, 0, len(f.offsets))
	for index := range f.offsets {
		indices = append(indices, int(index))
	}
	slices.Sort(indices)
	return indices
}

// Read returns the chunk at index. The error wraps ErrCorrupt if the chunk is absent or damaged.
func (f *ChunkFile) Read(index int) ([]byte, error) { return f.ReadInto(nil, index) }

// ReadInto is Read, but uses buffer if its capacity suffices.
func (f *ChunkFile) ReadInto(buffer []byte, index int) ([]byte, error) {
	f.mutex.Lock()
	offset, found := f.offsets[uint64(index)]
	name, size := f.name, f.size
	f.mutex.Unlock()
	if !found {
		return nil, fmt.Errorf("%w: %s has %d chunks, none at index %d", ErrCorrupt, name, f.Count(), index)
	}
	chunk, err := readRecordInto(buffer, f.file, offset, size)
	if err != nil {
		return nil, fmt.Errorf("read chunk %d of %s: %w", index, name, err)
	}
	return chunk.data, nil
}

// Close releases the file.
func (f *ChunkFile) Close() error { return f.file.Close() }
