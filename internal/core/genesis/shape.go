package genesis

import (
	"cmp"
	"time"

	"github.com/salvora/salvora/protocol"
)

// DefaultEpochDuration applies when Shape.EpochDuration is zero.
const DefaultEpochDuration = 30 * time.Second

// Shape holds the parameters that an operator chooses. Zero selects the default of each field after
// CommitteeCount.
type Shape struct {
	CommitteeCount int
	EpochDuration  time.Duration
	RootSize       int
	RootInterval   time.Duration
	Fee, Bond      protocol.Amount
	// IsTreeOnly clears protocol.Parameters.MinCodedBlockSize.
	IsTreeOnly bool
}

// GetParameters returns the default parameters adjusted to the shape. Block intervals and timeouts
// stay the same multiples of the root interval.
func (s Shape) GetParameters(validatorCount int) protocol.Parameters {
	p := protocol.DefaultParameters(validatorCount, s.CommitteeCount, cmp.Or(s.EpochDuration, DefaultEpochDuration))
	p.RootSize = cmp.Or(s.RootSize, p.RootSize)
	p.Fee, p.Bond = s.Fee, s.Bond
	if s.IsTreeOnly {
		p.MinCodedBlockSize = 0
	}
	defaultInterval := p.RootInterval
	for _, duration := range []*time.Duration{&p.RootInterval, &p.RootTimeout, &p.BlockInterval, &p.IdleBlockInterval, &p.LeaderTimeout} {
		*duration = time.Duration(float64(*duration) / float64(defaultInterval) * float64(cmp.Or(s.RootInterval, defaultInterval)))
	}
	return p
}
