package ledgerproxy

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

func TestProxiedStreamFreesTheMemoryOfFinishedTransfers(t *testing.T) {
	longtest.SkipIfShort(t)
	const transferCount = 1 << 18
	measureHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	getHash := func(index int) protocol.Hash { return protocol.Hash{byte(index), byte(index >> 8), byte(index >> 16)} }
	stream := newProxiedBatch(StatusProxy{}, nil)
	startBytes := measureHeap()
	for index := range transferCount {
		stream.transfers[getHash(index)], stream.releases[getHash(index)] = proxiedTransfer{}, func() {}
	}
	for index := range transferCount - 1 {
		stream.removeTransfer(getHash(index))
	}
	require.Less(t, measureHeap()-startBytes, int64(8<<20))
	require.Contains(t, stream.transfers, getHash(transferCount-1))
	require.Contains(t, stream.releases, getHash(transferCount-1))
}
