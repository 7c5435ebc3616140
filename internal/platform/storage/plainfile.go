package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const lockRetryInterval = 5 * time.Millisecond

// ResolvePath returns the absolute path, without symbolic links, of the file that path names or would create.
// Unlike filepath.Abs, it applies ".." after the links before it, as the operating system does.
func ResolvePath(path string) (string, error) {
	const separator = string(filepath.Separator)
	if !filepath.IsAbs(path) {
		directory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = directory + separator + path
	}
	if resolved, err := filepath.EvalSymlinks(path); !errors.Is(err, fs.ErrNotExist) {
		return resolved, err
	}
	parent, name := filepath.Split(strings.TrimRight(path, separator))
	if name == ".." { // A missing directory has no parent.
		return "", &fs.PathError{Op: "resolve", Path: parent, Err: syscall.ENOENT}
	}
	parent, err := ResolvePath(parent)
	if err != nil {
		return "", err
	}
	path = filepath.Join(parent, name)
	switch target, err := os.Readlink(path); {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EINVAL):
		return path, nil
	case err != nil:
		return "", err
	case filepath.IsAbs(target):
		return ResolvePath(target)
	default:
		return ResolvePath(parent + separator + target)
	}
}

// LockFile opens or creates the file at path, and locks it until it is closed. The holder may rename or remove it.
// If another holder remains when ctx ends, the error wraps ErrLocked. A ctx that has ended allows one attempt.
func LockFile(ctx context.Context, path string) (*os.File, error) {
	for {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, fileMode)
		if err != nil {
			return nil, err
		}
		if err = tryLockFile(file); err == nil {
			return file, nil
		}
		_ = file.Close() // Nothing was written.
		if !errors.Is(err, syscall.EWOULDBLOCK) && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("lock %s: %w", path, err)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%s is %w: %w", path, ErrLocked, context.Cause(ctx))
		case <-time.After(lockRetryInterval):
		}
	}
}

// tryLockFile fails with fs.ErrNotExist if the previous holder has renamed or removed file.
func tryLockFile(file *os.File) error {
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return err
	}
	locked, lockedErr := file.Stat()
	current, currentErr := os.Stat(file.Name())
	if err := cmp.Or(lockedErr, currentErr); err != nil || os.SameFile(locked, current) {
		return err
	}
	return fs.ErrNotExist
}

// WritePlainFile atomically and durably replaces the file at path with exactly data, without the
// checksummed records of WriteFile. It creates missing directories. Concurrent processes may write one path.
func WritePlainFile(path string, data []byte) error {
	directory, name := filepath.Split(path)
	directory, err := ResolvePath(directory)
	if err == nil {
		err = CreateDirectory(directory)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return WritePlainFileIf(context.Background(), filepath.Join(directory, name), data, func() error { return nil })
}

// WritePlainFileIf is WritePlainFile in an existing directory, but returns any error of checkPrecondition instead of
// writing. No other writer of path runs between that call and the write. ctx bounds the wait for such writers.
func WritePlainFileIf(ctx context.Context, path string, data []byte, checkPrecondition func() error) error {
	file, err := LockFile(ctx, path+TemporarySuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = checkPrecondition(); err == nil {
		err = overwriteFile(file, data)
	}
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncParentDirectory(path)
}

func overwriteFile(file *os.File, data []byte) error {
	if err := file.Truncate(0); err != nil {
		return err
	}
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.Sync()
}

// SyncParentDirectory makes the creation, renaming or removal of the file at path durable.
func SyncParentDirectory(path string) error {
	directory, _ := filepath.Split(path)
	return syncPath(directory + ".")
}
