package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

// ConfigFileName is the configuration file that CreateDirectory writes.
const ConfigFileName = "config.toml"

// CreateDirectory creates directory with new keys, a copy of network, and config with its paths set.
// It returns the validator's identity. After an error it leaves nothing behind.
func CreateDirectory(directory string, network *protocol.Genesis, config node.Config) (protocol.Address, error) {
	config.GenesisFile, config.KeyFile, config.DataDirectory = genesis.FileName, "validator.json", "data"
	if err := config.ValidateAddresses(); err != nil {
		return protocol.Address{}, err
	}
	ledgerClient, err := config.NewClient(network, 0) // Checks the bootstrap URLs without a request.
	if err != nil {
		return protocol.Address{}, err
	}
	ledgerClient.Close()
	genesisJSON, err := network.Marshal()
	if err != nil {
		return protocol.Address{}, err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return protocol.Address{}, fmt.Errorf("create the validator's directory: %w", err)
	}
	secrets := keys.GenerateValidator()
	err = errors.Join(
		keys.WriteValidator(filepath.Join(directory, config.KeyFile), secrets),
		storage.WritePlainFile(filepath.Join(directory, config.GenesisFile), genesisJSON),
		node.MarkKeysUnused(filepath.Join(directory, config.DataDirectory), secrets.Identity.Public()),
		config.WriteFile(filepath.Join(directory, ConfigFileName)),
		storage.NewUnlockedDirectory(filepath.Join(directory, "..")).SyncDirectory("."),
	)
	if err != nil {
		return protocol.Address{}, errors.Join(err, os.RemoveAll(directory))
	}
	return secrets.Identity.Public(), nil
}
