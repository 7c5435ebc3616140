package storage_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
)

func TestDeltaCoderDecodesExactlyTheRecordsWhoseGroupIsIntact(t *testing.T) {
	const recordCount, missingKey, restartKey = 100, 40, 50
	for _, size := range []int{1, 15, 7000, 100_000} {
		data, encodedSize := make([]byte, size), 0
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		var encoder, decoder storage.DeltaCoder
		for key := range uint64(recordCount) {
			data = slices.Clone(data)
			data[size-1]++
			if key == restartKey {
				encoder = storage.DeltaCoder{}
			}
			record := encoder.Encode(key, data)
			if encodedSize += len(record); key == missingKey {
				continue
			}
			decoded, isDecoded := decoder.Decode(record)
			require.Equal(t, key < missingKey || key >= restartKey, isDecoded, "size %d, key %d", size, key)
			if isDecoded {
				require.Equal(t, data, decoded)
			}
		}
		if size == 7000 {
			require.Less(t, encodedSize, recordCount*size/10)
		}
	}
}
