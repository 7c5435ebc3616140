package rootengine

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

const (
	testInterval = 250 * time.Millisecond
	testTimeout  = 4 * testInterval
	runDuration  = protocol.RootRunLength * testInterval
)

type clusterOptions struct {
	seed        uint64
	memberCount int
	// spareCount validators are outside each epoch's committee, which shifts by one per epoch.
	spareCount int
	// epochBlocks is the number of blocks per epoch; 0 means one endless epoch.
	epochBlocks protocol.RootHeight
	// headerCount is the number of shard headers in each block.
	headerCount int
	// isHalfOutboundOnly makes the validators with odd IDs refuse connections.
	isHalfOutboundOnly bool
}

// cluster runs engines on a simulated network and checks the safety invariants at every event.
type cluster struct {
	clusterOptions
	*hosttest.World
	t            testing.TB
	bls          crypto.BLS
	network      protocol.NetworkID
	validators   []*testValidator
	outboundOnly []protocol.ValidatorID
	committees   map[protocol.Epoch]*protocol.Committee

	// chain holds the first proof of each height, from height 1; finalTimes holds its time.
	chain      []*protocol.RootProof
	finalTimes []protocol.Timestamp
	// pendingHeader waits for a block since pendingTime, or is nil.
	pendingHeader *protocol.CertifiedHeader
	pendingTime   time.Duration
	// hasHeaderStream means that a header arrives right after each block is built.
	hasHeaderStream bool
	isIdle          bool
	// isBlocked and getLink define the network.
	isBlocked func(hosttest.Packet) bool
	getLink   func(hosttest.Packet) hosttest.Link
}

// disk is the durable state: the vote log, and the height of the application.
type disk struct {
	fs     *storagetest.MemoryFS
	height protocol.RootHeight
}

type epochRun struct {
	epoch protocol.Epoch
	run   uint64
}

func newCluster(t testing.TB, options clusterOptions) *cluster {
	c := &cluster{
		clusterOptions: options, World: hosttest.NewWorld(options.seed), t: t, bls: cryptotest.NewFastBLS(),
		network: protocol.NetworkID{1}, committees: map[protocol.Epoch]*protocol.Committee{},
	}
	c.healNetwork()
	c.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if c.isBlocked(packet) {
			return hosttest.BlockedLink()
		}
		return c.getLink(packet)
	})
	for id := range protocol.ValidatorID(options.memberCount + options.spareCount) {
		var seed [32]byte
		binary.BigEndian.PutUint32(seed[:], uint32(id))
		c.validators = append(c.validators, &testValidator{
			cluster: c, id: id, key: crypto.NewBLSSecretKey(seed), identity: crypto.NewSigningKey(seed),
			disk: disk{fs: storagetest.NewMemoryFS()}, votes: map[epochRun][]simplex.Statement{},
		})
		if options.isHalfOutboundOnly && id%2 == 1 {
			c.outboundOnly = append(c.outboundOnly, id)
		}
	}
	c.SetOutboundOnly(c.outboundOnly)
	t.Cleanup(func() {
		for _, refused := range c.GetHandlerErrors() {
			require.True(t, c.validators[refused.From].isFaulty, "honest message refused: %v", refused)
		}
		for _, v := range c.validators {
			v.checkFailure()
		}
	})
	return c
}

// startCluster returns a cluster that has finalized its first blocks.
func startCluster(t testing.TB, options clusterOptions) *cluster {
	c := newCluster(t, options)
	c.startStopped()
	c.requireProgress(2, 3*time.Second)
	return c
}

func (c *cluster) startStopped() {
	for _, v := range c.validators {
		if !v.isRunning() {
			v.start()
		}
	}
}

func (c *cluster) healNetwork() {
	c.isBlocked = func(hosttest.Packet) bool { return false }
	c.setLink(hosttest.DefaultLink())
}

func (c *cluster) setLink(link hosttest.Link) {
	c.getLink = func(hosttest.Packet) hosttest.Link { return link }
}

// useWideAreaNetwork gives each pair a fixed round trip of 20 to 200 ms.
func (c *cluster) useWideAreaNetwork() {
	var accessDelays []time.Duration
	for range c.validators {
		accessDelays = append(accessDelays, time.Duration(5+c.Random().IntN(46))*time.Millisecond)
	}
	c.getLink = func(packet hosttest.Packet) hosttest.Link {
		return hosttest.Link{Delay: accessDelays[packet.From] + accessDelays[packet.To]}
	}
}

func (c *cluster) getHeight() protocol.RootHeight { return protocol.RootHeight(len(c.chain)) }

// requireProgress requires every running honest validator to apply blockCount new blocks in time.
func (c *cluster) requireProgress(blockCount protocol.RootHeight, timeout time.Duration) {
	c.t.Helper()
	target := c.getHeight() + blockCount
	isBehind := func(v *testValidator) bool { return v.isRunning() && !v.isFaulty && v.height < target }
	if c.RunUntil(func() bool { return !slices.ContainsFunc(c.validators, isBehind) }, timeout) {
		return
	}
	for _, v := range c.validators[:min(len(c.validators), 12)] {
		if v.isRunning() {
			i := v.engine.instance
			c.t.Logf("validator %d: height %d, epoch %d, %+v, waiting for %s, timeout %v",
				v.id, v.height, i.chain.Epoch, i.chain.Progress, v.engine.DescribeWait(), i.timeout.current)
		}
	}
	c.t.Fatalf("seed %d: height %d not reached within %v", c.seed, target, timeout)
}

// getLongestGap returns the longest time between two finalizations above height.
func (c *cluster) getLongestGap(height protocol.RootHeight) (gap time.Duration) {
	for index := height; index < c.getHeight(); index++ {
		gap = max(gap, c.finalTimes[index].Sub(c.finalTimes[index-1]))
	}
	return gap
}

func (c *cluster) getCommittee(epoch protocol.Epoch) *protocol.Committee {
	if c.committees[epoch] == nil {
		committee := &protocol.Committee{}
		for index, v := range c.validators {
			if (index+int(epoch))%len(c.validators) < c.memberCount {
				committee.Members, committee.Keys = append(committee.Members, v.id), append(committee.Keys, v.key.Public())
			}
		}
		c.committees[epoch] = committee
	}
	return c.committees[epoch]
}

// getLeader returns the leader of the run that is runOffset after that of validator 0.
func (c *cluster) getLeader(runOffset uint64) *testValidator {
	i := c.validators[0].engine.instance
	return c.validators[i.chain.GetLeader(i.getRun()+runOffset)]
}
