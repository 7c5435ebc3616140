package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/protocol"
)

// firstStartFileName is the file in the data directory that permits votes from genesis. It holds its own file ID, and the
// first final block removes it. So no restored copy is valid, even one that is written in place (S6).
const firstStartFileName = "first-start"

// PermitFirstStart lets the validator that uses dataDirectory start the chain from genesis.
func PermitFirstStart(dataDirectory string) error {
	directory := storage.NewUnlockedDirectory(dataDirectory)
	file, err := directory.Create(firstStartFileName)
	if err == nil {
		_, err = file.Write(encodeFirstStart(dataDirectory))
		err = errors.Join(err, file.Sync(), file.Close(), directory.SyncDirectory("."))
	}
	if err != nil {
		return fmt.Errorf("permit a first start in %s: %w", dataDirectory, err)
	}
	return nil
}

func encodeFirstStart(dataDirectory string) []byte {
	return binary.BigEndian.AppendUint64(nil, getFileID(filepath.Join(dataDirectory, firstStartFileName)))
}

func isFirstStartPermitted(dataDirectory string) bool {
	stored, err := os.ReadFile(filepath.Join(dataDirectory, firstStartFileName))
	return err == nil && bytes.Equal(stored, encodeFirstStart(dataDirectory))
}

func newPermitDirectory(dataDirectory string) rootnode.IdentifyingFS {
	return markerDirectory{storage.NewUnlockedDirectory(dataDirectory), dataDirectory}
}

// PermitResume stores a rootnode.ResumePermit for the validator that uses dataDirectory.
func PermitResume(dataDirectory string, height protocol.RootHeight, excluded []protocol.ValidatorID) error {
	err := rootnode.WriteResumePermit(newPermitDirectory(dataDirectory), &rootnode.ResumePermit{Height: height, Excluded: excluded})
	if err != nil {
		return fmt.Errorf("write the permit to %s: %w", dataDirectory, err)
	}
	return nil
}
