package genesisfiles

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

func TestStateFilesAreVerifiedAgainstGenesis(t *testing.T) {
	directory := t.TempDir()
	network, err := genesis.NewDevelopment(genesis.Options{ValidatorCount: 8, AccountCount: 5000, Parameters: protocol.DefaultParameters(8, 2, time.Minute)})
	require.NoError(t, err)
	require.NoError(t, WriteNetwork(t.Context(), network, directory))
	written, err := protocol.ReadGenesis(filepath.Join(directory, genesis.FileName))
	require.NoError(t, err)
	t.Chdir(filepath.Join(directory, genesis.StateDirectoryName))
	for shard, expected := range network.States {
		state, err := ReadState(".", written, protocol.ShardID(shard))
		require.NoError(t, err)
		require.Equal(t, expected.HeaderHash(), state.HeaderHash())
	}

	require.NoError(t, os.Rename(getStateFileName(1), getStateFileName(0)))
	_, err = ReadState(".", written, 0)
	require.ErrorContains(t, err, "genesis state of shard 0")
	_, err = ReadState(".", written, 1)
	require.ErrorIs(t, err, os.ErrNotExist)
}
