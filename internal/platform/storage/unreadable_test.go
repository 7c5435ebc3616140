package storage_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

// badSectorOffset is the offset from which the files of a badSectorFS are unreadable.
const badSectorOffset = 2500

type badSectorFS struct{ storage.FS }

type badSectorFile struct{ storage.File }

func (f badSectorFS) Open(name string) (storage.File, error) {
	file, err := f.FS.Open(name)
	return badSectorFile{file}, err
}

func (f badSectorFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > badSectorOffset {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func TestReadErrorCountsAsDamage(t *testing.T) {
	disk := storagetest.NewMemoryFS()
	require.NoError(t, storage.WriteFile(disk, "file", make([]byte, 2*badSectorOffset)))
	_, err := storage.ReadFile(badSectorFS{disk}, "file")
	require.ErrorIs(t, err, storage.ErrCorrupt)

	log, err := storage.OpenLog(disk, "log")
	require.NoError(t, err)
	for key := range uint64(4) {
		_, err := log.Append(key, make([]byte, 1000))
		require.NoError(t, err)
	}
	require.NoError(t, log.Close())
	require.ErrorIs(t, storage.ScanLog(badSectorFS{disk}, "log", func(uint64, []byte) error { return nil }), syscall.EIO)

	log, err = storage.OpenLog(badSectorFS{disk}, "log")
	require.NoError(t, err)
	var keys []uint64
	require.NoError(t, log.Replay(func(key uint64, _ storage.Location, _ []byte) error {
		keys = append(keys, key)
		return nil
	}))
	require.Equal(t, []uint64{0, 1}, keys)
	damagedName := "log/" + storage.FormatNumberedName(1, ".log"+storage.DamagedSuffix)
	require.Contains(t, disk.ListFiles(), damagedName)
	require.NoError(t, log.RemoveDamaged())
	require.NotContains(t, disk.ListFiles(), damagedName)
}
