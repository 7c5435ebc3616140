package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/platform/tomlconfig"
	"github.com/salvora/salvora/protocol"
)

// Bounds of a scenario.
const (
	maxValidators = 1000
	maxAccounts   = 1 << 26
	maxStartEpoch = 100
	maxRate       = 1_000_000
	maxDuration   = 24 * time.Hour
)

// defaultReadRate is the number of verified balance reads per second.
const defaultReadRate = 20

// Scenario is the content of a scenario file.
type Scenario struct {
	Seed        uint64       `toml:"seed"` // of the keys, the workload and the selectors
	Cluster     Cluster      `toml:"cluster"`
	Workload    Workload     `toml:"workload"`
	Attackers   *Attackers   `toml:"attackers"`
	ClientFlood *ClientFlood `toml:"client_flood"`
	Faults      []Fault      `toml:"faults"`
	Limits      Limits       `toml:"limits"`
}

// Cluster describes the network. Shape supplies the defaults of the three fields after it.
type Cluster struct {
	Shape          string   `toml:"shape"`
	ValidatorCount int      `toml:"validators"`
	CommitteeCount int      `toml:"committees"`
	AccountCount   uint64   `toml:"accounts"`
	RootSize       int      `toml:"root_size"`
	EpochDuration  Duration `toml:"epoch"`
	RootInterval   Duration `toml:"round"`
	Hardware       string   `toml:"hardware"`
	Network        string   `toml:"network"`

	CommitteeSize     int               `toml:"committee_size"`
	MaxCommitteeCount int               `toml:"max_committees"`
	JoinerCount       int               `toml:"joiners"` // validators after the founders, which ActionJoin starts
	UpgradeNotice     Duration          `toml:"upgrade_notice"`
	Bond              uint64            `toml:"bond"`
	Fee               uint64            `toml:"fee"`
	AccountPrice      uint64            `toml:"account_price"`
	OutboundOnlyCount int               `toml:"outbound_only"`
	Throttles         []GenesisThrottle `toml:"throttles"`
	Handover          string            `toml:"handover"` // default: the product's
}

// Workload describes the load.
type Workload struct {
	Name     string   `toml:"name"`
	Rate     int      `toml:"rate"`
	Duration Duration `toml:"duration"`
	ReadRate int      `toml:"read_rate"`
	Validity Duration `toml:"validity"`
	// StartEpoch delays the load, for example until every cohort has been assigned by measured capacity.
	StartEpoch uint64 `toml:"start_epoch"`
	Flows      []Flow `toml:"flows"`

	SpendChainCount int `toml:"spend_chains"`
	HoldChainCount  int `toml:"hold_chains"`
	OrderChainCount int `toml:"order_chains"`
}

// Duration is a time.Duration written as text, such as "2.5s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil || d.Duration < 0 || d.Duration > maxDuration {
		// With any other error type, the decoder omits the position of a value that is not a string.
		return unstable.NewParserError(text, `expected a duration such as "2.5s", from 0s to %v`, maxDuration)
	}
	return nil
}

// ReadFile reads and validates the scenario file at path.
func ReadFile(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	s, err := parseScenario(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return s, nil
}

func parseScenario(data []byte) (*Scenario, error) {
	s := &Scenario{Seed: 1, Workload: Workload{Name: "retail", ReadRate: defaultReadRate}}
	if err := tomlconfig.Decode(data, s); err != nil {
		return nil, err
	}
	// The remaining checks depend on the cluster and the workload.
	if err := errors.Join(s.Cluster.resolveShape(), s.Workload.validate()); err != nil {
		return nil, err
	}
	return s, errors.Join(s.Attackers.validate(&s.Cluster), s.ClientFlood.validate(&s.Cluster), validateFlows(s), validateFaults(s), s.Limits.validate(s))
}

// resolveShape fills in the defaults of Shape, and validates the result.
func (c *Cluster) resolveShape() error {
	if err := checkChoice("cluster.shape", c.Shape, "", "small", "deep", "wide"); err != nil {
		return err
	}
	preset := map[string]Cluster{
		"small": {ValidatorCount: 100, CommitteeCount: 4, AccountCount: 1_000_000},
		"deep":  {ValidatorCount: 1000, CommitteeCount: 10, AccountCount: 7_500_000},
		"wide":  {ValidatorCount: 1000, CommitteeCount: 40, AccountCount: 30_000_000},
	}[c.Shape]
	c.ValidatorCount = cmp.Or(c.ValidatorCount, preset.ValidatorCount)
	c.CommitteeCount = cmp.Or(c.CommitteeCount, preset.CommitteeCount)
	c.AccountCount = cmp.Or(c.AccountCount, preset.AccountCount)
	if err := checkRange("cluster.validators", c.ValidatorCount, 1, maxValidators); err != nil {
		return err
	}
	return errors.Join(
		checkRange("cluster.committees", c.CommitteeCount, 1, c.ValidatorCount),
		checkRange("cluster.accounts", c.AccountCount, 2, maxAccounts),
		checkRange("cluster.joiners", c.JoinerCount, 0, maxValidators-c.ValidatorCount),
		validateThrottles(c),
		checkChoice("cluster.handover", c.Handover, "", adversary.StopAndCopy),
		checkRange("cluster.root_size", c.RootSize, 0, c.ValidatorCount),
	)
}

func (c *Cluster) getEpochDuration() time.Duration {
	return cmp.Or(c.EpochDuration.Duration, genesis.DefaultEpochDuration)
}

func (w *Workload) validate() error {
	return errors.Join(
		checkChoice("workload.name", w.Name, "retail", "uniform"),
		checkRange("workload.rate", w.Rate, 1, maxRate),
		checkRange("workload.duration", w.Duration.Duration, time.Second, maxDuration),
		checkRange("workload.read_rate", w.ReadRate, 0, maxRate),
		checkRange("workload.hold_chains", w.HoldChainCount, 0, bench.MaxSpendChains),
		checkRange("workload.order_chains", w.OrderChainCount, 0, bench.MaxSpendChains),
		checkRange("workload.spend_chains", w.SpendChainCount, 0, bench.MaxSpendChains),
		checkRange("workload.start_epoch", w.StartEpoch, 0, maxStartEpoch),
		checkRange("workload.validity", w.Validity.Duration, 0, protocol.ExecutionWindow),
	)
}

func checkRange[T cmp.Ordered](key string, value, minimum, maximum T) error {
	if cmp.Less(value, minimum) || value > maximum { // cmp.Less also refuses NaN.
		return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
	}
	return nil
}

func checkOptionalRange(key string, value *int, minimum, maximum int) error {
	if value == nil {
		return nil
	}
	return checkRange(key, *value, minimum, maximum)
}

// checkChoice requires one of choices. An empty first choice makes the key optional.
func checkChoice[T ~string](key string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	if choices[0] == "" {
		choices = choices[1:]
	}
	return fmt.Errorf("%s is %q, expected one of %q", key, value, choices)
}
