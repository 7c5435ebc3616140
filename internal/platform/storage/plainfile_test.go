package storage_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/platform/storage"
)

func TestResolvePathAgreesWithTheOperatingSystem(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	t.Chdir(root)
	require.NoError(t, errors.Join(os.MkdirAll("releases/v1", 0o700), os.Symlink("releases/v1", "current"),
		os.Symlink("../target", "current/dangling"), os.Symlink("missing/../cycle", "cycle")))
	for path, expected := range map[string]string{
		"current/../record": "releases/record", "current/dangling": "releases/target", "current/new/./record/": "releases/v1/new/record",
	} {
		actual, err := storage.ResolvePath(path)
		require.NoError(t, err)
		require.Equal(t, filepath.Join(root, expected), actual)
	}
	_, err = storage.ResolvePath("cycle")
	require.Error(t, err)
	require.NoError(t, storage.WritePlainFile("current/../file", nil))
	require.FileExists(t, "releases/file")
}

func TestConcurrentWritersLeaveOneCompleteFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	var group errgroup.Group
	for size := 1; size <= 32; size++ {
		group.Go(func() error { return storage.WritePlainFile(path, bytes.Repeat([]byte{byte(size)}, size)) })
	}
	require.NoError(t, group.Wait())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, bytes.Repeat(data[:1], int(data[0])), data)
}

func TestOnlyOneConcurrentWriterMeetsAPrecondition(t *testing.T) {
	path, errs := filepath.Join(t.TempDir(), "file"), make([]error, 32)
	var group sync.WaitGroup
	for index := range errs {
		group.Go(func() {
			errs[index] = storage.WritePlainFileIf(t.Context(), path, []byte{byte(index)}, func() error {
				if _, err := os.Stat(path); err == nil {
					return fs.ErrExist
				}
				return nil
			})
		})
	}
	group.Wait()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for index, err := range errs {
		require.Equal(t, index != int(data[0]), errors.Is(err, fs.ErrExist), "writer %d: %v", index, err)
	}
	require.NoFileExists(t, path+storage.TemporarySuffix)
}
