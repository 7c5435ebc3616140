package scale

import (
	"encoding/binary"
	"errors"
	"io"
	"sort"
	"sync"

	"github.com/salvora/salvora/internal/platform/storage"
)

// extentSize is the size of an encoded extent: its index in the blobTable and its length.
const extentSize = 16

// blobTable stores each distinct write of a run once. Most of a disk is blocks and checkpoints that
// other validators write too.
type blobTable struct {
	mutex   sync.Mutex
	blobs   []string
	indices map[string]int
}

func (t *blobTable) addBlob(data []byte) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, exists := t.indices[string(data)]
	if !exists {
		index, t.blobs = len(t.blobs), append(t.blobs, string(data))
		t.indices[t.blobs[index]] = index
	}
	return index
}

func (t *blobTable) getBlob(index uint64) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.blobs[index]
}

// deduplicatedFS stores a list of extents in each file of the wrapped filesystem.
type deduplicatedFS struct {
	storage.FS
	table *blobTable
}

// Create implements storage.FS.
func (d deduplicatedFS) Create(name string) (storage.File, error) {
	return d.wrapFile(d.FS.Create(name))
}

// Open implements storage.FS.
func (d deduplicatedFS) Open(name string) (storage.File, error) { return d.wrapFile(d.FS.Open(name)) }

func (d deduplicatedFS) wrapFile(file storage.File, err error) (storage.File, error) {
	f := &deduplicatedFile{File: file, table: d.table}
	for entry := make([]byte, extentSize); err == nil; {
		if _, err = file.ReadAt(entry, int64(len(f.extents))*extentSize); err == nil {
			f.addExtent(binary.BigEndian.Uint64(entry), binary.BigEndian.Uint64(entry[8:]))
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return f, nil
}

// extent is a prefix of one blob.
type extent struct {
	index  uint64
	offset int64
	data   string
}

// deduplicatedFile does not see the later writes of another handle.
type deduplicatedFile struct {
	storage.File
	table   *blobTable
	extents []extent
	size    int64
}

func (f *deduplicatedFile) addExtent(index, length uint64) {
	f.extents, f.size = append(f.extents, extent{index, f.size, f.table.getBlob(index)[:length]}), f.size+int64(length)
}

func (f *deduplicatedFile) writeExtent(index, length uint64) error {
	f.addExtent(index, length)
	_, err := f.File.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, index), length))
	return err
}

// findExtent returns the position in extents of the byte at offset, which must be below size.
func (f *deduplicatedFile) findExtent(offset int64) int {
	return sort.Search(len(f.extents), func(position int) bool { return f.extents[position].offset > offset }) - 1
}

func (f *deduplicatedFile) Size() (int64, error) { return f.size, nil }

func (f *deduplicatedFile) Write(data []byte) (int, error) {
	return len(data), f.writeExtent(uint64(f.table.addBlob(data)), uint64(len(data)))
}

func (f *deduplicatedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		start := offset + int64(count)
		if start >= f.size {
			return count, io.EOF
		}
		found := f.extents[f.findExtent(start)]
		count += copy(buffer[count:], found.data[start-found.offset:])
	}
	return count, nil
}

func (f *deduplicatedFile) Truncate(size int64) error {
	if size >= f.size {
		return nil
	}
	position := f.findExtent(size)
	cut := f.extents[position]
	f.extents, f.size = f.extents[:position], cut.offset
	return errors.Join(f.File.Truncate(int64(position)*extentSize), f.writeExtent(cut.index, uint64(size-cut.offset)))
}
