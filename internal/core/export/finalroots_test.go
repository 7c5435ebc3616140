package export_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/protocol"
)

func TestFinalRootsOfTwoChainsAreRefused(t *testing.T) {
	directories, first := []string{"first", "second"}, protocol.RootReference{Height: 10, Timestamp: 1000, ID: protocol.RootID{1}}
	combineWith := func(second protocol.RootReference) (roots export.FinalRoots) {
		roots.AddBlock(0, first)
		roots.AddBlock(1, second)
		return roots
	}
	for second, expected := range map[protocol.RootReference]error{
		first: nil,
		{Height: 5, Timestamp: 500, ID: protocol.RootID{2}}:   nil,
		{Height: 10, Timestamp: 1000, ID: protocol.RootID{2}}: export.ErrTwoChains,
		{Height: 5, Timestamp: 2000, ID: protocol.RootID{2}}:  export.ErrTwoChains,
	} {
		require.ErrorIs(t, new(combineWith(second)).CheckOrder(directories), expected, second)
	}

	roots := combineWith(protocol.RootReference{Height: 5, Timestamp: 500, ID: protocol.RootID{2}})
	checkAncestry := func(errorsByHeight map[protocol.RootHeight]error) error {
		return roots.CheckAncestry(directories, func(root protocol.RootReference) error { return errorsByHeight[root.Height] })
	}
	require.NoError(t, checkAncestry(nil))
	require.ErrorIs(t, checkAncestry(map[protocol.RootHeight]error{10: fs.ErrNotExist}), fs.ErrNotExist)
	err := checkAncestry(map[protocol.RootHeight]error{10: fs.ErrNotExist, 5: protocol.ErrForked})
	require.ErrorIs(t, err, export.ErrTwoChains)
	require.ErrorContains(t, err, "second (up to root height 5")
}
