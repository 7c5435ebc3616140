package shard

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

// progressMonitor checks, for one term, that the leader proposes, has its blocks certified, follows the root
// and applies credits (L3). Its clock stops while the root is stalled, because no leader can progress then.
type progressMonitor struct {
	*environment
	shard protocol.ShardID
	limit int // In ticks, like every time below.

	now         int
	rootHeights []protocol.RootHeight // The final height at each of the latest ticks.
	newest      *protocol.ShardHeader // Proposed or final.
	newestTime  int
	pending     []pendingBlock
	streams     []creditWait // By source.
}

// pendingBlock is a proposal that is neither final nor known to be certified.
type pendingBlock struct {
	height   protocol.Height
	deadline int
}

// creditWait holds the position up to which a stream's credits were final at rootHeight, which the member knew at start.
type creditWait struct {
	position   protocol.Position
	rootHeight protocol.RootHeight
	start      int
}

func newProgressMonitor(env *environment, shard protocol.ShardID, limit int) *progressMonitor {
	m := &progressMonitor{environment: env, shard: shard, limit: limit, newest: env.root.GetHead(shard), streams: make([]creditWait, len(env.root.Shards))}
	if m.newest.Closing { // The successor's first block was due a root pass ago. At worst it must fetch the closing block.
		m.expectBlock()
	}
	return m
}

// expectBlock leaves the leader an input limit for a block that is already due, and so needs no idle interval.
func (m *progressMonitor) expectBlock() { m.newestTime = m.now - m.limit + m.getInputLimit() }

// getInputLimit returns the time in which blocks must reflect a final root block and its credits. It allows for a
// pull over a new connection, or a source that withholds its pushes could have an honest leader excluded (L4).
func (m *progressMonitor) getInputLimit() int { return m.limit - responseTicks }

// observeRoot judges a final header whose proposal has not arrived. Otherwise a leader could send its blocks to
// only a quorum, whose honest members are too few for a timeout. Finality may take another input limit.
func (m *progressMonitor) observeRoot() timeoutReason {
	head := m.root.GetHead(m.shard)
	m.pending = slices.DeleteFunc(m.pending, func(block pendingBlock) bool { return block.height <= head.Height })
	if head.Height <= m.newest.Height {
		return timeoutReason{}
	}
	return m.observeHeader(head, m.getInputLimit())
}

func (m *progressMonitor) isPipelineFull() bool {
	return m.newest.Height >= m.root.GetHead(m.shard).Height+protocol.MaxPipelineDepth
}

func (m *progressMonitor) isPending(height protocol.Height) bool {
	return slices.ContainsFunc(m.pending, func(block pendingBlock) bool { return block.height == height })
}

func (m *progressMonitor) observeCertificate(height protocol.Height) {
	m.pending = slices.DeleteFunc(m.pending, func(block pendingBlock) bool { return block.height == height })
}

func (m *progressMonitor) observeTick() timeoutReason {
	if m.Loop.Elapsed()-m.rootArrival > m.parameters.RootInterval*3/2 {
		return timeoutReason{}
	}
	m.now++
	m.rootHeights = bounded.Append(m.rootHeights, m.root.Height, 2*m.getInputLimit()+1)
	switch {
	case len(m.pending) > 0:
		if m.now >= m.pending[0].deadline {
			return timeoutReason{protocol.TimeoutFault, "a block has no certificate"}
		}
		if len(m.pending) < proposer.MaxUncertifiedBlocks && m.now-m.newestTime >= m.limit {
			return timeoutReason{protocol.TimeoutSlow, "no block follows a large one"}
		}
	case m.isPipelineFull(): // Of certified headers.
		m.expectBlock()
	case m.newest.Closing && m.newest.Term == m.root.Shards[m.shard].Term.Number: // Only the root can end the term now.
	case m.now-m.newestTime >= m.limit:
		return timeoutReason{protocol.TimeoutFault, "the leader proposes no block"}
	}
	return timeoutReason{}
}

// observeProposal ignores a block that arrives after a higher one or its own finality: this member is the late one.
func (m *progressMonitor) observeProposal(block *protocol.ShardBlock) timeoutReason {
	header, previous := new(block.Header), m.newest
	if header.Height <= previous.Height {
		return timeoutReason{}
	}
	extraTicks := countExtraTicks(proposer.CountPayments(block.Body.Transfers))
	for height := previous.Height + 1; height <= header.Height; height++ {
		m.pending = append(m.pending, pendingBlock{height, m.now + m.limit + extraTicks})
	}
	return m.observeHeader(header, 0)
}

// countExtraTicks returns the additional time that a large block gives the slowest voter of its quorum.
func countExtraTicks(paymentCount int) int {
	return min(2*paymentCount/proposer.FullBlockPayments, progressTicks)
}

// observeHeader takes a header above newest, which may have been proposed delayTicks ago.
func (m *progressMonitor) observeHeader(header *protocol.ShardHeader, delayTicks int) timeoutReason {
	previous, limit := m.newest, m.getInputLimit()+delayTicks
	m.newest, m.newestTime = header, m.now
	if index := len(m.rootHeights) - 1 - limit; index >= 0 && header.RootHeight < m.rootHeights[index] {
		return timeoutReason{protocol.TimeoutFault, "a block has a stale root height"}
	}
	if m.countOverdueStreams(previous.Cursors, header, limit) > 0 {
		return timeoutReason{protocol.TimeoutFault, "the leader passes over final credits"}
	}
	return timeoutReason{}
}

// countOverdueStreams exempts a stream that advances in a block full of credits, and a source without a recent
// header, which may be unreachable (S9). header is not yet validated, and must show that the leader has known of
// the credits for a round.
func (m *progressMonitor) countOverdueStreams(previous []protocol.Position, header *protocol.ShardHeader, limit int) (count int) {
	cursors := header.Cursors
	if len(previous) != len(m.streams) || len(cursors) != len(m.streams) {
		return 0
	}
	var appliedCount protocol.Position
	for source, cursor := range cursors {
		appliedCount += cursor - previous[source]
	}
	for source, cursor := range cursors {
		wait, record := &m.streams[source], m.root.Shards[source]
		isServed := cursor >= wait.position || appliedCount >= protocol.MaxBlockCredits/2 ||
			appliedCount >= proposer.FullBlockPayments && cursor > previous[source]
		if isServed || m.root.Timestamp.Sub(record.ProgressTime) > m.parameters.IdleBlockInterval {
			*wait = creditWait{record.Head.Sent[m.shard], m.root.Height, m.now}
		} else if m.now-wait.start >= limit && header.RootHeight > wait.rootHeight+1 {
			count++
		}
	}
	return count
}
