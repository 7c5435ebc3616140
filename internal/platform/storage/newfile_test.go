package storage

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreatePlainFileReplacesNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, errors.Join(os.WriteFile("proof"+TemporarySuffix, []byte("key"), 0o600), os.Symlink("missing", "dangling")))
	require.NoError(t, CheckAbsent("proof"))
	require.NoError(t, CreatePlainFile(t.Context(), "proof", []byte("first")))
	require.ErrorIs(t, CreatePlainFile(t.Context(), "proof", []byte("second")), fs.ErrExist)
	require.ErrorIs(t, CheckAbsent("missing", "dangling"), fs.ErrExist)
	for path, expected := range map[string]string{"proof": "first", "proof" + TemporarySuffix: "key"} {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(data))
	}
}
