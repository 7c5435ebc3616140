package paymentstore

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fullDiskFS cannot create a table.
type fullDiskFS struct {
	vfs.FS
	cause syscall.Errno
}

func (f fullDiskFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(path) == ".sst" {
		return nil, &os.PathError{Op: "create", Path: path, Err: f.cause}
	}
	return f.FS.Create(path, category)
}

func TestFailedFlushEndsTheProcess(t *testing.T) {
	const variable, causeVariable = "SALVORA_TEST_FULL_DISK", "SALVORA_TEST_DISK_ERROR"
	causes := map[string]syscall.Errno{"ENOSPC": syscall.ENOSPC, "EIO": syscall.EIO}
	if directory := os.Getenv(variable); directory != "" {
		options := newOptions(slog.Default(), func(error) {})
		options.FS = fullDiskFS{options.FS, causes[os.Getenv(causeVariable)]}
		db, err := pebble.Open(directory, options)
		require.NoError(t, err)
		require.NoError(t, db.Set([]byte("key"), nil, pebble.Sync))
		require.NoError(t, db.Flush())
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for cause := range causes {
		command := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), variable+"="+t.TempDir(), causeVariable+"="+cause)
		output, err := command.CombinedOutput()
		require.EqualError(t, err, "exit status 1", cause)
		require.Contains(t, string(output), "free space or repair the disk", cause)
	}
}
