package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// CheckAbsent fails with fs.ErrExist if any of paths exists, even as a dangling link.
func CheckAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s: %w", path, fs.ErrExist)
		}
	}
	return nil
}

// CreatePlainFile durably writes data to a new or empty file, and fails with fs.ErrExist for any other. It uses no temporary
// name, under which the user may have a file too. ctx bounds the wait for a concurrent call.
func CreatePlainFile(ctx context.Context, path string, data []byte) error {
	file, err := LockFile(ctx, path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil {
		return err
	} else if !info.Mode().IsRegular() || info.Size() > 0 {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	if err := overwriteFile(file, data); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return SyncParentDirectory(path)
}
