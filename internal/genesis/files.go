package genesis

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/internal/storage"
	"github.com/salvora/salvora/protocol"
)

// Names of the entries that Network.WriteFiles creates.
const (
	FileName           = "genesis.json"
	StateDirectoryName = "genesis-state"
)

// WriteFiles durably writes the network's public data to directory: the initial state of each shard
// as snapshot chunks, and the genesis file.
func (n *Network) WriteFiles(ctx context.Context, directory string) error {
	stateFS := storage.NewUnlockedDirectory(filepath.Join(directory, StateDirectoryName))
	err := runParallel(ctx, len(n.States), func(shard int) error {
		state := n.States[shard]
		return storage.WriteChunkFile(stateFS, getStateFileName(protocol.ShardID(shard)), state.ChunkCount(), state.EncodeChunk)
	})
	if err != nil {
		return fmt.Errorf("write genesis state: %w", err)
	}
	data, err := n.Genesis.Marshal()
	if err != nil {
		return err
	}
	return storage.WritePlainFile(filepath.Join(directory, FileName), data)
}

// ReadState loads the initial state of shard from stateDirectory, and verifies it against genesis.
func ReadState(stateDirectory string, genesis *protocol.Genesis, shard protocol.ShardID) (*ledger.State, error) {
	if stateDirectory == "" {
		return nil, errors.New("no genesis state directory is configured")
	}
	file, err := storage.OpenChunkFile(storage.NewUnlockedDirectory(stateDirectory), getStateFileName(shard))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	header := genesis.GetShardHeader(shard)
	importer := ledger.NewImporter(ledger.NewConfig(genesis), header)
	for index := range file.Count() {
		data, err := file.Read(index)
		if err != nil {
			return nil, err
		}
		chunk, err := ledger.DecodeChunk(header, data)
		if err != nil {
			return nil, fmt.Errorf("genesis state of shard %d in %s: %w", shard, stateDirectory, err)
		}
		importer.Add(chunk)
	}
	return importer.Finish()
}

func getStateFileName(shard protocol.ShardID) string { return fmt.Sprintf("shard-%d", shard) }
