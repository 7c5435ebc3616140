package storage_test

import (
	"io"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

func TestDirectoryIsLockedUntilClose(t *testing.T) {
	path := filepath.Join(t.TempDir(), "parent", "data")
	directory, err := storage.OpenDirectory(path)
	require.NoError(t, err)
	_, err = storage.OpenDirectory(path)
	require.ErrorIs(t, err, storage.ErrLocked)
	require.NoError(t, directory.Close())
	directory, err = storage.OpenDirectory(path)
	require.NoError(t, err)
	require.NoError(t, directory.Close())
}

func TestFSImplementationsAgree(t *testing.T) {
	for name, filesystem := range map[string]storage.FS{
		"directory": storage.NewUnlockedDirectory(t.TempDir()),
		"memory":    storagetest.NewMemoryFS(),
	} {
		t.Run(name, func(t *testing.T) {
			requireEntries := func(directory string, expected ...string) {
				names, err := filesystem.List(directory)
				require.NoError(t, err)
				require.Equal(t, expected, names)
			}
			for _, name := range []string{"a/b/second", "a/b/first", "a/b/first", "a/c"} {
				file, err := filesystem.Create(name)
				require.NoError(t, err)
				_, err = io.WriteString(file, name)
				require.NoError(t, err)
				require.NoError(t, file.Truncate(int64(len(name)-1)))
				_, err = io.WriteString(file, "!")
				require.NoError(t, err)
				_, err = file.ReadAt(make([]byte, len(name)), 1)
				require.ErrorIs(t, err, io.EOF)
				require.NoError(t, file.Close())
				require.ErrorIs(t, file.Sync(), fs.ErrClosed)
			}
			requireEntries(".", "a")
			requireEntries("a", "b", "c")
			requireEntries("a/b", "first", "second")

			require.NoError(t, filesystem.Rename("a/b/first", "a/b/second"))
			require.NoError(t, filesystem.SyncDirectory("a/b"))
			require.Equal(t, "a/b/firs!", string(readRawFile(t, filesystem, "a/b/second")))
			require.ErrorIs(t, filesystem.Rename("a/b/first", "a/b/second"), fs.ErrNotExist)

			require.NoError(t, filesystem.Remove("a/b"))
			require.NoError(t, filesystem.Remove("a/b"))
			requireEntries("a", "c")
			requireEntries("a/b")
			_, err := filesystem.Open("a/b/second")
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}
