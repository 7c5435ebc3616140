package storage

import (
	"errors"
	"io"
)

var (
	// ErrCorrupt reports stored bytes that are truncated, are unreadable or fail their checksum.
	ErrCorrupt = errors.New("corrupt data")
	// ErrUnsupportedVersion reports an intact file of another format version, which is never repaired.
	ErrUnsupportedVersion = errors.New("unsupported format version")
)

// FS is a thread-safe filesystem rooted at one directory. Names are relative slash-separated paths.
// A creation, rename or removal is durable only after SyncDirectory on the entry's directory.
type FS interface {
	// Create creates or truncates a file. It creates missing parent directories durably.
	Create(name string) (File, error)
	// Open opens an existing file, for reading only if it is not writable. The error for a missing file wraps fs.ErrNotExist.
	Open(name string) (File, error)
	// Rename atomically replaces newName with the file oldName of the same directory.
	Rename(oldName, newName string) error
	// Remove removes a file or a directory tree. A missing name is not an error.
	Remove(name string) error
	// List returns the sorted entry names of directory, or none if it does not exist.
	List(directory string) ([]string, error)
	// SyncDirectory makes the entries of directory durable.
	SyncDirectory(directory string) error
}

// File is an open file. Write appends; writes and truncations are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriteCloser
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}
