package paymentstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var errUnreadableBlob = errors.New("unreadable blob file")

// blobCheckingFS refuses to open a blob file that is missing or has a damaged footer, because Pebble 2.1 panics
// if it finds that itself. Only earlier releases write blob files (journal/decisions/gateway.md).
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

// listMissingBlobFiles returns the paths of the blob files that the manifest has and directory lacks. Pebble does not open
// a blob file that it has not listed, so blobCheckingFS cannot prevent that panic.
func listMissingBlobFiles(files vfs.FS, directory string) (paths []string, _ error) {
	numbers, err := readBlobNumbers(files, directory)
	if err != nil {
		return nil, err
	}
	for _, number := range slices.Sorted(maps.Keys(numbers)) {
		path := filepath.Join(directory, fmt.Sprintf("%06d.blob", number))
		if _, err := files.Stat(path); errors.Is(err, fs.ErrNotExist) {
			paths = append(paths, path)
		}
	}
	return paths, nil
}
