package rootchain

import (
	"encoding/binary"
	"time"

	"github.com/salvora/salvora/protocol"
)

// SkipEpoch changes s as an epoch of duration does in which every member votes, but without its blocks. If areMovesDone,
// the slots of a retiring shard have left it by then.
func SkipEpoch(s *State, duration time.Duration, areMovesDone bool) {
	s.Timestamp, s.Height = s.Timestamp.Add(duration), s.Height+1
	if areMovesDone && s.ShardPlan.Phase == PhaseEmptying {
		s.Slots.InactiveCount++
		closeShard(s, s.Shards[s.CountActiveShards()])
	}
	for shard, record := range s.ListOpenShards() {
		head, committee := *record.Head, s.Assignment.Shards[shard]
		head.Slots.InactiveCount = s.Slots.InactiveCount
		record.Head, record.Term.Committee = &head, committee
		record.evidence.AddVotes(committee.Members, selectSeats(committee, func(protocol.ValidatorID) bool { return true }))
	}
	s.NextAssignment = computeNextAssignment(s, deriveSeed(binary.BigEndian.AppendUint64(nil, uint64(s.Epoch))))
	parent := *s
	closeEpoch(&transition{parent: &parent, state: s})
}
