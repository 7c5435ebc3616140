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
	file, err := os.Create(path)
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
