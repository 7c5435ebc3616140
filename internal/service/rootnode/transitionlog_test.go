package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

func appendTransitions(t *testing.T, fs *storagetest.MemoryFS, genesis *rootchain.State, count int) *transitionLog {
	t.Helper()
	log, err := openTransitionLog(fs, genesis)
	require.NoError(t, err)
	for range count {
		transition := &protocol.EpochTransition{Next: *genesis.Assignment.Root}
		transition.Proof.Header = protocol.RootHeader{Network: genesis.Network, Epoch: log.getCount(), Kind: protocol.RootClosing}
		require.NoError(t, log.appendTransition(transition))
	}
	require.NoError(t, log.syncLog(log.getCount()))
	return log
}

func TestMissingTransitionSegmentShiftsNoEpoch(t *testing.T) {
	fs, genesis := storagetest.NewMemoryFS(), buildChain(0).State
	for len(fs.ListFiles()) < 2 {
		appendTransitions(t, fs, genesis, 10_000)
	}
	require.NoError(t, fs.Remove(fs.ListFiles()[0]))
	transition, err := appendTransitions(t, fs, genesis, 1).readTransition(0)
	require.NoError(t, err)
	require.Zero(t, transition.Proof.Header.Epoch)
}

func TestUnboundedGrowthTransitionLogLevelsOff(t *testing.T) {
	const epochsPerYear = 365 * 48
	fs, genesis := storagetest.NewMemoryFS(), buildChain(0).State
	appendTransitions(t, fs, genesis, epochsPerYear)
	firstSize := fs.GetUsage().ByteCount
	appendTransitions(t, fs, genesis, epochsPerYear)
	knownbug.Expect(t, "K18", func(t testing.TB) { require.Less(t, fs.GetUsage().ByteCount, firstSize*3/2) })
}
