package rootnode

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// buildChain returns a chain with a header in each block of the first half of every epoch.
func buildChain(epochCount int) *rootchaintest.Chain {
	chain := rootchaintest.NewChain(newTestNetwork(1))
	for range epochCount {
		for range testEpochDuration / testRound / 2 {
			chain.CommitHeaders(chain.NewHeader(chain.State.GetHead(0)))
		}
		chain.CloseEpoch()
	}
	return chain
}

func openTestStore(t *testing.T, fs *storagetest.MemoryFS, chain *rootchaintest.Chain) *store {
	t.Helper()
	s, err := openStore(fs, chain.Updates[0].State, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return s
}

func getFinalState(update *rootchain.Update) finalState {
	return finalState{update.State, &FinalBlock{Proof: update.Proof, Body: update.Block.Body}}
}

// storeChain stores the blocks after the head as a member does, and returns the last durable height.
func storeChain(s *store, chain *rootchaintest.Chain) (durableHeight protocol.RootHeight, err error) {
	checkpoints := newCheckpointer(nil, s)
	for _, update := range chain.Updates[s.head.state.Height+1:] {
		if err := s.appendBlock(getFinalState(update), true); err != nil {
			return durableHeight, err
		}
		durableHeight = update.State.Height
		if update.Block.Header.Kind == protocol.RootClosing {
			if err := checkpoints.saveNow(); err != nil {
				return durableHeight, err
			}
		}
	}
	return durableHeight, nil
}

func TestStoreKeepsSyncedBlocksThroughACrashAtEachOperation(t *testing.T) {
	longtest.SkipIfShort(t)
	chain := buildChain(3)
	for operation := 1; ; operation++ {
		fs := storagetest.NewMemoryFS()
		s := openTestStore(t, fs, chain)
		fs.CrashAtOperation(operation)
		durableHeight, err := storeChain(s, chain)
		if err == nil {
			require.Greater(t, operation, int(chain.State.Height))
			return
		}
		require.ErrorIs(t, err, storagetest.ErrInjected)
		fs.Crash(rand.New(rand.NewPCG(1, uint64(operation))))
		s = openTestStore(t, fs, chain)
		head := s.head.state
		require.GreaterOrEqual(t, head.Height, durableHeight, "operation %d", operation)
		require.Equal(t, chain.Updates[head.Height].State.BlockHash, head.BlockHash)
		require.Equal(t, head.Epoch, s.transitions.getCount())
		require.Equal(t, head.Epoch, s.opening.state.Epoch)
		openings := s.listOpenings()
		require.Len(t, openings, int(head.Epoch))
		for index, opening := range openings {
			require.Equal(t, head.Epoch-protocol.Epoch(len(openings)-1-index), opening.state.Epoch)
			require.NoError(t, opening.state.VerifyAssignmentSeed(opening.state.GetSeedSignature()))
		}
	}
}

func TestUnboundedGrowthBlocksArePruned(t *testing.T) {
	const epochCount = 40
	chain, fs := buildChain(epochCount), storagetest.NewMemoryFS()
	s := openTestStore(t, fs, chain)
	_, err := storeChain(s, chain)
	require.NoError(t, err)
	require.Len(t, s.previous, rootchain.MinVerifiableEpochs)
	previous := s.previous[len(s.previous)-1]
	require.Equal(t, protocol.Epoch(epochCount-1), previous.state.Epoch)
	require.Equal(t, previous.state.Height+1, s.getFirstHeight())

	s = openTestStore(t, fs, chain)
	require.Equal(t, chain.State.Hash(), s.head.state.Hash())
	require.Less(t, len(s.locations), len(chain.Updates)/4)
	blocks, err := s.readBlocks(s.getFirstHeight())
	require.NoError(t, err)
	require.Equal(t, s.getFirstHeight(), blocks[0].Proof.Header.Height)
	require.Equal(t, protocol.Epoch(epochCount), s.transitions.getCount())
}

func TestRestartKeepsTheOpeningsThatVerifyFourAssignments(t *testing.T) {
	chain, fs := buildChain(7), storagetest.NewMemoryFS()
	_, err := storeChain(openTestStore(t, fs, chain), chain)
	require.NoError(t, err)
	var epochs []protocol.Epoch
	for _, opening := range openTestStore(t, fs, chain).listOpenings() {
		epochs = append(epochs, opening.state.Epoch)
	}
	require.Equal(t, []protocol.Epoch{3, 4, 5, 6, 7}, epochs)
}

func TestStoreRefusesTheDataOfAnotherNetwork(t *testing.T) {
	chain, fs := buildChain(1), storagetest.NewMemoryFS()
	_, err := storeChain(openTestStore(t, fs, chain), chain)
	require.NoError(t, err)
	_, err = openStore(fs, schedule.NewGenesisState(newTestNetwork(2).Genesis), slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, protocol.ErrWrongNetwork)
	require.Equal(t, chain.State.Height, openTestStore(t, fs, chain).head.state.Height)
}

func TestTransitionKeepsTheKeyOfAValidatorOutsideGenesis(t *testing.T) {
	chain := buildChain(1)
	log := openTestStore(t, storagetest.NewMemoryFS(), chain).transitions
	expected := codec.Clone(&protocol.EpochTransition{Proof: *chain.Updates[chain.State.Height].Proof, Next: *chain.State.Assignment.Root})
	expected.Next.Members[3] = testValidatorCount
	expected.Proof.Header.NextCommittee = expected.Next.Hash()
	require.NoError(t, log.appendTransition(expected))
	actual, err := log.readTransition(0)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
