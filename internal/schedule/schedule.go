// Package schedule owns the consensus rules that affect only performance: who leads, relays and collects,
// which slots move, and how long epochs last.
//
// Each rule is a pure integer function of a root state, so all validators agree on it, and changing one
// changes the protocol version. The root chain receives the rules as a rootchain.Schedule. No rule reads
// a figure that only one validator asserts (L1).
package schedule

import (
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// Rules implements rootchain.Schedule.
type Rules struct{}

// NewGenesisState is rootchain.NewGenesisState with the rules of this package.
func NewGenesisState(genesis *protocol.Genesis) *rootchain.State {
	return rootchain.NewGenesisState(genesis, Rules{})
}

// DecodeState is rootchain.DecodeState with the rules of this package.
func DecodeState(data []byte, closing *protocol.RootHeader) (*rootchain.State, error) {
	return rootchain.DecodeState(data, closing, Rules{})
}
