package rootchain

import (
	"testing"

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
