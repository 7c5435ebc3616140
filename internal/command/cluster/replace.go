package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/protocol"
)

const (
	// GatewayDirectoryName is the default store of a cluster's gateway.
	GatewayDirectoryName = "gateway"

	stagingDirectoryName      = "migration"
	predecessorsDirectoryName = "predecessors"
)

// Replacement exchanges a stopped cluster's network for its successor. It holds the cluster's lock until Close.
//
// The successor is written to a staging directory. Moving the old genesis file away is the commit point:
// before it the old cluster is unchanged, and after it no release can start that cluster. The remaining steps
// are renames that can be repeated, and the last one installs the new genesis file. Nothing old is deleted.
type Replacement struct {
	io.Closer
	// WasInterrupted tells that BeginReplacement completed an earlier one.
	WasInterrupted bool

	directory, staging string
}

// GetPredecessorDirectory returns the directory to which a migration moves the cluster of network.
func GetPredecessorDirectory(directory string, network protocol.NetworkID) string {
	return filepath.Join(directory, predecessorsDirectoryName, network.String())
}

// ListDataDirectories returns the data directories of this machine's validators. They need not exist.
func ListDataDirectories(directory string, validatorCount int) (paths []string) {
	for _, index := range listValidatorIndices(directory) {
		if v := (Validator{Directory: getValidatorDirectory(directory, index)}); index < validatorCount {
			paths = append(paths, v.GetDataDirectory())
		}
	}
	return paths
}

// listValidatorIndices returns those that have a directory, in ascending order.
func listValidatorIndices(directory string) (indices []int) {
	entries, _ := os.ReadDir(filepath.Join(directory, validatorsDirectoryName)) // A machine may have no validator.
	for _, entry := range entries {
		if index, err := strconv.Atoi(entry.Name()); err == nil && pathExists(getValidatorDirectory(directory, index)) {
			indices = append(indices, index)
		}
	}
	slices.Sort(indices)
	return slices.Compact(indices)
}

func pathExists(elements ...string) bool {
	_, err := os.Lstat(filepath.Join(elements...))
	return !errors.Is(err, fs.ErrNotExist)
}

func isReplacementInterrupted(directory string) bool {
	return !pathExists(directory, genesis.FileName) && pathExists(directory, stagingDirectoryName, genesis.FileName)
}

// BeginReplacement locks the cluster in directory, and completes a replacement that has passed its commit point.
func BeginReplacement(ctx context.Context, directory string) (*Replacement, error) {
	lock, err := lockDirectory(ctx, directory)
	if err != nil {
		return nil, err
	}
	r := &Replacement{lock, isReplacementInterrupted(directory), directory, filepath.Join(directory, stagingDirectoryName)}
	if r.WasInterrupted {
		if err := r.exchangeEntries(); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	return r, nil
}

// ListKeys returns the public keys in the key files of this machine's validators.
func (r *Replacement) ListKeys() (infos []protocol.ValidatorInfo) {
	for _, index := range listValidatorIndices(r.directory) {
		infos = append(infos, readKeys(getValidatorDirectory(r.directory, index))...)
	}
	return infos
}

// listKeyFiles returns the current, next and replaced keys of a founder or a joiner, relative to validatorDirectory.
func listKeyFiles(validatorDirectory string) (names []string) {
	for _, pattern := range []string{keyFileName + "*", keysDirectoryName + "/" + keyFileName + "*"} {
		matches, _ := fs.Glob(os.DirFS(validatorDirectory), pattern) // The pattern is valid.
		names = append(names, matches...)
	}
	return names
}

// readKeys omits a file that holds no keys, such as an empty one that a killed command has left.
func readKeys(validatorDirectory string) (infos []protocol.ValidatorInfo) {
	for _, name := range listKeyFiles(validatorDirectory) {
		if secrets, err := keys.ReadValidator(filepath.Join(validatorDirectory, name)); err == nil {
			infos = append(infos, secrets.BuildInfo("", ""))
		}
	}
	return infos
}

// ReplaceNetwork installs the network that writeNetwork writes to a directory. Each validator of this machine that is in the
// new genesis keeps its keys and configuration, under its new index. Its key files identify it, or else its entry of founders.
func (r *Replacement) ReplaceNetwork(founders []protocol.ValidatorInfo, writeNetwork func(directory string) (*protocol.Genesis, error)) error {
	if err := errors.Join(os.RemoveAll(r.staging), storage.CreateDirectory(filepath.Join(r.staging, validatorsDirectoryName))); err != nil {
		return err
	}
	oldIndices := make(map[protocol.Address]int)
	for index, info := range founders {
		oldIndices[info.Identity] = index
	}
	for _, index := range listValidatorIndices(r.directory) {
		for _, info := range readKeys(getValidatorDirectory(r.directory, index)) {
			oldIndices[info.Identity] = index
		}
	}
	successor, err := writeNetwork(r.staging)
	var validators []protocol.ValidatorInfo
	if err == nil {
		validators = ListRunnableValidators(successor)
	}
	for index := 0; err == nil && index < len(validators); index++ {
		if oldIndex, found := oldIndices[validators[index].Identity]; found {
			err = r.copyValidator(oldIndex, index)
		}
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(r.staging))
	}
	return r.exchangeEntries()
}

func (r *Replacement) copyValidator(oldIndex, index int) error {
	source, destination := getValidatorDirectory(r.directory, oldIndex), getValidatorDirectory(r.staging, index)
	err := copyIfPresent(getLimitsPath(r.directory, oldIndex, false), getLimitsPath(r.staging, index, false))
	for _, name := range append(listKeyFiles(source), configFileName, limitsFileName) {
		err = errors.Join(err, copyIfPresent(filepath.Join(source, name), filepath.Join(destination, name)))
	}
	if pathExists(source, genesis.FileName) { // A joiner has its own copy.
		err = errors.Join(err, copyIfPresent(filepath.Join(r.staging, genesis.FileName), filepath.Join(destination, genesis.FileName)))
	}
	if err != nil || !pathExists(source) {
		return err
	}
	return node.PermitFirstStart(filepath.Join(destination, dataDirectoryName))
}

func copyIfPresent(source, destination string) error {
	data, err := os.ReadFile(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return storage.WritePlainFile(destination, data)
}

// move is one rename.
type move struct{ source, destination string }

func (r *Replacement) listMoves() (moves []move, err error) {
	successor, err := protocol.ReadGenesis(filepath.Join(r.staging, genesis.FileName))
	if err != nil {
		return nil, err
	}
	names, archive := []string{genesis.FileName, genesis.StateDirectoryName, validatorsDirectoryName, GatewayDirectoryName, offlinearchive.DirectoryName}, ""
	for _, predecessor := range successor.Predecessors {
		names, archive = append(names, export.GetOutcomesFileName(predecessor.Network)), GetPredecessorDirectory(r.directory, predecessor.Network)
	}
	for _, name := range names[:len(names)-1] { // The last outcomes file is new.
		if name == GatewayDirectoryName || pathExists(r.staging, name) { // Otherwise the entry is already the successor's.
			moves = append(moves, move{filepath.Join(r.directory, name), filepath.Join(archive, name)})
		}
	}
	for _, name := range slices.Backward(names) {
		moves = append(moves, move{filepath.Join(r.staging, name), filepath.Join(r.directory, name)})
	}
	return moves, nil
}

func (r *Replacement) exchangeEntries() error {
	moves, err := r.listMoves()
	for _, m := range moves {
		if err == nil && pathExists(m.source) {
			err = storage.MovePath(m.source, m.destination)
		}
	}
	if err != nil {
		return fmt.Errorf("install the migrated cluster: %w", err)
	}
	return os.Remove(r.staging)
}
