package storage

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// IsAbsent reports whether err shows that a path does not or cannot exist.
func IsAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG)
}

// IsUserFile reports whether path exists and belongs to this process's user. It follows no link.
func IsUserFile(path string) bool {
	info, err := os.Lstat(path)
	if err != nil {
		return false
	}
	status, ok := info.Sys().(*syscall.Stat_t)
	return ok && int(status.Uid) == os.Getuid()
}

// IsAbsentOrPrivateDirectory is false if another user could replace the files under path.
func IsAbsentOrPrivateDirectory(path string) bool {
	info, err := os.Lstat(path)
	return err != nil || info.IsDir() && info.Mode().Perm()&0o022 == 0 && IsUserFile(path)
}

// ListDirectory returns the names in the directory at path. It returns none if this user cannot even see that directory,
// and an error if it exists but is unreadable.
func ListDirectory(path string) (names []string, err error) {
	if _, err := os.Stat(path); err != nil {
		return nil, nil
	}
	entries, err := os.ReadDir(path)
	if IsAbsent(err) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// IsAbandoned reports whether the file at path exists, and no process holds its lock from LockFile. A holder that has finished
// must remove the file before it closes it.
func IsAbandoned(path string) (bool, error) {
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		if err = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); err == nil {
			_, err = os.Stat(path)
		}
	}
	if IsAbsent(err) || errors.Is(err, syscall.EWOULDBLOCK) {
		return false, nil
	}
	return err == nil, err
}
