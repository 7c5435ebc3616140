package rootnode

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/restart"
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

func TestS6QuorumWithOnlyItsKeysStartsNoSecondChain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runEpochs(2)
	survivor := c.validators[slices.IndexFunc(c.validators, func(v *testValidator) bool { return v.last.State == c.head })]
	survivor.process.Crash()
	restored := slices.DeleteFunc(slices.Clone(c.validators), func(v *testValidator) bool { return v == survivor })
	for _, v := range restored {
		v.fs, v.keyFS, v.isRestored = storagetest.NewMemoryFS(), storagetest.NewMemoryFS(), true
	}
	c.startValidators(restored...)
	c.world.RunFor(time.Minute)
	for _, v := range restored {
		require.Zero(t, v.last.State.Height)
		require.Contains(t, v.wait, "salvora validator first-start")
	}

	c.startValidators(survivor)
	c.waitUntilSynced(30 * time.Second)
}

func TestS6EmptyDiskJoinsARunningFirstEpochWithoutPermission(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	v := c.findValidator(true)
	v.fs, v.isRestored = storagetest.NewMemoryFS(), true
	c.startValidators(v)
	c.waitUntilSynced(5 * time.Second)
	require.Zero(t, c.head.Epoch)
}

func TestS6EmptyDisksResumeAHaltedFirstEpochWithASurvivor(t *testing.T) {
	t.Parallel()
	for _, wipedCount := range []int{3, testRootSize - 1} {
		c := startCluster(t, 1)
		members := slices.DeleteFunc(slices.Clone(c.validators), func(v *testValidator) bool { return !c.head.Assignment.Root.HasMember(v.id) })
		slices.SortStableFunc(members, func(a, b *testValidator) int { return cmp.Compare(a.last.State.Height, b.last.State.Height) })
		for _, v := range members[:wipedCount] {
			v.fs, v.isRestored = storagetest.NewMemoryFS(), true
		}
		require.Zero(t, c.head.Epoch)
		c.startValidators(members[:wipedCount]...)
		c.waitUntilSynced(30 * time.Second)
	}
}

// A faulty member that has kept its data of epoch 0 looks exactly like this survivor.
func TestS6OneMemberCannotResumeTheFirstEpochWithRestoredKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	survivor := c.findValidator(true)
	restored := slices.DeleteFunc(slices.Clone(c.validators), func(v *testValidator) bool { return v == survivor })
	for _, v := range restored {
		v.fs, v.keyFS, v.isRestored = storagetest.NewMemoryFS(), storagetest.NewMemoryFS(), true
	}
	for range 2 { // A restart finds the markers that the first start has written.
		c.startValidators(restored...)
		c.world.RunFor(30 * time.Second)
		for _, v := range restored {
			require.Zero(t, v.last.SyncedHeight)
		}
	}

	for _, v := range restored {
		if c.head.Assignment.Root.HasMember(v.id) {
			require.Contains(t, v.wait, "salvora validator resume")
		}
		require.NoError(t, restart.PermitResume(v.getData(), &restart.ResumePermit{Height: c.head.Height}))
	}
	c.waitUntilSynced(30 * time.Second)
}

func TestS6OutdatedMemberCannotResumeTheFirstEpochWithRestoredKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	outdated, survivor := c.findValidator(true), c.findValidator(false)
	outdated.process.Crash()
	c.runEpochs(1)
	c.stopAtHead(survivor)
	c.startValidators(outdated)
	restored := c.listOthers(outdated, survivor)
	for _, v := range restored {
		v.fs, v.keyFS, v.isRestored = storagetest.NewMemoryFS(), storagetest.NewMemoryFS(), true
	}
	c.startValidators(restored...)
	c.world.RunFor(30 * time.Second)
	for _, v := range restored {
		require.Zero(t, v.last.SyncedHeight)
	}
}

func TestHaltedValidatorNamesTheMissingQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	v := c.findValidator(true)
	c.crashValidators(slices.DeleteFunc(slices.Clone(c.validators), func(other *testValidator) bool { return other == v })...)
	c.world.RunFor(4 * restart.LeaseInterval)
	require.Contains(t, v.wait, "5 of the 7 root members of epoch 0 to vote in view")
	c.startValidators(v)
	c.world.RunFor(4 * restart.LeaseInterval)
	require.Contains(t, v.wait, "over two thirds of the seated validators to confirm root height")
	require.Contains(t, v.node.engine.DescribeWait(), "5 of the 7 root members of epoch 0 to confirm this start")
}

func TestLossOfVotesLogsTheRequiredEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runEpochs(2)
	c.world.RunFor(2 * restart.LeaseInterval)
	var log strings.Builder
	c.world.SetLogger(slog.New(slog.NewTextHandler(&log, nil)))
	v := c.findValidator(true)
	v.fs = storagetest.NewMemoryFS()
	c.startValidators(v)
	require.Contains(t, log.String(), " epoch=0 required_epoch=2")
}
