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

// The limit on the size of a file fails a write to the log as a full disk does. No write waits for a sync, whose error Pebble would report.
func TestFailedLogWriteEndsTheProcess(t *testing.T) {
	const variable, maxFileBytes = "SALVORA_TEST_FULL_DISK", 1 << 20
	if directory := os.Getenv(variable); directory != "" {
		db, err := pebble.Open(directory, newOptions(slog.Default(), func(error) {}))
		require.NoError(t, err)
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileBytes, Max: maxFileBytes}))
		for range memTableBytes / maxFileBytes {
			require.NoError(t, db.LogData(make([]byte, maxFileBytes), pebble.NoSync))
		}
		require.NoError(t, db.Flush())
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"="+t.TempDir())
	output, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 1", string(output))
	require.Contains(t, string(output), "free space or repair the disk")
}
