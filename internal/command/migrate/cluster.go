package migrate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

// ConvertCluster makes the stopped cluster in directory one of the current format with changes, and reports
// whether that needed a new network. exported is nil, or the ledger of a cluster that spans several machines.
// After a crash, repeat the call.
func ConvertCluster(ctx context.Context, directory string, exported *export.Ledger, changes Changes) (isReplaced bool, err error) {
	replacement, err := cluster.BeginReplacement(ctx, directory)
	if err != nil {
		return false, err
	}
	defer replacement.Close()
	old, err := openNetwork(filepath.Join(directory, genesis.FileName))
	if err != nil {
		return replacement.WasInterrupted, err
	}
	validators := old.founders
	if old.current != nil {
		validators = cluster.ListRunnableValidators(old.current)
	}
	dataDirectories, localFounderCount := cluster.ListDataDirectories(directory, protocol.MaxValidators), len(cluster.ListDataDirectories(directory, len(old.founders)))
	if old.isUpToDate(exported, changes) {
		if hasSeat, err := old.hasAnySeat(changes.RemovedValidators, dataDirectories); err != nil || !hasSeat {
			return replacement.WasInterrupted, err
		}
	}
	unlock, err := lockDirectories(dataDirectories)
	defer unlock()
	if err != nil {
		return false, err
	}
	gatewayDirectory := filepath.Join(directory, cluster.GatewayDirectoryName)
	_, gatewayRanges, _ := old.ReadHistory(gatewayDirectory)                                          // A missing or damaged store shows no later block.
	for _, path := range []string{gatewayDirectory, paymentstore.GetDatabasePath(gatewayDirectory)} { // Of format 1, and of later ones.
		if lock, err := pebble.LockDirectory(path, vfs.Default); err == nil {
			defer lock.Close()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return false, fmt.Errorf("lock the gateway's store: %w; stop the gateway first", err)
		}
	}
	switch {
	case exported != nil:
		err = old.checkExport(exported.GetSource(), dataDirectories, changes.Overrides)
		if err == nil && old.current != nil && !changes.AcceptsLostPayments {
			err = old.checkExportedChain(exported, dataDirectories)
		}
	case localFounderCount < len(old.founders):
		err = fmt.Errorf("%s holds only %d of the %d validators; run \"salvora ledger export\" on copies of all their data directories, "+
			"and pass its file as --from on each machine", directory, localFounderCount, len(old.founders))
	default:
		changes.AcceptsUnknownOutcomes = true // The cluster keeps every file that could show one.
		if err = old.checkRootShare(dataDirectories, replacement.ListKeys()...); err == nil {
			exported, err = old.exportLedger(ctx, dataDirectories, changes.Overrides)
		}
	}
	if err == nil && !changes.AcceptsLostPayments {
		err = old.checkLaterBlocks(dataDirectories, gatewayRanges, exported)
	}
	if err != nil {
		return false, err
	}
	old.addLocalArchives(exported, dataDirectories)
	return true, replacement.ReplaceNetwork(validators, func(staging string) (*protocol.Genesis, error) {
		return writeNetwork(ctx, exported, changes, staging)
	})
}

// checkRootShare fails if other validators can have finalized blocks without those whose data a cluster holds: the
// founders, and those with localKeys.
func (n *network) checkRootShare(dataDirectories []string, localKeys ...protocol.ValidatorInfo) error {
	root, err := n.ReadLastRoot(dataDirectories)
	if err != nil {
		return err
	}
	otherCount, members := 0, slices.Concat(n.founders, localKeys)
	for _, key := range root.Keys {
		if !slices.ContainsFunc(members, func(v protocol.ValidatorInfo) bool { return v.VotingKey == key }) {
			otherCount++
		}
	}
	if otherCount >= protocol.RootQuorum(root.Size()) {
		return fmt.Errorf("%d of the %d root members are outside %s, and may hold later blocks; stop them, run \"salvora ledger export\" on "+
			"their data directories and this cluster's, and pass its file as --from", otherCount, root.Size(), n.directory)
	}
	return nil
}

func (n *network) isUpToDate(exported *export.Ledger, changes Changes) bool {
	if n.current == nil || exported != nil && !reflect.DeepEqual(n.current.FindPredecessor(exported.GetSource().Network), exported.GetSource()) {
		return false
	}
	shape := getShape(n.current.Parameters)
	isRemoved := func(v protocol.ValidatorInfo) bool { return slices.Contains(changes.RemovedValidators, v.Identity) }
	return reflect.DeepEqual(changes.applyTo(shape), shape) && !slices.ContainsFunc(n.founders, isRemoved) &&
		(changes.GenesisTime.IsZero() || protocol.NewTimestamp(changes.GenesisTime) == n.current.Timestamp)
}

// hasAnySeat reports whether the last root state seats one of identities, which may have joined after the genesis.
// n must have the current format.
func (n *network) hasAnySeat(identities []protocol.Address, dataDirectories []string) (bool, error) {
	if len(identities) == 0 {
		return false, nil
	}
	root, err := currentReader{genesis: n.current}.readRootState(dataDirectories)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(listRegistry(root, root), func(v export.Validator) bool { return v.IsSeated && slices.Contains(identities, v.Identity) }), nil
}

// checkExportedChain refuses an export whose archive shows that dataDirectories hold another chain. n must have the current format.
func (n *network) checkExportedChain(exported *export.Ledger, dataDirectories []string) error {
	stored, err := currentReader{genesis: n.current}.readRootChain(dataDirectories)
	if err != nil {
		return err
	}
	chain := offlinearchive.OpenChain(exported.GetSource(), offlinearchive.Source{Directories: slices.Concat(exported.Archives[n.id].Directories, dataDirectories)})
	if err := stored.FinalRoots.CheckAncestry(dataDirectories, chain.CheckRootBlock); errors.Is(err, export.ErrTwoChains) {
		return err
	}
	return nil
}

// checkExport refuses the export of another network, or one after which this network has run.
func (n *network) checkExport(source *protocol.Predecessor, dataDirectories []string, overrides Overrides) error {
	if n.current != nil && n.current.FindPredecessor(source.Network) != nil {
		return fmt.Errorf("the export ends at root height %d, but this cluster already continues another one that ends at root height %d; "+
			"if network %s has never settled a payment, move %s to a new cluster directory, and migrate and use that one",
			source.RootHeight, n.current.FindPredecessor(source.Network).RootHeight, n.id, cluster.GetPredecessorDirectory(n.directory, source.Network))
	}
	if source.Network != n.id {
		return fmt.Errorf("%w: the export is of network %s, expected %s", protocol.ErrWrongNetwork, source.Network, n.id)
	}
	height, err := n.ReadRootHeight(dataDirectories)
	if err == nil && height > source.RootHeight && (!overrides.AcceptsLostPayments || n.current == nil) {
		err = fmt.Errorf("the export ends at root height %d, but this machine holds root height %d; export again, "+
			"or pass --accept-lost-payments if that export of format 4 has gone back on purpose", source.RootHeight, height)
	}
	return err
}
