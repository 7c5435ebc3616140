package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// Operators restore the next validator after LogComplete, so it must follow the copy of every block that the old disk had.
func TestRestoredLightValidatorHasItsOldBlocksWhenItsArchiveIsComplete(t *testing.T) {
	for name, test := range map[string]struct{ isCatchingUp, hasBufferedBlocks bool }{
		"blocks after the checkpoint": {},
		"paused copies":               {isCatchingUp: true},
		"buffered blocks":             {hasBufferedBlocks: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			f.runRounds(150)
			queries := f.listArchivedQueries(0)
			last := queries[len(queries)-1]
			require.Greater(t, last.Height, getCheckpointHeight(f.chain.State, last.Shard))
			f.isReported = func(*protocol.ShardHeader) bool { return false }
			f.replaceDisk(0)
			service := f.nodes[0].service
			for shard := range protocol.ShardID(shardCount) {
				if checkpointHeight := getCheckpointHeight(f.chain.State, shard); test.hasBufferedBlocks {
					service.ObserveFinal(&f.blocks[shard][checkpointHeight-1].Header, nil)
					service.ObserveFinal(&f.blocks[shard][checkpointHeight].Header, f.blocks[shard][checkpointHeight])
				}
				service.ObserveLight(shard, true)
			}
			if test.isCatchingUp {
				f.editUpdate = func(update *rootchain.Update) { update.IsCatchingUp = true }
				f.runRounds(4)
				f.editUpdate = nil
			}
			f.requireCompletion(0)
			f.requireFiles(0, queries)
		})
	}
}
