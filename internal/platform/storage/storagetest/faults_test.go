package storagetest

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
)

func createFile(t *testing.T, filesystem *MemoryFS, syncedText, unsyncedText string) storage.File {
	file, err := filesystem.Create("file")
	require.NoError(t, err)
	_, err = io.WriteString(file, syncedText)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	_, err = io.WriteString(file, unsyncedText)
	require.NoError(t, err)
	return file
}

func TestCrashProducesEveryTornWrite(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(500) {
		filesystem := NewMemoryFS()
		file := createFile(t, filesystem, "s", "ab")
		require.NoError(t, filesystem.SyncDirectory("."))
		filesystem.Crash(rand.New(rand.NewPCG(seed, 0)))
		require.ErrorIs(t, file.Sync(), fs.ErrClosed)
		outcomes[strings.ReplaceAll(string(filesystem.entries["file"].data), "\x00", "0")] = true
	}
	require.Equal(t, map[string]bool{"s": true, "sa": true, "sab": true, "s0": true, "s0b": true, "sa0": true, "s00": true}, outcomes)
}

func TestCrashDropsUnsyncedDirectoryChanges(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(50) {
		filesystem := NewMemoryFS()
		createFile(t, filesystem, "s", "")
		require.NoError(t, filesystem.Rename("file", "renamed"))
		require.NoError(t, filesystem.SyncDirectory("other"))
		filesystem.Crash(rand.New(rand.NewPCG(seed, 0)))
		outcomes[strings.Join(filesystem.ListFiles(), ",")] = true
	}
	require.Equal(t, map[string]bool{"": true, "file": true, "renamed": true}, outcomes)
}

func TestFaultsDoNotAffectClone(t *testing.T) {
	filesystem := NewMemoryFS()
	file := createFile(t, filesystem, "a", "b")
	clone := filesystem.Clone()

	filesystem.FailOperation(2)
	require.NoError(t, file.Sync())
	require.ErrorIs(t, file.Sync(), ErrInjected)
	filesystem.SetCapacity(3)
	count, err := io.WriteString(file, "cd")
	require.ErrorIs(t, err, ErrDiskFull)
	require.Equal(t, 1, count)
	filesystem.FlipBit("file", 5)
	filesystem.CrashAtOperation(1)
	require.ErrorIs(t, file.Sync(), ErrInjected)
	require.ErrorIs(t, filesystem.Remove("file"), ErrInjected)

	clone.Crash(nil)
	require.Equal(t, "Abc", string(filesystem.entries["file"].data))
	require.Equal(t, "ab", string(clone.entries["file"].data))
}
