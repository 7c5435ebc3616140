package storage

import (
	"errors"
	"fmt"
	"path"
	"strings"
)

// TemporarySuffix ends the name of a file that is useless after a restart.
const TemporarySuffix = ".tmp"

// WriteChunkFile atomically and durably replaces name with a file of chunkCount chunks. It calls
// getChunk once for each index in order, and holds one chunk in memory at a time. Concurrent calls
// must use different names.
func WriteChunkFile(filesystem FS, name string, chunkCount int, getChunk func(index int) []byte) error {
	file, err := CreateChunkFile(filesystem, name+TemporarySuffix)
	if err == nil {
		for index := 0; err == nil && index < chunkCount; index++ {
			err = file.Append(index, getChunk(index))
		}
		if err == nil {
			err = file.Commit(name)
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return errors.Join(err, filesystem.Remove(name+TemporarySuffix))
	}
	return nil
}

// WriteFile atomically and durably replaces name with a chunk file whose only chunk is data. Such files are
// rarely read, so it releases their cached pages for the next write.
func WriteFile(filesystem FS, name string, data []byte) error {
	if directory, isCached := filesystem.(*Directory); isCached {
		defer evictPages(directory.resolvePath(name))
	}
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

// ReadUncheckedFile returns the size bytes that WriteFile stored, without regard to their checksum. The caller must verify them.
func ReadUncheckedFile(filesystem FS, name string, size int) ([]byte, error) {
	file, err := filesystem.Open(name)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = file.ReadAt(data, newFileHeader(chunkFileFormat).getSize()+recordHeaderSize)
	return data, errors.Join(err, file.Close())
}

func replaceFile(filesystem FS, name string, data []byte) error {
	file, err := filesystem.Create(name + TemporarySuffix)
	if err == nil {
		if _, err = file.Write(data); err == nil {
			err = publishFile(filesystem, file, name+TemporarySuffix, name)
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", name, err), filesystem.Remove(name+TemporarySuffix))
	}
	return nil
}

// RemoveTemporaryFiles removes what interrupted writes left in directory. No write may be in progress there.
func RemoveTemporaryFiles(filesystem FS, directory string) error {
	names, err := filesystem.List(directory)
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, TemporarySuffix) {
			err = filesystem.Remove(path.Join(directory, name))
		}
	}
	return err
}
