package shard

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

func newTestMonitor() (*progressMonitor, *rootchaintest.Chain, *hosttest.World) {
	c := rootchaintest.NewChain(rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 4, time.Minute)))
	world := hosttest.NewWorld(1)
	env := &environment{Config: Config{Loop: world.StartNode(0).NewLoop()}, parameters: &c.State.Parameters, root: c.State}
	m := newProgressMonitor(env, 0, 1, progressTicks)
	m.verifyCertificate = func(*protocol.CertifiedHeader) error { return nil }
	return m, c, world
}

func TestL3CertificatesJustifyOnlyALimitedWaitForFinality(t *testing.T) {
	for _, test := range []struct {
		isCertified, isProposing bool
		expectedTicks            int
		expectedCause            string
	}{
		{false, true, progressTicks, "a block has no certificate"},
		{true, false, progressTicks, "the leader proposes no block"},
		{true, true, finalityFactor * progressTicks, "no block becomes final"},
	} {
		m, _, _ := newTestMonitor()
		var actual string
		for tick := range test.expectedTicks {
			require.Zero(t, actual)
			if height := protocol.Height(tick/responseTicks + 1); tick == 0 || test.isProposing {
				require.Zero(t, m.observeProposal(&protocol.ShardBlock{Header: protocol.ShardHeader{Height: height}}))
				if test.isCertified {
					m.observeCertificate(&protocol.CertifiedHeader{Header: protocol.ShardHeader{Height: height}})
				}
			}
			actual = m.observeTick()
		}
		require.Equal(t, test.expectedCause, actual)
	}
}

func TestSlowBlocksAtMostDoubleADeadline(t *testing.T) {
	for weight, expectedTicks := range map[int]int{proposer.SlowBlockPayments - 1: progressTicks, proposer.SlowBlockPayments: 2 * progressTicks} {
		m, _, _ := newTestMonitor()
		tickCount := 1
		for m.observeWeight(weight); m.observeTick() == ""; m.observeWeight(weight) {
			tickCount++
		}
		require.InDelta(t, expectedTicks, tickCount, 1)
	}
}

func TestL3NewAttemptsExtendNoDeadline(t *testing.T) {
	m, _, _ := newTestMonitor()
	var actual string
	for attempt := range protocol.RootHeight(progressTicks) {
		require.Zero(t, m.observeProposal(&protocol.ShardBlock{Header: protocol.ShardHeader{Term: protocol.NewTermNumber(1, attempt), Height: 1}}))
		actual = m.observeTick()
	}
	require.Equal(t, "a block has no certificate", actual)
}

func TestL3ProgressTimeoutReasons(t *testing.T) {
	for name, test := range map[string]struct {
		editHeader     func(*protocol.ShardHeader)
		isRootStalled  bool
		areSourcesDead bool
		expectedReason string
	}{
		"honest leader": {editHeader: func(*protocol.ShardHeader) {}},
		"stale root height": {
			editHeader: func(h *protocol.ShardHeader) { h.RootHeight = 0 }, expectedReason: "a block has a stale root height",
		},
		"one stream is passed over": {
			editHeader: func(h *protocol.ShardHeader) { h.Cursors[1] = 0 }, expectedReason: "the leader passes over final credits",
		},
		"one stream advances too slowly": {
			editHeader: func(h *protocol.ShardHeader) { h.Cursors[1] /= 4 }, expectedReason: "the leader passes over final credits",
		},
		"all streams are passed over": {
			editHeader:     func(h *protocol.ShardHeader) { clear(h.Cursors) },
			expectedReason: "the leader passes over final credits",
		},
		"the sources are dead": {editHeader: func(h *protocol.ShardHeader) { clear(h.Cursors) }, areSourcesDead: true},
		"the root is stalled":  {editHeader: func(h *protocol.ShardHeader) { clear(h.Cursors) }, isRootStalled: true},
	} {
		m, c, world := newTestMonitor()
		var actual string
		for height := protocol.Height(1); height < finalityFactor*progressTicks && actual == ""; height++ {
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
			m.observeCertificate(&protocol.CertifiedHeader{Header: protocol.ShardHeader{Height: height}})
		}
		require.Equal(t, test.expectedReason, actual, name)
	}
}

func TestL3SuccessorGetsNoIdleIntervalForItsFirstBlock(t *testing.T) {
	m, _, _ := newTestMonitor()
	m.expectBlock()
	for range m.getInputLimit() - 1 {
		require.Zero(t, m.observeTick())
	}
	require.Equal(t, "the leader proposes no block", m.observeTick())
}

func TestL3FullPipelineIsNoGapBetweenBlocks(t *testing.T) {
	m, c, _ := newTestMonitor()
	headers := []*protocol.ShardHeader{c.NewHeader(c.State.GetHead(0))}
	for len(headers) < protocol.MaxPipelineDepth {
		headers = append(headers, c.NewHeader(headers[len(headers)-1]))
	}
	require.Zero(t, m.observeProposal(&protocol.ShardBlock{Header: *headers[len(headers)-1]}))
	for range progressTicks - 1 {
		require.Zero(t, m.observeTick())
	}
	m.environment.observeRoot(c.CommitHeaders(headers...))
	require.Zero(t, cmp.Or(m.observeRoot(false), m.observeTick()))
}

func TestL5LongTermReturnsToTheBaseLimits(t *testing.T) {
	m, _, world := newTestMonitor()
	m.limit, m.firstHeight = maxBackoffFactor*progressTicks, 1
	w := &watchdog{pipeline: &pipeline{environment: m.environment, voter: &voter{sharedCount: backupCount}}, progress: m, backoffEndTime: m.parameters.TermDuration}
	w.silence = silenceTimer{limit: 2 * responseTicks, isDoubled: true}
	w.endBackoff()
	require.Equal(t, maxBackoffFactor*progressTicks, m.limit)
	world.RunFor(m.parameters.TermDuration)
	w.endBackoff()
	require.Equal(t, progressTicks, m.limit)
	require.Equal(t, silenceTimer{limit: responseTicks}, w.silence)
	require.Equal(t, 1, w.voter.sharedCount)
}

// A leader that sends its blocks in bursts leaves idle time between them.
func TestL3OnlyABacklogDuringMostTicksAccumulates(t *testing.T) {
	for busyTicks, expectedTime := range map[int]time.Duration{5: 5 * time.Second, 6: 6 * time.Second, 8: 44 * time.Second} {
		var m saturationMeter
		for tick := range 10 * 10 {
			m.observeTick(time.Duration(tick+1)*time.Second, tick%10 >= 10-busyTicks, time.Hour)
		}
		require.Equal(t, expectedTime, m.backlogTime, "%d of 10 ticks", busyTicks)
	}
}

func TestL3PredecessorsFinalBlockExtendsDeadlinesOnlyIfNoProposalExtendsIt(t *testing.T) {
	for hasChild, expectedCause := range map[bool]string{true: "a block has no certificate", false: ""} {
		m, c, _ := newTestMonitor()
		previous := c.NewHeader(c.State.GetHead(0))
		m.term++
		for height := range protocol.Height(progressTicks - 1) {
			header := protocol.ShardHeader{Term: protocol.NewTermNumber(m.term, 0), Height: 2 + height/responseTicks}
			require.Zero(t, cmp.Or(m.observeProposal(&protocol.ShardBlock{Header: header}), m.observeTick()))
		}
		m.environment.observeRoot(c.CommitHeaders(previous))
		require.Equal(t, expectedCause, cmp.Or(m.observeRoot(hasChild), m.observeTick()))
	}
}
