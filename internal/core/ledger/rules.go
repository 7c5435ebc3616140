package ledger

import (
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// WithConfig returns a copy of s that executes with config, which must be of the same network.
func (s *State) WithConfig(config *Config) *State {
	state := new(*s)
	state.config = config
	return state
}

// withRules returns s for the execution of a block with rules. It fails if Config.Release lacks their version.
func (s *State) withRules(rules protocol.RuleSet) (*State, error) {
	if s.config.isResolved && s.config.GetRuleSet() == rules {
		return s, nil
	}
	revision, err := s.config.Release.FindRevision(rules.Version)
	if err != nil {
		return nil, err
	}
	config := *s.config
	config.SetRuleSet(rules)
	config.checkRevision, config.isResolved = revision.CheckTransfer, true
	return s.WithConfig(&config), nil
}

// withViewRules is withRules for those of view. A validator stops before it announces a root state with unknown rules.
func (s *State) withViewRules(view RootView) *State {
	state, err := s.withRules(view.GetRuleSet())
	if err != nil {
		panic(fmt.Sprintf("ledger: root height %d: %v", view.GetHeight(), err))
	}
	return state
}

// validateTransfer applies the rules that depend only on the network and the protocol version.
func (c *Config) validateTransfer(transfer *protocol.Transfer) error {
	if err := transfer.Validate(c.Network); err != nil || c.checkRevision == nil {
		return err
	}
	return c.checkRevision(transfer)
}
