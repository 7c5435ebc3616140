package paymentstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestRootBlocksAreKeptInAnyOrderUntilTheyArePruned(t *testing.T) {
	f := newFixture(t, 1)
	f.appendBlocks(0, 0, 16)
	roots := []protocol.RootReference{{Height: 9, Timestamp: 9, ID: protocol.RootID{1}}, {Height: 8, Timestamp: 8, ID: protocol.RootID{2}}, {Height: 7, Timestamp: 7, ID: protocol.RootID{3}}}
	for _, root := range roots {
		require.NoError(t, f.store.RaiseRootBlock(root))
	}
	f.pruneBlocks(0, 8)
	for _, root := range roots {
		isStored, err := f.store.HasRootBlock(root)
		require.NoError(t, err)
		require.Equal(t, root.Timestamp >= 8, isStored, root)
	}
	highest, err := f.store.GetRootBlock()
	require.NoError(t, err)
	require.Equal(t, roots[0], highest)
}
