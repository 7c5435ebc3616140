package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
)

func TestS30HoldsKeepTheirLimitsUnderFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	runChangeSeeds(t, func(c *configuration) {
		c.shape, c.faultDuration, c.fee, c.hasHolds = shape{10, 2, 7}, 40*time.Second, 3, true
	}, func(t *testing.T, s *simulation) {
		requireEventually(t, s, func() bool { return s.model.CountExpiredHolds() == 0 })
		t.Log(s.model.CountHoldEvents())
		require.Positive(t, s.model.CountHoldEvents()["capture"])
	})
}
