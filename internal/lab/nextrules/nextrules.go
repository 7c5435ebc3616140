// Package nextrules owns the rule set with which the lab rehearses a live upgrade. It is never linked into salvora.
package nextrules

import (
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// MaxPayees is the limit of the further rule set, in place of protocol.MaxPayees.
const MaxPayees = protocol.MaxPayees / 2

// NewRelease returns a release with a further version, which doubles the fee and the bond, and applies MaxPayees.
func NewRelease() protocol.Release {
	return protocol.Release{Further: []protocol.Revision{{
		Version:      protocol.Release{}.GetLatestVersion() + 1,
		DerivePrices: func(rules *protocol.RuleSet) { rules.Fee, rules.Bond = 2*rules.Fee, 2*rules.Bond },
		CheckTransfer: func(transfer *protocol.Transfer) error {
			if len(transfer.Payments) > MaxPayees {
				return fmt.Errorf("%w: %d payments, expected at most %d", protocol.ErrTooManyPayees, len(transfer.Payments), MaxPayees)
			}
			return nil
		},
	}}}
}
