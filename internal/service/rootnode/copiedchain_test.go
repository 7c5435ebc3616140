package rootnode

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// replaceData restarts v with data. The cluster ignores its updates.
func (c *cluster) replaceData(v *testValidator, data *storagetest.MemoryFS) {
	c.crashValidators(v)
	v.fs, v.isRestored, v.isOnLostChain = data, true, true
	c.startValidators(v)
}

func (c *cluster) wipeValidator(v *testValidator) { c.replaceData(v, storagetest.NewMemoryFS()) }

// copyLostChain restarts v with data, and lets only holder reach it until it has the holder's head.
func (c *cluster) copyLostChain(v, holder *testValidator, data *storagetest.MemoryFS) {
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.To == v.id && packet.From != holder.id })
	c.replaceData(v, data)
	c.waitUntil("the lost chain is copied", time.Minute, func() bool { return v.node.store.head.state.BlockHash == holder.node.store.head.state.BlockHash })
	c.world.SetLinkHook(nil)
}

// moveCopyAside waits for the CopiedChainError of v, and restarts it as package node does. The holder again answers first.
func (c *cluster) moveCopyAside(v, holder *testValidator) {
	var copied *CopiedChainError
	require.True(c.t, c.world.RunUntil(func() bool { return errors.As(v.process.Err(), &copied) }, 30*time.Second), "it waits for %q", v.wait)
	v.fs.Crash(c.world.Random())
	kept, err := openStore(v.fs, holder.node.store.transitions.keys.genesis, v.node.loop.Logger())
	require.NoError(c.t, err)
	require.Equal(c.t, holder.node.store.head.state.BlockHash, kept.head.state.BlockHash)
	v.excludedSources = copied.ExcludedSources
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.To == v.id && packet.From != holder.id })
	c.wipeValidator(v)
	c.world.RunFor(5 * time.Second)
	c.world.SetLinkHook(nil)
}

func (c *cluster) waitUntilOnLiveChain(v *testValidator, timeout time.Duration) {
	c.t.Helper()
	isMet := c.world.RunUntil(func() bool {
		return v.node.engine.IsCaughtUp() && v.node.store.head.state.BlockHash == c.head.BlockHash
	}, timeout)
	require.NoError(c.t, v.process.Err())
	require.True(c.t, isMet, "height is %d, expected %d; it waits for %q", v.node.store.head.state.Height, c.head.Height, v.wait)
	for epoch := range c.head.Epoch {
		header := v.node.store.transitions.readProof(epoch).Header
		require.Equal(c.t, c.updates[header.Height].State.BlockHash, header.Hash())
	}
}

// startForkedCluster runs the holder of a lost chain beside a second chain that keeps its quorum without two validators.
// backup is the data of validator 1 from before the fork.
func startForkedCluster(
	t *testing.T, seed uint64, rootSize int, epochDuration, lostDuration, liveDuration time.Duration,
) (c *cluster, holder *testValidator, backup *storagetest.MemoryFS) {
	const validatorCount = 9
	parameters := protocol.DefaultParameters(validatorCount, 1, epochDuration)
	parameters.RootSize = rootSize
	c = newCluster(t, seed, rootchaintest.NewNetwork(seed, validatorCount, parameters))
	c.hasAncestry = true
	c.startValidators(c.validators...)
	c.waitUntilSynced(10 * time.Second)
	c.world.RunFor(3 * time.Second)
	backup = c.validators[1].fs.Clone()
	holder = c.revertAllButHolder(0, func(c *cluster) { c.world.RunFor(lostDuration) })
	c.world.RunFor(liveDuration)
	c.restartHolder(holder)
	return c, holder, backup
}

func TestValidatorWithEmptyOrOldDataRecoversBesideAHolderOfALostChain(t *testing.T) {
	t.Parallel()
	for seed, test := range []struct {
		rootSize                                  int
		epochDuration, lostDuration, liveDuration time.Duration
	}{
		{9, time.Hour, 20 * time.Second, 0}, {9, time.Hour, 3 * time.Second, 10 * time.Second}, {9, time.Hour, 3 * time.Second, 150 * time.Second},
		{9, testEpochDuration, time.Minute, 0}, {9, testEpochDuration, 12 * time.Second, time.Minute},
		{7, testEpochDuration, time.Minute, 0}, {7, testEpochDuration, time.Minute, 2 * time.Minute}, {7, testEpochDuration, 2 * time.Second, time.Minute},
	} {
		for _, isWiped := range []bool{true, false} {
			name := fmt.Sprintf("root of %d, epochs of %s, %s lost, %s live, wiped %t", test.rootSize, test.epochDuration, test.lostDuration, test.liveDuration, isWiped)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				c, holder, data := startForkedCluster(t, uint64(seed), test.rootSize, test.epochDuration, test.lostDuration, test.liveDuration)
				if isWiped {
					data = storagetest.NewMemoryFS()
				}
				v, lostHead := c.validators[1], holder.node.store.head.state
				c.copyLostChain(v, holder, data)
				require.Equal(t, isWiped, v.node.proofs.copies.origin.height == 0)
				c.moveCopyAside(v, holder)
				c.waitUntilOnLiveChain(v, 20*time.Second)
				require.NoError(t, holder.process.Err())
				require.Equal(t, lostHead.BlockHash, holder.node.store.head.state.BlockHash)
			})
		}
	}
}

// expectCopyToStay is the known bug of a validator that has copied a lost chain, and waits for its operator.
func (c *cluster) expectCopyToStay(t *testing.T, v *testValidator) {
	height := c.head.Height
	c.world.RunFor(30 * time.Second)
	knownbug.Expect(t, "copied-lost-chain", knownbug.Checks{
		Fixed: func(t testing.TB) { require.ErrorAs(t, v.process.Err(), new(*CopiedChainError)) },
		Bound: func(t testing.TB) {
			require.Contains(t, v.wait, "is of another chain")
			require.Greater(t, c.head.Height, height+50, "the live chain continues")
		},
	})
}

func TestValidatorWithTheMaximumOfCopiesLeavesALostChain(t *testing.T) {
	t.Parallel()
	c, holder, _ := startForkedCluster(t, 1, 9, time.Hour, 3*time.Second, 10*time.Second)
	v := c.validators[1]
	c.copyLostChain(v, holder, storagetest.NewMemoryFS())
	v.node.proofs.copies.isMovable = false
	c.expectCopyToStay(t, v)
}

func startClusterWithAncestry(t *testing.T) *cluster {
	c := newCluster(t, 1, rootchaintest.NewNetwork(1, 9, protocol.DefaultParameters(9, 1, time.Hour)))
	c.hasAncestry = true
	c.startValidators(c.validators...)
	c.waitUntilSynced(10 * time.Second)
	return c
}

// The validator is cut off from before the fork, and never restarts.
func TestRunningValidatorThatCopiesALostChainLeavesIt(t *testing.T) {
	t.Parallel()
	c := startClusterWithAncestry(t)
	v := c.validators[8]
	c.world.RunFor(3 * time.Second)
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.To == v.id || packet.From == v.id })
	c.validators, v.isOnLostChain = c.validators[:8], true
	holder := c.revertAllButHolder(0, func(c *cluster) { c.world.RunFor(10 * time.Second) })
	c.restartHolder(holder)
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.To == v.id && packet.From != holder.id })
	c.waitUntil("the lost chain is copied", time.Minute, func() bool { return v.node.store.head.state.BlockHash == holder.node.store.head.state.BlockHash })
	c.world.SetLinkHook(nil)
	c.validators = append(c.validators, v)
	c.moveCopyAside(v, holder)
	c.waitUntilOnLiveChain(v, 20*time.Second)
	require.NoError(t, holder.process.Err())
}

func TestBlockAfterAFailedCommitIsNotStored(t *testing.T) {
	t.Parallel()
	c := startClusterWithAncestry(t)
	v, source := c.validators[8], c.validators[0].node.store
	c.world.RunFor(3 * time.Second)
	c.waitUntil("equal heads", time.Minute, func() bool { return v.node.store.head.state.Height == source.head.state.Height })
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.To == v.id || packet.From == v.id })
	c.validators = c.validators[:8]
	var blocks []finalState
	for range 3 {
		height := source.head.state.Height
		c.waitUntil("a block", time.Minute, func() bool { return source.head.state.Height > height })
		blocks = append(blocks, source.head)
	}
	c.world.RunFor(2 * minCopyAge)
	head := v.node.store.head.state
	blocks = slices.DeleteFunc(blocks, func(block finalState) bool { return block.state.Height <= head.Height })
	require.GreaterOrEqual(t, len(blocks), 2)
	v.node.loop.Post(func() {
		v.fs.FailOperation(1)
		v.node.commitBlock(blocks[0])
		v.node.commitBlock(blocks[1])
	})
	c.world.RunFor(time.Second)
	require.Error(t, v.process.Err())
	require.Equal(t, head.Height, v.node.store.head.state.Height)
}

// The validator has taken part in the first lost blocks, is cut off, and copies the others without a restart.
func TestRunningHolderThatCopiesMoreOfALostChainKeepsItsData(t *testing.T) {
	t.Parallel()
	c := startClusterWithAncestry(t)
	v := c.validators[8]
	c.validators, v.isOnLostChain = c.validators[:8], true
	holder := c.revertAllButHolder(0, func(c *cluster) {
		c.world.RunFor(3 * time.Second)
		c.blockPackets(func(packet hosttest.Packet) bool { return packet.To == v.id || packet.From == v.id })
		c.world.RunFor(10 * time.Second)
	})
	c.restartHolder(holder)
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.To == v.id && packet.From != holder.id })
	c.waitUntil("the lost chain is copied", time.Minute, func() bool { return v.node.store.head.state.BlockHash == holder.node.store.head.state.BlockHash })
	c.world.SetLinkHook(nil)
	c.world.RunFor(time.Minute)
	require.NoError(t, v.process.Err())
	require.NotNil(t, v.node.proofs.copies.origin)
	require.Contains(t, v.wait, "is of another chain")
}

// The validator has taken part in the first lost blocks, and copies the others.
func TestHolderThatCopiesMoreOfALostChainKeepsItsData(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, 9, protocol.DefaultParameters(9, 1, time.Hour)))
	v, data := c.validators[1], new(storagetest.MemoryFS)
	holder := c.revertAllButHolder(0, func(c *cluster) {
		c.hasAncestry = true
		c.world.RunFor(3 * time.Second)
		data = v.fs.Clone()
		c.world.RunFor(20 * time.Second)
	})
	c.restartHolder(holder)
	c.copyLostChain(v, holder, data)
	c.world.RunFor(time.Minute)
	require.NoError(t, v.process.Err())
	require.Contains(t, v.wait, "is of another chain")
}

// Without the holder and the wiped validator, the second chain lacks a quorum. A resumption then needs the holder's head vote.
func TestWipedValidatorLeavesALostChainForAHaltedOne(t *testing.T) {
	t.Parallel()
	for epochDuration, lostDuration := range map[time.Duration]time.Duration{time.Hour: 10 * time.Second, testEpochDuration: time.Minute} {
		c, holder := startSecondChain(t, 1, epochDuration, lostDuration)
		c.restartHolder(holder)
		wiped := c.validators[1]
		c.copyLostChain(wiped, holder, storagetest.NewMemoryFS())
		c.moveCopyAside(wiped, holder)
		c.waitUntil("the second chain is copied", 10*time.Second, func() bool { return wiped.node.store.head.state.BlockHash == c.head.BlockHash })
		c.wipeValidator(holder)
		c.waitUntilOnLiveChain(wiped, time.Minute)
	}
}

func TestValidatorReplacesTheTransitionsOfALostChainWithoutARestart(t *testing.T) {
	t.Parallel()
	for _, rootSize := range []int{7, 9} {
		for _, liveDuration := range []time.Duration{0, time.Minute} {
			c, holder, _ := startForkedCluster(t, 1, rootSize, testEpochDuration, 30*time.Second, liveDuration)
			wiped := c.validators[1]
			transitions, err := holder.node.store.transitions.readRange(0, maxResponseItems)
			require.NoError(t, err)
			holder.process.Crash() // It sends nothing but the transitions.
			c.wipeValidator(wiped)
			c.world.RunFor(time.Millisecond)
			require.NoError(t, wiped.node.importer.handleResponse(holder.id, &SyncResponse{Transitions: transitions}))
			require.EqualValues(t, len(transitions), wiped.node.store.transitions.getCount())
			c.waitUntilOnLiveChain(wiped, 20*time.Second)
		}
	}
}

// The reverted clocks make the lost blocks the newer ones. The victim has filled an empty data directory, and then taken part.
func TestLostChainMovesNoDataOfAValidatorThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	c, victim := startSecondChainAfter(t, 1, time.Hour, time.Minute, func(c *cluster) {
		c.crashValidators(c.validators...)
		c.world.RunFor(50 * time.Second)
		c.startValidators(c.validators...)
		c.world.RunFor(10 * time.Second)
	})
	lostProof := victim.node.store.head.block.Proof
	victim.keyFS = storagetest.NewMemoryFS()
	c.wipeValidator(victim)
	victim.process.SetClockOffset(-time.Minute)
	c.waitUntilOnLiveChain(victim, 20*time.Second)
	c.world.RunFor(20 * time.Second)
	c.crashValidators(c.validators...)
	c.startValidators(victim)
	victim.process.SetClockOffset(-time.Minute)
	c.world.RunFor(time.Second)
	require.NoError(t, victim.node.proofs.handleProofResponse(1, &proofResponse{*lostProof}))
	require.NotEmpty(t, victim.node.proofs.describeDivergence())
	require.NoError(t, victim.process.Err())
}
