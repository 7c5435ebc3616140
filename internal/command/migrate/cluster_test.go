package migrate

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/legacy/legacytest"
)

func TestClusterNeedsAnExportIfOtherValidatorsAreARootQuorum(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := filepath.Join(legacytest.Extract(t, "load"), "cluster")
	for _, committeeCount := range []int{1, 2} { // The second network has the current format.
		old, err := openNetwork(filepath.Join(directory, genesis.FileName))
		require.NoError(t, err)
		dataDirectories := cluster.ListDataDirectories(directory, len(old.founders))
		require.Len(t, old.founders, 6)
		old.founders = old.founders[:2]
		require.NoError(t, old.checkRootShare(dataDirectories))
		old.founders = old.founders[:1]
		require.ErrorContains(t, old.checkRootShare(dataDirectories), "5 of the 6 root members")
		_, err = ConvertCluster(t.Context(), directory, nil, Changes{CommitteeCount: committeeCount})
		require.NoError(t, err)
	}
}

func TestClusterKeepsItsReleasedValidatorOverTwoMoves(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := filepath.Join(legacytest.Extract(t, "load"), "cluster")
	exported, err := Export(t.Context(), filepath.Join(directory, genesis.FileName), cluster.ListDataDirectories(directory, 6))
	require.NoError(t, err)
	exported.Validators, exported.Membership.Released = exported.Validators[1:], exported.Validators[:1]
	for _, changes := range []Changes{{CommitteeCount: 1}, {EpochDuration: 7 * time.Minute}} {
		isReplaced, err := ConvertCluster(t.Context(), directory, exported, changes)
		require.NoError(t, err)
		require.True(t, isReplaced)
		migrated, err := cluster.Open(directory)
		require.NoError(t, err)
		require.Len(t, migrated.Genesis.Membership.Released, 1)
		require.Len(t, migrated.ListLocal(), 6)
		exported = nil
	}
}
