// Package validatortest configures whole validators for simulated networks.
package validatortest

import (
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/validator"
	"github.com/salvora/salvora/protocol"
)

// NewConfig returns the Config, without loops, of validator id of a development network. It uses cryptotest.NewFastBLS.
func NewConfig(network *genesis.Network, id protocol.ValidatorID, filesystem storage.FS) validator.Config {
	return validator.Config{
		FS: filesystem, KeyFS: filesystem, IsFirstStartPermitted: true, IsNewNetwork: true,
		Genesis: network.Genesis, ID: id, Keys: network.Keys[id], BLS: cryptotest.NewFastBLS(),
		LoadGenesis: func(shard protocol.ShardID) (*ledger.State, error) { return network.States[shard], nil },
	}
}
