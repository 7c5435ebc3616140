// Package genesisfiles owns the files in which a genesis and its initial states reach the validators.
package genesisfiles

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/parallel"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// WriteNetwork durably writes the network's public data to directory: the initial state of each shard
// as a snapshot, and the genesis file.
func WriteNetwork(ctx context.Context, n *genesis.Network, directory string) error {
	stateFS := storage.NewUnlockedDirectory(filepath.Join(directory, genesis.StateDirectoryName))
	err := parallel.Run(ctx, len(n.States), func(shard int) error {
		return statesync.WriteSnapshot(stateFS, getStateFileName(protocol.ShardID(shard)), n.States[shard])
	})
	if err != nil {
		return fmt.Errorf("write genesis state: %w", err)
	}
	data, err := n.Genesis.Marshal()
	if err != nil {
		return err
	}
	return storage.WritePlainFile(filepath.Join(directory, genesis.FileName), data)
}

// ReadState loads the initial state of shard from stateDirectory, and verifies it against genesis.
func ReadState(stateDirectory string, genesis *protocol.Genesis, shard protocol.ShardID) (*ledger.State, error) {
	if stateDirectory == "" {
		return nil, errors.New("no genesis state directory is configured")
	}
	state, err := statesync.ReadSnapshot(storage.NewUnlockedDirectory(stateDirectory), getStateFileName(shard), ledger.NewConfig(genesis))
	if expected := genesis.GetShardHeader(shard).Hash(); err == nil && state.HeaderHash() != expected {
		err = fmt.Errorf("header hash is %s, expected %s", state.HeaderHash(), expected)
	}
	if err != nil {
		return nil, fmt.Errorf("genesis state of shard %d in %s: %w", shard, stateDirectory, err)
	}
	return state, nil
}

func getStateFileName(shard protocol.ShardID) string { return fmt.Sprintf("shard-%d", shard) }
