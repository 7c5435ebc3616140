package archive

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// probeCount is the number of attempts in which a gap is requested at its end, at its start and in between.
	probeCount = 3
	// maxRetryDoublings bounds the delay after a failed attempt, which starts at a root interval.
	maxRetryDoublings = 10
	// A faulty holder could pad a valid proof to fill the disk. So a proof may have initialProofBytes, and twice as
	// many after each failed attempt, up to maxProofBytes.
	initialProofBytes = 64 << 10
	maxProofBytes     = 4 << 20
	// Pauses leave half of a link or processor to the validator's shard. A slow machine needs more for the root chain and its clients.
	defaultPauseFactor = 1
	slowPauseFactor    = 3
)

// gap is a range of final blocks that this validator must hold, and that the recorder will not write.
type gap struct {
	shard protocol.ShardID
	heightRange
}

type gapRetry struct {
	failureCount int
	retryTime    time.Duration
	// deniedCount is the number of blocks at the end of the gap that their holders no longer have. Holders prune their
	// oldest blocks first, so it covers each holderSet of which every holder has denied the last missing block.
	deniedCount protocol.Height
	// probedCount is the number of blocks at the end of the gap whose holder sets the current pass has asked. It is ahead of
	// deniedCount after a failure that is no denial, so a holder that claims a lost block hides no earlier holder set.
	probedCount protocol.Height
}

func (g gap) countBlocks() protocol.Height { return g.last - g.first + 1 }

// refiller closes gaps, one segment at a time and newest first. It copies a segment from another holder, or
// else builds one from the block store, with the proof of the shard's head or of the segment that follows the gap.
type refiller struct {
	*environment
	recorder      *recorder
	fetcher       *fetcher
	directorySync *directorySync
	retries       map[gap]gapRetry
	// requiredHeights holds the shards' heads at the first root block after the start, so it bounds the blocks of a lost disk.
	requiredHeights map[protocol.ShardID]protocol.Height
	isActive        bool
	// isPaused leaves the link and the processor to the root chain, without which this validator serves nobody.
	isPaused bool
	// pauseFactor is the ratio of the pause after a copy to its duration.
	pauseFactor time.Duration
}

// listGaps returns the gaps of each shard, newest first.
func (r *refiller) listGaps() (gaps []gap) {
	for index, inventory := range r.inventories {
		shard := protocol.ShardID(index)
		for _, heights := range slices.Backward(inventory.missing) {
			if first, isRecording := r.recorder.findFirstHeight(shard); isRecording {
				heights.last = min(heights.last, first-1)
			} else if heights.last == unboundedHeight { // State sync or the next checkpoint brings the later blocks.
				if heights.last = max(inventory.checkpointHeight, r.recorder.getLastHeight(shard)); !r.recorder.expectsBlocks(shard) {
					heights.last = max(heights.last, r.requiredHeights[shard])
				}
			}
			if heights.first <= heights.last {
				gaps = append(gaps, gap{shard, heights})
			}
		}
	}
	return gaps
}

// recordRequiredHeights has no effect after its first call.
func (r *refiller) recordRequiredHeights() {
	if r.requiredHeights == nil {
		r.requiredHeights = map[protocol.ShardID]protocol.Height{}
		for shard := range protocol.ShardID(len(r.root.Shards)) {
			r.requiredHeights[shard] = r.root.GetHead(shard).Height
		}
	}
}

// isPending reports whether this validator expects to archive the block that query selects.
func (r *refiller) isPending(query protocol.SegmentQuery) bool {
	if r.root == nil || isAfterHead(query, r.root.GetHead(query.Shard)) ||
		r.directorySync.isProgressing() && !r.directory.knowsHolders(query, r.retentionTime) {
		return true
	}
	height := r.findMinHeight(query)
	for failed, retry := range r.retries {
		if failed.shard == query.Shard && failed.first <= height && height <= failed.last && retry.failureCount > probeCount {
			return false
		}
	}
	return r.inventories[query.Shard].missing.hasHeight(height)
}

// countDeniedBlocks returns the size of all gaps, and whether their holders have denied all of them.
func (r *refiller) countDeniedBlocks() (blockCount protocol.Height, areAllDenied bool) {
	for _, listed := range r.listGaps() {
		retry := r.retries[listed]
		if retry.deniedCount < listed.countBlocks() || retry.failureCount <= probeCount {
			return 0, false
		}
		blockCount += retry.deniedCount
	}
	return blockCount, true
}

// startNextAttempt selects, of the gaps that are due, the one with the fewest failures.
func (r *refiller) startNextAttempt() {
	if r.isActive || r.isPaused {
		return
	}
	gaps, retries := r.listGaps(), make(map[gap]gapRetry)
	for _, listed := range gaps {
		retries[listed] = r.retries[listed]
	}
	r.retries = retries
	if gaps = slices.DeleteFunc(gaps, func(g gap) bool { return retries[g].retryTime > r.Loop.Elapsed() }); len(gaps) > 0 {
		r.refillGap(slices.MinFunc(gaps, func(a, b gap) int { return cmp.Compare(retries[a].failureCount, retries[b].failureCount) }))
	}
}

func (r *refiller) refillGap(target gap) {
	r.isActive = true
	startTime, retry := r.Loop.Elapsed(), r.retries[target]
	failureCount, deniedCount := retry.failureCount, retry.deniedCount
	var hasProgressed bool
	finishAttempt := func() {
		if !hasProgressed {
			retry.failureCount, retry.retryTime = failureCount+1, r.Loop.Elapsed()+r.Parameters.RootInterval<<min(failureCount, maxRetryDoublings)
		}
		// A success has changed the gap, which discards this entry.
		r.retries[target], r.isActive = retry, false
		r.startNextAttempt()
	}
	// Blocks that nobody has must not hide the rest of the gap.
	randomHeight := target.first + protocol.Height(r.Loop.Random().Uint64N(uint64(target.countBlocks())))
	if retry.probedCount >= target.countBlocks() {
		retry.probedCount = deniedCount % target.countBlocks()
	}
	endHeight := target.last - retry.probedCount
	height := [probeCount]protocol.Height{endHeight, target.first, randomHeight}[failureCount%probeCount]
	isUsable := func(segment *protocol.Segment) bool { return isStorable(segment, failureCount) }
	r.downloadSegment(target.shard, height, isUsable, func(segment *protocol.Segment, err error) {
		isDenied := errors.Is(err, ErrNotFound)
		if err != nil && height == endHeight {
			probedCount := target.last - max(target.first, r.directory.findFirstHeight(target.shard, height)) + 1
			if isDenied && retry.probedCount <= deniedCount {
				retry.deniedCount = max(deniedCount, probedCount)
			}
			retry.probedCount, hasProgressed = probedCount, isDenied && deniedCount < target.countBlocks()
		}
		if !isDenied && err != nil && failureCount >= 2*probeCount && deniedCount < target.countBlocks() {
			r.Loop.Logger().Warn(logIncomplete, "shard", target.shard, "first_height", target.first, "last_height", target.last, "error", err)
		}
		if isStorable(segment, failureCount) {
			segment = trimSegment(segment, target.heightRange)
			r.store.writeSegments([]*protocol.Segment{segment}, func() { r.Loop.After(r.pauseFactor*(r.Loop.Elapsed()-startTime), finishAttempt) })
			return
		}
		r.rebuildSegment(target, func(segment *protocol.Segment) {
			if isStorable(segment, failureCount) {
				r.store.writeSegments([]*protocol.Segment{segment}, finishAttempt)
			} else {
				finishAttempt()
			}
		})
	})
}

// isStorable reports whether segment, which may be nil, is good enough after failureCount attempts. Without a parent,
// it does not answer a query for the time before its first block.
func isStorable(segment *protocol.Segment, failureCount int) bool {
	return segment != nil && len(segment.Proof.Ancestors) <= protocol.MaxProofDescendants-protocol.MaxSegmentBlocks &&
		codec.MeasureSize(&segment.Proof) <= min(initialProofBytes<<min(failureCount, maxRetryDoublings), maxProofBytes) &&
		(segment.Parent != nil || segment.Blocks[0].Header.Height == 1 || failureCount >= probeCount)
}

// trimSegment returns the blocks of segment within heights, which it overlaps. Otherwise a faulty holder could fill
// Config.MaxBytes with valid segments that each add one block.
func trimSegment(segment *protocol.Segment, heights heightRange) *protocol.Segment {
	original := segment.GetRange()
	firstIndex := int(max(heights.first, original.FirstHeight) - original.FirstHeight)
	lastIndex := int(min(heights.last, original.LastHeight) - original.FirstHeight)
	return sliceSegment(segment, firstIndex, lastIndex)
}

func sliceSegment(segment *protocol.Segment, firstIndex, lastIndex int) *protocol.Segment {
	trimmed := &protocol.Segment{Parent: segment.Parent, Blocks: segment.Blocks[firstIndex : lastIndex+1], Proof: segment.ProveBlock(lastIndex)}
	if firstIndex > 0 {
		trimmed.Parent = &segment.Blocks[firstIndex-1].Header
	}
	return trimmed
}

// downloadSegment calls done with a verified segment that has the block at height, or with nil and an error.
func (r *refiller) downloadSegment(shard protocol.ShardID, height protocol.Height, isUsable func(*protocol.Segment) bool, done func(*protocol.Segment, error)) {
	query := protocol.SegmentQuery{Shard: shard, Height: height}
	var segment *protocol.Segment
	caller := Caller{ID: "refiller", isUsable: isUsable, onVerified: func(verified *protocol.Segment) { segment = verified }}
	r.fetcher.startFetch(caller, query, func(data []byte, err error) {
		if segment != nil {
			done(segment, nil)
			return
		}
		r.Loop.RunBackground(func() {
			if err == nil {
				segment, err = r.verifySegment(query, data)
			}
		}, func() {
			if err != nil {
				r.Loop.Logger().Debug("could not copy a segment", "query", query, "error", err)
			}
			done(segment, err)
		})
	})
}

func (r *refiller) verifySegment(query protocol.SegmentQuery, data []byte) (*protocol.Segment, error) {
	segment, err := decodeAnswer(query, data)
	if err != nil {
		return nil, err
	}
	if err := r.VerifyRootProof(&segment.Proof.Final.Root); err != nil {
		return nil, err
	}
	return segment, nil
}

// rebuildSegment calls done with the last blocks of target from the block store, or with nil. No block may ever follow a
// shard's head, so the root chain proves that one.
func (r *refiller) rebuildSegment(target gap, done func(*protocol.Segment)) {
	if final, found := r.recorder.proveHeader(target.shard, target.last); found {
		r.readSegment(target, final.Header.Hash(), func(*protocol.ShardHeader) protocol.BlockProof { return protocol.BlockProof{Final: *final} }, done)
		return
	}
	r.downloadSegment(target.shard, target.last+1, nil, func(successor *protocol.Segment, _ error) {
		if successor == nil {
			done(nil)
			return
		}
		childIndex := int(target.last + 1 - successor.Blocks[0].Header.Height)
		r.readSegment(target, successor.Blocks[childIndex].Header.Parent, func(last *protocol.ShardHeader) protocol.BlockProof {
			proof := successor.ProveBlock(childIndex)
			proof.Ancestors = slices.Insert(proof.Ancestors, 0, *last)
			return proof
		}, done)
	})
}

// readSegment calls done with the stored blocks that end target with lastHash, or with nil.
func (r *refiller) readSegment(target gap, lastHash protocol.Hash, proveBlock func(*protocol.ShardHeader) protocol.BlockProof, done func(*protocol.Segment)) {
	child := &protocol.ShardHeader{Shard: target.shard, Height: target.last + 1, Parent: lastHash}
	r.ReadAncestors(child, int(min(target.countBlocks(), protocol.MaxSegmentBlocks)), writeBytes, func(parent *protocol.ShardHeader, blocks []*protocol.ShardBlock) {
		var segment *protocol.Segment
		if len(blocks) > 0 {
			segment = &protocol.Segment{Parent: parent, Blocks: blocks, Proof: proveBlock(&blocks[len(blocks)-1].Header)}
		}
		r.Loop.Post(func() { done(segment) })
	})
}
