package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// outputFiles creates the files that a command writes, and never truncates one that it already uses.
type outputFiles struct {
	usedPaths []string
	files     []*os.File
}

// createFile returns a nil writer if path is empty.
func (o *outputFiles) createFile(flagName, path string) (io.Writer, error) {
	file, err := o.openFile(flagName, path)
	if file == nil {
		return nil, err
	}
	return file, truncateOutput(file)
}

// truncateOutput empties file, unless it is nil, a pipe or a device.
func truncateOutput(file *os.File) error {
	if file == nil {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Truncate(0)
}

// openFile is createFile, but keeps the contents of an existing file.
func (o *outputFiles) openFile(flagName, path string) (*os.File, error) {
	if path == "" {
		return nil, nil
	}
	if existing, err := os.Stat(path); err == nil && existing.Mode().IsRegular() {
		for _, usedPath := range o.usedPaths {
			if used, err := os.Stat(usedPath); err == nil && os.SameFile(existing, used) {
				return nil, fmt.Errorf("--%s names %s, which another flag already uses", flagName, path)
			}
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flagName, err)
	}
	o.usedPaths, o.files = append(o.usedPaths, path), append(o.files, file)
	return file, nil
}

func (o *outputFiles) closeFiles() (err error) {
	for _, file := range o.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
