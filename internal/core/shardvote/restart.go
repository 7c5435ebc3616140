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
	if b.synced == nil && update.SyncedHeight != 0 && update.State.Height >= update.SyncedHeight {
		b.synced = update.State
	}
}

// IsSynced reports whether the validator has caught up with the root chain.
func (b *RestartBarrier) IsSynced() bool { return b.synced != nil }

// IsFreshTerm reports whether the term was announced after this validator caught up.
func (b *RestartBarrier) IsFreshTerm(shard protocol.ShardID, term protocol.TermNumber) bool {
	return b.IsSynced() && term > b.synced.Shards[shard].GetNewestTerm().Number
}

// CanExtendHead reports whether this validator may vote for the block that follows the head of record in its current term.
func (b *RestartBarrier) CanExtendHead(record *rootchain.ShardRecord) bool {
	return b.isFreshBlock(protocol.BlockReference{Shard: record.Head.Shard, Term: record.Term.Number, Height: record.Head.Height + 1})
}

// isFreshBlock reports whether no earlier process can have voted at the term and height of block. Every
// vote is within MaxPipelineDepth of a head that the voter knew.
func (b *RestartBarrier) isFreshBlock(block protocol.BlockReference) bool {
	return b.IsFreshTerm(block.Shard, block.Term) || b.IsSynced() && !IsWithinPipeline(b.synced, block.Shard, block.Height)
}
