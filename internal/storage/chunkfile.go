package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"strings"
)

const (
	chunkFileFormat = "salvora chunks"
	temporarySuffix = ".tmp"
	offsetSize      = 8
	writeBufferSize = 256 << 10
)

// WriteChunkFile atomically and durably replaces name with a file of chunkCount chunks. It calls
// getChunk once for each index in order, and holds one chunk in memory at a time. Concurrent calls
// must use different names.
//
// The records are: file header, chunks (keyed by index), offset table, and an empty trailer whose key
// is the table's offset.
func WriteChunkFile(filesystem FS, name string, chunkCount int, getChunk func(index int) []byte) error {
	return replaceFile(filesystem, name, func(file File) error { return writeChunks(file, chunkCount, getChunk) })
}

// replaceFile atomically and durably replaces name with the output of write.
func replaceFile(filesystem FS, name string, write func(File) error) error {
	temporaryName := name + temporarySuffix
	file, err := filesystem.Create(temporaryName)
	if err == nil {
		err = errors.Join(write(file), file.Sync(), file.Close())
	}
	if err == nil {
		err = filesystem.Rename(temporaryName, name)
	}
	if err == nil {
		err = filesystem.SyncDirectory(path.Dir(name))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", name, err), filesystem.Remove(temporaryName))
	}
	return nil
}

func writeChunks(file File, chunkCount int, getChunk func(index int) []byte) error {
	buffer := newFileHeader(chunkFileFormat).appendTo(nil)
	table := record{key: uint64(chunkCount)}
	var flushedSize uint64
	for index := range chunkCount {
		chunk := record{key: uint64(index), data: getChunk(index)}
		if err := chunk.checkSize(); err != nil {
			return err
		}
		table.data = binary.LittleEndian.AppendUint64(table.data, flushedSize+uint64(len(buffer)))
		if buffer = chunk.appendTo(buffer); len(buffer) >= writeBufferSize {
			if _, err := file.Write(buffer); err != nil {
				return err
			}
			flushedSize += uint64(len(buffer))
			buffer = buffer[:0]
		}
	}
	trailer := record{key: flushedSize + uint64(len(buffer))}
	_, err := file.Write(trailer.appendTo(table.appendTo(buffer)))
	return err
}

// RemoveTemporaryFiles removes what interrupted writes left in directory. No write may be in progress there.
func RemoveTemporaryFiles(filesystem FS, directory string) error {
	names, err := filesystem.List(directory)
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, temporarySuffix) {
			err = filesystem.Remove(path.Join(directory, name))
		}
	}
	return err
}

// ChunkFile gives thread-safe random access to a file that WriteChunkFile wrote.
type ChunkFile struct {
	name  string
	file  File
	size  int64
	table []byte
}

// OpenChunkFile opens name and reads its offset table. The error wraps fs.ErrNotExist for a missing
// file and ErrCorrupt for a damaged one.
func OpenChunkFile(filesystem FS, name string) (*ChunkFile, error) {
	file, err := filesystem.Open(name)
	if err != nil {
		return nil, err
	}
	chunks := &ChunkFile{name: name, file: file}
	if err := chunks.readTable(); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", name, err), file.Close())
	}
	return chunks, nil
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
	if f.table = table.data; uint64(f.Count()) != table.key {
		return fmt.Errorf("%w: offset table has %d entries, expected %d", ErrCorrupt, f.Count(), table.key)
	}
	return nil
}

// Count returns the number of chunks.
func (f *ChunkFile) Count() int { return len(f.table) / offsetSize }

// Read returns the chunk at index. The error wraps ErrCorrupt if the chunk is absent or damaged.
func (f *ChunkFile) Read(index int) ([]byte, error) {
	if index < 0 || index >= f.Count() {
		return nil, fmt.Errorf("%w: %s has %d chunks, none at index %d", ErrCorrupt, f.name, f.Count(), index)
	}
	chunk, err := readRecord(f.file, int64(binary.LittleEndian.Uint64(f.table[index*offsetSize:])), f.size)
	if err != nil {
		return nil, fmt.Errorf("read chunk %d of %s: %w", index, f.name, err)
	}
	return chunk.data, nil
}

// Close releases the file.
func (f *ChunkFile) Close() error { return f.file.Close() }

// WriteFile atomically and durably replaces name with a chunk file whose only chunk is data.
func WriteFile(filesystem FS, name string, data []byte) error {
	return WriteChunkFile(filesystem, name, 1, func(int) []byte { return data })
}

// ReadFile returns the data that WriteFile stored. The error wraps fs.ErrNotExist for a missing file
// and ErrCorrupt for a damaged one.
func ReadFile(filesystem FS, name string) ([]byte, error) {
	file, err := OpenChunkFile(filesystem, name)
	if err != nil {
		return nil, err
	}
	data, err := file.Read(0)
	return data, errors.Join(err, file.Close())
}
