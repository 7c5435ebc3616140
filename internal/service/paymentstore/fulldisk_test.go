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

// fullDiskFS has no space for a table.
type fullDiskFS struct{ vfs.FS }

func (f fullDiskFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(path) == ".sst" {
		return nil, &os.PathError{Op: "create", Path: path, Err: syscall.ENOSPC}
	}
	return f.FS.Create(path, category)
}

func TestFailedFlushEndsTheProcess(t *testing.T) {
	const variable = "SALVORA_TEST_FULL_DISK"
	if directory := os.Getenv(variable); directory != "" {
		options := newOptions(slog.Default(), func(error) {})
		options.FS = fullDiskFS{options.FS}
		db, err := pebble.Open(directory, options)
		require.NoError(t, err)
		require.NoError(t, db.Set([]byte("key"), nil, pebble.Sync))
		require.NoError(t, db.Flush())
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"="+t.TempDir())
	output, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "free space or repair the disk")
}
