package protocol

import (
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
)

// maxPredecessors bounds Genesis.Predecessors.
const maxPredecessors = 1024

// ErrOldFormat reports the genesis of a network that must be migrated.
var ErrOldFormat = errors.New("the network has an old format")

// Predecessor is a stopped network whose ledger a genesis continues. Its transfers are signed for another
// network id, so none can execute again.
type Predecessor struct {
	Version    int        `json:"version"`
	Network    NetworkID  `json:"network_id"`
	RootHeight RootHeight `json:"root_height"` // Of its last root block.
	RootHash   Hash       `json:"root_hash"`
	// OutcomesHash commits to the outcomes that its replay tables held. Only those with a ValidUntil up to
	// Watermark may have been pruned (S7).
	OutcomesHash Hash      `json:"outcomes_hash"`
	Watermark    Timestamp `json:"watermark_ms"`
	// FirstRoot is its root committee of epoch 0, from which its payment proofs verify.
	FirstRoot Committee `json:"first_root_committee"`
}

// Code implements codec.Value.
func (p *Predecessor) Code(c *codec.Codec) {
	codec.Uint(c, &p.Version)
	p.Network.Code(c)
	codec.Uint(c, &p.RootHeight)
	p.RootHash.Code(c)
	p.OutcomesHash.Code(c)
	codec.Uint(c, &p.Watermark)
	p.FirstRoot.Code(c)
}

// FindPredecessor returns the entry of Predecessors for network, or nil.
func (g *Genesis) FindPredecessor(network NetworkID) *Predecessor {
	for index := range g.Predecessors {
		if g.Predecessors[index].Network == network {
			return &g.Predecessors[index]
		}
	}
	return nil
}

// GetKeyedSince returns Timestamp if the latest predecessor's payments had no idempotency keys, and otherwise 0.
func (g *Genesis) GetKeyedSince() Timestamp {
	const firstKeyedVersion = 4
	if count := len(g.Predecessors); count > 0 && g.Predecessors[count-1].Version < firstKeyedVersion {
		return g.Timestamp
	}
	return 0
}

// checkGenesisVersion names the upgrade step for any version but GenesisVersion.
func checkGenesisVersion(version int) error {
	switch {
	case version == GenesisVersion:
		return nil
	case version > GenesisVersion:
		return fmt.Errorf("genesis version is %d, expected %d; install a newer release of salvora", version, GenesisVersion)
	case version > 0:
		return fmt.Errorf("%w: genesis version is %d, expected %d. Convert a cluster with \"salvora migrate --dir D\", and any other network with "+
			"\"salvora ledger export\" and \"salvora ledger import\"; a client needs the genesis file that results", ErrOldFormat, version, GenesisVersion)
	}
	return fmt.Errorf("genesis version is %d, expected %d", version, GenesisVersion)
}
