package protocol

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/jsonfile"
)

const (
	// GenesisVersion is the version of the genesis file. The network id depends on it.
	GenesisVersion = 4
	// MaxEndpointSize bounds ValidatorInfo.PeerAddress and APIURL, in bytes.
	MaxEndpointSize = 512
)

// ValidatorInfo is a validator's public registration.
type ValidatorInfo struct {
	Identity   Address             `json:"identity"` // Its TLS key, which also signs its proposals and operations.
	VotingKey  crypto.BLSPublicKey `json:"voting_key"`
	Possession crypto.BLSSignature `json:"possession"` // The proof of possession of VotingKey (S2).
	// PeerAddress is empty for an outbound-only validator, which never leads, relays or collects votes.
	PeerAddress string `json:"peer_address"`
	APIURL      string `json:"api_url"`
	// Owner is zero while Identity is the owner; see GetOwner.
	Owner Address `json:"owner,omitzero"`
}

// Code implements codec.Value.
func (v *ValidatorInfo) Code(c *codec.Codec) {
	v.Identity.Code(c)
	v.VotingKey.Code(c)
	v.Possession.Code(c)
	c.Text(&v.PeerAddress, MaxEndpointSize)
	c.Text(&v.APIURL, MaxEndpointSize)
	v.Owner.Code(c)
}

// GenesisShard commits to a shard's initial state.
type GenesisShard struct {
	StateRoot  Hash `json:"state_root"`
	OutboxRoot Hash `json:"outbox_root"`
}

// Code implements codec.Value.
func (s *GenesisShard) Code(c *codec.Codec) {
	s.StateRoot.Code(c)
	s.OutboxRoot.Code(c)
}

// Genesis defines a network. It is the root of trust of validators and clients.
type Genesis struct {
	Version                 int             `json:"version"`
	Timestamp               Timestamp       `json:"timestamp_ms"`
	Parameters              Parameters      `json:"parameters"`
	Validators              []ValidatorInfo `json:"validators"` // Indexed by ValidatorID.
	Supply                  Amount          `json:"supply"`
	DevelopmentAccountCount uint64          `json:"development_account_count"`
	Shards                  []GenesisShard  `json:"shards"`
	// ProtocolVersion is that of epoch 0. Zero means FirstProtocolVersion.
	ProtocolVersion Version `json:"protocol_version,omitzero"`
	// Predecessors are the networks that this one continues, oldest first.
	Predecessors []Predecessor     `json:"predecessors,omitempty"`
	RewardPool   Amount            `json:"reward_pool,omitzero"` // The fees that the last predecessor had not paid out.
	Membership   CarriedMembership `json:"membership,omitzero"`
}

// ReadGenesis returns ParseGenesis of the file at path.
func ReadGenesis(path string) (*Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	genesis, err := ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// ParseGenesis decodes a genesis file and calls Validate, but not VerifyKeys.
func ParseGenesis(data []byte) (*Genesis, error) {
	// The version comes first, because another one has other fields.
	var versioned struct{ Version int }
	if json.Unmarshal(data, &versioned) == nil && versioned.Version > 0 && versioned.Version != GenesisVersion {
		return nil, checkGenesisVersion(versioned.Version)
	}
	genesis := new(Genesis)
	if err := jsonfile.Decode(data, genesis); err != nil {
		return nil, fmt.Errorf("decode genesis JSON: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	return genesis, nil
}

// Marshal returns the contents of the genesis file.
func (g *Genesis) Marshal() ([]byte, error) { return jsonfile.Encode(g) }

// Code implements codec.Value.
func (g *Genesis) Code(c *codec.Codec) {
	codec.Uint(c, &g.Version)
	codec.Uint(c, &g.Timestamp)
	g.Parameters.Code(c)
	codec.List(c, &g.Validators, MaxValidators)
	codec.Uint(c, &g.Supply)
	codec.Uint(c, &g.DevelopmentAccountCount)
	codec.List(c, &g.Shards, MaxShards)
	codec.List(c, &g.Predecessors, maxPredecessors)
	codec.Uint(c, &g.RewardPool)
	g.Membership.Code(c)
	codec.Uint(c, &g.ProtocolVersion)
}

// Hash returns the hash of the binary encoding, so it does not depend on JSON formatting.
func (g *Genesis) Hash() Hash { return crypto.SumEncoding(crypto.DomainGenesis, g.Code) }

// NetworkID returns the first 16 bytes of Hash. Each call hashes the whole genesis.
func (g *Genesis) NetworkID() NetworkID {
	hash := g.Hash()
	return NetworkID(hash[:])
}

// ListStateRoots returns the initial state root of each shard.
func (g *Genesis) ListStateRoots() (roots []Hash) {
	for _, shard := range g.Shards {
		roots = append(roots, shard.StateRoot)
	}
	return roots
}

// GetShardHeader returns the header of shard at height 0, which has no body and is final by definition.
func (g *Genesis) GetShardHeader(shard ShardID) *ShardHeader {
	return &ShardHeader{
		Network:    g.NetworkID(),
		Shard:      shard,
		Rules:      new(g.GetRules()).GetRuleSet(),
		Timestamp:  g.Timestamp,
		Slots:      SlotReport{InactiveCount: g.Parameters.ShardCount - g.Parameters.GetInitialShardCount()},
		StateRoot:  g.Shards[shard].StateRoot,
		OutboxRoot: g.Shards[shard].OutboxRoot,
		Sent:       make([]Position, len(g.Shards)),
		Cursors:    make([]Position, len(g.Shards)),
	}
}
