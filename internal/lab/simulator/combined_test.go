package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
)

// Each of these seeds failed without one fix, which journal/experiments/safety-mutations.txt undoes. A change of the protocol
// redraws them; journal/decisions/simulator-changes.md has the rates at which other seeds fail.
func requireChangeSeed(t *testing.T, seed uint64) {
	longtest.SkipIfShort(t)
	t.Parallel()
	require.NoError(t, RunChangeSeed(seed, nil).Violation)
}

func TestS6RevertedQuorumWithReplacedKeysStartsNoSecondChain(t *testing.T) { requireChangeSeed(t, 43) }

func TestS3HonestLeaderProposesNoReportOfAReplacedKey(t *testing.T) { requireChangeSeed(t, 24) }

func TestS18StagedCreditOfARetiringShardKeepsSnapshotsLoadable(t *testing.T) {
	requireChangeSeed(t, 31)
}

func TestS16RestartAtTheCloseOfAShardLosesNoBlock(t *testing.T) { requireChangeSeed(t, 37) }

func TestOneChangeSeedGivesOneTrace(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	summary, err := RunSeeds(t.Context(), Options{FirstSeed: 82, SeedCount: 1, WorkerCount: 1, HasChanges: true})
	require.NoError(t, err)
	require.Equal(t, RunChangeSeed(82, nil).TraceHash, summary.TraceHash)
	require.Positive(t, summary.FaultCounts[keyChangeName])
}
