package legacy

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// listParameterNames returns the JSON keys of the parameters in encoding order.
func (f Format) listParameterNames() []string {
	return strings.Fields("shard_count root_size beacon_size cohort_count window_epochs development " + map[Format]string{
		Format1: "uniform_assignment fee bond max_credit_backlog min_coded_block_size early_credits max_epoch_moves min_hot_rate epoch_duration_ns",
		Format2: "fee account_price bond max_credit_backlog fragment_size max_epoch_moves min_hot_rate epoch_duration_ns short_epoch_duration_ns",
	}[min(f, Format2)] + " term_duration_ns sample_interval_ns root_interval_ns root_timeout_ns block_interval_ns idle_block_interval_ns leader_timeout_ns load_window_ns")
}

// Parameter is a JSON number, a decimal string, or a boolean as 0 or 1.
type Parameter uint64

// UnmarshalJSON implements json.Unmarshaler.
func (p *Parameter) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseUint(strings.NewReplacer("true", "1", "false", "0", `"`, "").Replace(string(text)), 10, 64)
	*p = Parameter(value)
	return err
}

// Genesis is a genesis file of format 1, 2 or 3.
type Genesis struct {
	Network                 protocol.NetworkID `json:"-"`
	Version                 Format
	Timestamp               uint64 `json:"timestamp_ms"`
	Parameters              map[string]Parameter
	Validators              []protocol.ValidatorInfo
	Supply                  protocol.Amount
	DevelopmentAccountCount uint64 `json:"development_account_count"`
	Shards                  []genesisShard
	Predecessors            []protocol.Predecessor
	RewardPool              protocol.Amount `json:"reward_pool"`
	Membership              protocol.CarriedMembership
}

type genesisShard struct {
	StateRoot  protocol.Hash `json:"state_root"`
	OutboxRoot protocol.Hash `json:"outbox_root"`
}

// ReadGenesis reads the genesis file at path.
func ReadGenesis(path string) (*Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	g := new(Genesis)
	if err := json.Unmarshal(data, g); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	isUnseated := func(id protocol.ValidatorID) bool { return int(id) >= len(g.Validators) }
	if g.Version < Format1 || g.Version > Format3 || slices.ContainsFunc(g.Membership.Exiting, isUnseated) ||
		len(g.Shards) == 0 || g.getRootSize() < 1 || g.getRootSize() > len(g.Validators) {
		return nil, fmt.Errorf("%s is not a valid genesis file of version %d to %d", path, Format1, Format3)
	}
	hash := crypto.SumEncoding(crypto.DomainGenesis, g.encodeFields)
	g.Network = protocol.NetworkID(hash[:])
	return g, nil
}

func (g *Genesis) encodeFields(c *codec.Codec) {
	codec.Uint(c, &g.Version)
	codec.Uint(c, &g.Timestamp)
	for _, name := range g.Version.listParameterNames() {
		codec.Uint(c, new(g.Parameters[name]))
	}
	encodeValidators(c, g.Validators)
	codec.Uint(c, &g.Supply)
	codec.Uint(c, &g.DevelopmentAccountCount)
	codec.ListFunc(c, &g.Shards, len(g.Shards), func(c *codec.Codec, shard *genesisShard) {
		c.Fixed(slices.Concat(shard.StateRoot[:], shard.OutboxRoot[:]))
	})
	if g.Version >= Format2 {
		codec.ListFunc(c, &g.Predecessors, len(g.Predecessors), func(c *codec.Codec, p *protocol.Predecessor) {
			c.Fixed(slices.Concat(appendIntegers(nil, uint64(p.Version)), p.Network[:], appendIntegers(nil, uint64(p.RootHeight)), p.RootHash[:],
				p.OutcomesHash[:], appendIntegers(nil, uint64(p.Watermark)), encodeCommittee(p.FirstRoot)))
		})
		codec.Uint(c, &g.RewardPool)
	}
	if g.Version >= Format3 {
		codec.UintList(c, &g.Membership.Exiting, len(g.Membership.Exiting))
		encodeValidators(c, g.Membership.Released)
		encodeValidators(c, g.Membership.Banned)
	}
}

func encodeValidators(c *codec.Codec, validators []protocol.ValidatorInfo) {
	codec.ListFunc(c, &validators, len(validators), func(c *codec.Codec, v *protocol.ValidatorInfo) {
		c.Fixed(slices.Concat(v.Identity[:], v.VotingKey[:], v.Possession[:]))
		c.Text(&v.PeerAddress, len(v.PeerAddress))
		c.Text(&v.APIURL, len(v.APIURL))
	})
}

// GetPrices returns the network's fee and account price.
func (g *Genesis) GetPrices() Prices {
	return Prices{protocol.Amount(g.Parameters["fee"]), protocol.Amount(g.Parameters["account_price"])}
}

func (g *Genesis) getRootSize() int {
	parameters := protocol.Parameters{RootSize: int(g.Parameters["root_size"]), Development: g.Parameters["development"] == 1}
	if g.Version == Format1 {
		return parameters.RootSize
	}
	return parameters.GetRootSize(len(g.Validators))
}

// DrawFirstRoot returns the root committee of epoch 0: a uniform sample whose seed is the network id.
func (g *Genesis) DrawFirstRoot() (root protocol.Committee) {
	seed := crypto.Sum(crypto.DomainEpochSeed, g.Network[:])
	for range 2 { // The labels of the root and of its sample are both 1.
		seed = crypto.Sum(crypto.DomainDerivedSeed, seed[:], binary.BigEndian.AppendUint64(nil, 1))
	}
	random, ids := rand.NewChaCha8(seed), make([]protocol.ValidatorID, len(g.Validators))
	for index := range ids {
		ids[index] = protocol.ValidatorID(index)
	}
	size := g.getRootSize()
	for index := range size {
		offset, _ := bits.Mul64(random.Uint64(), uint64(len(ids)-index))
		ids[index], ids[index+int(offset)] = ids[index+int(offset)], ids[index]
	}
	root.Members = slices.Sorted(slices.Values(ids[:size]))
	for _, id := range root.Members {
		root.Keys = append(root.Keys, g.Validators[id].VotingKey)
	}
	return root
}
