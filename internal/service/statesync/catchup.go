package statesync

import (
	"fmt"
	"math"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/protocol"
)

// startCatchUp starts the work that brings a chain that is behind closer to the head.
func (c *Chain) startCatchUp() {
	record := c.getRecord()
	if c.getNextHeight() > record.Head.Height {
		return
	}
	c.schedulePoll(record.Head.Height)
	if c.isYielding || c.imported != nil || c.isBehindUrgentDownload() || c.updateSuspension() {
		return
	}
	if c.state == nil {
		c.acquireFirstState(record)
		c.prefetchBlocks()
		return
	}
	finalHeight := c.state.Header().Height
	// The last holder of a shard may have only the oldest checkpoint.
	isWithinReach := finalHeight >= record.Checkpoints[0].Height || record.Head.Height-finalHeight <= maxBlockLag
	if isWithinReach {
		c.store.blocks.addFinalHeader(record.Head, record.HeadHash)
	}
	next := c.store.blocks.findFinalBlock(finalHeight + 1)
	if next != nil && !c.hasBackgroundTask && c.loop.Elapsed() >= c.nextReplayTime {
		c.executeStoredBlock(next)
	}
	if d := c.download; d != nil && !c.isDownloadRecent() && d.isStarted() && !d.hasChunks() && finalHeight >= getNewestServedHeader(c.service.root, c.store.shard).Height {
		c.discardDownload() // It was of the head of a shard that has resumed.
	}
	prefersRecent := c.policy.prefersRecent(c.service.root, c.state.Header(), c.findRecentHeader()) && !c.store.blocks.hasBlockAt((finalHeight+record.Head.Height)/2)
	if c.download != nil || prefersRecent || c.policy.needsSnapshot(c.loop.Elapsed(), c.service.root, c.store.shard, finalHeight, next != nil) ||
		c.policy.detectMissingBlocks(c.loop.Elapsed(), finalHeight, next != nil, c.findRecentHeader()) {
		c.continueDownload()
	}
	if isWithinReach && c.imported == nil && (c.download == nil || c.download.isStalled) {
		if c.download != nil && c.fetcher.requester == c.requester {
			// A peer that refuses the snapshot may be the only one with the blocks, so it must not lose its rank for them.
			c.fetcher.requester = newRequester(c.loop)
		}
		c.fetcher.requestBlocks(finalHeight, c.fetchHeight)
	} else {
		c.prefetchBlocks()
	}
}

// findIncomingHeader returns that of a state which is being downloaded or written, or nil.
func (c *Chain) findIncomingHeader() *protocol.ShardHeader {
	switch d := c.download; {
	case c.imported != nil:
		return c.imported.Header()
	case d != nil && d.isStarted() && d.hasChunks() && !d.isStalled:
		return d.header
	}
	return nil
}

// prefetchBlocks requests only the blocks after the incoming state, while no chunk waits and the shard is under load. On lossy
// links, a mover that fetched them afterwards would gain too little on the head to be ready for its epoch.
func (c *Chain) prefetchBlocks() {
	header, record := c.findIncomingHeader(), c.getRecord()
	if header == nil {
		c.fetcher.cancelRequests(math.MaxUint64)
		return
	}
	c.fetcher.cancelRequests(header.Height)
	if isUnderLoad(c.service.root, c.store.shard) && (c.download == nil || !c.download.isWindowFull) {
		c.store.blocks.addFinalHeader(record.Head, record.HeadHash)
		c.fetcher.requestBlocks(header.Height, record.Head.Height)
	}
}

// schedulePoll lets a chain that is behind check its deadlines after a round, which ends the grace period of headHeight.
func (c *Chain) schedulePoll(headHeight protocol.Height) {
	if c.cancelPoll != nil {
		if c.pollHeight >= c.getNextHeight() {
			return
		}
		c.cancelPoll()
	}
	c.pollHeight = headHeight
	c.cancelPoll = c.loop.After(c.service.config.Parameters.RootInterval, func() {
		c.cancelPoll, c.fetchHeight = nil, max(c.fetchHeight, headHeight)
		c.advanceState()
	})
}

// acquireFirstState loads the newest local snapshot, or else downloads one.
func (c *Chain) acquireFirstState(record *rootchain.ShardRecord) {
	local := c.store.getNewestSnapshot()
	// Just after an epoch change a checkpoint is imminent, which saves replaying a whole epoch.
	// A mover waits for as long as the previous epoch's last term makes progress, because no vote needs it yet.
	root := c.service.root
	canWait := c.loop.Elapsed() < c.checkpointDeadline || !isDownloadUrgent(root, c.service.self, c.store.shard) && isUnderLoad(root, c.store.shard)
	awaitsCheckpoint := !record.Head.IsInactive() && record.Head.Epoch < root.Epoch && canWait
	switch {
	case c.hasBackgroundTask:
	case local == nil:
		if header := c.store.takeUntriedHeader(record); header != nil {
			c.loadQuarantined(header)
		} else if !awaitsCheckpoint {
			c.continueDownload()
		}
	case local != nil && local.isDurable() && local.header.Height <= record.Head.Height:
		// A snapshot above the head waits for the root chain, so no state is reported before its proof exists.
		c.loadSnapshot(local)
	}
}

// runTask runs work off the loop, so that the validator keeps voting in its other shard, then finish on it.
func (c *Chain) runTask(work func() error, finish func(error)) {
	c.hasBackgroundTask = true
	var err error
	c.loop.RunBackground(func() { err = work() }, func() {
		c.hasBackgroundTask = false
		if c.isRunning() {
			finish(err)
			c.advanceState()
		}
	})
}

func (c *Chain) loadSnapshot(local *snapshot) {
	var state *ledger.State
	c.runTask(func() (err error) {
		state, err = ReadSnapshot(c.store.fs, c.store.getSnapshotName(local.header.Height), c.service.config)
		return err
	}, func(err error) {
		if c.store.checkRead(err) {
			c.importState(state)
		} else {
			c.store.removeSnapshot(local, c.store.quarantineSnapshot)
		}
	})
}

// loadQuarantined succeeds if every chunk is intact: the damage was elsewhere in the file, or a read error has passed.
func (c *Chain) loadQuarantined(header *protocol.ShardHeader) {
	var state *ledger.State
	c.runTask(func() (err error) {
		importer := ledger.NewImporter(c.service.config, header)
		if err = salvageChunks(c.store.fs, c.store.getQuarantinedName(header.Height), header, importer, nil); importer.IsComplete() {
			state, err = importer.Finish()
		}
		return err
	}, func(err error) {
		if c.store.checkRead(err) && state != nil {
			c.importState(state)
		}
	})
}

func (c *Chain) loadGenesis(header *protocol.ShardHeader) {
	c.hasTriedGenesis = true
	c.replaceDownload(nil)
	var state *ledger.State
	c.runTask(func() (err error) {
		if state, err = c.service.loadGenesis(header.Shard); err == nil && state.HeaderHash() != header.Hash() {
			return fmt.Errorf("genesis state has header hash %s, expected %s", state.HeaderHash(), header.Hash())
		}
		return err
	}, func(err error) {
		if err == nil {
			c.importState(state)
			return
		}
		c.loop.Logger().Info("no local genesis state", "shard", header.Shard, "error", err)
		c.startDownload(header)
	})
}

// executeStoredBlock executes a final block without checking payer signatures, which a quorum has done.
func (c *Chain) executeStoredBlock(entry *blockEntry) {
	block, err := c.store.blocks.readBlock(entry)
	if !c.store.checkRead(err) {
		return
	}
	parent := c.state
	if interval := getReplayInterval(c.service.root, c.service.self, parent.Header(), &block.Header); interval > 0 {
		c.nextReplayTime = c.loop.Elapsed() + interval
		c.loop.After(interval, c.advanceState)
	}
	var execution *ledger.Execution
	c.runTask(func() error {
		checked, err := protocol.NewCheckedBlock(block)
		if err == nil {
			execution, err = compute.GetEngine(c.loop).ExecuteBlock(parent, checked)
		}
		return err
	}, func(err error) {
		if err != nil {
			c.store.stopValidator(fmt.Errorf("execute final block: %w", err))
		} else if c.state == parent {
			c.staged, c.isStaging = append(c.staged, execution), false
		}
	})
}

// importState takes a state that was not downloaded.
func (c *Chain) importState(state *ledger.State) {
	c.imported = state
	c.replaceDownload(nil)
	c.store.writer.saveSnapshot(state, 0)
}

func (c *Chain) continueDownload() {
	current := c.download
	if current != nil && !current.isStarted() || c.store.partial.isAheadOf(c.service.root) {
		return
	}
	if current != nil && current.importer.IsComplete() {
		c.finishDownload()
		return
	}
	if c.suspendIfTooSlow() {
		return
	}
	if current != nil {
		current.observeRootOrigin(c.getRootOrigin())
	}
	checkpoint := c.policy.selectHeader(c.loop.Elapsed(), c.service.root, c.store.shard, current, c.getNextHeight(), c.findRecentHeader())
	if checkpoint == nil {
		c.discardDownload()
		return
	}
	if resumable := c.store.partial.findResumable(c.getRecord()); resumable != nil && resumable.Height >= c.getNextHeight() {
		checkpoint = resumable // Its sources still hold their leases.
	}
	switch {
	case current != nil && current.header.Height == checkpoint.Height:
		current.requestChunks()
	case checkpoint.IsInactive():
		c.importState(ledger.NewInactiveState(c.service.config, checkpoint))
	case checkpoint.Height == 0 && !c.hasTriedGenesis:
		c.loadGenesis(checkpoint)
	default:
		c.startDownload(checkpoint)
	}
}

func (c *Chain) getRootOrigin() protocol.Timestamp {
	return c.service.root.Timestamp.Add(-c.loop.Elapsed())
}

func (c *Chain) isDownloadRecent() bool {
	return c.download != nil && c.download.header == c.policy.recent
}

// isBehindUrgentDownload reports whether this is the validator's next shard, and its current one needs the link and the
// processor. Such a download ends or stalls within maxRecentAge.
func (c *Chain) isBehindUrgentDownload() bool {
	root, self := c.service.root, c.service.self
	return !root.IsSeated(self, c.store.shard) && slices.ContainsFunc(c.service.replicas, func(other *replica) bool {
		return other.chain != nil && other.chain.isDownloadRecent() && !other.chain.download.isStalled && root.IsSeated(self, other.store.shard)
	})
}

// findRecentHeader returns that of the state which members serve from memory, or nil. A paced download would outlast it.
func (c *Chain) findRecentHeader() *protocol.ShardHeader {
	if !isDownloadUrgent(c.service.root, c.service.self, c.store.shard) {
		return nil
	}
	return c.store.recent.header
}

func (c *Chain) startDownload(checkpoint *protocol.ShardHeader) {
	started := &download{header: checkpoint, file: &c.store.partial, sources: &c.sources, requester: c.requester, calls: map[int]*peerCall{}}
	started.isStalled, started.rootOrigin = c.download != nil && c.download.isStalled, c.getRootOrigin()
	c.hasStartedDownload = true
	c.replaceDownload(started)
	if c.isDownloadRecent() {
		c.requester.ForgetFailures() // They concern other states, or a time in which this validator was cut off.
	}
	c.store.partial.openCheckpoint(c.service.config, checkpoint, func(importer *ledger.Importer) {
		if c.download == started {
			storedCount, _ := importer.CountChunks()
			c.loop.Logger().Info(LogDownloadStarted, "shard", checkpoint.Shard, "height", checkpoint.Height, "stored_chunks", storedCount)
			started.startImport(importer, drawDownloadPace(c.loop, c.service.root, c.service.self, checkpoint.Shard))
			c.advanceState()
		}
	})
}

func (c *Chain) finishDownload() {
	finished := c.download
	state, err := finished.importer.Finish()
	if err != nil {
		c.store.stopValidator(fmt.Errorf("import final checkpoint: %w", err))
		return
	}
	c.loop.Logger().Info(LogDownloadFinished, "shard", c.store.shard, "height", finished.header.Height,
		"chunks", state.ChunkCount(), "invalid_chunks", finished.invalidCount, "lost_sources", c.requester.LostPeers,
		"duration", c.loop.Elapsed()-finished.startTime)
	c.policy.recordDownload(c.loop.Elapsed() - finished.startTime)
	c.imported = state
	c.replaceDownload(nil)
	c.fetcher.requester = c.requester // The snapshot's sources hold a lease on the blocks after it.
	c.store.partial.commitSnapshot(finished.header)
}

func (c *Chain) discardDownload() {
	c.replaceDownload(nil)
	c.store.partial.removeFile()
}

// replaceDownload ends the requests of the current download. next may be nil.
func (c *Chain) replaceDownload(next *download) {
	if c.download != nil {
		for _, call := range c.download.calls {
			call.Abandon()
		}
	}
	c.download = next
}
