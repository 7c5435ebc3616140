package node

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// PermitFirstStart is restart.PermitFirstStart for a path.
func PermitFirstStart(dataDirectory string) error {
	return wrapWriteError(dataDirectory, restart.PermitFirstStart(newIdentifyingDirectory(dataDirectory)))
}

// IsFirstStartPermitted is restart.IsFirstStartPermitted for a path.
func IsFirstStartPermitted(dataDirectory string) bool {
	return restart.IsFirstStartPermitted(newIdentifyingDirectory(dataDirectory))
}

// PermitResume is restart.PermitResume for a path.
func PermitResume(dataDirectory string, height protocol.RootHeight, excluded []protocol.ValidatorID) error {
	return wrapWriteError(dataDirectory, restart.PermitResume(newIdentifyingDirectory(dataDirectory), &restart.ResumePermit{Height: height, Excluded: excluded}))
}

// MarkKeysUnused is restart.MarkKeysUnused for a path.
func MarkKeysUnused(dataDirectory string, identity protocol.Address) error {
	return wrapWriteError(dataDirectory, restart.MarkKeysUnused(newIdentifyingDirectory(dataDirectory), identity))
}

func wrapWriteError(dataDirectory string, err error) error {
	if err != nil {
		return fmt.Errorf("write to data_directory %s: %w", dataDirectory, err)
	}
	return nil
}

// identifyingDirectory implements restart.IdentifyingFS.
type identifyingDirectory struct {
	storage.FS
	path string
}

func newIdentifyingDirectory(path string) identifyingDirectory {
	return identifyingDirectory{storage.NewUnlockedDirectory(path), path}
}

func newMarkerDirectory(config *Config) identifyingDirectory {
	return newIdentifyingDirectory(cmp.Or(config.EpochMarkerDirectory, filepath.Join(filepath.Dir(config.KeyFile), restart.MarkerDirectoryName)))
}

func (d identifyingDirectory) GetFileID(name string) uint64 {
	return getFileID(filepath.Join(d.path, name))
}

// Rename implements storage.FS. It empties the replaced file if a hard link to it remains, which would keep its ID and so
// pass for the current one. Without a link it stays intact, because a backup may be reading it.
func (d identifyingDirectory) Rename(oldName, newName string) error {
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
