package shard

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func newTestMonitor() (*progressMonitor, *rootchaintest.Chain, *hosttest.World) {
	c := rootchaintest.NewChain(rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 4, time.Minute)))
	world := hosttest.NewWorld(1)
	env := &environment{Config: Config{Loop: world.StartNode(0).NewLoop()}, parameters: &c.State.Parameters, root: c.State}
	return newProgressMonitor(env, 0, progressTicks), c, world
}

func TestL4OnlyACertifiedClosingBlockEndsALeadersDuty(t *testing.T) {
	for _, test := range []struct {
		isClosing, isCertified bool
		expectedCause          string
	}{{true, true, ""}, {true, false, "a block has no certificate"}, {false, true, "the leader proposes no block"}} {
		m, _, _ := newTestMonitor()
		actual := m.observeProposal(&protocol.ShardBlock{Header: protocol.ShardHeader{Term: 1, Height: 1, Closing: test.isClosing}})
		if test.isCertified {
			m.observeCertificate(1)
		}
		for range progressTicks {
			require.Zero(t, actual)
			actual = m.observeTick()
		}
		require.Equal(t, test.expectedCause, actual.cause)
	}
}

func TestL3ProgressTimeoutReasons(t *testing.T) {
	for name, test := range map[string]struct {
		editHeader     func(*protocol.ShardHeader)
		isRootStalled  bool
		areSourcesDead bool
		expectedReason timeoutReason
	}{
		"honest leader": {editHeader: func(*protocol.ShardHeader) {}},
		"stale root height": {
			editHeader: func(h *protocol.ShardHeader) { h.RootHeight = 0 }, expectedReason: timeoutReason{protocol.TimeoutFault, "a block has a stale root height"},
		},
		"one stream is passed over": {
			editHeader: func(h *protocol.ShardHeader) { h.Cursors[1] = 0 }, expectedReason: timeoutReason{protocol.TimeoutFault, "the leader passes over final credits"},
		},
		"one stream advances too slowly": {
			editHeader: func(h *protocol.ShardHeader) { h.Cursors[1] /= 4 }, expectedReason: timeoutReason{protocol.TimeoutFault, "the leader passes over final credits"},
		},
		"all streams are passed over": {
			editHeader:     func(h *protocol.ShardHeader) { clear(h.Cursors) },
			expectedReason: timeoutReason{protocol.TimeoutFault, "the leader passes over final credits"},
		},
		"the sources are dead": {editHeader: func(h *protocol.ShardHeader) { clear(h.Cursors) }, areSourcesDead: true},
		"the root is stalled":  {editHeader: func(h *protocol.ShardHeader) { clear(h.Cursors) }, isRootStalled: true},
	} {
		m, c, world := newTestMonitor()
		var actual timeoutReason
		for height := protocol.Height(1); height < 4*progressTicks && actual == (timeoutReason{}); height++ {
			world.RunFor(m.getTickInterval())
			if height == 1 || height%2 == 1 && !test.isRootStalled {
				var sources []*protocol.ShardHeader
				for source := protocol.ShardID(1); source < 4 && (height == 1 || !test.areSourcesDead); source++ {
					sources = append(sources, c.NewHeader(c.State.GetHead(source)))
					sources[source-1].Sent[0]++
				}
				m.environment.observeRoot(c.CommitHeaders(sources...))
			}
			header := protocol.ShardHeader{Height: height, RootHeight: c.State.Height}
			for _, record := range c.State.Shards {
				header.Cursors = append(header.Cursors, record.Head.Sent[0])
			}
			test.editHeader(&header)
			actual = cmp.Or(m.observeTick(), m.observeProposal(&protocol.ShardBlock{Header: header}))
			m.observeCertificate(height)
		}
		require.Equal(t, test.expectedReason, actual, name)
	}
}

func TestL3OnlyABacklogAtALowRateIsSlowness(t *testing.T) {
	for _, test := range []struct {
		hasBacklog, isDrained, isPipelineFull bool
		transferCount                         int
		isSlow                                bool
	}{
		{hasBacklog: true, transferCount: 99, isSlow: true},
		{hasBacklog: true, transferCount: 100},
		{hasBacklog: true, isDrained: true, transferCount: 99},
		{hasBacklog: true, isPipelineFull: true},
		{},
	} {
		m, _, _ := newTestMonitor()
		d := &censorshipDetector{environment: m.environment, minTransferCount: 100, hasOmission: test.hasBacklog && !test.isDrained}
		if test.hasBacklog {
			d.observeBacklog(d.self)
			d.backlog.transferCount = test.transferCount
		}
		if test.isPipelineFull {
			d.discardBacklog()
		}
		var actual timeoutReason
		for range backlogTicks {
			actual = d.observeTick()
		}
		require.Equal(t, test.isSlow, actual.code == protocol.TimeoutSlow, "%+v", test)
	}
}

func TestL3SuccessorGetsNoIdleIntervalForItsFirstBlock(t *testing.T) {
	m, c, _ := newTestMonitor()
	c.State.GetHead(0).Closing = true
	m = newProgressMonitor(m.environment, 0, progressTicks)
	for range m.getInputLimit() - 1 {
		require.Zero(t, m.observeTick())
	}
	require.Equal(t, "the leader proposes no block", m.observeTick().cause)
}
