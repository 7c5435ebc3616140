package storage_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

func TestOneFlippedBitCostsAtMostOneChunk(t *testing.T) {
	const chunkCount = 4
	getChunk := func(index int) []byte { return newRecord(uint64(index), 10+7*index) }
	original := storagetest.NewMemoryFS()
	require.NoError(t, storage.WriteChunkFile(original, fileName, chunkCount, getChunk))
	for bit := range 8 * len(readRawFile(t, original, fileName)) {
		filesystem := original.Clone()
		filesystem.FlipBit(fileName, bit)
		file, err := storage.SalvageChunkFile(filesystem, fileName)
		require.NoError(t, err)
		intactCount := 0
		for index := range chunkCount {
			if data, err := file.Read(index); err == nil {
				require.Equal(t, getChunk(index), data)
				intactCount++
			}
		}
		require.GreaterOrEqual(t, intactCount, chunkCount-1, "bit %d", bit)
	}
}

// unreadablePageFS fails each read that touches the second 4 KiB of a file.
type unreadablePageFS struct{ storage.FS }

type unreadablePageFile struct{ storage.File }

func (f unreadablePageFS) Open(name string) (storage.File, error) {
	file, err := f.FS.Open(name)
	return unreadablePageFile{file}, err
}

func (f unreadablePageFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset < 8<<10 && offset+int64(len(data)) > 4<<10 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func TestLogIsSalvagedAfterAnUnreadablePageOrAFlippedBit(t *testing.T) {
	const size = 3000
	listKeys := func(filesystem storage.FS) (keys []uint64, err error) {
		err = storage.SalvageLog(filesystem, logDirectory, func(data []byte) {
			keys = append(keys, uint64(slices.IndexFunc([]uint64{0, 1, 2, 3, 4}, func(key uint64) bool { return slices.Equal(data, newRecord(key, size)) })))
		})
		return keys, err
	}
	original := storagetest.NewMemoryFS()
	locations := appendRecords(t, openLog(t, original), size, 0, 1, 2, 3, 4)
	keys, err := listKeys(unreadablePageFS{original})
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, []uint64{0, 3, 4}, keys)
	for bit := range 8 * 20 {
		filesystem := original.Clone()
		filesystem.FlipBit(filesystem.ListFiles()[0], 8*int(locations[1].Offset)+bit)
		keys, err := listKeys(filesystem)
		require.NoError(t, err)
		require.Equal(t, []uint64{0, 2, 3, 4}, keys, "bit %d", bit)
	}
}
