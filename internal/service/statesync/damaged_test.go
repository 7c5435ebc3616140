package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
)

func TestUnreadableSnapshotIsKeptUntilItIsReplaced(t *testing.T) {
	for _, damagedBit := range []int{0, 8 * 1000} { // The first is found when the file opens, and the second when it loads.
		n := newTestNetwork(t, 1, 1, 1, 0)
		subject := n.validators[0]
		n.runRounds(5)
		name := subject.listFiles(snapshotSuffix)[0]
		subject.fs.FlipBit(name, damagedBit)
		subject.fs.FlipBit(name, 8*1001) // Without a damaged chunk, the file would load.
		subject.lacksGenesis = true
		subject.restartChain()
		n.world.RunFor(time.Minute)
		require.False(t, subject.isSynced())
		require.Equal(t, []string{name + storage.DamagedSuffix}, subject.listFiles(storage.DamagedSuffix))

		subject.lacksGenesis = false
		subject.restartChain()
		n.requireSynced(5*time.Second, subject)
		require.Empty(t, subject.listFiles(storage.DamagedSuffix))
	}
}
