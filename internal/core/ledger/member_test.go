package ledger_test

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

const (
	wideShardCount      = 40
	wideBlocksPerSecond = 6
	// finalityBlocks is the number of blocks after which the root has recorded a block.
	finalityBlocks = 3
)

// wideView is the root state for one block of shard 0, in a network whose other shards keep pace with it.
type wideView struct {
	*ledgertest.RootView
	height protocol.Height
	heads  []protocol.ShardHeader
}

func (v *wideView) GetHeight() protocol.RootHeight { return protocol.RootHeight(v.height) }

func (v *wideView) GetTimestamp() protocol.Timestamp {
	return ledgertest.GenesisTime.Add(time.Duration(v.height) * time.Second / wideBlocksPerSecond)
}

func (v *wideView) GetHead(shard protocol.ShardID) *protocol.ShardHeader { return &v.heads[shard] }

func (v *wideView) HasRecorded(claim protocol.CreditClaim) bool {
	return claim.Height+finalityBlocks <= v.height
}

func (v *wideView) CanRecord(protocol.CreditClaim) bool { return true }

// wideLoad makes the blocks of shard 0 in a network of wideShardCount shards, with as many credits as transfers.
type wideLoad struct {
	*ledgertest.Network
	accounts       []protocol.Payment
	random         *rand.Rand
	payers, payees distribution
	blockTransfers int
	headers        []*protocol.ShardHeader
}

// newSpreadAddress returns distinct addresses whose leading bytes are as uniform as those of public keys.
func newSpreadAddress(number int) protocol.Address {
	return newAddress(uint64(number+1) * 0x9e3779b97f4a7c15)
}

func (l *wideLoad) newView() *wideView {
	view := &wideView{RootView: l.Root, height: protocol.Height(len(l.headers)), heads: make([]protocol.ShardHeader, wideShardCount)}
	for shard, sent := range l.headers[max(len(l.headers)-2*finalityBlocks, 0)].Sent {
		view.heads[shard] = protocol.ShardHeader{Height: view.height, Cursors: []protocol.Position{sent}}
	}
	return view
}

func (l *wideLoad) newStagedDeliveries(height protocol.Height) (deliveries []*protocol.StagedDelivery) {
	batches := make([][]protocol.Payment, wideShardCount)
	for range l.blockTransfers {
		source, payee := l.random.IntN(wideShardCount), l.accounts[l.payees.drawIndex(l.random, len(l.accounts))].Payee
		batches[source] = append(batches[source], protocol.Payment{Payee: payee, Amount: 1})
	}
	for source := protocol.ShardID(1); source < wideShardCount; source++ {
		if start, _ := l.States[0].GetStreamEnds(source); len(batches[source]) > 0 {
			digests := make([]protocol.Hash, wideShardCount)
			for index := range digests {
				binary.BigEndian.PutUint64(digests[index][:], l.random.Uint64())
			}
			digests[0] = start.AppendBatch(batches[source]).Digest
			tree := merkle.NewTree(digests)
			deliveries = append(deliveries, &protocol.StagedDelivery{OutboxRoot: tree.Root(), Delivery: protocol.Delivery{
				Source: source, Height: height, Start: start.Position, Batches: batches[source : source+1], Path: tree.Prove(0),
			}})
		}
	}
	return deliveries
}

// buildBlock returns the next block, encoded, and the view of its root height.
func (l *wideLoad) buildBlock(tb testing.TB) ([]byte, *wideView) {
	l.headers = append(l.headers, l.States[0].Header())
	view := l.newView()
	draft := ledger.Draft{Staged: l.newStagedDeliveries(view.height)}
	for range l.blockTransfers {
		transfer := &protocol.Transfer{
			Network:    l.Config.Network,
			Payer:      l.accounts[l.payers.drawIndex(l.random, len(l.accounts))].Payee,
			AnchorTime: protocol.GetAnchorTime(view.GetTimestamp().Add(ledgertest.Validity)),
			Payments:   []protocol.Payment{{Payee: newSpreadAddress(l.payees.drawIndex(l.random, wideShardCount*len(l.accounts))), Amount: 1}},
		}
		binary.BigEndian.PutUint64(transfer.ID[:], l.random.Uint64())
		draft.Transfers = append(draft.Transfers, transfer)
	}
	execution, exclusions := l.States[0].Build(view, draft)
	require.Empty(tb, exclusions)
	require.Len(tb, execution.Block.Body.Staged, len(draft.Staged))
	l.States[0] = execution.State
	return codec.Encode(execution.Block), view
}

// processProposal does a member's work for one block, except for signatures and I/O.
func processProposal(tb testing.TB, parent *ledger.State, view ledger.RootView, encoded []byte) *ledger.State {
	block := new(protocol.ShardBlock)
	require.NoError(tb, codec.DecodeShared(encoded, block))
	checked, err := protocol.CheckDecodedBlock(block, encoded[len(encoded)-int(block.Header.PayloadSize):])
	require.NoError(tb, err)
	require.NoError(tb, parent.Validate(view, block))
	execution, err := parent.ExecuteChecked(checked)
	require.NoError(tb, err)
	return execution.State
}

func readCPUTime(tb testing.TB) time.Duration {
	var now unix.Timespec
	require.NoError(tb, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

// BenchmarkMember times processProposal with cold caches, once pruning keeps pace with insertion.
// Run it with -cpu 1 -benchtime 768x. The time includes the garbage collection that overlaps a block.
func BenchmarkMember(b *testing.B) {
	const warmUpBlocks = 150 * wideBlocksPerSecond
	network := ledgertest.NewNetwork(wideShardCount, 1, 0)
	var accounts []protocol.Payment
	for number := 0; len(accounts) < largeAccountCount; number++ {
		if address := newSpreadAddress(number); network.Root.Slots.GetOwner(address) == 0 {
			accounts = append(accounts, protocol.Payment{Payee: address, Amount: protocol.DevelopmentBalance})
		}
	}
	genesis, err := ledger.NewGenesisState(network.Genesis.Parameters, 0, accounts)
	require.NoError(b, err)
	network.States[0], network.Genesis.Shards[0] = genesis, genesis.Roots()
	network.BindGenesis()
	genesis = network.States[0]
	for _, load := range []struct {
		name string
		wideLoad
	}{
		{"uniform", wideLoad{blockTransfers: 250}},
		{"retail", wideLoad{payers: distribution{0.6, 0.05}, payees: distribution{0.9, 0.05}, blockTransfers: 250}},
		{"large", wideLoad{blockTransfers: 1000}},
		{"hot-payer", wideLoad{payers: distribution{0.6, 0.67}, payees: distribution{0.9, 0.05}, blockTransfers: 750}},
	} {
		b.Run(load.name, func(b *testing.B) {
			load.Network, load.accounts, load.random, network.States[0] = network, accounts, rand.New(rand.NewPCG(1, 2)), genesis
			for range warmUpBlocks {
				load.buildBlock(b)
			}
			evictCaches, state := newCacheEvictor(), network.States[0]
			var elapsed time.Duration
			var before, after runtime.MemStats
			var byteCount, objectCount, blockBytes, proofBytes uint64
			for b.Loop() {
				encoded, view := load.buildBlock(b)
				runtime.ReadMemStats(&before)
				evictCaches()
				start := readCPUTime(b)
				state = processProposal(b, state, view, encoded)
				elapsed += readCPUTime(b) - start
				runtime.ReadMemStats(&after)
				byteCount, objectCount = byteCount+after.TotalAlloc-before.TotalAlloc, objectCount+after.Mallocs-before.Mallocs
				proof, err := state.ProveBalance(accounts[load.random.IntN(len(accounts))].Payee)
				require.NoError(b, err)
				blockBytes, proofBytes = blockBytes+uint64(len(encoded)), proofBytes+uint64(codec.MeasureSize(proof))
			}
			transferCount := float64(b.N * load.blockTransfers)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(1e6*elapsed.Seconds()/transferCount, "us/transfer")
			b.ReportMetric(float64(byteCount)/transferCount, "B/transfer")
			b.ReportMetric(float64(objectCount)/transferCount, "allocs/transfer")
			b.ReportMetric(float64(blockBytes)/transferCount, "block-B/transfer")
			b.ReportMetric(float64(proofBytes)/float64(b.N), "proof-B")
		})
	}
}
