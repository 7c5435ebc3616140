package protocol

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/crypto"
)

// Version numbers the validity rules. It is independent of GenesisVersion, of the peer protocol, and of the
// versions of files and proofs.
type Version uint32

// LatestProtocolVersion is that of the rules which this release runs.
const LatestProtocolVersion Version = 4

// Rules decide which blocks of an epoch are valid. The root state holds those of its epoch, and each root header names them.
type Rules struct {
	ProtocolVersion Version
	Parameters      Parameters
}

// GetRules returns the Rules of epoch 0.
func (g *Genesis) GetRules() Rules {
	return Rules{ProtocolVersion: LatestProtocolVersion, Parameters: g.Parameters}
}

// CheckSupported returns an error unless this release runs the rules of v.
func (v Version) CheckSupported() error {
	if v != LatestProtocolVersion {
		return fmt.Errorf("protocol version is %d, expected %d; install a release of salvora that runs it", v, LatestProtocolVersion)
	}
	return nil
}

// Hash returns the value of RootHeader.ParametersHash.
func (p *Parameters) Hash() Hash { return crypto.SumEncoding(crypto.DomainParameters, p.Code) }
