package migrate

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/parallel"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// rollBackLedger returns the ledger of the newest root block whose shard heads all have a copy, and describes what that
// undoes. cause is the statesync.ErrMissingState of the last root block.
//
// Every shard goes back, because the others have applied credits of the lost blocks, and deleted those that they sent there.
func (r currentReader) rollBackLedger(ctx context.Context, cause error, stateDirectory string, dataDirectories []string, overrides Overrides) (_ *export.Source, undone string, _ error) {
	stored, err := r.readRootChain(dataDirectories)
	if err != nil {
		return nil, "", err
	}
	last := stored.Last
	hasState := make([]func(*protocol.ShardHeader) bool, len(last.Shards))
	err = parallel.Run(ctx, len(hasState), func(index int) error {
		shard := protocol.ShardID(index)
		hasState[shard] = statesync.IndexStates(r.getShardSource(shard, stateDirectory, dataDirectories))
		return nil
	})
	if err != nil {
		return nil, "", err
	}
	root, err := stored.FindState(openLastChain(stored, dataDirectories).GetHash, func(state *rootchain.State) bool {
		for shard := range protocol.ShardID(len(hasState)) {
			if !hasState[shard](state.GetHead(shard)) {
				return false
			}
		}
		return state.Height > 0 // The genesis would continue nothing.
	})
	if err != nil || root == nil {
		return nil, "", errors.Join(fmt.Errorf("%w; add the data directories of that shard's current and earlier members. No earlier root block has a copy of "+
			`every shard either: to go back to one, pass backups of one time, with a member of each committee, and --accept-lost-payments to "salvora ledger export"`, cause), err)
	}
	if undone = describeRollback(root, last); !overrides.AcceptsLostPayments {
		return nil, "", fmt.Errorf("%w: %w; add the data directories of that shard's current and earlier members. If no copy exists, pass --accept-lost-payments, with this result. %s", ErrLaterBlocks, cause, undone)
	}
	source, err := r.readLedgerAt(ctx, stored, root, stateDirectory, dataDirectories)
	source.UndoneRootHeight = last.Height
	return source, undone, err
}

func describeRollback(root, last *rootchain.State) string {
	var ranges []string
	for shard := range protocol.ShardID(len(last.Shards)) {
		if first, end := root.GetHead(shard).Height+1, last.GetHead(shard).Height; first <= end {
			ranges = append(ranges, fmt.Sprintf("heights %d to %d of shard %d", first, end, shard))
		}
	}
	return fmt.Sprintf("The ledger ends at root height %d of %s, the newest with a copy of every shard. That undoes every payment up to root height %d of %s: %s. Tell payers and merchants both times",
		root.Height, root.Timestamp.Time().Format(time.RFC3339Nano), last.Height, last.Timestamp.Time().Format(time.RFC3339Nano), strings.Join(ranges, ", "))
}
