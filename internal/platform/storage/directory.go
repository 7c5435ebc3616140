package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/gofrs/flock"
)

const (
	lockFileName  = "LOCK"
	directoryMode = 0o700
	fileMode      = 0o600
)

// ErrLocked reports a data directory that is already open.
var ErrLocked = errors.New("locked by another process")

// Directory is the FS of one operating system directory, locked against concurrent use.
type Directory struct {
	root string
	lock *flock.Flock
	// creationMutex keeps one goroutine from using a directory that another has created but not synced.
	creationMutex sync.Mutex
}

// OpenDirectory creates path if needed and locks it until Close or the end of the process.
func OpenDirectory(path string) (*Directory, error) {
	if err := CreateDirectory(filepath.Clean(path)); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	lock := flock.New(filepath.Join(path, lockFileName))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", path, err)
	}
	if !locked {
		return nil, fmt.Errorf("data directory %s is %w", path, ErrLocked)
	}
	return &Directory{root: path, lock: lock}, nil
}

// NewUnlockedDirectory returns the FS of path without a lock, for immutable files that processes share.
func NewUnlockedDirectory(path string) FS { return &Directory{root: path} }

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Unlock() }

// Create implements FS.
func (d *Directory) Create(name string) (File, error) {
	d.creationMutex.Lock()
	err := CreateDirectory(filepath.Dir(d.resolvePath(name)))
	d.creationMutex.Unlock()
	if err != nil {
		return nil, err
	}
	return d.openFile(name, os.O_CREATE|os.O_TRUNC)
}

// Open implements FS.
func (d *Directory) Open(name string) (File, error) {
	file, err := d.openFile(name, 0)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return readOnlyDirectory{d}.Open(name)
	}
	return file, err
}

// Rename implements FS.
func (d *Directory) Rename(oldName, newName string) error {
	return os.Rename(d.resolvePath(oldName), d.resolvePath(newName))
}

// Remove implements FS.
func (d *Directory) Remove(name string) error { return os.RemoveAll(d.resolvePath(name)) }

// List implements FS.
func (d *Directory) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(d.resolvePath(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, nil
}

// SyncDirectory implements FS.
func (d *Directory) SyncDirectory(directory string) error { return syncPath(d.resolvePath(directory)) }

func (d *Directory) resolvePath(name string) string {
	return filepath.Join(d.root, filepath.FromSlash(name))
}

func (d *Directory) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(d.resolvePath(name), os.O_RDWR|os.O_APPEND|flags, fileMode)
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

type systemFile struct{ *os.File }

func (f systemFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// CreateDirectory differs from os.MkdirAll in that it syncs the parent of each new directory.
func CreateDirectory(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	return syncPath(parent)
}

// MovePath durably renames a file or a directory. It creates the missing parents of destination.
func MovePath(source, destination string) error {
	if err := CreateDirectory(filepath.Dir(destination)); err != nil {
		return err
	}
	if err := os.Rename(source, destination); err != nil {
		return err
	}
	return errors.Join(syncPath(filepath.Dir(destination)), syncPath(filepath.Dir(source)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
