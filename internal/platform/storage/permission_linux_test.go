package storage_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/salvora/salvora/internal/platform/storage"
)

func TestFileWithoutWritePermissionIsReadable(t *testing.T) {
	path := t.TempDir()
	directory := storage.NewUnlockedDirectory(path)
	require.NoError(t, storage.WriteFile(directory, "state", []byte("data")))
	require.NoError(t, os.Chmod(filepath.Join(path, "state"), 0o444))

	// Without capabilities, root obeys the mode too. The thread stays locked, so it ends with the test.
	runtime.LockOSThread()
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
	data, err := storage.ReadFile(directory, "state")
	require.NoError(t, err)
	require.Equal(t, "data", string(data))
}
