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

// checkBlobFiles returns ErrDamaged if directory has fewer blob files than the tables of db refer to. Pebble does not open
// a blob file that it has not listed, so blobCheckingFS cannot prevent that panic. Only a count is possible, because Pebble
// may have rewritten a file under a name that it does not publish. db must be read-only.
func checkBlobFiles(db *pebble.DB, directory string) error {
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	referenced := map[uint64]bool{}
	for _, table := range slices.Concat(levels...) {
		for _, id := range table.GetBlobReferenceFiles() {
			referenced[uint64(id)] = true
		}
	}
	names, err := vfs.Default.List(directory)
	names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != ".blob" })
	if err == nil && len(names) < len(referenced) {
		return fmt.Errorf("%w: %s has %d blob files, expected %d", ErrDamaged, directory, len(names), len(referenced))
	}
	return err
}
