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

// unusedKeysFileName is the file in the data directory which states that no validator has run with a pair of keys, so
// that an empty vote log is complete (S6). It names the identity and its own file ID, so it is invalid with other keys
// and as a copy. The first start removes it.
const unusedKeysFileName = "unused-keys"

// MarkKeysUnused records in dataDirectory that the keys of identity have just been generated.
func MarkKeysUnused(dataDirectory string, identity protocol.Address) error {
	directory := storage.NewUnlockedDirectory(dataDirectory)
	file, err := directory.Create(unusedKeysFileName)
	if err == nil {
		_, err = file.Write(encodeUnusedKeys(dataDirectory, identity))
		err = errors.Join(err, file.Sync(), file.Close(), directory.SyncDirectory("."))
	}
	if err != nil {
		return fmt.Errorf("write %s to %s: %w", unusedKeysFileName, dataDirectory, err)
	}
	return nil
}

func encodeUnusedKeys(dataDirectory string, identity protocol.Address) []byte {
	return binary.BigEndian.AppendUint64(identity[:], getFileID(filepath.Join(dataDirectory, unusedKeysFileName)))
}

func hasUnusedKeys(dataDirectory string, identity protocol.Address) bool {
	stored, err := os.ReadFile(filepath.Join(dataDirectory, unusedKeysFileName))
	return err == nil && bytes.Equal(stored, encodeUnusedKeys(dataDirectory, identity))
}

// markKeysUsed must succeed before the validator signs a vote.
func markKeysUsed(data storage.FS) error {
	return rootnode.RevokeFile(data, unusedKeysFileName)
}
