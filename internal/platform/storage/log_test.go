package storage_test

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

const (
	logDirectory = "log"
	// sealingRecordSize is large enough that Prune ends a segment of two records.
	sealingRecordSize = 33 << 10
)

func newRecord(key uint64, size int) []byte { return bytes.Repeat([]byte{byte(key + 1)}, size) }

func openLog(t testing.TB, filesystem storage.FS) *storage.Log {
	log, err := storage.OpenLog(filesystem, logDirectory)
	require.NoError(t, err)
	return log
}

func appendRecords(t testing.TB, log *storage.Log, size int, keys ...uint64) (locations []storage.Location) {
	for _, key := range keys {
		location, err := log.Append(key, newRecord(key, size))
		require.NoError(t, err)
		locations = append(locations, location)
	}
	require.NoError(t, log.Sync())
	return locations
}

// replayKeys returns the keys in log, and checks each record's data through Replay and Read.
func replayKeys(t testing.TB, log *storage.Log, size int) []uint64 {
	keys := []uint64{}
	require.NoError(t, log.Replay(func(key uint64, location storage.Location, data []byte) error {
		stored, err := log.Read(location)
		require.True(t, bytes.Equal(newRecord(key, size), data) && bytes.Equal(data, stored), "record %d differs", key)
		keys = append(keys, key)
		return err
	}))
	return keys
}

func readRawFile(t testing.TB, filesystem storage.FS, name string) []byte {
	file, err := filesystem.Open(name)
	require.NoError(t, err)
	defer file.Close()
	size, err := file.Size()
	require.NoError(t, err)
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	require.NoError(t, err)
	return data
}

func newFSWithFile(t testing.TB, name string, data []byte) *storagetest.MemoryFS {
	filesystem := storagetest.NewMemoryFS()
	file, err := filesystem.Create(name)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, err)
	return filesystem.Clone()
}

func TestLogNeedsManualRepairAtEachByte(t *testing.T) {
	const size = 5
	original, keys := storagetest.NewMemoryFS(), []uint64{0, 1, 2, 3}
	locations := appendRecords(t, openLog(t, original), size, keys...)
	name, recordSize := original.ListFiles()[0], locations[1].Offset-locations[0].Offset
	data := readRawFile(t, original, name)
	for offset := range data {
		damagedCopies := []*storagetest.MemoryFS{newFSWithFile(t, name, data[:offset])}
		for bit := range 8 {
			flipped := original.Clone()
			flipped.FlipBit(name, 8*offset+bit)
			damagedCopies = append(damagedCopies, flipped)
		}
		intactCount := max(0, int64(offset)-locations[0].Offset) / recordSize
		for _, damaged := range damagedCopies {
			log := openLog(t, damaged)
			require.Equal(t, keys[:intactCount], replayKeys(t, log, size), "offset %d", offset)
			appendRecords(t, log, size, keys[intactCount:]...)
			damaged.Crash(nil)
			require.Equal(t, keys, replayKeys(t, openLog(t, damaged), size), "offset %d", offset)
		}
	}
}

// writeUntilError appends, syncs and prunes, and returns the range of keys that must survive a crash.
func writeUntilError(filesystem storage.FS) (firstKey, endKey uint64, err error) {
	log, err := storage.OpenLog(filesystem, logDirectory)
	for key := uint64(0); key < 12 && err == nil; key++ {
		_, err = log.Append(key, newRecord(key, sealingRecordSize))
		if key%3 != 0 && log.Sync() == nil {
			firstKey, endKey = max(key, 3)-3, key+1
		}
		if err == nil {
			err = log.Prune(firstKey)
		}
	}
	return firstKey, endKey, err
}

func TestLogNeedsManualRepairAtEachOperation(t *testing.T) {
	reference := storagetest.NewMemoryFS()
	_, _, err := writeUntilError(reference)
	require.NoError(t, err)
	for operation := 1; operation <= reference.GetUsage().OperationCount; operation++ {
		for seed := range uint64(8) {
			filesystem, random := storagetest.NewMemoryFS(), rand.New(rand.NewPCG(seed, uint64(operation)))
			filesystem.FailOperation(operation)
			firstKey, endKey, err := writeUntilError(filesystem)
			require.ErrorIs(t, err, storagetest.ErrInjected)
			filesystem.Crash(random)

			filesystem.CrashAtOperation(1 + random.IntN(4)) // Recovery itself is interrupted too.
			if _, err := storage.OpenLog(filesystem, logDirectory); err != nil {
				require.ErrorIs(t, err, storagetest.ErrInjected)
			}
			filesystem.Crash(random)
			keys := replayKeys(t, openLog(t, filesystem), sealingRecordSize)
			require.IsIncreasing(t, keys)
			for key := firstKey; key < endKey; key++ {
				require.Contains(t, keys, key, "operation %d, seed %d", operation, seed)
			}
		}
	}
}

func TestOpenLogSyncsRecordsOfKilledProcess(t *testing.T) {
	filesystem := storagetest.NewMemoryFS()
	_, err := openLog(t, filesystem).Append(7, newRecord(7, 1))
	require.NoError(t, err)
	require.Equal(t, []uint64{7}, replayKeys(t, openLog(t, filesystem), 1))
	filesystem.Crash(nil)
	require.Equal(t, []uint64{7}, replayKeys(t, openLog(t, filesystem), 1))
}

func TestDamagedRecordBeforeLaterSegments(t *testing.T) {
	const size = 100
	filesystem := storagetest.NewMemoryFS()
	log := openLog(t, filesystem)
	damaged := appendRecords(t, log, size, 0, 1, 2)[1]
	filesystem.FlipBit(filesystem.ListFiles()[0], 8*int(damaged.Offset))
	_, err := log.Read(damaged)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	appendRecords(t, log, size, 3, 4)

	log, err = storage.OpenLogWithGaps(filesystem.Clone(), logDirectory)
	require.NoError(t, err)
	require.Equal(t, []uint64{0, 3, 4}, replayKeys(t, log, size))
	for seed := range uint64(40) {
		interrupted := filesystem.Clone()
		interrupted.CrashAtOperation(1 + int(seed%4))
		_, err := storage.OpenLog(interrupted, logDirectory)
		require.ErrorIs(t, err, storagetest.ErrInjected)
		interrupted.Crash(rand.New(rand.NewPCG(seed, 0)))
		require.Equal(t, []uint64{0}, replayKeys(t, openLog(t, interrupted), size))
	}
}

func TestPruneAndReset(t *testing.T) {
	const size = 2 << 20 // two records for each segment
	filesystem := storagetest.NewMemoryFS()
	log := openLog(t, filesystem)
	locations := appendRecords(t, log, size, 1, 2, 9, 3, 4)
	require.NoError(t, log.Prune(9))
	require.Equal(t, []uint64{9, 3, 4}, replayKeys(t, log, size))
	require.NoError(t, log.Reset())
	appendRecords(t, log, size, 5)
	for _, location := range locations {
		_, err := log.Read(location)
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	require.NoError(t, log.Close())
	require.ErrorIs(t, log.Sync(), fs.ErrClosed)
	filesystem.Crash(nil)
	require.Equal(t, []uint64{5}, replayKeys(t, openLog(t, filesystem), size))
}

func FuzzOpenLog(f *testing.F) {
	original := storagetest.NewMemoryFS()
	appendRecords(f, openLog(f, original), 3, 0, 1)
	name := original.ListFiles()[0]
	f.Add(readRawFile(f, original, name))
	f.Fuzz(func(t *testing.T, data []byte) {
		log, err := storage.OpenLog(newFSWithFile(t, name, data), logDirectory)
		if err != nil {
			require.ErrorIs(t, err, storage.ErrUnsupportedVersion)
			return
		}
		appendRecords(t, log, 1, 99)
		var lastKey uint64
		require.NoError(t, log.Replay(func(key uint64, _ storage.Location, _ []byte) error {
			lastKey = key
			return nil
		}))
		require.EqualValues(t, 99, lastKey)
	})
}

func BenchmarkAppendAndSync(b *testing.B) {
	const size = 64 << 10
	log := openLog(b, storage.NewUnlockedDirectory(b.TempDir()))
	defer log.Close()
	b.SetBytes(size)
	for key := uint64(0); b.Loop(); key++ {
		appendRecords(b, log, size, key)
	}
}

func TestOpenLogRewritesRecordsAfterAFailedSync(t *testing.T) {
	filesystem := storagetest.NewMemoryFS()
	log := openLog(t, filesystem)
	appendRecords(t, log, 1, 0)
	_, err := log.Append(1, newRecord(1, 1))
	require.NoError(t, err)
	filesystem.FailOperation(1)
	require.ErrorIs(t, log.Sync(), storagetest.ErrInjected)

	appendRecords(t, openLog(t, filesystem), 1, 2) // The process restarts, and the page cache survives.
	filesystem.Crash(nil)
	require.Equal(t, []uint64{0, 1, 2}, replayKeys(t, openLog(t, filesystem), 1))
}

func TestDamagedSegmentIsKeptUntilALaterOneIsPruned(t *testing.T) {
	filesystem := storagetest.NewMemoryFS()
	appendRecords(t, openLog(t, filesystem), sealingRecordSize, 0, 1)
	filesystem.FlipBit(filesystem.ListFiles()[0], 0)
	expected := readRawFile(t, filesystem, filesystem.ListFiles()[0])
	require.Empty(t, replayKeys(t, openLog(t, filesystem), sealingRecordSize))
	name := filesystem.ListFiles()[1]
	for key := uint64(0); key < 6; key += 2 {
		require.Equal(t, expected, readRawFile(t, filesystem, name))
		log := openLog(t, filesystem)
		require.NoError(t, log.Prune(key))
		appendRecords(t, log, sealingRecordSize, key, key+1)
		require.NoError(t, log.Prune(key))
	}
	require.NotContains(t, filesystem.ListFiles(), name)
}
