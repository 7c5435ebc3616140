package statesync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

// targetAccountCount is one shard of 40 that hold 30 million accounts.
const targetAccountCount = 750_000

func BenchmarkSnapshot(b *testing.B) {
	const name = "state" + snapshotSuffix
	network, fs := newTestLedger(b, targetAccountCount), storage.NewUnlockedDirectory(b.TempDir())
	require.NoError(b, WriteSnapshot(fs, name, network.States[0]))
	file, err := fs.Open(name)
	require.NoError(b, err)
	size, err := file.Size()
	require.NoError(b, err)
	require.NoError(b, file.Close())
	b.Run("write", func(b *testing.B) {
		b.SetBytes(size)
		for b.Loop() {
			require.NoError(b, WriteSnapshot(fs, name, network.States[0]))
		}
	})
	b.Run("read", func(b *testing.B) {
		b.SetBytes(size)
		for b.Loop() {
			_, err := ReadSnapshot(fs, name, network.Config)
			require.NoError(b, err)
		}
	})
}

// BenchmarkHandover reports the simulated time in which a mover gets a snapshot and 60 blocks from a
// committee of 100, over round trips of 20 to 200 ms with unlimited bandwidth.
func BenchmarkHandover(b *testing.B) {
	const memberCount = 100
	n := newTestNetwork(b, 1, memberCount+1, 1, targetAccountCount)
	members, mover := n.validators[:memberCount], n.validators[memberCount]
	n.payloadSize = 64 << 10
	n.runEpochs(2, 61, members...)
	for _, member := range members[1:] {
		member.fs = members[0].fs.Clone()
		member.startService(n.root)
	}
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		member := time.Duration(min(packet.From, packet.To))
		return hosttest.Link{Delay: (10 + (45+member*37)%91) * time.Millisecond}
	})
	for _, silentCount := range []int{0, 20, 45, 99} {
		b.Run(fmt.Sprintf("silent=%d", silentCount), func(b *testing.B) {
			sourceBehavior{isSilent: true}.applyTo(members[memberCount-silentCount:]...)
			var seconds []float64
			startBytes := n.world.GetTraffic(mover.id).ReceivedBytes
			for b.Loop() {
				mover.fs = storagetest.NewMemoryFS()
				mover.restartChain()
				start := n.world.Elapsed()
				n.requireSynced(time.Hour, mover)
				seconds = append(seconds, (n.world.Elapsed() - start).Seconds())
			}
			slices.Sort(seconds)
			b.ReportMetric(seconds[len(seconds)/2], "median-simulated-s")
			b.ReportMetric(slices.Max(seconds), "max-simulated-s")
			b.ReportMetric(float64(n.world.GetTraffic(mover.id).ReceivedBytes-startBytes)/1e6/float64(b.N), "received-MB/op")
		})
	}
}
