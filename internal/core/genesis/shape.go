package genesis

import (
	"cmp"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// DefaultEpochDuration is the epoch of a development network, and the short epoch of a production network.
	DefaultEpochDuration = 30 * time.Second
	// ProductionEpochDuration keeps snapshots and epoch proofs rare.
	ProductionEpochDuration = 30 * time.Minute
	// FeesPerAccount is the default account price of a production network, in fees.
	FeesPerAccount = 1000
	// ProductionCommitteeSize keeps the risk of a forgery within protocol.MaxEpochRisk up to DefaultMaxCommitteeCount.
	ProductionCommitteeSize = 100
	// DefaultMaxCommitteeCount is the number of bits in protocol.Outcome.DestinationMask.
	DefaultMaxCommitteeCount = 64
)

// Shape holds the parameters that an operator chooses. Zero selects the default of each field after
// CommitteeCount.
type Shape struct {
	CommitteeCount int
	// CommitteeSize, if positive, makes the number of committees follow the seats, from CommitteeCount up to MaxCommitteeCount.
	CommitteeSize, MaxCommitteeCount int
	EpochDuration                    time.Duration
	RootSize                         int
	RootInterval                     time.Duration
	Fee, Bond                        protocol.Amount
	AccountPrice                     *protocol.Amount
	UpgradeNotice                    time.Duration
	// HasProductionDefaults selects long epochs after the first ones, an account price, and one admission for each long epoch.
	HasProductionDefaults bool
}

// GetParameters returns the default parameters adjusted to the shape. Block intervals and timeouts
// stay the same multiples of the root interval.
func (s Shape) GetParameters(validatorCount int) protocol.Parameters {
	epochDuration := cmp.Or(s.EpochDuration, DefaultEpochDuration)
	p := protocol.DefaultParameters(validatorCount, s.CommitteeCount, epochDuration)
	if s.HasProductionDefaults {
		p = protocol.DefaultParameters(validatorCount, s.CommitteeCount, min(epochDuration, DefaultEpochDuration))
		p.EpochDuration, p.AccountPrice = cmp.Or(s.EpochDuration, ProductionEpochDuration), FeesPerAccount*s.Fee
		p.AdmissionInterval = p.EpochDuration
	}
	if s.CommitteeSize > 0 {
		p.CommitteeSize, p.InitialShardCount = s.CommitteeSize, s.CommitteeCount
		p.ShardCount = cmp.Or(s.MaxCommitteeCount, max(DefaultMaxCommitteeCount, s.CommitteeCount))
		p.BlockInterval = protocol.GetDefaultBlockInterval(p.ShardCount)
	}
	p.UpgradeNotice = cmp.Or(s.UpgradeNotice, p.UpgradeNotice)
	p.RootSize, p.Fee, p.Bond, p.AccountPrice = s.RootSize, s.Fee, s.Bond, *cmp.Or(s.AccountPrice, &p.AccountPrice)
	defaultInterval := p.RootInterval
	for _, duration := range []*time.Duration{&p.RootInterval, &p.RootTimeout, &p.BlockInterval, &p.IdleBlockInterval, &p.LeaderTimeout} {
		*duration = time.Duration(float64(*duration) / float64(defaultInterval) * float64(cmp.Or(s.RootInterval, defaultInterval)))
	}
	return p
}
