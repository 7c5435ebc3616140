package archive

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// A write starts at half of a segment's limits, so that the blocks of one more root block still fit.
	writeBlocks = protocol.MaxSegmentBlocks / 2
	writeBytes  = protocol.MaxSegmentPayload / 2
	// overlapBlocks is the number of blocks before a handover that the next holders repeat. It exceeds what the
	// previous holders can have left unwritten.
	overlapBlocks = writeBlocks + protocol.MaxPipelineDepth
	// maxBufferedBlocks bounds the blocks that wait for a proof or for the disk, and those that one write
	// recovers from the block store. A holder that lags by more leaves a gap, which the other holders cover.
	maxBufferedBlocks = 128
	// retainedUpdates is the number of root blocks by which a shard may trail and still get its proofs.
	retainedUpdates = 32
)

// recorder writes the final blocks of which this validator is a holder.
type recorder struct {
	*environment
	updates []*rootchain.Update
	buffers []blockBuffer // By shard.
}

type blockBuffer struct {
	blocks    []*protocol.ShardBlock // Consecutive.
	written   *protocol.ShardHeader  // The last one of the latest write, or nil.
	isWriting bool
}

func newRecorder(env *environment) *recorder {
	return &recorder{environment: env, buffers: make([]blockBuffer, env.Parameters.ShardCount)}
}

func (r *recorder) observeBlock(block *protocol.ShardBlock) {
	buffer := &r.buffers[block.Header.Shard]
	if count := len(buffer.blocks); count > 0 && buffer.blocks[count-1].Header.Height+1 != block.Header.Height {
		buffer.blocks = nil
	}
	buffer.blocks = bounded.Append(buffer.blocks, block, maxBufferedBlocks)
}

func (r *recorder) observeRoot(update *rootchain.Update) {
	r.updates = bounded.Append(r.updates, update, retainedUpdates)
	for shard := range r.buffers {
		if buffer := &r.buffers[shard]; len(buffer.blocks) > 0 && !buffer.isWriting {
			r.flushIfDue(protocol.ShardID(shard), buffer)
		}
	}
}

func (r *recorder) flushIfDue(shard protocol.ShardID, buffer *blockBuffer) {
	// A block may overtake the root block that names its holders.
	head := r.root.GetHead(shard).Height
	for len(buffer.blocks) > 0 && buffer.blocks[0].Header.Height <= head && !r.directory.isHolder(shard, buffer.blocks[0].Header.Height) {
		buffer.blocks = slices.Delete(buffer.blocks, 0, 1)
	}
	var count, byteCount int
	var isLast bool
	for ; count < len(buffer.blocks) && buffer.blocks[count].Header.Height <= head && !isLast; count++ {
		header := &buffer.blocks[count].Header
		byteCount, isLast = byteCount+int(header.PayloadSize), !r.directory.isHolder(shard, header.Height+1)
	}
	if count < writeBlocks && byteCount < writeBytes && !isLast {
		return
	}
	for _, update := range slices.Backward(r.updates) {
		if final, found := update.ProveHeader(shard, buffer.blocks[count-1].Header.Height); found {
			run := &protocol.Segment{Blocks: slices.Clone(buffer.blocks[:count]), Proof: protocol.BlockProof{Final: *final}}
			run.Parent, buffer.written = buffer.written, &final.Header
			buffer.blocks, buffer.isWriting = slices.Delete(buffer.blocks, 0, count), true
			r.writeRun(run, func() { buffer.isWriting = false })
			return
		}
	}
	if isLast { // No later block will bring a proof.
		buffer.blocks = slices.Delete(buffer.blocks, 0, count)
	}
}

// writeRun stores run, which may exceed the limits of a segment, with the unwritten blocks before it.
func (r *recorder) writeRun(run *protocol.Segment, done func()) {
	heights := run.GetRange()
	from, stored := heights.FirstHeight, r.store.getHeight(heights.Shard)
	if heights.LastHeight <= stored { // The shard replays its blocks after a restart.
		done()
		return
	}
	for from > stored+1 && heights.FirstHeight-from < maxBufferedBlocks && r.directory.isHolder(heights.Shard, from-1) {
		from--
	}
	if run.Parent == nil || run.Parent.Height+1 != heights.FirstHeight || from < heights.FirstHeight {
		run.Parent, from = nil, max(from-1, 1) // A repeated block also joins the block times of two segments.
	}
	r.recoverBlocks(heights.Shard, from, heights.FirstHeight, nil, func(recovered []*protocol.ShardBlock) {
		run.Blocks = slices.Concat(recovered, run.Blocks)
		r.store.writeSegments(splitRun(run), done)
	})
}

// recoverBlocks extends blocks with the heights in [from, end), and passes the longest consecutive suffix to done.
func (r *recorder) recoverBlocks(shard protocol.ShardID, from, end protocol.Height, blocks []*protocol.ShardBlock, done func([]*protocol.ShardBlock)) {
	if from >= end {
		done(blocks)
		return
	}
	r.ReadFinalBlocks(shard, from, writeBytes, func(page []*protocol.ShardBlock) {
		r.Loop.Post(func() {
			if count := min(protocol.Height(len(page)), end-from); count > 0 {
				r.recoverBlocks(shard, from+count, end, append(blocks, page[:count]...), done)
			} else {
				r.recoverBlocks(shard, from+1, end, nil, done)
			}
		})
	})
}

// splitRun divides run into segments within the limits.
func splitRun(run *protocol.Segment) (segments []*protocol.Segment) {
	parent, start, byteCount := run.Parent, 0, uint32(0)
	for index, block := range run.Blocks {
		byteCount += block.Header.PayloadSize
		end := index + 1
		if end == len(run.Blocks) || end-start == protocol.MaxSegmentBlocks || byteCount+run.Blocks[end].Header.PayloadSize > protocol.MaxSegmentPayload {
			segments = append(segments, &protocol.Segment{Parent: parent, Blocks: run.Blocks[start:end], Proof: run.ProveBlock(index)})
			parent, start, byteCount = &block.Header, end, 0
		}
	}
	return segments
}
