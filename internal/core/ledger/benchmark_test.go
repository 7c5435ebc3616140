package ledger_test

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	largeAccountCount = 750_000
	largeShardCount   = 10
)

func getCollectorCPUSeconds() float64 {
	samples := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(samples)
	return samples[0].Value.Float64()
}

// newCacheEvictor returns a function that empties the processor's caches, as a validator finds them at each block.
func newCacheEvictor() func() {
	buffer := make([]byte, 64<<20)
	return func() {
		for offset := 0; offset < len(buffer); offset += 64 {
			buffer[offset]++
		}
	}
}

// distribution is a Zipf distribution with an exponent below 1, plus a share for index 0.
type distribution struct{ exponent, hotShare float64 }

func (d distribution) drawIndex(random *rand.Rand, count int) int {
	if random.Float64() < d.hotShare {
		return 0
	}
	return int(float64(count) * math.Pow(random.Float64(), 1/(1-d.exponent)))
}

// newLoadDraft returns a block's transfers for shard 0, with the matching volume of inbound credits.
func newLoadDraft(n *ledgertest.Network, accounts []protocol.Payment, random *rand.Rand, payers, payees distribution, blockTransfers int) ledger.Draft {
	var headers []*protocol.ShardHeader
	for source := protocol.ShardID(1); source < largeShardCount; source++ {
		payments := make([]protocol.Payment, blockTransfers/largeShardCount)
		for index := range payments {
			payments[index] = protocol.Payment{Payee: accounts[payees.drawIndex(random, len(accounts))].Payee, Amount: 1}
		}
		n.States[source] = n.BuildBlock(source, n.NewBatch(n.Accounts[source][0], payments...)).State
		headers = append(headers, n.States[source].Header())
	}
	n.Root.AddBlock(0, headers...)
	draft := ledger.Draft{Deliveries: n.GetDeliveries(0)}
	for range blockTransfers {
		transfer := &protocol.Transfer{
			Network:    n.Config.Network,
			Payer:      accounts[payers.drawIndex(random, len(accounts))].Payee,
			AnchorTime: protocol.GetAnchorTime(n.Root.Timestamp.Add(ledgertest.Validity)),
			Payments:   []protocol.Payment{{Payee: newAddress(uint64(payees.drawIndex(random, largeShardCount*len(accounts)))), Amount: 1}},
		}
		binary.BigEndian.PutUint64(transfer.ID[:], random.Uint64())
		draft.Transfers = append(draft.Transfers, transfer)
	}
	return draft
}

// BenchmarkBuildBlock times the work of Validate and Execute together, at 4 blocks per second of block
// time, once pruning keeps pace with insertion. With -cpu 1, the time includes garbage collection.
func BenchmarkBuildBlock(b *testing.B) {
	workloads := []struct {
		name           string
		payers, payees distribution
		blockTransfers int
	}{
		{"retail", distribution{0.6, 0.05}, distribution{0.9, 0.05}, 1500},
		{"small", distribution{0.6, 0.05}, distribution{0.9, 0.05}, 750},
		{"hot-payer", distribution{0.6, 0.67}, distribution{0.9, 0.05}, 1100},
		{"uniform", distribution{}, distribution{}, 1500},
	}
	for _, workload := range workloads {
		b.Run(workload.name, func(b *testing.B) {
			n, accounts := newLargeNetwork(b, largeShardCount, largeAccountCount)
			random := rand.New(rand.NewPCG(1, 2))
			evictCaches := newCacheEvictor()
			buildBlock := func() {
				b.StopTimer()
				draft := newLoadDraft(n, accounts, random, workload.payers, workload.payees, workload.blockTransfers)
				evictCaches()
				b.StartTimer()
				execution, exclusions := n.States[0].Build(n.Root, draft)
				require.Empty(b, exclusions)
				n.FinalizeBlock(execution)
			}
			for range 4 * ledger.ReplayGraceBlocks {
				buildBlock()
			}
			collectorStart := getCollectorCPUSeconds()
			for b.Loop() {
				buildBlock()
			}
			transferCount := float64(b.N * workload.blockTransfers)
			b.ReportMetric(1e6*b.Elapsed().Seconds()/transferCount, "us/transfer")
			b.ReportMetric(1e6*(getCollectorCPUSeconds()-collectorStart)/transferCount, "gc-us/transfer")
			b.ReportMetric(float64(n.States[0].CountRecords(protocol.TableReplay)), "replay-entries")
		})
	}
}

// BenchmarkCheckAdmission checks requests of 128 transfers against a state that has many runs.
func BenchmarkCheckAdmission(b *testing.B) {
	const requestSize = 128
	n, accounts := newLargeNetwork(b, largeShardCount, largeAccountCount)
	random, evictCaches := rand.New(rand.NewPCG(1, 2)), newCacheEvictor()
	for range 2 * ledger.ReplayGraceBlocks {
		execution, _ := n.States[0].Build(n.Root, newLoadDraft(n, accounts, random, distribution{}, distribution{}, 1500))
		n.FinalizeBlock(execution)
	}
	for name, batchSize := range map[string]int{"single": 1, "batched": requestSize} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				transfers := newLoadDraft(n, accounts, random, distribution{0.6, 0.05}, distribution{0.9, 0.05}, requestSize).Transfers
				evictCaches()
				b.StartTimer()
				for batch := range slices.Chunk(transfers, batchSize) {
					if err := errors.Join(n.States[0].CheckAdmissions(n.Root, batch)...); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(1e6*b.Elapsed().Seconds()/float64(b.N*requestSize), "us/transfer")
		})
	}
}

func BenchmarkLargeState(b *testing.B) {
	n, accounts := newLargeNetwork(b, largeShardCount, largeAccountCount)
	state, chunks := n.States[0], encodeChunks(n.States[0])
	b.Run("ProveAndVerifyBalance", func(b *testing.B) {
		proofBytes := 0
		for index := 0; b.Loop(); index++ {
			address := accounts[index%len(accounts)].Payee
			proof, err := state.ProveBalance(address)
			require.NoError(b, err)
			proofBytes += len(codec.Encode(proof))
			_, _, err = proof.VerifyAccount(state.Header(), address)
			require.NoError(b, err)
		}
		b.ReportMetric(float64(proofBytes/b.N), "proof-bytes")
	})
	b.Run("EncodeSnapshot", func(b *testing.B) {
		for b.Loop() {
			encodeChunks(state)
		}
		b.ReportMetric(float64(len(slices.Concat(chunks...)))/1e6, "snapshot-MB")
	})
	b.Run("ImportSnapshot", func(b *testing.B) {
		var imported *ledger.State
		heapStart := measureLiveHeap()
		for b.Loop() {
			imported = importChunks(b, n.Config, state.Header(), chunks)
		}
		b.ReportMetric(float64(measureLiveHeap()-heapStart)/1e6, "live-MB")
		runtime.KeepAlive(imported)
	})
}
