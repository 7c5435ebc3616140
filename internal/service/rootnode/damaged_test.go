package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

func TestUnreadableCheckpointAndItsBlocksAreKeptUntilTheyAreReplaced(t *testing.T) {
	chain, fs := buildChain(40), storagetest.NewMemoryFS()
	_, err := storeChain(openTestStore(t, fs, chain), chain)
	require.NoError(t, err)
	expectedSize := fs.GetUsage().ByteCount
	fs.FlipBit(checkpointFile, 0)
	s := openTestStore(t, fs, chain)
	require.Zero(t, s.head.state.Height)
	require.Equal(t, expectedSize, fs.GetUsage().ByteCount)

	_, err = storeChain(s, chain)
	require.NoError(t, err)
	for _, name := range fs.ListFiles() {
		require.NotContains(t, name, storage.DamagedSuffix)
	}
}
