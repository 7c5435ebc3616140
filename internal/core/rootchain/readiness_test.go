package rootchain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

func TestEpochDoesNotWaitForSlowMovers(t *testing.T) {
	const seatCount = 100
	for name, test := range map[string]struct {
		slowCount, unreadyCount int
		isFullEpoch, expected   bool
	}{
		"a tenth unready":        {0, 10, false, true},
		"only slow movers":       {40, 15, true, true},
		"short epoch":            {40, 15, false, false},
		"one fast mover unready": {14, 15, true, false},
		"no quorum of fast ones": {48, 15, true, false},
	} {
		s, next, ready := new(State), new(protocol.Committee), protocol.NewBitmap(seatCount)
		for seat := range seatCount {
			score := reputation.Score{Capacity: 1000}
			if seat < test.slowCount {
				score.Capacity = 300
			}
			if seat >= test.unreadyCount {
				ready.Set(seat)
			}
			s.Validators, next.Members = append(s.Validators, Validator{Score: score}), append(next.Members, protocol.ValidatorID(seat))
		}
		require.Equal(t, test.expected, isCommitteeReady(s, next, ready, test.isFullEpoch), name)
	}
}

func TestEpochDoesNotWaitForWeakMoversUnderLoad(t *testing.T) {
	const seatCount, unreadyWeakCount, unreadyFastCount = 100, 15, 10
	for name, test := range map[string]struct {
		weak, median reputation.Capacity
		rate         Rate
		extraCount   int // Of unready fast movers.
		sizeKiB      uint64
		expected     bool
	}{
		"large idle shard":     {50, 1000, 0, 0, 2000, true},
		"weak":                 {50, 1000, MinLoadRate, 0, 1000, true},
		"another fast mover":   {50, 1000, MinLoadRate, 1, 1000, false},
		"no load":              {50, 1000, MinLoadRate - 1, 0, 1000, false},
		"home machines":        {300, 3500, MinLoadRate, 0, 1000, false},
		"all capacities low":   {50, 140, MinLoadRate, 0, 1000, false},
		"no answer to a probe": {reputation.ComputeRate(reputation.MaxDelay), 1000, MinLoadRate, 0, 1000, false},
	} {
		next, record := new(protocol.Committee), &ShardRecord{Head: new(protocol.ShardHeader), Ready: protocol.NewBitmap(seatCount)}
		s := &State{Shards: []*ShardRecord{record}, Assignment: &Assignment{Shards: []*protocol.Committee{next}}}
		s.NextAssignment, s.Parameters.LeaderTimeout, record.traffic.rate = s.Assignment, time.Second, test.rate
		s.Parameters.EpochDuration, record.Head.Slots.SizeKiB = 30*time.Second, test.sizeKiB
		for seat := range seatCount {
			score := reputation.Score{Capacity: test.median}
			if seat < unreadyWeakCount {
				score.Capacity = test.weak
			}
			if seat >= unreadyWeakCount+unreadyFastCount+test.extraCount {
				record.Ready.Set(seat)
			}
			s.Validators, next.Members = append(s.Validators, Validator{Score: score}), append(next.Members, protocol.ValidatorID(seat))
		}
		readyCount := record.Ready.Count()
		require.Equal(t, test.expected, isCommitteeReady(s, next, listUnawaitedSeats(s, 0), false), name)
		require.Equal(t, readyCount, record.Ready.Count(), "a weak member counts as a holder")
	}
}
