package node

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/keys"
	"github.com/salvora/salvora/protocol"
)

// Identity is the network, registry index and secret keys of a running validator.
type Identity struct {
	Genesis *protocol.Genesis
	Network protocol.NetworkID
	ID      protocol.ValidatorID
	Keys    *keys.Validator
}

// loadIdentity reads the genesis and key files, and checks that they and config agree.
func loadIdentity(config *Config) (*Identity, error) {
	genesis, err := protocol.ReadGenesis(config.GenesisFile)
	// A development network has one owner, so there is no rogue key to find (S2), and checking costs
	// a pairing for each pair of validators.
	if err == nil && !genesis.Parameters.Development {
		err = genesis.VerifyKeys()
	}
	if err != nil {
		return nil, fmt.Errorf("genesis_file: %w", err)
	}
	secrets, err := keys.ReadValidator(config.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("key_file: %w", err)
	}
	index := slices.IndexFunc(genesis.Validators, func(info protocol.ValidatorInfo) bool {
		return info.Identity == secrets.Identity.Public() && info.VotingKey == secrets.Voting.Public()
	})
	if index < 0 {
		return nil, fmt.Errorf("key_file: no validator in %s has the keys in %s", config.GenesisFile, config.KeyFile)
	}
	if address := genesis.Validators[index].PeerAddress; (address == "") != (config.PeerListenAddress == "") {
		return nil, fmt.Errorf("peer_listen_address is %q and the registered peer address is %q: expected both or neither to be empty",
			config.PeerListenAddress, address)
	}
	return &Identity{Genesis: genesis, Network: genesis.NetworkID(), ID: protocol.ValidatorID(index), Keys: secrets}, nil
}
