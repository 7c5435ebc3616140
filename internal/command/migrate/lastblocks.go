package migrate

import (
	"context"
	"slices"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/parallel"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// buildMissingSegments returns the blocks up to root that dataDirectories have, and that archived lacks.
// Validators archive blocks in batches, so those include the last ones before every stop.
func buildMissingSegments(ctx context.Context, stored *rootnode.OfflineChain, root *rootchain.State, dataDirectories []string, archived []export.BlockRange) (segments []*protocol.Segment, _ error) {
	builders := make([]*segmentBuilder, len(root.Shards))
	err := parallel.Run(ctx, len(builders), func(shard int) error {
		builders[shard] = newSegmentBuilder(root.GetHead(protocol.ShardID(shard)), dataDirectories, archived)
		return nil
	})
	if err != nil {
		return nil, err
	}
	buildSegments := func(update *rootchain.Update, minBlockCount int) {
		for _, builder := range builders {
			segments = append(segments, builder.buildSegments(update, minBlockCount)...)
		}
	}
	var lastCertified *rootchain.Update
	_, err = stored.FindState(openLastChain(stored, dataDirectories).GetHash, func(state *rootchain.State) bool {
		if update := stored.FindUpdate(state); update != nil && update.Proof.HasCertificate() && state.Height <= root.Height {
			lastCertified = update
			buildSegments(update, protocol.MaxSegmentBlocks/2)
		}
		return false
	})
	// The last root block may be only notarized. The new genesis names its hash, which replaces a certificate.
	for _, update := range []*rootchain.Update{lastCertified, stored.FindUpdate(root)} {
		if update != nil {
			buildSegments(update, 1)
		}
	}
	return segments, err
}

// segmentBuilder holds one shard's blocks until a root block proves them.
type segmentBuilder struct {
	shard   protocol.ShardID
	blocks  []*protocol.ShardBlock // By ascending height.
	headers map[protocol.Height]*protocol.ShardHeader
}

func newSegmentBuilder(head *protocol.ShardHeader, dataDirectories []string, archived []export.BlockRange) *segmentBuilder {
	b := &segmentBuilder{shard: head.Shard, headers: make(map[protocol.Height]*protocol.ShardHeader)}
	missing := listMissingRanges(append(slices.Clone(archived), newEndMarker(int(head.Shard), head.Height)))
	isMissing := func(height protocol.Height) bool {
		return slices.ContainsFunc(missing, func(r export.BlockRange) bool {
			return r.Shard == b.shard && r.FirstHeight <= height && height <= r.LastHeight
		})
	}
	// A rollback cannot publish a segment whose proof is of an undone root block, but may keep some of its blocks.
	finder := offlinearchive.NewBlockFinder(b.shard, dataDirectories)
	findArchivedBlock := func(height protocol.Height, hash protocol.Hash) *protocol.ShardBlock {
		if !isMissing(height) && !isMissing(height+1) {
			return nil
		}
		return finder.FindBlock(height, hash)
	}
	statesync.VisitAncestors(head, openReadOnly(dataDirectories), findArchivedBlock, func(block *protocol.ShardBlock) {
		b.headers[block.Header.Height] = new(block.Header)
		if isMissing(block.Header.Height) {
			b.blocks = append(b.blocks, block)
		}
	})
	slices.Reverse(b.blocks)
	return b
}

// buildSegments removes the blocks up to the shard's head in update, if they are at least minBlockCount, and returns
// those that a proof can reach from that head.
func (b *segmentBuilder) buildSegments(update *rootchain.Update, minBlockCount int) (segments []*protocol.Segment) {
	headHeight := update.State.GetHead(b.shard).Height
	if len(b.blocks) < minBlockCount || b.blocks[minBlockCount-1].Header.Height > headHeight {
		return nil
	}
	final, _ := update.ProveHeader(b.shard, headHeight) // A root block proves each head.
	b.blocks = slices.DeleteFunc(b.blocks, func(block *protocol.ShardBlock) bool {
		return block.Header.Height+protocol.MaxProofDescendants < headHeight
	})
	for len(b.blocks) > 0 && b.blocks[0].Header.Height <= headHeight {
		height := b.blocks[0].Header.Height
		run := &protocol.Segment{Parent: b.headers[height-1], Proof: protocol.BlockProof{Final: *final}}
		for ; len(b.blocks) > 0 && b.blocks[0].Header.Height == height && height <= headHeight; height++ {
			run.Blocks, b.blocks = append(run.Blocks, b.blocks[0]), b.blocks[1:]
		}
		for height--; height < headHeight; height++ {
			run.Proof.Ancestors = append(run.Proof.Ancestors, *b.headers[height])
		}
		segments = append(segments, run.Split()...)
	}
	return segments
}
