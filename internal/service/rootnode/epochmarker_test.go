package rootnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

func TestS6QuorumWithEmptyDisksWaitsForASurvivor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runEpochs(2)
	// Only a validator at the head holds every final block.
	survivor := c.validators[slices.IndexFunc(c.validators, func(v *testValidator) bool { return v.last.State == c.head })]
	var wiped []*testValidator
	for _, v := range c.validators {
		if v.process.Crash(); v != survivor {
			v.fs, wiped = storagetest.NewMemoryFS(), append(wiped, v)
		}
	}
	c.startValidators(wiped...)
	c.world.RunFor(time.Minute)
	for _, v := range wiped {
		require.Zero(t, v.last.State.Height)
		require.Zero(t, v.last.SyncedHeight)
	}

	c.startValidators(survivor)
	c.waitUntilSynced(30 * time.Second)
}
