package shardvote

import (
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// RestartBarrier bounds what an earlier process of this validator can have signed, so that shard votes and
// proposals need no log (S6). The zero value permits no signature.
type RestartBarrier struct {
	// synced is newer than every root state that an earlier process can have seen, and nil until the
	// validator has caught up.
	synced *rootchain.State
}

// ObserveRoot takes each final root state, in order.
func (b *RestartBarrier) ObserveRoot(update *rootchain.Update) {
	if b.synced == nil && update.SyncedHeight != 0 && update.State.Height >= update.SyncedHeight && !update.MayBeReplayed {
		b.synced = update.State
	}
}

// IsSynced reports whether the validator has caught up with the root chain.
func (b *RestartBarrier) IsSynced() bool { return b.synced != nil }

// CountSyncedBlocks returns the number of root blocks from the one at which the validator caught up to height.
func (b *RestartBarrier) CountSyncedBlocks(height protocol.RootHeight) protocol.RootHeight {
	return height - min(height, b.synced.Height)
}

// IsFreshTerm reports whether the attempt of term started after this validator caught up. Each of its blocks then has a
// RootHeight that no earlier process has seen.
func (b *RestartBarrier) IsFreshTerm(term *rootchain.Term) bool {
	return b.IsSynced() && term.GetStartHeight() > b.synced.Height
}

// IsFreshBlock reports whether no earlier process can have voted at height in the attempt of term. Every
// vote is within MaxPipelineDepth of a head that the voter knew.
func (b *RestartBarrier) IsFreshBlock(shard protocol.ShardID, term *rootchain.Term, height protocol.Height) bool {
	return b.IsFreshTerm(term) || b.IsSynced() && !IsWithinPipeline(b.synced, shard, height)
}
