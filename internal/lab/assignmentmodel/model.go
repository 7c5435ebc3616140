package assignmentmodel

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

// Options describes one run. Equal options give equal reports.
type Options struct {
	ValidatorCount  int     `json:"validators"`
	CommitteeCount  int     `json:"committees"`
	AttackerShare   float64 `json:"attackers"`
	Rule            string  `json:"rule"`
	Strategy        string  `json:"strategy"`
	EpochCount      int     `json:"epochs"`
	UnreliableShare float64 `json:"unreliable"` // Of machines that miss up to 40% of their votes.
	Seed            uint64  `json:"seed"`
}

func (o Options) getParameters() protocol.Parameters {
	return genesis.Shape{CommitteeCount: o.CommitteeCount}.GetParameters(o.ValidatorCount)
}

func (o Options) validateRanges() error {
	switch {
	case o.EpochCount < 1:
		return fmt.Errorf("epoch count is %d, expected at least 1", o.EpochCount)
	case !(o.UnreliableShare >= 0 && o.UnreliableShare <= 1):
		return fmt.Errorf("unreliable share is %v, expected a fraction in [0, 1]", o.UnreliableShare)
	}
	return cmp.Or(protocol.ValidateAttackerShare(o.AttackerShare), o.getParameters().ValidateFor(o.ValidatorCount))
}

// Run simulates options.EpochCount epochs on one core.
func Run(ctx context.Context, options Options) (*Report, error) {
	rule, ruleErr := findByName("rule", options.Rule, getRules())
	strategy, strategyErr := findByName("strategy", options.Strategy, getStrategies())
	if err := cmp.Or(ruleErr, strategyErr, options.validateRanges()); err != nil {
		return nil, err
	}
	n, statistics := newNetwork(options, rule, strategy), newStatistics(options)
	for range options.EpochCount {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		n.advanceEpoch()
		statistics.addEpoch(n)
	}
	return statistics.buildReport(), nil
}

// ListRules returns the valid values of Options.Rule.
func ListRules() []string { return slices.Sorted(maps.Keys(getRules())) }

// ListStrategies returns the valid values of Options.Strategy.
func ListStrategies() []string { return slices.Sorted(maps.Keys(getStrategies())) }

func findByName[T any](kind, name string, values map[string]T) (T, error) {
	value, exists := values[name]
	if !exists {
		return value, fmt.Errorf("%s is %q, expected one of %s", kind, name, strings.Join(slices.Sorted(maps.Keys(values)), ", "))
	}
	return value, nil
}
