package protocol

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
)

// CarriedMembership is what a genesis keeps of its predecessor's registry, apart from the seats.
type CarriedMembership struct {
	// Exiting lists the seated validators whose exit is requested.
	Exiting []ValidatorID `json:"exiting,omitempty"`
	// Released validators have a bond and no seat, and may return.
	Released []ValidatorInfo `json:"released,omitempty"`
	// Banned validators have neither, and their keys cannot join.
	Banned []ValidatorInfo `json:"banned,omitempty"`
	// Bonds holds the bond of each seated and each released validator, by ID. If it is empty, each is Parameters.Bond.
	Bonds []Amount `json:"bonds,omitempty"`
}

// Code implements codec.Value.
func (m *CarriedMembership) Code(c *codec.Codec) {
	codec.UintList(c, &m.Exiting, MaxValidators)
	codec.List(c, &m.Released, MaxValidators)
	codec.List(c, &m.Banned, MaxValidators)
	codec.UintList(c, &m.Bonds, MaxValidators)
}

// ListBonds returns the bond of each seated and each released validator, by ID.
func (g *Genesis) ListBonds() []Amount {
	if len(g.Membership.Bonds) > 0 {
		return g.Membership.Bonds
	}
	return slices.Repeat([]Amount{g.Parameters.Bond}, len(g.Validators)+len(g.Membership.Released))
}

// ListRegistry returns the seated, the released and the banned validators, indexed by ValidatorID.
func (g *Genesis) ListRegistry() []ValidatorInfo {
	return slices.Concat(g.Validators, g.Membership.Released, g.Membership.Banned)
}
