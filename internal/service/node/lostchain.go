package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/archive"
)

const (
	// lostChainDirectory holds, in the data directory, a numbered directory for each copy of a lost chain. Any of them may be
	// the only record of lost payments, so only the operator deletes one.
	lostChainDirectory = "lost-chains"
	// partialCopyName exists in lostChainDirectory during a move.
	partialCopyName = "partial"
	// maxLostChainCount bounds the copies. A validator that has that many keeps a further one in place, and is not ready.
	maxLostChainCount = 8
)

// listChainEntries returns the entries of a data directory that depend on the chain. Without them it is as good as empty, and
// the epoch marker shows the loss of the vote log (S6).
func listChainEntries() []string {
	return []string{"root", "simplex", "shards", archive.DirectoryName, ancestry.Directory, peerFileName}
}

// moveLostChain moves the stores of dataDirectory, which the caller has locked, if isDue or an earlier move was interrupted.
// It returns their new path or "", and the number of copies.
func moveLostChain(dataDirectory string, isDue bool) (destination string, copyCount int, err error) {
	parent := filepath.Join(dataDirectory, lostChainDirectory)
	partial := filepath.Join(parent, partialCopyName)
	if isDue {
		if err := storage.CreateDirectory(partial); err != nil {
			return "", 0, err
		}
	}
	names, err := storage.NewUnlockedDirectory(dataDirectory).List(lostChainDirectory)
	if err != nil || !slices.Contains(names, partialCopyName) {
		return "", len(names), err
	}
	for _, name := range listChainEntries() {
		source := filepath.Join(dataDirectory, name)
		if _, err := os.Lstat(source); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := storage.MovePath(source, filepath.Join(partial, name)); err != nil {
			return "", 0, err
		}
	}
	number := 1
	for slices.Contains(names, strconv.Itoa(number)) {
		number++
	}
	destination = filepath.Join(parent, strconv.Itoa(number))
	return destination, len(names), storage.MovePath(partial, destination)
}
