package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/protocol"
)

// MaxGenesisLead is how far the genesis time may be ahead of the clock. No block precedes it.
const MaxGenesisLead = time.Minute

// Options describes a new cluster. Zero selects the default of each field after AccountCount.
type Options struct {
	ValidatorCount                   int
	CommitteeCount                   int
	AccountCount                     uint64
	EpochDuration                    time.Duration
	RootSize                         int
	RootInterval                     time.Duration
	Fee, Bond                        protocol.Amount
	AccountPrice                     *protocol.Amount
	CommitteeSize, MaxCommitteeCount int
	UpgradeNotice                    time.Duration
	HasProductionDefaults            bool
	Seed                             uint64           // determines the validator keys, and their classes and positions in Profile
	GenesisTime                      time.Time        // default: now
	Profile                          hardware.Profile // default: no limits
	// OutboundOnlyCount is the number of validators, from the highest index, that accept no peer connections.
	OutboundOnlyCount int
	IsVerbose         bool // sets each validator's log_level to debug

	// Hosts names the machines of the cluster; each runs an equal range of validators. If it is
	// empty, every validator runs on this machine and listens on free loopback ports.
	Hosts     []string
	HostIndex int // this machine's index in Hosts, or -1 if it runs no validator
	BasePort  int // the lowest port on each of Hosts

	// These set the fields of the same names in the returned Cluster.
	GetArguments func(index int) []string
	Progress     io.Writer
}

func (o Options) getGenesisOptions() genesis.Options {
	shape := genesis.Shape{
		CommitteeCount: o.CommitteeCount, EpochDuration: o.EpochDuration, RootSize: o.RootSize, RootInterval: o.RootInterval, Fee: o.Fee, Bond: o.Bond,
		AccountPrice: o.AccountPrice, HasProductionDefaults: o.HasProductionDefaults, UpgradeNotice: o.UpgradeNotice,
		CommitteeSize: o.CommitteeSize, MaxCommitteeCount: o.MaxCommitteeCount,
	}
	parameters := shape.GetParameters(o.ValidatorCount)
	parameters.Development = true
	return genesis.Options{
		Seed:           o.Seed,
		ValidatorCount: o.ValidatorCount,
		AccountCount:   o.AccountCount,
		Parameters:     parameters,
		Timestamp:      protocol.NewTimestamp(cmp.Or(o.GenesisTime, time.Now())),
	}
}

func (o Options) validate() error {
	switch err := errors.Join(o.getGenesisOptions().Validate(), o.Profile.Validate()); {
	case err != nil:
		return err
	case o.OutboundOnlyCount < 0 || 2*o.OutboundOnlyCount > o.ValidatorCount:
		return fmt.Errorf("outbound-only count %d is outside the range [0, %d]", o.OutboundOnlyCount, o.ValidatorCount/2)
	case o.AccountCount == 0:
		return errors.New("account count is 0, expected at least 1")
	case time.Until(o.GenesisTime) > MaxGenesisLead:
		return fmt.Errorf("genesis time %s is more than %v in the future", o.GenesisTime.Format(time.RFC3339), MaxGenesisLead)
	case len(o.Hosts) > 0 && o.GenesisTime.IsZero():
		return errors.New("a cluster with hosts needs a genesis time, the same on every machine")
	case len(o.Hosts) > 0 && (o.HostIndex < -1 || o.HostIndex >= len(o.Hosts)):
		return fmt.Errorf("host index %d is outside the range [-1, %d]", o.HostIndex, len(o.Hosts)-1)
	}
	return nil
}

// getHostIndex gives each host a range of indices. Cohorts alternate by index, so placing validators in
// turn could give a host a single cohort, all of which would download a shard at once.
func (o Options) getHostIndex(index int) int { return index * len(o.Hosts) / o.ValidatorCount }

func (o Options) isLocal(index int) bool {
	return len(o.Hosts) == 0 || o.getHostIndex(index) == o.HostIndex
}

// CheckOptions reports each nonzero option that differs from what the cluster was created with.
func (c *Cluster) CheckOptions(options Options) error {
	parameters := c.Genesis.Parameters
	outboundOnly := slices.DeleteFunc(slices.Clone(c.Genesis.Validators), func(info protocol.ValidatorInfo) bool { return info.PeerAddress != "" })
	errs := []error{
		c.checkProfile(options.Profile),
		compareOption("validator count", options.ValidatorCount, min(len(c.Validators), c.countFounders())),
		compareOption("committee count", options.CommitteeCount, parameters.GetInitialShardCount()),
		compareOption("committee size", options.CommitteeSize, parameters.CommitteeSize),
		compareOption("highest committee count", options.MaxCommitteeCount, parameters.ShardCount),
		compareOption("account count", options.AccountCount, c.Genesis.DevelopmentAccountCount),
		compareOption("epoch duration", options.EpochDuration, parameters.EpochDuration),
		compareOption("root size", options.RootSize, parameters.GetRootSize(len(c.Genesis.Validators))),
		compareOption("round interval", options.RootInterval, parameters.RootInterval),
		compareOption("outbound-only count", options.OutboundOnlyCount, len(outboundOnly)),
		compareOption("fee", options.Fee, parameters.Fee),
		compareOption("account price", *cmp.Or(options.AccountPrice, &parameters.AccountPrice), parameters.AccountPrice),
		compareOption("upgrade notice", options.UpgradeNotice, parameters.UpgradeNotice),
		compareOption("bond", options.Bond, parameters.Bond),
		compareOption("genesis time", options.GenesisTime.Truncate(time.Millisecond).UTC(), c.Genesis.Timestamp.Time().UTC()),
	}
	if options.Seed != 0 && genesis.DeriveValidatorKeys(options.Seed, 0).Identity.Public() != c.Genesis.Validators[0].Identity {
		errs = append(errs, fmt.Errorf("its seed is not %d", options.Seed))
	}
	if len(options.Hosts) > 0 {
		errs = append(errs, c.checkHosts(options))
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("%s holds a different cluster: %w", c.Directory, err)
	}
	return nil
}

func (c *Cluster) checkHosts(options Options) error {
	options.ValidatorCount = len(c.Validators)
	addresses, err := assignHostAddresses(options)
	for index, address := range addresses {
		if validator := c.Validators[index]; validator.APIURL != address.getAPIURL() || validator.Local != options.isLocal(index) {
			return fmt.Errorf("its validator %d is at %s (on this machine: %t), not at %s (%t)",
				index, validator.APIURL, validator.Local, address.getAPIURL(), options.isLocal(index))
		}
	}
	return err
}

func compareOption[T comparable](name string, requested, actual T) error {
	if cmp.Or(requested, actual) != actual {
		return fmt.Errorf("its %s is %v, not %v", name, actual, requested)
	}
	return nil
}
