package node

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/salvora/salvora/internal/platform/storage"
)

// maxSharedFileAge is far above the time for which restart.Machine.Memory proves anything.
const maxSharedFileAge = 5 * time.Minute

// openSharedMemory returns a directory in memory that only this user can write, or nil. It removes the files of stopped validators.
func openSharedMemory() storage.FS {
	path := fmt.Sprintf("/dev/shm/salvora-%d", os.Getuid())
	var filesystem unix.Statfs_t
	var status unix.Stat_t
	_ = os.Mkdir(path, 0o700)
	if unix.Statfs(path, &filesystem) != nil || filesystem.Type != unix.TMPFS_MAGIC ||
		unix.Lstat(path, &status) != nil || int(status.Uid) != os.Getuid() || status.Mode != unix.S_IFDIR|0o700 {
		return nil
	}
	entries, _ := os.ReadDir(path)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > maxSharedFileAge {
			_ = os.Remove(filepath.Join(path, entry.Name()))
		}
	}
	return storage.NewUnlockedDirectory(path)
}
