package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/protocol"
)

// firstStartFileName is the empty file in the data directory that permits votes from genesis. It is lost with
// the data, so validators that restore only their keys cannot start a second chain (S6).
const firstStartFileName = "first-start"

// PermitFirstStart lets the validator that uses dataDirectory start the chain from genesis.
func PermitFirstStart(dataDirectory string) error {
	directory := storage.NewUnlockedDirectory(dataDirectory)
	file, err := directory.Create(firstStartFileName)
	if err == nil {
		err = errors.Join(file.Close(), directory.SyncDirectory("."))
	}
	if err != nil {
		return fmt.Errorf("permit a first start in %s: %w", dataDirectory, err)
	}
	return nil
}

func isFirstStartPermitted(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, firstStartFileName))
	return err == nil
}

// PermitResume stores a rootnode.ResumePermit for the validator that uses dataDirectory.
func PermitResume(dataDirectory string, height protocol.RootHeight, excluded []protocol.ValidatorID) error {
	err := rootnode.WriteResumePermit(storage.NewUnlockedDirectory(dataDirectory), &rootnode.ResumePermit{Height: height, Excluded: excluded})
	if err != nil {
		return fmt.Errorf("write the permit to %s: %w", dataDirectory, err)
	}
	return nil
}
