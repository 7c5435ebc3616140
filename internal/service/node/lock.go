package node

import "github.com/salvora/salvora/internal/platform/storage"

// LockDataDirectory is storage.OpenDirectory, but waits for a process that was just killed.
func LockDataDirectory(path string) (*storage.Directory, error) {
	return retryWhile(storage.ErrLocked, func() (*storage.Directory, error) { return storage.OpenDirectory(path) })
}
