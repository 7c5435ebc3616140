package statesync

import (
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// maxStagedExecutions bounds the executions kept in memory. An evicted one is repeated from the log.
const maxStagedExecutions = 4 * protocol.MaxPipelineDepth

// Messages in the log that describe a handover. Scenarios count them.
const (
	LogDownloadStarted  = "downloading snapshot"
	LogDownloadFinished = "downloaded snapshot"
	LogCaughtUp         = "caught up after a download"
	LogLateMover        = "the epoch began before the download of its shard finished"
)

// Chain owns the durable final state of one shard, and drives it to the head that the root chain records.
type Chain struct {
	service *Service
	loop    host.Host
	replica *replica
	store   *store
	onFinal func(*ledger.Execution)

	state *ledger.State
	// imported is a downloaded or genesis state that replaces state once its snapshot is durable.
	imported *ledger.State
	staged   []*ledger.Execution

	sources    sourceList
	requester  *peerRequester
	fetcher    fetcher
	download   *download
	policy     syncPolicy
	suspension suspension
	// fetchHeight is the newest head whose grace period has passed.
	fetchHeight protocol.Height
	// pollHeight is the head whose grace period the pending poll ends. cancelPoll is nil without one.
	pollHeight protocol.Height
	cancelPoll func()
	// nextReplayTime is the earliest start of the next stored block.
	nextReplayTime time.Duration
	// checkpointDeadline ends the wait of a new chain for the first checkpoint of the current epoch.
	checkpointDeadline time.Duration
	// lastSyncTime is when the chain was opened or last at the head.
	lastSyncTime time.Duration
	// epoch and term are those of the latest root state.
	epoch protocol.Epoch
	term  protocol.TermNumber

	isLight            bool // see Service.OnLight
	isYielding         bool // see SetYielding
	isStaging          bool // the latest blocks came from Stage
	hasBackgroundTask  bool // a state is being loaded or a block executed
	hasStartedDownload bool // since the chain was last near the head
	hasTriedGenesis    bool
	isAdvancing        bool
	isClosed           bool
}

func newChain(service *Service, opened *replica, onFinal func(*ledger.Execution)) *Chain {
	loop := service.loop
	c := &Chain{
		service:            service,
		loop:               loop,
		replica:            opened,
		store:              opened.store,
		onFinal:            onFinal,
		lastSyncTime:       loop.Elapsed(),
		checkpointDeadline: loop.Elapsed() + service.config.Parameters.LeaderTimeout,
	}
	c.sources, c.requester = sourceList{service: service, replica: opened}, newRequester(loop)
	c.fetcher = fetcher{store: c.store, sources: &c.sources, requester: c.requester}
	return c
}

// GetFinalState returns the state that onFinal last reported, or nil before the first report.
func (c *Chain) GetFinalState() *ledger.State { return c.state }

// Stage makes an executed block durable (S1) and keeps its execution, so that finality costs no second
// execution or write. It returns false if the chain is closed or the write failed; the caller must not vote.
func (c *Chain) Stage(execution *ledger.Execution) bool {
	block, isStored := execution.Block, false
	addBlock := func(body []byte) { isStored = c.store.addBlock(&block.Header, execution.State.HeaderHash(), body) }
	switch {
	case c.isClosed:
	case execution.EncodedBody != nil:
		addBlock(execution.EncodedBody)
	default:
		codec.WithEncoding(block.Body.Code, addBlock)
	}
	if !isStored || !c.store.syncBlocks() {
		return false
	}
	c.staged = bounded.Append(c.staged, execution, maxStagedExecutions)
	c.isStaging = true
	c.advanceState()
	return true
}

// SetYielding keeps the chain from starting catch-up work while the validator has a vote to cast in another
// shard. A mover's vote is often part of that shard's quorum.
func (c *Chain) SetYielding(isYielding bool) {
	wasYielding := c.isYielding
	c.isYielding = isYielding
	if wasYielding && !isYielding {
		c.advanceState()
	}
}

// Close stops the chain; onFinal is not called again. The data is served until S16 allows its deletion.
func (c *Chain) Close() {
	if !c.isClosed {
		c.recordLostSeat()
		c.isClosed, c.imported, c.staged = true, nil, nil
		c.setLight(false)
		c.discardDownload()
		c.fetcher.cancelRequests(math.MaxUint64)
		c.replica.chain, c.replica.isRebuilding = nil, false
		c.store.writer.removePace() // A closed shard keeps no state in memory.
		c.store.recent.states = nil
	}
}

func (c *Chain) isRunning() bool { return !c.isClosed && !c.store.hasFailed && c.service.root != nil }

func (c *Chain) getRecord() *rootchain.ShardRecord { return c.service.root.Shards[c.store.shard] }

// getNextHeight returns the lowest height of a state that would advance the chain.
func (c *Chain) getNextHeight() protocol.Height {
	if c.state == nil {
		return 0
	}
	return c.state.Header().Height + 1
}

// observeHead reacts to a new root state. A voter that lacks only the newest blocks fetches them after
// a grace period, because their proposals are normally in transit.
func (c *Chain) observeHead() {
	if !c.isRunning() {
		return
	}
	c.staged = slices.DeleteFunc(c.staged, func(staged *ledger.Execution) bool {
		return c.store.blocks.findEntry(staged.Block.Header.Height, staged.State.HeaderHash()) == nil
	})
	if c.state != nil && (c.store.isDamaged || needsHeadSnapshot(c.service.root, c.store, c.state)) {
		c.store.writer.saveSnapshot(c.state, 0)
	}
	c.keepRecentState()
	if root := c.service.root; root.Epoch != c.epoch {
		if c.state == nil && !c.isLight && c.epoch > 0 && root.Assignment.Shards[c.store.shard].HasMember(c.service.self) {
			c.loop.Logger().Warn(LogLateMover, "shard", c.store.shard, "epoch", root.Epoch)
		}
		c.epoch = root.Epoch
	}
	if term := c.getRecord().GetNewestTerm(); term.Number != c.term {
		c.term = term.Number
		c.requester.DemotePeer(term.Leader) // Its proposals need its uplink.
	}
	if c.download != nil {
		c.download.pace.shortenDownload(c.service.root)
	}
	headHeight := c.getRecord().Head.Height
	if !c.isStaging || headHeight >= c.getNextHeight()+protocol.MaxPipelineDepth {
		c.fetchHeight = headHeight
	}
	c.advanceState()
}

func (c *Chain) keepRecentState() {
	if recent := &c.store.recent; c.state != nil && recent.header != nil && c.state.Header().Height == recent.header.Height &&
		!isExemptSource(c.service.root, c.service.self, c.store.shard) {
		recent.addState(c.loop.Elapsed(), c.state)
	}
}

func (c *Chain) handleBlocks(from protocol.ValidatorID, response *BlockResponse) error {
	base := c.findIncomingHeader()
	if c.state != nil {
		base = c.state.Header()
	}
	if base == nil {
		return nil
	}
	defer c.advanceState()
	return c.fetcher.handleResponse(from, response, base.Height)
}

func (c *Chain) handleChunk(from protocol.ValidatorID, response *ChunkResponse) error {
	if c.download == nil || !c.download.isStarted() {
		return nil
	}
	defer c.advanceState()
	return c.download.handleResponse(from, response)
}

// advanceState runs after every event. It applies what is available locally, then requests what is missing.
func (c *Chain) advanceState() {
	if c.isAdvancing {
		return
	}
	c.isAdvancing = true
	defer func() { c.isAdvancing = false }()
	for c.isRunning() {
		execution := c.takeNextExecution()
		if execution == nil {
			c.startCatchUp()
			return
		}
		c.reportFinal(execution)
	}
}

// takeNextExecution returns the next final state if it is in memory and durable.
func (c *Chain) takeNextExecution() *ledger.Execution {
	if imported := c.imported; imported != nil {
		if newest := c.store.getNewestSnapshot(); newest == nil || !newest.isDurable() || newest.header.Height < imported.Header().Height {
			return nil
		}
		c.imported, c.isStaging = nil, false
		return &ledger.Execution{State: imported}
	}
	entry := c.store.blocks.findFinalBlock(c.getNextHeight())
	for _, execution := range c.staged {
		// The sync costs nothing after Stage, and once for all blocks that were fetched together.
		if entry != nil && execution.State.HeaderHash() == entry.hash && c.store.syncBlocks() {
			return execution
		}
	}
	return nil
}

func (c *Chain) reportFinal(execution *ledger.Execution) {
	header := execution.State.Header()
	if execution.Block != nil && protocol.IsCheckpoint(c.state.Header(), header) && !canSkipSnapshot(c.service.root, c.service.self, c.store) {
		c.store.writer.saveSnapshot(execution.State, drawWriteDuration(c.loop, c.service.root))
	}
	c.state = execution.State
	c.keepRecentState()
	c.fetcher.cancelRequests(header.Height)
	c.store.blocks.markFinal(header.Height, c.state.HeaderHash())
	c.staged = slices.DeleteFunc(c.staged, func(staged *ledger.Execution) bool {
		return staged.Block.Header.Height <= header.Height
	})
	if c.download != nil && c.download.header.Height <= header.Height || getNewestCheckpoint(c.getRecord()).Height <= header.Height && !c.isDownloadRecent() {
		c.discardDownload()
	}
	if c.isNearHead(header) {
		c.endSuspension()
		if c.policy.recordCatchUp() {
			c.loop.Logger().Info(LogCaughtUp, "shard", header.Shard, "height", header.Height, "duration", c.loop.Elapsed()-c.lastSyncTime)
		}
		c.lastSyncTime = c.loop.Elapsed()
	}
	c.onFinal(execution)
}
