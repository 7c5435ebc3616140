package protocol

import (
	"cmp"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// Version numbers the validity rules. It is independent of GenesisVersion, of the peer protocol, and of the
// versions of files and proofs.
type Version uint32

const (
	// FirstProtocolVersion is that of a genesis which names none.
	FirstProtocolVersion Version = 4
	// Version5 changes rules, but no encoding and no price.
	Version5 Version = 5
)

// maxPriceFactor bounds the change of a nonzero price in one upgrade, because wallets follow the prices by default.
const maxPriceFactor = 2

// Rules decide which blocks of an epoch are valid. The root state holds those of its epoch, and each root header names them.
type Rules struct {
	ProtocolVersion Version
	Parameters      Parameters
}

// GetRules returns the Rules of epoch 0.
func (g *Genesis) GetRules() Rules {
	return Rules{ProtocolVersion: cmp.Or(g.ProtocolVersion, FirstProtocolVersion), Parameters: g.Parameters}
}

// GetRuleSet returns the part of r that an upgrade replaces.
func (r *Rules) GetRuleSet() RuleSet {
	return RuleSet{r.ProtocolVersion, r.Parameters.Fee, r.Parameters.AccountPrice, r.Parameters.Bond}
}

// SetRuleSet is the inverse of GetRuleSet.
func (r *Rules) SetRuleSet(set RuleSet) {
	r.ProtocolVersion, r.Parameters.Fee, r.Parameters.AccountPrice, r.Parameters.Bond = set.Version, set.Fee, set.AccountPrice, set.Bond
}

// RuleSet is a version with its prices, which are those of Parameters. The zero value is none.
type RuleSet struct {
	Version      Version `json:"version"`
	Fee          Amount  `json:"fee"`
	AccountPrice Amount  `json:"account_price"`
	Bond         Amount  `json:"bond"`
}

// Code implements codec.Value.
func (r *RuleSet) Code(c *codec.Codec) {
	if codec.Uint(c, &r.Version); r.Version > 0 {
		codec.Uint(c, &r.Fee)
		codec.Uint(c, &r.AccountPrice)
		codec.Uint(c, &r.Bond)
	}
}

// CheckSuccessor returns why no upgrade can replace r with next. Every release must agree on it, because the previous
// release applies the root blocks that schedule and activate an upgrade.
func (r *Rules) CheckSuccessor(next RuleSet) error {
	upgraded := *r
	upgraded.SetRuleSet(next)
	checkPrice := func(name string, previous, price Amount) error {
		if previous == 0 {
			return nil
		}
		return checkRange(name, price, (previous+maxPriceFactor-1)/maxPriceFactor, previous*maxPriceFactor)
	}
	return cmp.Or(
		checkRange("protocol version", next.Version, r.ProtocolVersion+1, r.ProtocolVersion+1),
		checkPrice("fee", r.Parameters.Fee, next.Fee),
		checkPrice("account price", r.Parameters.AccountPrice, next.AccountPrice),
		checkPrice("bond", r.Parameters.Bond, next.Bond),
		upgraded.Parameters.Validate(),
	)
}

// Hash returns the value of RootHeader.ParametersHash.
func (p *Parameters) Hash() Hash { return crypto.SumEncoding(crypto.DomainParameters, p.Code) }

// String returns one line of text.
func (r RuleSet) String() string {
	return fmt.Sprintf("version %d (fee %d, account price %d, bond %d)", r.Version, r.Fee, r.AccountPrice, r.Bond)
}
