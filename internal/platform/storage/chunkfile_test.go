package storage_test

import (
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

const fileName = "directory/file"

func encodeFile(t testing.TB, contents string) []byte {
	filesystem := storagetest.NewMemoryFS()
	require.NoError(t, storage.WriteFile(filesystem, fileName, []byte(contents)))
	return readRawFile(t, filesystem, fileName)
}

func TestChunkFileRandomAccess(t *testing.T) {
	sizes := []int{10, 0, 300 << 10, 1, 200 << 10, 200 << 10, 7}
	getChunk := func(index int) []byte { return newRecord(uint64(index), sizes[index]) }
	filesystem := storagetest.NewMemoryFS()
	require.NoError(t, storage.WriteChunkFile(filesystem, fileName, len(sizes), getChunk))
	filesystem.Crash(nil)
	file, err := storage.OpenChunkFile(filesystem, fileName)
	require.NoError(t, err)
	require.Equal(t, len(sizes), file.Count())
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(sizes)) {
		chunk, err := file.Read(index)
		require.NoError(t, err)
		require.Equal(t, getChunk(index), chunk)
	}
	for _, index := range []int{-1, len(sizes)} {
		_, err := file.Read(index)
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
	_, err = storage.ReadFile(filesystem, "missing")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestReadFileDetectsDamageAtEachByte(t *testing.T) {
	data := encodeFile(t, "contents")
	for bit := range 8 * len(data) {
		flipped := newFSWithFile(t, fileName, data)
		flipped.FlipBit(fileName, bit)
		for _, damaged := range []storage.FS{flipped, newFSWithFile(t, fileName, data[:bit/8])} {
			_, err := storage.ReadFile(damaged, fileName)
			require.ErrorIs(t, err, storage.ErrCorrupt, "bit %d", bit)
		}
	}
}

func TestWriteFileIsAtomicAtEachOperation(t *testing.T) {
	for seed := range uint64(140) {
		filesystem := newFSWithFile(t, fileName, encodeFile(t, "old"))
		filesystem.CrashAtOperation(1 + int(seed%7))
		expected := []string{"new"}
		if err := storage.WriteFile(filesystem, fileName, []byte("new")); err != nil {
			expected = append(expected, "old")
		}
		filesystem.Crash(rand.New(rand.NewPCG(seed, 0)))
		data, err := storage.ReadFile(filesystem, fileName)
		require.NoError(t, err)
		require.Contains(t, expected, string(data), "seed %d", seed)
		require.NoError(t, storage.RemoveTemporaryFiles(filesystem, "directory"))
		require.Equal(t, []string{fileName}, filesystem.ListFiles())
	}
}

func TestOtherFormatVersionIsRefusedAndKept(t *testing.T) {
	original := storagetest.NewMemoryFS()
	headerSize := appendRecords(t, openLog(t, original), 1, 0)[0].Offset
	name := original.ListFiles()[0]
	data := readRawFile(t, original, name)
	binary.LittleEndian.PutUint64(data[8:], 2)
	binary.LittleEndian.PutUint32(data, crc32.Checksum(data[4:headerSize], crc32.MakeTable(crc32.Castagnoli)))
	filesystem := newFSWithFile(t, name, data)
	_, err := storage.OpenLog(filesystem, logDirectory)
	require.ErrorIs(t, err, storage.ErrUnsupportedVersion)
	require.Equal(t, data, readRawFile(t, filesystem, name))
}

func FuzzOpenChunkFile(f *testing.F) {
	f.Add(encodeFile(f, "contents"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, open := range []func(storage.FS, string) (*storage.ChunkFile, error){storage.OpenChunkFile, storage.ResumeChunkFile} {
			file, err := open(newFSWithFile(t, fileName, data), fileName)
			if err != nil {
				continue
			}
			for _, index := range file.ListIndices() {
				if _, err := file.Read(index); err != nil {
					require.ErrorIs(t, err, storage.ErrCorrupt)
				}
			}
		}
	})
}

func TestProvisionalFileResumesAfterACutAtEachByte(t *testing.T) {
	const provisionalName = fileName + ".partial"
	order := []int{2, 0, 1}
	appendChunks := func(file *storage.ChunkFile) {
		for _, index := range order[file.Count():] {
			require.NoError(t, file.Append(index, []byte{byte(index)}))
		}
	}
	original := storagetest.NewMemoryFS()
	file, err := storage.CreateChunkFile(original, provisionalName)
	require.NoError(t, err)
	appendChunks(file)
	for size, storedCount := int64(0), 0; storedCount < len(order); size++ {
		filesystem := original.Clone()
		cut, err := filesystem.Open(provisionalName)
		require.NoError(t, err)
		require.NoError(t, cut.Truncate(size))
		if file, err = storage.ResumeChunkFile(filesystem, provisionalName); err != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt)
			require.Zero(t, storedCount)
			continue
		}
		if storedCount = file.Count(); storedCount > 0 && storedCount < len(order) {
			require.ErrorContains(t, file.Commit(fileName), "is missing")
		}
		appendChunks(file)
		require.NoError(t, file.Commit(fileName))
		file, err = storage.OpenChunkFile(filesystem, fileName)
		require.NoError(t, err)
		for index := range order {
			data, err := file.Read(index)
			require.NoError(t, err)
			require.Equal(t, []byte{byte(index)}, data)
		}
	}
}

func TestProvisionalFileDoesNotResumeAfterAFailedSync(t *testing.T) {
	filesystem := storagetest.NewMemoryFS()
	file, err := storage.CreateChunkFile(filesystem, "provisional")
	require.NoError(t, err)
	require.NoError(t, file.Append(0, []byte("chunk")))
	filesystem.FailOperation(2) // Commit writes, and then syncs.
	require.ErrorIs(t, file.Commit("final"), storagetest.ErrInjected)
	_, err = storage.ResumeChunkFile(filesystem, "provisional")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
