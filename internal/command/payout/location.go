package payout

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// recordSuffix follows the key file's name. A record beside the payout file would not notice a copy of it.
const recordSuffix = ".payouts"

// ErrNoDefaultRecord reports a payer without a default record whose key file is in a read-only directory. No other
// directory is chosen for it: a container loses its home directory, and the next run would pay every row again.
var ErrNoDefaultRecord = errors.New("cannot create the default record beside the key file")

// LocateRecord returns the directory of payer's default record, and creates it on first use. It lies beside the
// first key file that was used, so it survives a change of the home directory. A pointer file under
// configDirectory leads every copy of that key file to it. networks is Options.Networks. The caller holds the payer's lock.
func LocateRecord(configDirectory, keyPath string, networks []protocol.NetworkID, payer protocol.Address) (string, error) {
	keyPath, err := storage.ResolvePath(keyPath)
	if err != nil {
		return "", err
	}
	adjacentPath, directory := keyPath+recordSuffix, wallet.GetPayerDirectory(configDirectory, payer)
	var pointerPath string
	var recordPath []byte
	for _, network := range networks {
		pointerPath = filepath.Join(directory, network.String())
		if recordPath, err = os.ReadFile(pointerPath); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return adjacentPath, createDefaultRecord(adjacentPath, pointerPath)
	} else if err != nil {
		return "", err
	}
	if err := checkOnlyRecord(string(recordPath), adjacentPath); err != nil {
		return "", fmt.Errorf("%w; if %q holds all of the payer's earlier payouts, delete the pointer file %q", err, adjacentPath, pointerPath)
	}
	return string(recordPath), nil
}

// createDefaultRecord creates the directory first, so that a pointer without one proves a move or a deletion.
func createDefaultRecord(recordPath, pointerPath string) error {
	directory, err := storage.OpenDirectory(recordPath)
	if _, statErr := os.Stat(recordPath); err != nil && statErr != nil {
		return fmt.Errorf("%w: %w", ErrNoDefaultRecord, err)
	}
	if err != nil {
		return err
	}
	return errors.Join(storage.WritePlainFile(pointerPath, []byte(recordPath)), directory.Close())
}

// checkOnlyRecord fails unless recordPath exists, and adjacentPath is absent or the same directory.
func checkOnlyRecord(recordPath, adjacentPath string) error {
	recorded, err := os.Stat(recordPath)
	if err != nil {
		return fmt.Errorf("the payer's record is missing: %w", err)
	}
	if adjacent, err := os.Stat(adjacentPath); !errors.Is(err, fs.ErrNotExist) && !os.SameFile(recorded, adjacent) {
		return fmt.Errorf("the payer has another record, %q", recordPath)
	}
	return nil
}
