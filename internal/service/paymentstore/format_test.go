package paymentstore

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// newStoreOfNewerFormat returns a directory with an intact database whose marker names an unknown Pebble format.
func newStoreOfNewerFormat(t *testing.T) (directory string) {
	directory = t.TempDir()
	store, err := openStore(directory, protocol.NetworkID{})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	markers, err := filepath.Glob(filepath.Join(GetDatabasePath(directory), fmt.Sprintf("marker.%s.*", formatMarkerName)))
	require.NoError(t, err)
	require.Len(t, markers, 1)
	require.NoError(t, os.Rename(markers[0], markers[0]+"9"))
	return directory
}

func TestDatabaseOfANewerFormatIsRefusedAndIsNoDamage(t *testing.T) {
	_, err := openStore(newStoreOfNewerFormat(t), protocol.NetworkID{})
	require.ErrorIs(t, err, ErrNewerFormat)
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestUnfinishedSalvageOfANewerFormatIsNotAbandoned(t *testing.T) {
	directory := newStoreOfNewerFormat(t)
	require.NoError(t, Quarantine(directory))
	store, err := openStore(directory, protocol.NetworkID{})
	require.NoError(t, err)
	defer store.Close()
	require.ErrorIs(t, store.SalvageBlocks(t.Context()), ErrNewerFormat)
	pending, err := filepath.Glob(filepath.Join(directory, salvagePrefix+"*"))
	require.NoError(t, err)
	require.Len(t, pending, 1)
}
