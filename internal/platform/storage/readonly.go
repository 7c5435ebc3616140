package storage

import (
	"errors"
	"fmt"
	"os"
	"path"
)

// readOnlyDirectory opens files without write access.
type readOnlyDirectory struct{ *Directory }

// NewReadOnlyDirectory returns the FS of path without a lock. Its existing files open for reading only.
func NewReadOnlyDirectory(path string) FS { return readOnlyDirectory{&Directory{root: path}} }

// Open implements FS.
func (d readOnlyDirectory) Open(name string) (File, error) {
	file, err := os.Open(d.resolvePath(name))
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

// ScanLog calls visit for the records before the first damaged one of each segment of the log in directory.
// Unlike OpenLog, it repairs nothing, and fails on a read error, because no peer supplies the rest. visit may keep data.
func ScanLog(filesystem FS, directory string, visit func(key uint64, data []byte) error) error {
	numbers, err := ListNumberedFiles(filesystem, directory, segmentSuffix)
	for _, number := range numbers {
		name := path.Join(directory, FormatNumberedName(number, segmentSuffix))
		if err := scanSegment(filesystem, name, visit); err != nil && (!errors.Is(err, ErrCorrupt) || isMediumError(err)) {
			return fmt.Errorf("read %s: %w", name, err)
		}
	}
	return err
}

func scanSegment(filesystem FS, name string, visit func(key uint64, data []byte) error) error {
	file, err := filesystem.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	return scanRecords(file, size, logFormat, func(_ int64, scanned record) error { return visit(scanned.key, scanned.data) })
}
