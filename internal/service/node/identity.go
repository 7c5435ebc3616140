package node

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

// Identity is the network, registry index and secret keys of a running validator.
type Identity struct {
	Genesis *protocol.Genesis
	Network protocol.NetworkID
	ID      protocol.ValidatorID
	Keys    *keys.Validator
	// nextKeys may be nil. They become Keys if the registry lists them instead.
	nextKeys *keys.Validator
}

func (i *Identity) getKeyFiles() KeyFiles { return KeyFiles{i.Keys, i.nextKeys} }

// loadIdentity reads the genesis and key files. It leaves ID to loadPeerDirectory.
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
	files, err := config.ReadKeyFiles()
	if err != nil {
		return nil, fmt.Errorf("key_file: %w", err)
	}
	return &Identity{Genesis: genesis, Network: genesis.NetworkID(), Keys: files.Current, nextKeys: files.Next}, nil
}

// checkRegistration checks that the keys and config agree with the registry entry.
func (i *Identity) checkRegistration(config *Config, entry protocol.ValidatorInfo) error {
	if err := config.CheckVotingKey(i.Keys, entry.VotingKey); err != nil {
		return err
	}
	if err := config.CheckPeerAddress(config.GetAddresses().ApplyTo(entry).PeerAddress); err != nil {
		return fmt.Errorf(`%w; set peer_address to the current address, or to "" for an outbound-only validator`, err)
	}
	return nil
}

// CheckVotingKey returns an error unless secrets, the contents of KeyFile, hold the voting key that is registered for their identity.
func (c *Config) CheckVotingKey(secrets *keys.Validator, registered crypto.BLSPublicKey) error {
	if registered != secrets.Voting.Public() {
		return fmt.Errorf("key_file: %s is registered with another voting key than the one in %s; restore that file from a backup",
			protocol.Address(secrets.Identity.Public()), c.KeyFile)
	}
	return nil
}
