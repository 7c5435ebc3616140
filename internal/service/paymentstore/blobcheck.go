package paymentstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var errUnreadableBlob = errors.New("unreadable blob file")

// blobCheckingFS refuses to open a blob file that is missing or has a damaged footer, because Pebble 2.1 panics
// if it finds that itself.
type blobCheckingFS struct {
	vfs.FS
	onCorruption func(error)
}

// Open implements vfs.FS.
func (f blobCheckingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if filepath.Ext(path) == ".blob" {
		if err := checkBlobFooter(path); pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w %s: %s", errUnreadableBlob, path, err.Error()) // Without the mark on which Pebble panics.
			f.onCorruption(err)
			return nil, err
		}
	}
	return f.FS.Open(path, options...)
}

func checkBlobFooter(path string) error {
	file, err := vfs.Default.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

// listMissingFiles returns the paths of the tables and blob files that the manifest of db has and directory lacks. Pebble
// does not open a blob file that it has not listed, so blobCheckingFS cannot prevent that panic. db must be read-only.
func listMissingFiles(db *pebble.DB, directory string) ([]string, error) {
	var paths []string
	version := db.DebugCurrentVersion()
	for file := range version.BlobFiles.All() {
		paths = append(paths, filepath.Join(directory, file.Physical.FileNum.String()+".blob"))
	}
	for _, level := range version.Levels {
		for table := range level.All() {
			paths = append(paths, filepath.Join(directory, table.TableBacking.DiskFileNum.String()+".sst"))
		}
	}
	names, err := vfs.Default.List(directory)
	slices.Sort(names)
	return slices.DeleteFunc(paths, func(path string) bool {
		_, isListed := slices.BinarySearch(names, filepath.Base(path))
		return isListed
	}), err
}
