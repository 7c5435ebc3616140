// Package validatortest configures whole validators for simulated networks.
package validatortest

import (
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/validator"
	"github.com/salvora/salvora/protocol"
)

// NewConfig returns the Config, without loops, of validator id of a development network. It uses cryptotest.NewFastBLS,
// and permits a first start from an empty filesystem.
func NewConfig(network *genesis.Network, id protocol.ValidatorID, filesystem storage.FS) validator.Config {
	if names, _ := filesystem.List("root"); len(names) == 0 {
		_ = restart.PermitFirstStart(filesystem) // After an injected error, the validator starts as one that has lost its data.
	}
	return validator.Config{
		FS: filesystem, Machine: restart.Machine{Data: filesystem, Markers: filesystem, IsNewNetwork: true},
		Genesis: network.Genesis, ID: id, Keys: network.Keys[id], BLS: cryptotest.NewFastBLS(),
		LoadGenesis: func(shard protocol.ShardID) (*ledger.State, error) { return network.States[shard], nil },
	}
}
