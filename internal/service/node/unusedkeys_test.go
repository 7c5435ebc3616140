package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func TestS6UnusedKeysFileAppliesToNoCopyAndNoOtherKeys(t *testing.T) {
	t.Parallel()
	identity, directory := protocol.Address{1}, filepath.Join(t.TempDir(), "data")
	require.False(t, hasUnusedKeys(directory, identity))
	require.NoError(t, MarkKeysUnused(directory, identity))
	require.True(t, hasUnusedKeys(directory, identity))
	require.False(t, hasUnusedKeys(directory, protocol.Address{2}))

	path := filepath.Join(directory, unusedKeysFileName)
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	// Files that are created within one tick of the kernel's clock have equal IDs.
	for originalID := getFileID(path); getFileID(path) == originalID; {
		require.NotZero(t, originalID)
		require.NoError(t, markKeysUsed(storage.NewUnlockedDirectory(directory)))
		require.False(t, hasUnusedKeys(directory, identity))
		require.NoError(t, os.WriteFile(path, backup, 0o600))
	}
	require.False(t, hasUnusedKeys(directory, identity))
}
