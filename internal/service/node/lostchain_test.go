package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
)

func TestMoveLostChainFinishesAnInterruptedMoveAndReplacesNoCopy(t *testing.T) {
	dataDirectory := t.TempDir()
	data := storage.NewUnlockedDirectory(dataDirectory)
	for _, name := range []string{"lost-chains/1/root/checkpoint", "lost-chains/partial/root/checkpoint", "shards/0/snapshot", "validator.log"} {
		require.NoError(t, storage.WriteFile(data, name, []byte(name)))
	}
	destination, copyCount, err := moveLostChain(dataDirectory, false)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(dataDirectory, "lost-chains", "2"), destination)
	require.Equal(t, 2, copyCount)
	for _, name := range []string{"lost-chains/1/root/checkpoint", "lost-chains/2/root/checkpoint", "lost-chains/2/shards/0/snapshot", "validator.log"} {
		require.FileExists(t, filepath.Join(dataDirectory, name))
	}
	require.NoDirExists(t, filepath.Join(dataDirectory, "shards"))

	require.NoError(t, os.Mkdir(filepath.Join(dataDirectory, "root"), 0o700))
	destination, copyCount, err = moveLostChain(dataDirectory, false)
	require.NoError(t, err)
	require.Empty(t, destination)
	require.Equal(t, 2, copyCount)
	require.DirExists(t, filepath.Join(dataDirectory, "root"))
}
