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

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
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
	for index := range validatorCount {
		if v := (Validator{Directory: getValidatorDirectory(directory, index)}); pathExists(v.Directory) {
			paths = append(paths, v.GetDataDirectory())
		}
	}
	return paths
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

// ReplaceNetwork installs the network that writeNetwork writes to a directory. Each of founders that is on
// this machine and in the new genesis keeps its keys and configuration, under its new index.
func (r *Replacement) ReplaceNetwork(founders []protocol.ValidatorInfo, writeNetwork func(directory string) (*protocol.Genesis, error)) error {
	if err := errors.Join(os.RemoveAll(r.staging), storage.CreateDirectory(filepath.Join(r.staging, validatorsDirectoryName))); err != nil {
		return err
	}
	successor, err := writeNetwork(r.staging)
	var validators []protocol.ValidatorInfo
	if err == nil {
		validators = ListRunnableValidators(successor)
	}
	for index := 0; err == nil && index < len(validators); index++ {
		identity := validators[index].Identity
		if oldIndex := slices.IndexFunc(founders, func(v protocol.ValidatorInfo) bool { return v.Identity == identity }); oldIndex >= 0 {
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
	for _, name := range []string{configFileName, limitsFileName, filepath.Join(keysDirectoryName, keyFileName)} {
		err = errors.Join(err, copyIfPresent(filepath.Join(source, name), filepath.Join(destination, name)))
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
