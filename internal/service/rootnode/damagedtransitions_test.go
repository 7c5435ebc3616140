package rootnode

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

func TestDamagedTransitionLogIsDeletedOnceItIsReplaced(t *testing.T) {
	disk, name := storagetest.NewMemoryFS(), path.Join(transitionDirectory, storage.FormatNumberedName(0, ".log"+storage.DamagedSuffix))
	require.NoError(t, storage.WriteFile(disk, name, nil))
	transitions, err := openTransitionLog(disk, rootchaintest.NewEmptyState())
	require.NoError(t, err)
	require.NoError(t, transitions.syncLog(1))
	require.Contains(t, disk.ListFiles(), name)
	require.NoError(t, transitions.appendTransition(new(protocol.EpochTransition)))
	require.NoError(t, transitions.syncLog(1))
	require.NotContains(t, disk.ListFiles(), name)
}
