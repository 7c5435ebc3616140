package node

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func TestS6ReplacedMarkerIsEmptiedOnlyInHardLinks(t *testing.T) {
	t.Parallel()
	config := &Config{EpochMarkerDirectory: t.TempDir()}
	directory, path := newMarkerDirectory(config), filepath.Join(config.EpochMarkerDirectory, "marker")
	require.NoError(t, storage.WriteFile(directory, "marker", []byte("first")))
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := os.Open(path)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, storage.WriteFile(directory, "marker", []byte("second")))
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "a backup that has opened the marker reads all of it")

	require.NoError(t, os.Link(path, path+".link"))
	require.NoError(t, storage.WriteFile(directory, "marker", []byte("third")))
	_, err = storage.ReadFile(directory, "marker.link")
	require.ErrorIs(t, err, storage.ErrCorrupt)
	actual, err = storage.ReadFile(directory, "marker")
	require.NoError(t, err)
	require.Equal(t, "third", string(actual))
}

func TestS6RewrittenFileHasAnotherID(t *testing.T) {
	t.Parallel()
	directory := newIdentifyingDirectory(filepath.Join(t.TempDir(), "data"))
	require.NoError(t, MarkKeysUnused(directory.path, protocol.Address{1}))
	originalID := directory.GetFileID("unused-keys")
	require.NotZero(t, originalID)
	require.NoError(t, directory.Rename("unused-keys", "moved"))
	require.Equal(t, originalID, directory.GetFileID("moved"))
	// Files that are created within one tick of the kernel's clock have equal IDs.
	require.Eventually(t, func() bool {
		return MarkKeysUnused(directory.path, protocol.Address{1}) == nil && directory.GetFileID("unused-keys") != originalID
	}, time.Minute, time.Millisecond)
}
