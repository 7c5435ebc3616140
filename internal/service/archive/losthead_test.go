package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

// All holders restart at the close of a shard, and lose its last block but no other.
func TestBlocksBeforeTheLostHeadOfAClosedShardAreArchived(t *testing.T) {
	f := newFixture(t, 10)
	f.runRounds(writeBlocks + writeBlocks/2)
	f.isStalled = true
	for _, record := range f.chain.State.Shards {
		record.Checkpoints = []*protocol.ShardHeader{record.Head}
	}
	head := f.chain.State.GetHead(0).Height
	for id, node := range f.nodes {
		delete(node.stored[0], head)
		f.cutPower(id)
	}
	f.runRounds(200)
	isArchived := map[protocol.Height]bool{}
	for height := protocol.Height(1); height < head; height++ {
		isArchived[height] = f.fetchSegment(protocol.SegmentQuery{Height: height}) != nil
	}
	requireArchived := func(t testing.TB, last protocol.Height) {
		for height := protocol.Height(1); height <= last; height++ {
			require.True(t, isArchived[height], "height %d", height)
		}
	}
	knownbug.Expect(t, "simulator5-4", knownbug.Checks{
		Fixed: func(t testing.TB) { requireArchived(t, head-1) },
		Bound: func(t testing.TB) { requireArchived(t, head-writeBlocks) },
	})
}
