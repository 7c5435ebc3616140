package statesync

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// The strongest 1/permanentWriterDivisor of a committee, and at least minWriters members, write every checkpoint.
	permanentWriterDivisor = 10
	minWriters             = 4
	// heavyEpochTransfers take a restarting validator about a second to execute again.
	heavyEpochTransfers = 1 << 17
)

// hasHeavyEpochs reports whether the blocks of one more epoch would noticeably delay a restart.
func hasHeavyEpochs(root *rootchain.State, shard protocol.ShardID) bool {
	return uint64(root.GetShardRate(shard)/rootchain.RateScale)*uint64(root.Parameters.EpochDuration/time.Second) >= heavyEpochTransfers
}

// listSnapshotWriters returns the members that write this epoch's checkpoints: the strongest ones, and the
// cohort that is halfway between two downloads. With heavy epochs, both cohorts next to that one write instead.
func listSnapshotWriters(root *rootchain.State, shard protocol.ShardID) (writers []protocol.ValidatorID) {
	period, phase := max(root.Parameters.CohortCount, 1), protocol.Epoch(1+root.Parameters.CohortCount/2)
	if hasHeavyEpochs(root, shard) {
		period, phase = 2, 0
	}
	ranked := rootchain.RankByCapacity(root, root.Shards[shard].Term.Committee)
	for rank, member := range ranked {
		isPermanent := rank < max(len(ranked)/permanentWriterDivisor, minWriters)
		if isPermanent || root.Validators[member].Cohort%period == assignment.GetMovingCohort(root.Epoch+phase, period) {
			writers = append(writers, member)
		}
	}
	return writers
}

// canSkipSnapshot reports whether self may omit the snapshot of a checkpoint. Each member still holds one of
// the root's checkpoints, so that it alone can hand over the shard (S16).
func canSkipSnapshot(root *rootchain.State, self protocol.ValidatorID, stored *store) bool {
	record := root.Shards[stored.shard]
	checkpoints := record.Checkpoints
	if hasHeavyEpochs(root, stored.shard) {
		checkpoints = checkpoints[max(len(checkpoints)-2, 0):]
	}
	return !hasFewReplicas(record) && stored.hasAnySnapshot(checkpoints) && !slices.Contains(listSnapshotWriters(root, stored.shard), self)
}

func getNewestCheckpoint(record *rootchain.ShardRecord) *protocol.ShardHeader {
	return record.Checkpoints[len(record.Checkpoints)-1]
}

// isHeadOverdue reports whether shard has had no final block for over three LeaderTimeouts, whatever the cause.
func isHeadOverdue(root *rootchain.State, shard protocol.ShardID) bool {
	return root.Timestamp.Sub(root.Shards[shard].ProgressTime) > 3*root.Parameters.LeaderTimeout
}

// getNewestServedHeader returns the newest header whose snapshot a peer may hold. A stalled shard gets no further
// checkpoint, so a member that has lost the data of the last ones serves its head instead.
func getNewestServedHeader(root *rootchain.State, shard protocol.ShardID) *protocol.ShardHeader {
	if isHeadOverdue(root, shard) {
		return root.GetHead(shard)
	}
	return getNewestCheckpoint(root.Shards[shard])
}

// needsHeadSnapshot reports whether the newest snapshot of a stalled shard is at no checkpoint, as after damage, and
// state can replace it by one that peers can verify.
func needsHeadSnapshot(root *rootchain.State, stored *store, state *ledger.State) bool {
	record, newest := root.Shards[stored.shard], stored.getNewestSnapshot()
	return isHeadOverdue(root, stored.shard) && state.HeaderHash() == record.HeadHash && newest != nil &&
		!slices.ContainsFunc(record.Checkpoints, func(checkpoint *protocol.ShardHeader) bool { return checkpoint.Height == newest.header.Height })
}

// getPreviousCheckpoint returns the checkpoint before the newest, if there is one. Every member keeps the blocks after it.
func getPreviousCheckpoint(record *rootchain.ShardRecord) *protocol.ShardHeader {
	return record.Checkpoints[max(len(record.Checkpoints)-2, 0)]
}

// hasFewReplicas reports whether a shard has too few members to rely on peers after damage to a snapshot.
func hasFewReplicas(record *rootchain.ShardRecord) bool {
	return len(record.Term.Committee.Members) <= minWriters
}

// getSnapshotFloor returns the height below which a snapshot is needed only until a newer one is durable.
func getSnapshotFloor(record *rootchain.ShardRecord) protocol.Height {
	if hasFewReplicas(record) {
		return getPreviousCheckpoint(record).Height
	}
	return getNewestCheckpoint(record).Height
}
