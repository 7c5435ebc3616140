package paymentstore

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/protocol"
)

const (
	benchmarkShardCount     = 40
	benchmarkBlockTransfers = 375 // 60,000 transfers per second, in 4 blocks per second and shard.
	benchmarkPruneInterval  = 256
	benchmarkRetainedBlocks = 2048
)

// BenchmarkAppendBlocks stores b.N blocks of each shard, with random accounts. An index segment takes 8192x.
func BenchmarkAppendBlocks(b *testing.B) {
	store, err := Open(Config{b.TempDir(), protocol.NetworkID{}, benchmarkShardCount, slog.New(slog.DiscardHandler), func(error) {}, 0, nil})
	require.NoError(b, err)
	defer store.Close()
	var writers errgroup.Group
	for shard := range protocol.ShardID(benchmarkShardCount) {
		writers.Go(func() error { return appendRandomBlocks(store, shard, protocol.Height(b.N)) })
	}
	require.NoError(b, writers.Wait())
	transferCount, total := float64(b.N*benchmarkShardCount*benchmarkBlockTransfers), store.db.Metrics().Total()
	b.ReportMetric(transferCount/b.Elapsed().Seconds(), "transfers/s")
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted+total.BlobBytesFlushed+total.BlobBytesCompacted)/transferCount, "written-B/transfer")
	b.ReportMetric(float64(store.GetDiskBytes())/1e6, "disk-MB")
}

func appendRandomBlocks(store *Store, shard protocol.ShardID, lastHeight protocol.Height) (err error) {
	random, block := rand.NewChaCha8([32]byte{byte(shard)}), new(protocol.ShardBlock)
	block.Body.Debits = make([]protocol.Debit, benchmarkBlockTransfers)
	for range benchmarkBlockTransfers {
		block.Body.Transfers = append(block.Body.Transfers, &protocol.Transfer{Payments: []protocol.Payment{{Amount: 1}}})
	}
	for height := protocol.Height(1); height <= lastHeight && err == nil; height++ {
		for _, transfer := range block.Body.Transfers {
			for _, field := range [][]byte{transfer.Payer[:], transfer.ID[:], transfer.Payments[0].Payee[:], transfer.Signature[:]} {
				_, _ = random.Read(field) // Never fails.
			}
		}
		block.Header = protocol.ShardHeader{Shard: shard, Height: height, Timestamp: protocol.Timestamp(height)}
		err = store.AddSegment(newSegment(block))
		if err == nil && height%benchmarkPruneInterval == 0 && height > benchmarkRetainedBlocks {
			err = store.PruneBlocks(shard, block.Header.Timestamp-benchmarkRetainedBlocks)
		}
	}
	return err
}
