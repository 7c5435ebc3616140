package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/adversary"
)

func TestSearchApproachesALimitFromBothSides(t *testing.T) {
	const limit = 300 * time.Millisecond
	best, report, err := searchDurations([]string{"delay-blocks=100ms", "fake-capacity", "delay-credits=400ms"}, 4, func(behaviors []string) (*Report, error) {
		report := new(Report)
		for _, text := range behaviors {
			if _, delay, err := adversary.ParseTimedBehavior(text); err == nil && delay <= limit {
				report.WorstCommitteeSettleP99Millis += float64(delay.Milliseconds())
			}
		}
		return report, nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"delay-blocks=256ms", "fake-capacity", "delay-credits=240ms"}, best)
	require.InDelta(t, 496, report.WorstCommitteeSettleP99Millis, 0)
}
