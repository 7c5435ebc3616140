package archive

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// A write starts at half of a segment's limits, so that the blocks of one more root block still fit.
	writeBlocks = protocol.MaxSegmentBlocks / 2
	writeBytes  = protocol.MaxSegmentPayload / 2
	// overlapBlocks is the number of blocks before a handover that the next holders repeat. It exceeds what the
	// previous holders can have left unwritten.
	overlapBlocks = writeBlocks + protocol.MaxPipelineDepth
	// maxBufferedBlocks bounds the blocks that wait for a proof or for the disk.
	maxBufferedBlocks = 128
	// retainedUpdates is the number of root blocks by which a shard may trail and still get its proofs.
	retainedUpdates = 32
)

// recorder writes the final blocks of which this validator is a holder, as its shards report them. It may drop
// any block, because the block store keeps it for the refiller.
type recorder struct {
	*environment
	updates []*rootchain.Update
	buffers []blockBuffer // By shard.
}

type blockBuffer struct {
	parent  *protocol.ShardHeader  // Of the next block to write, or nil.
	blocks  []*protocol.ShardBlock // Consecutive.
	writing []*protocol.Segment
	isLight bool // No block will arrive.
}

func (b *blockBuffer) dropBlocks(count int) {
	b.parent = new(b.blocks[count-1].Header)
	b.blocks = slices.Delete(b.blocks, 0, count)
}

func newRecorder(env *environment) *recorder {
	return &recorder{environment: env, buffers: make([]blockBuffer, env.Parameters.ShardCount)}
}

func (r *recorder) observeFinal(header *protocol.ShardHeader, block *protocol.ShardBlock) {
	buffer := &r.buffers[header.Shard]
	previous := buffer.parent
	if count := len(buffer.blocks); count > 0 {
		previous = &buffer.blocks[count-1].Header
	}
	// A segment needs the parent of its first block.
	if block == nil || previous == nil && header.Height > 1 || previous != nil && previous.Height+1 != header.Height {
		buffer.parent, buffer.blocks = new(*header), nil
		return
	}
	if buffer.blocks = append(buffer.blocks, block); len(buffer.blocks) > maxBufferedBlocks {
		buffer.dropBlocks(1)
	}
}

// getLastHeight returns that of the latest final state of shard, or 0.
func (r *recorder) getLastHeight(shard protocol.ShardID) protocol.Height {
	switch buffer := &r.buffers[shard]; {
	case len(buffer.blocks) > 0:
		return buffer.blocks[len(buffer.blocks)-1].Header.Height
	case buffer.parent != nil:
		return buffer.parent.Height
	}
	return 0
}

// expectsBlocks reports whether state sync follows shard.
func (r *recorder) expectsBlocks(shard protocol.ShardID) bool {
	return r.root.IsSeated(r.Self, shard) && !r.buffers[shard].isLight
}

// isCatchingUp reports whether listGaps may still omit blocks that this validator must hold: state sync may skip them by a
// download of a later state, or they follow blocks that are not written yet.
func (r *recorder) isCatchingUp() bool {
	for index := range r.buffers {
		shard := protocol.ShardID(index)
		_, isRecording := r.findFirstHeight(shard)
		if (isRecording || r.expectsBlocks(shard)) && r.getLastHeight(shard)+protocol.MaxPipelineDepth < r.root.GetHead(shard).Height {
			return true
		}
	}
	return false
}

// findFirstHeight returns the lowest height of shard that is buffered or being written.
func (r *recorder) findFirstHeight(shard protocol.ShardID) (protocol.Height, bool) {
	blocks := r.buffers[shard].blocks
	if writing := r.buffers[shard].writing; len(writing) > 0 {
		blocks = writing[0].Blocks
	}
	if len(blocks) == 0 {
		return 0, false
	}
	return blocks[0].Header.Height, true
}

func (r *recorder) observeRoot(update *rootchain.Update) {
	r.updates = bounded.Append(r.updates, update, retainedUpdates)
	for shard := range r.buffers {
		if buffer := &r.buffers[shard]; len(buffer.blocks) > 0 && buffer.writing == nil {
			r.flushIfDue(protocol.ShardID(shard), buffer)
		}
	}
}

func (r *recorder) flushIfDue(shard protocol.ShardID, buffer *blockBuffer) {
	// A block may overtake the root block that names its holders.
	head, missing := r.root.GetHead(shard).Height, r.inventories[shard].missing
	for len(buffer.blocks) > 0 && buffer.blocks[0].Header.Height <= head && !missing.hasHeight(buffer.blocks[0].Header.Height) {
		buffer.dropBlocks(1)
	}
	// A member that restarts or replaces its disk reports no block up to the newest checkpoint again, so those must not
	// wait for later ones. The previous root state is used because the shard reports a block after the root does.
	checkpointHeight := getCheckpointHeight(r.updates[max(len(r.updates)-2, 0)].State, shard)
	var count, byteCount int
	isLast, isUrgent := false, buffer.isLight || r.root.Shards[shard].IsClosed // No later block may fill the buffer.
	for ; count < len(buffer.blocks) && buffer.blocks[count].Header.Height <= head && !isLast; count++ {
		header := &buffer.blocks[count].Header
		byteCount, isLast = byteCount+int(header.PayloadSize), !missing.hasHeight(header.Height+1)
		isUrgent = isUrgent || isLast || header.Height <= checkpointHeight || header.Height == head && r.root.IsStalled(shard)
	}
	if count == 0 || count < writeBlocks && byteCount < writeBytes && !isUrgent {
		return
	}
	if buffer.writing = r.buildSegments(buffer, count); buffer.writing != nil {
		r.store.writeSegments(buffer.writing, func() { buffer.writing = nil })
	}
	if buffer.writing != nil || isUrgent {
		buffer.dropBlocks(count)
	}
}

// buildSegments returns the first count blocks of buffer, or nil if no retained root block proves the last of them.
func (r *recorder) buildSegments(buffer *blockBuffer, count int) []*protocol.Segment {
	last := &buffer.blocks[count-1].Header
	final, found := r.proveHeader(last.Shard, last.Height)
	if !found {
		return nil
	}
	run := protocol.Segment{Parent: buffer.parent, Blocks: slices.Clone(buffer.blocks[:count]), Proof: protocol.BlockProof{Final: *final}}
	return run.Split()
}

// proveHeader is Update.ProveHeader of the newest retained root block that proves the header.
func (r *recorder) proveHeader(shard protocol.ShardID, height protocol.Height) (*protocol.HeaderProof, bool) {
	for _, update := range slices.Backward(r.updates) {
		if final, found := update.ProveHeader(shard, height); found {
			return final, true
		}
	}
	return nil, false
}

// segmentReader reads one encoded segment of about size bytes. read calls done with nil after a failure.
type segmentReader struct {
	size int
	read func(done func([]byte))
}

// findSegment returns nil unless a file, or blocks that are not written yet, answer query.
func (r *recorder) findSegment(query protocol.SegmentQuery) *segmentReader {
	if file := r.store.findFile(query); file != nil {
		return &segmentReader{int(file.size), func(done func([]byte)) { r.store.readSegment(file, query, done) }}
	}
	buffer := &r.buffers[query.Shard]
	segments, count := buffer.writing, 0
	for r.root != nil && count < len(buffer.blocks) && buffer.blocks[count].Header.Height <= r.root.GetHead(query.Shard).Height {
		count++
	}
	if count > 0 {
		segments = slices.Concat(segments, r.buildSegments(buffer, count))
	}
	index := slices.IndexFunc(segments, func(segment *protocol.Segment) bool { return query.MatchesRange(segment.GetRange()) })
	if index < 0 {
		return nil
	}
	size := codec.MeasureSize(&segments[index].Proof)
	for _, block := range segments[index].Blocks {
		size += codec.MeasureSize(&block.Header) + int(block.Header.PayloadSize)
	}
	return &segmentReader{size, func(done func([]byte)) {
		var data []byte
		r.Loop.RunBackground(func() { data = codec.Encode(segments[index]) }, func() { done(data) })
	}}
}
