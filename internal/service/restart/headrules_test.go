package restart

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestS6AnswerTimeoutFallsOnlyForALargeNetworkAfterABriefHalt(t *testing.T) {
	for _, test := range []struct {
		seatCount              int
		haltDuration, expected time.Duration
	}{
		{1, 0, 30 * time.Second},
		{64, 0, 30 * time.Second},
		{320, 0, 6 * time.Second},
		{1000, 8 * time.Second, 2 * time.Second},
		{4000, -time.Hour, 2 * time.Second},
		{4000, 5 * time.Minute, 10 * time.Second},
		{4000, 15 * time.Minute, 30 * time.Second},
		{4000, 1000 * time.Hour, 30 * time.Second},
	} {
		require.Equal(t, test.expected, computeAnswerTimeout(test.seatCount, test.haltDuration), "%+v", test)
	}
}
