package node

import (
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// errNextKeysActive ends a run whose successor continues with the validator's new keys and the same data.
var errNextKeysActive = errors.New("the registry has replaced the validator's keys")

// GetNextKeyFile returns the path of the keys that are to replace those in KeyFile.
func (c *Config) GetNextKeyFile() string { return c.KeyFile + ".next" }

// findKeys returns the keys of identity, or nil. It reads KeyFile last, because the next keys may be moved there meanwhile.
func (c *Config) findKeys(identity protocol.Address) *keys.Validator {
	for _, path := range []string{c.GetNextKeyFile(), c.KeyFile} {
		if secrets, err := keys.ReadValidator(path); err == nil && secrets.Identity.Public() == identity {
			return secrets
		}
	}
	return nil
}

// adoptNextKeys replaces identity.Keys if an earlier run has stored a registry entry with the next keys.
func adoptNextKeys(config *Config, identity *Identity, data storage.FS) {
	var lookup storedLookup
	// findRegistration reports the errors of this file that matter.
	if stored, err := storage.ReadFile(data, peerFileName); err == nil && codec.Decode(stored, &lookup) == nil {
		if secrets := config.findKeys(lookup.entry.Identity); secrets != nil {
			identity.Keys = secrets
		}
	}
}

// handleOtherIdentity takes the registry entry of this validator's ID, and returns why the run ends.
func (n *node) handleOtherIdentity(entry *rootchain.Validator) error {
	if n.config.findKeys(entry.Identity) == nil {
		return fmt.Errorf("ID %d now belongs to %s: either its owner has replaced the keys, and %s must hold the new ones, "+
			"or this validator has exited, and another seat needs new keys and a new data_directory", n.identity.ID, entry.Identity, n.config.KeyFile)
	}
	if err := storage.WriteFile(n.data, peerFileName, codec.Encode(&storedLookup{*n.peers, entry.ValidatorInfo})); err != nil {
		return fmt.Errorf("data_directory: %w", err)
	}
	n.logger.Info("restarting with the new keys", "identity", entry.Identity)
	return errNextKeysActive
}
