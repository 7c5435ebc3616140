package shard

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

// loadedBlockTransfers is the mean block from which a leader proposes in every BlockInterval, even without work. Members
// expect that from twice as many, because their root states differ.
const loadedBlockTransfers = 8

// pullTicks is the part of the input limit that a pull of credits needs.
const pullTicks = 3

// finalityFactor, times a progressMonitor's limit, is the time without a final block after which certificates are no exemption.
const finalityFactor = 4

// These causes follow from final root states alone, so they hold at any speed of the member that finds them.
const (
	causeLateStaging = "credits take a second root pass"
	causeLatePush    = "the leader pushes its credits late"
)

// progressMonitor checks, for one term, that the leader proposes, has its blocks certified, follows the root
// and applies credits (L3). Its clock stops while the root is stalled, because no leader can progress then.
type progressMonitor struct {
	*environment
	shard      protocol.ShardID
	term       protocol.TermIndex
	limit      int // In ticks, like every time below.
	savedTicks int // pullTicks, or 0 after a takeover.

	now int
	// slowTicks is the number of further ticks of which only every second one counts, after a block of proposer.SlowBlockPayments.
	slowTicks   int
	rootHeights []protocol.RootHeight // The final height at each of the latest ticks.
	newest      *protocol.ShardHeader // Proposed or final.
	newestTime  int
	isLoaded    bool // newest arrived as a proposal while the shard was loaded, and the pipeline has not been full since.
	isReceiving bool // Fragments of a block are arriving.
	headHeight  protocol.Height
	// lateStagingTicks grows while the head has missed the credits of most sources, and otherwise falls.
	lateStagingTicks    int
	latePushEnds        []int               // By destination; see isPushLate.
	firstHeight         protocol.RootHeight // At which the term's first block became final, or 0.
	fullBlockTime       int                 // Of the latest block with many credits or payments.
	verifyCertificate   func(*protocol.CertifiedHeader) error
	hasFalseCertificate bool
	headTime            int
	pending             []pendingBlock
	streams             []creditWait // By source.
}

// pendingBlock is a proposal that is neither final nor known to be certified.
type pendingBlock struct {
	height   protocol.Height
	deadline int
	shown    *protocol.CertifiedHeader // Unverified; see OmittedHeader.
}

// creditWait holds the position up to which a stream's credits were final at rootHeight, which the member knew at start.
type creditWait struct {
	position   protocol.Position
	rootHeight protocol.RootHeight
	start      int
}

func newProgressMonitor(env *environment, shard protocol.ShardID, term protocol.TermIndex, limit int) *progressMonitor {
	head := env.root.GetHead(shard)
	return &progressMonitor{environment: env, shard: shard, term: term, limit: limit, newest: head, verifyCertificate: env.verifyHeader,
		headHeight: head.Height, fullBlockTime: -limit, streams: make([]creditWait, len(env.root.Shards)), latePushEnds: make([]int, len(env.root.Shards))}
}

// expectBlock leaves the leader an input limit for a block that is already due, and so needs no idle interval.
func (m *progressMonitor) expectBlock() {
	m.newestTime, m.isLoaded = m.now-m.limit+m.getInputLimit(), false
}

// getInputLimit returns the time in which blocks must reflect a final root block and its credits. It allows for a
// pull over a new connection, or a source that withholds its pushes could end an honest term (L4).
func (m *progressMonitor) getInputLimit() int { return m.limit - responseTicks }

// getBlockLimit returns the longest time between two blocks. A term's first block has getInputLimit.
func (m *progressMonitor) getBlockLimit() int {
	if !m.isLoaded || !m.root.IsLoaded(m.shard, 2*loadedBlockTransfers) {
		return m.limit
	}
	return m.limit/2 + int(m.parameters.BlockInterval/m.getTickInterval()/2)
}

// observeRoot judges a final header whose proposal has not arrived. Otherwise a leader could send its blocks to
// only a quorum, whose honest members are too few for a timeout. Finality may take another input limit. hasChild is true if
// a proposal extends the head.
func (m *progressMonitor) observeRoot(hasChild bool) (cause string) {
	head := m.root.GetHead(m.shard)
	m.pending = slices.DeleteFunc(m.pending, func(block pendingBlock) bool { return block.height <= head.Height })
	if m.firstHeight == 0 && head.Term.GetIndex() == m.term {
		m.firstHeight = m.root.Height
	}
	isNew := head.Height > m.headHeight
	if isNew {
		m.headHeight, m.headTime = head.Height, m.now
	}
	switch {
	case isNew && head.Term.GetIndex() < m.term && hasChild:
		return ""
	case isNew && head.Term.GetIndex() < m.term: // The leader may have to build on this block.
		for index := range m.pending {
			m.pending[index].deadline = max(m.pending[index].deadline, m.now+m.limit)
		}
		return ""
	case !isNew || head.Height <= m.newest.Height:
		return ""
	}
	return m.observeHeader(head, m.getInputLimit(), 0)
}

func (m *progressMonitor) isPipelineFull() bool {
	return m.newest.Height >= m.root.GetHead(m.shard).Height+protocol.MaxPipelineDepth
}

func (m *progressMonitor) observeCertificate(certified *protocol.CertifiedHeader) {
	if index := slices.IndexFunc(m.pending, func(block pendingBlock) bool { return block.height == certified.Header.Height }); index >= 0 {
		m.pending[index].shown = certified
	}
}

// checkCertificates runs when the oldest pending block is overdue. One random certificate stands for all that were shown.
func (m *progressMonitor) checkCertificates() {
	isShown := func(block pendingBlock) bool { return block.shown != nil }
	shown := slices.DeleteFunc(slices.Clone(m.pending), func(block pendingBlock) bool { return !isShown(block) })
	if m.verifyCertificate(shown[m.Loop.Random().IntN(len(shown))].shown) == nil {
		m.pending = slices.DeleteFunc(m.pending, isShown)
	} else {
		m.hasFalseCertificate = true
	}
}

// isPushLate reports whether most shards have lately missed this term's credits, though not those of most other sources. Their
// subscriptions soon hide that. Before the root has a block of the term, they may still hold a predecessor's dropped credits.
func (m *progressMonitor) isPushLate() bool {
	lateCount := 0
	for index := range m.root.ListOpenShards() {
		destination := protocol.ShardID(index)
		if due, isLate := m.checkStream(m.shard, destination); isLate && due.RootHeight >= m.firstHeight && !m.isStagingLate(destination) {
			m.latePushEnds[index] = m.now + progressTicks
		}
		if m.now < m.latePushEnds[index] {
			lateCount++
		}
	}
	return 2*lateCount > len(m.root.ListOpenShards())
}

func (m *progressMonitor) observeTick() (cause string) {
	if !m.isRootAdvancing() {
		return ""
	}
	if m.slowTicks = max(m.slowTicks-1, 0); m.slowTicks%2 == 1 {
		return ""
	}
	m.now++
	m.rootHeights = bounded.Append(m.rootHeights, m.root.Height, 2*m.getInputLimit()+progressTicks)
	if m.isPipelineFull() {
		m.expectBlock()
	}
	if len(m.pending) > 0 && m.now >= m.pending[0].deadline && m.pending[0].shown != nil && !m.hasFalseCertificate {
		m.checkCertificates()
	}
	// Blocks with a backlog of credits have no room to stage any, and large ones exceed their destinations' quota.
	canStage := m.firstHeight > 0 && m.now-m.fullBlockTime > responseTicks
	if canStage && m.isStagingLate(m.shard) {
		m.lateStagingTicks++
	} else {
		m.lateStagingTicks = max(m.lateStagingTicks-1, 0)
	}
	hasUncertified := slices.ContainsFunc(m.pending, func(block pendingBlock) bool { return block.shown == nil || m.hasFalseCertificate })
	switch {
	case m.lateStagingTicks >= m.limit+responseTicks: // That lets the leader turn to a source's backup.
		return causeLateStaging
	case canStage && m.isPushLate():
		return causeLatePush
	case m.now-m.headTime >= finalityFactor*m.limit:
		return "no block becomes final"
	case hasUncertified && m.now >= m.pending[0].deadline:
		return "a block has no certificate"
	case hasUncertified && len(m.pending) >= proposer.MaxUncertifiedBlocks: // The leader may be unable to propose.
	case m.now-m.newestTime >= m.getBlockLimit() && (!m.isReceiving || m.now-m.newestTime >= m.limit+responseTicks):
		return "the leader proposes no block"
	}
	return ""
}

// observeWeight takes the weight of each block that arrives, of any term.
func (m *progressMonitor) observeWeight(paymentCount int) {
	if paymentCount >= proposer.SlowBlockPayments {
		m.slowTicks, m.fullBlockTime = 2*progressTicks+m.slowTicks%2, m.now
	}
}

// observeProposal ignores a block that arrives after a higher one or its own finality: this member is the late one.
func (m *progressMonitor) observeProposal(block *protocol.ShardBlock) (cause string) {
	header, previous := new(block.Header), m.newest
	if header.Height <= previous.Height && header.Term <= previous.Term {
		return ""
	}
	extraTicks := countExtraTicks(proposer.CountPayments(block.Body.Transfers))
	if header.Height <= previous.Height { // A new attempt keeps the deadlines of the heights that it proposes again.
		m.pending = slices.DeleteFunc(m.pending, func(block pendingBlock) bool { return block.height > header.Height })
	}
	for height := max(previous.Height, m.headHeight) + 1; height <= header.Height; height++ {
		m.pending = append(m.pending, pendingBlock{height: height, deadline: m.now + m.limit + extraTicks})
	}
	return m.observeHeader(header, 0, extraTicks/2)
}

// countExtraTicks returns the additional time that a large block gives the slowest voter of its quorum.
func countExtraTicks(paymentCount int) int {
	return min(2*paymentCount/proposer.FullBlockPayments, progressTicks)
}

// observeHeader takes a header above newest, which may have been proposed delayTicks ago, and have taken transferTicks to arrive.
func (m *progressMonitor) observeHeader(header *protocol.ShardHeader, delayTicks, transferTicks int) (cause string) {
	previous, limit := m.newest, m.getInputLimit()+delayTicks+transferTicks
	m.newest, m.newestTime, m.isLoaded = header, m.now, delayTicks == 0 && m.root.IsLoaded(m.shard, 2*loadedBlockTransfers) &&
		header.Height < m.headHeight+protocol.MaxPipelineDepth*3/4 // The leader may know an older head.
	// A root height needs no pull, so it has the limit of a transfer. Members without forwards see a lagging leader only by it.
	// That of a leader which drains the backlog of a failed term waits behind earlier blocks.
	if index := len(m.rootHeights) - 1 - limit + m.savedTicks; index >= 0 && header.RootHeight < m.rootHeights[index] {
		return "a block has a stale root height"
	}
	if m.countOverdueStreams(previous.Cursors, header, limit) > 0 {
		return "the leader passes over final credits"
	}
	return ""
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
		appliedCount += cursor - min(previous[source], cursor)
	}
	if appliedCount >= 3*proposer.FullBlockPayments || header.TransferCount >= protocol.MaxBlockPayments/4 { // The first is a Controller's lowest limit.
		m.fullBlockTime = m.now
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
