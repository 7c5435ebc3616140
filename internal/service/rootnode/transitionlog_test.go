package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto"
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
	knownbug.Expect(t, "K18", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, fs.GetUsage().ByteCount, firstSize*3/2) },
		Bound: func(t testing.TB) { require.Less(t, fs.GetUsage().ByteCount, 2*6_000_000, "6 MB a year") },
	})
}

func TestTransitionLogStoresAJoinersKeyOnce(t *testing.T) {
	longtest.SkipIfShort(t)
	const memberCount, epochCount, reuseEpoch = 600, 48, 20
	fs, genesis := storagetest.NewMemoryFS(), buildChain(0).State
	var expected []protocol.Committee
	for epoch := range protocol.Epoch(epochCount) {
		var committee protocol.Committee
		for id := protocol.ValidatorID(epoch % 2); committee.Size() < memberCount; id += 2 {
			key := crypto.BLSPublicKey{byte(id), byte(id >> 8)}
			if int(id) < len(genesis.Validators) {
				key = genesis.Validators[id].VotingKey
			} else if id%100 == 0 && epoch >= reuseEpoch { // Another validator has taken the ID.
				key[2] = 1
			}
			committee.Members, committee.Keys = append(committee.Members, id), append(committee.Keys, key)
		}
		log, transition := appendTransitions(t, fs, genesis, 0), &protocol.EpochTransition{Next: committee}
		transition.Proof.Header = protocol.RootHeader{Network: genesis.Network, Epoch: epoch, Kind: protocol.RootClosing}
		require.NoError(t, log.appendTransition(transition))
		require.NoError(t, log.syncLog(log.getCount()))
		expected = append(expected, committee)

		stored, err := log.readRange(0, epochCount)
		require.NoError(t, err)
		for index := range expected {
			require.Equal(t, expected[index], stored[index].Next, "epoch %d", index)
		}
	}
	require.Less(t, fs.GetUsage().ByteCount, epochCount*memberCount*len(crypto.BLSPublicKey{})/8)
}
