package storage

import (
	"errors"
	"io/fs"
)

// DamagedSuffix ends the name of a file that could not be read. The fault may be the reader's, so its owner
// keeps it until a verified replacement is durable.
const DamagedSuffix = ".damaged"

// Quarantine appends DamagedSuffix to name. A missing file is not an error.
func Quarantine(filesystem FS, name string) error {
	if err := filesystem.Rename(name, name+DamagedSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
