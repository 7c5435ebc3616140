package node

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/rootnode"
)

// markerDirectory holds the epoch marker or the resume permit.
type markerDirectory struct {
	storage.FS
	path string
}

func newMarkerDirectory(config *Config) rootnode.IdentifyingFS {
	path := cmp.Or(config.EpochMarkerDirectory, filepath.Join(filepath.Dir(config.KeyFile), rootnode.MarkerDirectoryName))
	return markerDirectory{storage.NewUnlockedDirectory(path), path}
}

// GetFileID implements rootnode.IdentifyingFS.
func (d markerDirectory) GetFileID(name string) uint64 { return getFileID(filepath.Join(d.path, name)) }

// Rename implements storage.FS. It empties the replaced file if a hard link to it remains, which would keep its ID and so
// pass for the current one. Without a link it stays intact, because a backup may be reading it.
func (d markerDirectory) Rename(oldName, newName string) error {
	replaced, err := os.OpenFile(filepath.Join(d.path, newName), os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return d.FS.Rename(oldName, newName)
	}
	defer replaced.Close()
	if err := d.FS.Rename(oldName, newName); err != nil {
		return err
	}
	var status syscall.Stat_t
	if err := syscall.Fstat(int(replaced.Fd()), &status); err != nil || status.Nlink == 0 {
		return err
	}
	// A power loss must not leave the emptied file under newName.
	if err := d.SyncDirectory(filepath.Dir(newName)); err != nil {
		return err
	}
	return errors.Join(replaced.Truncate(0), replaced.Sync())
}
