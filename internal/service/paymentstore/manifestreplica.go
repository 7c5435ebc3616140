package paymentstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const manifestPrefix = "MANIFEST-"

func isManifest(path string) bool { return strings.HasPrefix(filepath.Base(path), manifestPrefix) }

// getReplicaPath returns a name that Pebble ignores.
func getReplicaPath(manifestPath string) string {
	return filepath.Join(filepath.Dir(manifestPath), "replica-"+filepath.Base(manifestPath))
}

// readManifest is repairLog for the manifest at path and its replica, either of which may be missing or unreadable.
func readManifest(path string) (intact []byte, correctionCount int, _ error) {
	var copies [2][]byte
	for index, copyPath := range []string{path, getReplicaPath(path)} {
		data, err := os.ReadFile(copyPath)
		if err != nil && !isDamage(err) && !errors.Is(err, fs.ErrNotExist) {
			return nil, 0, err
		}
		copies[index] = data
	}
	intact, correctionCount = repairLog(copies[0], copies[1])
	return intact, correctionCount, nil
}

// replicatingFS writes each manifest twice. Only the manifest maps a table's values to blob files, so no
// other file can replace it, and its loss would make all tables unreadable.
type replicatingFS struct{ vfs.FS }

// Create implements vfs.FS.
func (f replicatingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !isManifest(path) {
		return file, err
	}
	replica, err := f.FS.Create(getReplicaPath(path), category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &replicatedFile{File: file, replica: replica}, nil
}

// Remove implements vfs.FS.
func (f replicatingFS) Remove(path string) error {
	if isManifest(path) {
		if err := f.FS.Remove(getReplicaPath(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return f.FS.Remove(path)
}

// replicatedFile appends bytes to replica only once they are durable in File. After a crash, replica is therefore a
// prefix of File, and holds every synced record.
type replicatedFile struct {
	vfs.File
	replica  vfs.File
	unsynced []byte
}

// Write implements vfs.File.
func (f *replicatedFile) Write(data []byte) (int, error) {
	f.unsynced = append(f.unsynced, data...)
	return f.File.Write(data)
}

// Sync implements vfs.File.
func (f *replicatedFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	if _, err := f.replica.Write(f.unsynced); err != nil {
		return err
	}
	f.unsynced = nil
	return f.replica.Sync()
}

// Close implements vfs.File.
func (f *replicatedFile) Close() error { return errors.Join(f.File.Close(), f.replica.Close()) }
