package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

// maxParallelWrites lets the filesystem merge the fsync calls for several validators.
const maxParallelWrites = 32

// Create writes a new cluster to directory, and starts nothing. After an error it removes what it wrote.
func Create(ctx context.Context, directory string, options Options) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if err := checkResources(directory, options); err != nil {
		return nil, err
	}
	var reservation portReservation
	defer reservation.release()
	addresses, err := reservation.assignAddresses(ctx, options)
	if err != nil {
		return nil, err
	}
	for index := len(addresses) - options.OutboundOnlyCount; index < len(addresses); index++ {
		addresses[index].isOutboundOnly = true
	}

	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, fmt.Errorf("create cluster directory: %w", err)
	}
	lock, err := lockDirectory(ctx, directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	entryNames := []string{genesis.FileName, genesis.StateDirectoryName, validatorsDirectoryName}
	for _, name := range entryNames {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return nil, fmt.Errorf("create cluster: %s: %w", filepath.Join(directory, name), fs.ErrExist)
		}
	}
	if err := writeCluster(ctx, directory, options, addresses); err != nil {
		for _, name := range entryNames {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
		}
		return nil, fmt.Errorf("create cluster %s: %w", directory, err)
	}
	debug.FreeOSMemory() // The validators need the memory that held every shard's state.

	c, err := Open(directory)
	if err != nil {
		return nil, err
	}
	c.GetArguments, c.Progress, c.isNew = options.GetArguments, options.Progress, true
	return c, nil
}

// writeCluster writes the genesis file last: its presence marks a complete cluster.
func writeCluster(ctx context.Context, directory string, options Options, addresses []validatorAddress) error {
	reportProgress(options.Progress, "Deriving %d accounts and %d validators", options.AccountCount, options.ValidatorCount)
	genesisOptions := options.getGenesisOptions()
	genesisOptions.GetAddresses = func(id protocol.ValidatorID) (peerAddress, apiURL string) {
		return addresses[id].getPeerAddress(), addresses[id].getAPIURL()
	}
	genesisOptions.OnProgress = func(derivedCount int) {
		reportProgress(options.Progress, "Derived %d of %d accounts", derivedCount, options.AccountCount)
	}
	network, err := genesis.NewDevelopmentContext(ctx, genesisOptions)
	if err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(directory, validatorsDirectoryName), 0o755); err != nil {
		return err
	}
	limits := options.Profile.AssignLimits(options.ValidatorCount, options.Seed)
	var writes errgroup.Group
	writes.SetLimit(maxParallelWrites)
	for index, secrets := range network.Keys {
		if options.isLocal(index) {
			writes.Go(func() error {
				return writeValidator(getValidatorDirectory(directory, index), secrets, addresses[index], limits[index], options.IsVerbose)
			})
		} else if limits[index].CPUCores != 0 {
			writes.Go(func() error { return limits[index].WriteFile(getLimitsPath(directory, index, false)) })
		}
	}
	if err := errors.Join(writes.Wait(), storage.NewUnlockedDirectory(directory).SyncDirectory(validatorsDirectoryName)); err != nil {
		return err
	}
	return genesisfiles.WriteNetwork(ctx, network, directory)
}

func writeValidator(directory string, secrets *keys.Validator, address validatorAddress, limits hardware.Limits, isVerbose bool) error {
	config := newConfig(address)
	if isVerbose {
		config.LogLevel = "debug"
	}
	if err := os.MkdirAll(filepath.Join(directory, keysDirectoryName), 0o700); err != nil {
		return err
	}
	if err := keys.WriteValidator(filepath.Join(directory, config.KeyFile), secrets); err != nil {
		return err
	}
	if err := node.PermitFirstStart(filepath.Join(directory, dataDirectoryName)); err != nil {
		return err
	}
	if limits != (hardware.Limits{}) {
		if err := limits.WriteFile(filepath.Join(directory, limitsFileName)); err != nil {
			return err
		}
	}
	return config.WriteFile(filepath.Join(directory, configFileName))
}
