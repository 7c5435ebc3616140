package rootnode

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

func (c *cluster) listOthers(excluded ...*testValidator) []*testValidator {
	return slices.DeleteFunc(slices.Clone(c.validators), func(v *testValidator) bool { return slices.Contains(excluded, v) })
}

func (c *cluster) requireHalt(validators []*testValidator) {
	c.t.Helper()
	c.world.RunFor(20 * time.Second)
	for _, v := range validators {
		require.Zero(c.t, v.last.SyncedHeight, "validator %d", v.id)
	}
}

// stopAtHead crashes all validators at a time when survivor has stored every final block.
func (c *cluster) stopAtHead(survivor *testValidator) {
	c.waitUntil("the survivor has the head", time.Second, func() bool { return survivor.last.State.Height == c.head.Height })
	for _, v := range c.validators {
		v.process.Crash()
	}
}

// The outdated member is indistinguishable from a faulty one that replays an old head.
func TestS6RestoredQuorumDoesNotContinueAnOutdatedPeer(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(v, backup *testValidator){
		"empty data":               func(v, _ *testValidator) { v.fs = storagetest.NewMemoryFS() },
		"empty data, old marker":   func(v, backup *testValidator) { v.fs, v.keyFS = storagetest.NewMemoryFS(), backup.keyFS },
		"keys only":                func(v, _ *testValidator) { v.fs, v.keyFS = storagetest.NewMemoryFS(), storagetest.NewMemoryFS() },
		"old data":                 func(v, backup *testValidator) { v.fs = backup.fs },
		"old data, no marker":      func(v, backup *testValidator) { v.fs, v.keyFS = backup.fs, storagetest.NewMemoryFS() },
		"copy of data and marker":  func(v, backup *testValidator) { v.fs, v.keyFS, v.directoryID = backup.fs, backup.keyFS, 1 },
		"data and marker in place": func(v, backup *testValidator) { v.fs, v.keyFS = backup.fs, backup.keyFS },
		"old data, damaged marker": func(v, backup *testValidator) { v.fs = backup.fs; v.keyFS.FlipBit(v.keyFS.ListFiles()[0], 200) },
	} {
		for _, lag := range []time.Duration{3 * time.Second, 2 * testEpochDuration} {
			t.Run(fmt.Sprint(name, ", ", lag), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 1)
				c.runEpochs(1)
				c.world.RunFor(time.Second)
				outdated, survivor := c.findValidator(true), c.findValidator(false)
				outdated.process.Crash()
				restored := c.listOthers(outdated, survivor)
				var backups []*testValidator
				for _, v := range restored {
					backups = append(backups, &testValidator{fs: v.fs.Clone(), keyFS: v.keyFS.Clone()})
				}
				c.world.RunFor(lag)
				c.stopAtHead(survivor)
				for index, v := range restored {
					v.isRestored = true
					restore(v, backups[index])
				}
				for range 2 { // A restart must not forget the loss.
					c.startValidators(c.listOthers(survivor)...)
					c.requireHalt(restored)
				}
				c.startValidators(survivor)
				c.waitUntilSynced(30 * time.Second)
			})
		}
	}
}

func TestS6ResumePermitAppliesOnlyToItsHeightAndValidators(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runEpochs(1)
	survivor, absent := c.findValidator(true), c.findValidator(false)
	c.stopAtHead(survivor)
	restored, height := c.listOthers(survivor, absent), c.head.Height
	for _, v := range restored {
		v.fs, v.isRestored = storagetest.NewMemoryFS(), true
	}
	c.startValidators(c.listOthers(absent)...)
	writePermits := func(height protocol.RootHeight, excluded protocol.ValidatorID) {
		for _, v := range restored {
			require.NoError(t, restart.PermitResume(v.getData(), &restart.ResumePermit{Height: height, Excluded: []protocol.ValidatorID{excluded}}))
		}
	}
	writePermits(height, survivor.id)
	c.requireHalt(restored)
	writePermits(height+1, absent.id)
	c.requireHalt(restored)
	member := restored[slices.IndexFunc(restored, func(v *testValidator) bool { return c.head.Assignment.Root.HasMember(v.id) })]
	require.Contains(t, member.wait, fmt.Sprintf("root height %d, because this one has lost its votes: 1 have not answered [%d]", height, absent.id))
	writePermits(height, absent.id)
	c.waitUntilSynced(30 * time.Second)
}

func TestS6PowerLossIsNoLossOfVotes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for range 10 {
		c.world.RunFor(time.Duration(c.world.Random().Int64N(int64(testEpochDuration))))
		c.crashValidators(c.validators...)
		c.startValidators(c.validators...)
		for _, v := range c.validators {
			require.False(t, v.node.HasLostVotes(), "validator %d", v.id)
		}
		c.waitUntilSynced(30 * time.Second)
	}
}

// takeSnapshots returns a function that stops validators, and reverts their disks with all metadata.
func takeSnapshots(validators []*testValidator) (revert func()) {
	var snapshots []testValidator
	for _, v := range validators {
		snapshots = append(snapshots, testValidator{fs: v.fs.Clone(), keyFS: v.keyFS.Clone(), fileIDs: maps.Clone(v.fileIDs)})
	}
	return func() {
		for index, v := range validators {
			v.process.Crash()
			v.fs, v.keyFS, v.fileIDs = snapshots[index].fs, snapshots[index].keyFS, snapshots[index].fileIDs
		}
	}
}

func TestS6RevertedQuorumContinuesTheChainOfOneReachableValidator(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{2 * time.Second, 3 * testEpochDuration} {
		for _, isMember := range []bool{false, true} {
			for _, mode := range []string{"running", "restarted", "distant"} {
				t.Run(fmt.Sprintf("lag %s, member %t, %s", lag, isMember, mode), func(t *testing.T) {
					t.Parallel()
					c := startCluster(t, 1)
					c.runEpochs(1)
					survivor := c.findValidator(isMember)
					reverted := c.listOthers(survivor)
					revert := takeSnapshots(reverted)
					c.world.RunFor(lag)
					c.waitUntil("the survivor has the head", time.Second, func() bool { return survivor.last.State.Height == c.head.Height })
					revert()
					c.world.RunFor(5 * time.Second)
					switch mode {
					case "restarted":
						c.startValidators(survivor)
					case "distant":
						c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
							if packet.From == survivor.id || packet.To == survivor.id {
								return hosttest.Link{Delay: 200 * time.Millisecond}
							}
							return hosttest.DefaultLink()
						})
					}
					c.startValidators(reverted...)
					c.waitUntilSynced(30 * time.Second)
				})
			}
		}
	}
}

// The outdated validator has only some of the lost blocks, but their certificates show that the logs are old.
func TestS6OwnVoteInACertificateRevealsASnapshot(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{2 * time.Second, 3 * testEpochDuration} {
		c := startCluster(t, 1)
		c.runEpochs(1)
		outdated, survivor := c.findValidator(true), c.findValidator(false)
		reverted := c.listOthers(outdated, survivor)
		revert := takeSnapshots(reverted)
		c.world.RunFor(lag)
		outdated.process.Crash()
		c.world.RunFor(3 * time.Second)
		c.stopAtHead(survivor)
		revert()
		for range 2 { // A restart must not forget the loss.
			c.startValidators(c.listOthers(survivor)...)
			c.requireHalt(reverted)
		}
		c.startValidators(survivor)
		c.waitUntilSynced(30 * time.Second)
	}
}

// Each validator in turn is the only one without a revert. If it were reverted too, the run would equal one with a
// power loss at the time of the snapshots (journal/decisions/head-poll.md).
func TestS6SnapshotsOfAllButOneValidatorKeepFinalBlocks(t *testing.T) {
	t.Parallel()
	for id := range testValidatorCount {
		t.Run(fmt.Sprint("holder ", id), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			holder := c.validators[id]
			revert := takeSnapshots(c.listOthers(holder))
			c.world.RunFor(3 * time.Second)
			c.stopAtHead(holder)
			revert()
			c.startValidators(c.validators...)
			c.waitUntilSynced(10 * time.Second) // checkUpdate compares each block with the first of its height.
		})
	}
}

func TestL8RestoredQuorumReachesOutboundOnlyValidators(t *testing.T) {
	t.Parallel()
	const validatorCount = 96
	parameters := protocol.DefaultParameters(validatorCount, 2, 10*time.Minute)
	parameters.RootSize = 70
	network := rootchaintest.NewNetwork(1, validatorCount, parameters)
	for id := range validatorCount / 4 {
		network.Genesis.Validators[id].PeerAddress = ""
	}
	c := startClusterOf(t, 1, network)
	c.world.RunFor(2 * time.Second)
	restored := c.validators[validatorCount/2:]
	for _, v := range restored {
		v.fs, v.isRestored = storagetest.NewMemoryFS(), true
	}
	c.startValidators(restored...)
	c.waitUntilSynced(10 * time.Second)
}

// Nobody can dial a validator whose new address is not in the registry yet.
func TestRestoredMembersAtNewAddressesResume(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runEpochs(1)
	moved := c.head.Assignment.Root.Members[:3]
	c.world.SetOutboundOnly(moved)
	for _, id := range moved {
		c.validators[id].fs, c.validators[id].isRestored = storagetest.NewMemoryFS(), true
		c.startValidators(c.validators[id])
	}
	c.waitUntilSynced(30 * time.Second)
}

// The outbound-only half and a faulty fifth finalize blocks, which the faulty validators then deny. No reachable member polls.
func TestS6OutboundOnlyMembersWaitForAnOutboundOnlyHolder(t *testing.T) {
	t.Parallel()
	const validatorCount = 10
	parameters := protocol.DefaultParameters(validatorCount, 2, time.Minute)
	parameters.RootSize = validatorCount
	network := rootchaintest.NewNetwork(1, validatorCount, parameters)
	for id := range validatorCount / 2 {
		network.Genesis.Validators[id].PeerAddress = ""
	}
	c := startClusterOf(t, 1, network)
	holder, restored, faulty, outdated := c.validators[0], c.validators[1:5], c.validators[5:7], c.validators[7:]
	c.waitUntil("epoch 1 opens", 3*time.Minute, func() bool { return c.head.Epoch == 1 })
	c.world.RunFor(2 * time.Second)
	revert, height := takeSnapshots(faulty), c.head.Height
	for _, v := range outdated {
		v.process.Crash()
	}
	c.waitUntil("the holder has later blocks", time.Minute, func() bool { return holder.last.State.Height > height+4 })
	c.stopAtHead(holder)
	c.world.RunFor(time.Second) // The packets in flight expire.
	revert()
	for _, v := range restored {
		v.fs, v.keyFS, v.isRestored = storagetest.NewMemoryFS(), storagetest.NewMemoryFS(), true
	}
	c.startValidators(c.listOthers(holder)...)
	c.requireHalt(restored)
	require.Contains(t, restored[0].wait, fmt.Sprintf("1 have not answered [%d]", holder.id))
	c.startValidators(holder)
	c.waitUntilSynced(30 * time.Second)
}

// The absent validator makes a halt permanent, because it answers no head poll.
func TestRollingRestoreThatAwaitsReadinessDoesNotHaltTheRoot(t *testing.T) {
	t.Parallel()
	parameters := protocol.DefaultParameters(testValidatorCount, 2, 10*time.Minute)
	parameters.RootSize = 4
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, testValidatorCount, parameters))
	c.findValidator(false).process.Crash()
	for _, id := range c.head.Assignment.Root.Members {
		v := c.validators[id]
		v.fs, v.isRestored = storagetest.NewMemoryFS(), true
		c.startValidators(v)
		c.waitUntil("the restored validator is ready", 30*time.Second, func() bool { return v.last != nil && v.last.SyncedHeight != 0 && !v.last.IsAbstaining })
	}
	c.waitUntilSynced(10 * time.Second)
}
