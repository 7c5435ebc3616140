// Package migrate owns the move of a stopped network to a new genesis: the export of its ledger from any
// released format, the import as the current format, and both together for a cluster.
//
// The new network has another id, so no old transfer or vote is valid on it. Its genesis lists the old
// network as a protocol.Predecessor, from which old proofs verify and old transfers get their outcomes.
// Export and import are deterministic, so operators can compare the network ids that they derive.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// ledgerReader reads the data directories of one format.
type ledgerReader interface {
	historyReader
	ReadRootHeight(dataDirectories []string) (protocol.RootHeight, error)
	ReadReferencedRootHeight(dataDirectory string) protocol.RootHeight
	DrawFirstRoot() protocol.Committee
	ReadLastRoot(dataDirectories []string) (protocol.Committee, error)
	ReadTransitions(dataDirectories []string) [][]byte
	ReadLedger(ctx context.Context, stateDirectory string, dataDirectories []string) (*export.Source, error)
}

// network is a genesis of any released format.
type network struct {
	ledgerReader
	id                  protocol.NetworkID
	version, shardCount int
	founders            []protocol.ValidatorInfo
	directory           string            // Of the genesis file.
	current             *protocol.Genesis // Nil for an old format.
}

func openNetwork(genesisPath string) (*network, error) {
	directory := filepath.Dir(genesisPath)
	current, err := protocol.ReadGenesis(genesisPath)
	if err == nil {
		return &network{currentReader{genesis: current}, current.NetworkID(), current.Version, len(current.Shards), current.Validators, directory, current}, nil
	} else if !errors.Is(err, protocol.ErrOldFormat) {
		return nil, err
	}
	old, err := legacy.ReadGenesis(genesisPath)
	if err != nil {
		return nil, err
	}
	return &network{old, old.Network, int(old.Version), len(old.Shards), old.Validators, directory, nil}, nil
}

func (n *network) exportLedger(ctx context.Context, dataDirectories []string, overrides Overrides) (*export.Ledger, error) {
	stateDirectory, undone := filepath.Join(n.directory, genesis.StateDirectoryName), ""
	source, err := n.ReadLedger(ctx, stateDirectory, dataDirectories)
	if errors.Is(err, statesync.ErrMissingState) {
		source, undone, err = currentReader{genesis: n.current}.rollBackLedger(ctx, err, stateDirectory, dataDirectories, overrides)
	}
	if err != nil {
		return nil, err
	}
	for _, predecessor := range source.Predecessors[:len(source.Predecessors)-1] {
		outcomes, err := genesisfiles.ReadOutcomes(n.directory, &predecessor)
		if err != nil {
			return nil, err
		}
		source.EarlierOutcomes = append(source.EarlierOutcomes, outcomes.Data)
	}
	exported, err := export.Build(source)
	if err == nil && undone != "" && overrides.OnRollback != nil {
		overrides.OnRollback(undone)
	}
	return exported, err
}

// Export returns the verified ledger of a stopped network from the data directories of its validators. It
// holds every acknowledged transfer if they include those of over a third of the root committee.
func Export(ctx context.Context, genesisPath string, dataDirectories []string) (*export.Ledger, error) {
	return readExport(ctx, ExportRequest{GenesisPath: genesisPath, DataDirectories: dataDirectories})
}

// Overrides lets a move continue after an error that only other files could remove.
type Overrides struct {
	AcceptsLostPayments    bool // After ErrLaterBlocks.
	AcceptsUnknownOutcomes bool // After ErrUnknownOutcomes.
	// OnRollback, unless nil, gets the description of the stored root blocks that AcceptsLostPayments undoes.
	OnRollback func(description string)
}

// ExportRequest holds the arguments of WriteExport.
type ExportRequest struct {
	GenesisPath, OutputPath string
	DataDirectories         []string
	// MinRootHeight may be nil if DataDirectories are those of all validators.
	MinRootHeight *protocol.RootHeight
	Overrides
}

// WriteExport stores the result of Export in a new file, and its archives in GetExportArchivesPath.
func WriteExport(ctx context.Context, request ExportRequest) (*export.Ledger, error) {
	exported, err := readExport(ctx, request)
	if err != nil {
		return nil, err
	}
	if height := max(exported.GetSource().RootHeight, exported.UndoneRootHeight); request.MinRootHeight == nil {
		err = CheckAllDirectories(request.GenesisPath, request.DataDirectories, exported)
	} else if height < *request.MinRootHeight {
		err = fmt.Errorf("the data directories end at root height %d, expected at least %d; add those of other validators", height, *request.MinRootHeight)
	}
	if err != nil {
		return nil, err
	}
	unknown, err := writeArchives(ctx, exported, GetExportArchivesPath(request.OutputPath))
	if err != nil {
		return nil, err
	}
	if exported.UnknownBlockCount = countBlocks(unknown); len(unknown) > 0 && !request.AcceptsUnknownOutcomes {
		nextStep := "add the archive/ of other validators, or else "
		if exported.GetSource().Version == legacy.Format1 {
			nextStep = "this format has no archive, so "
		}
		return nil, newUnknownOutcomesError(unknown, nextStep+"let payers finish their payments and payouts on the old network, "+
			"keep the gateways' stores, and pass --accept-unknown-outcomes")
	}
	return exported, exported.WriteFile(storage.NewUnlockedDirectory(filepath.Dir(request.OutputPath)), filepath.Base(request.OutputPath))
}

func readExport(ctx context.Context, request ExportRequest) (*export.Ledger, error) {
	genesisPath, dataDirectories := request.GenesisPath, request.DataDirectories
	source, err := openNetwork(genesisPath)
	if err != nil {
		return nil, err
	}
	if err := CheckDataDirectories(dataDirectories); err != nil {
		return nil, err
	}
	unlock, err := lockDirectories(dataDirectories)
	defer unlock()
	if err != nil {
		return nil, err
	}
	exported, err := source.exportLedger(ctx, dataDirectories, request.Overrides)
	if err != nil {
		return nil, err
	}
	source.addLocalArchives(exported, dataDirectories)
	if request.AcceptsLostPayments {
		return exported, nil
	}
	return exported, source.checkLaterBlocks(dataDirectories, nil, exported)
}

// CheckDataDirectories fails unless each of dataDirectories has a root chain or an archive, and one has a root chain.
func CheckDataDirectories(dataDirectories []string) error {
	for _, directory := range dataDirectories {
		if _, err := os.Stat(offlinearchive.GetValidatorDirectory(directory)); err != nil && !hasRootChain(directory) {
			return fmt.Errorf("%s is not the data directory of a validator: it has no readable root/, and %w", directory, err)
		}
	}
	if len(dataDirectories) > 0 && !slices.ContainsFunc(dataDirectories, hasRootChain) {
		return errors.New("no data directory has root/; add those of over a third of the root committee")
	}
	return nil
}

func hasRootChain(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, "root"))
	return err == nil
}

// CheckAllDirectories returns an error unless dataDirectories hold a root chain for each seat of exported.
func CheckAllDirectories(genesisPath string, dataDirectories []string, exported *export.Ledger) error {
	source, err := openNetwork(genesisPath)
	if err != nil {
		return err
	}
	count, lastHeight := 0, exported.GetSource().RootHeight
	for index, directory := range dataDirectories {
		if height, err := source.ReadRootHeight(dataDirectories[index : index+1]); err == nil && height >= min(lastHeight, 1) && hasRootChain(directory) {
			count++
		}
	}
	if count < len(exported.Validators) {
		return fmt.Errorf("these %d of the %d data directories end at root height %d; pass --root-height with the highest one that any validator has reported",
			count, len(exported.Validators), lastHeight)
	}
	return nil
}

// lockDirectories keeps validators from running on those of paths that exist. Call unlock after an error too.
func lockDirectories(paths []string) (unlock func(), err error) {
	var locked []*storage.Directory
	unlock = func() {
		for _, directory := range locked {
			_ = directory.Close() // The end of the process also releases it.
		}
	}
	for _, path := range paths {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		directory, err := node.LockDataDirectory(path)
		if err != nil {
			return unlock, fmt.Errorf("%w; stop the network first", err)
		}
		locked = append(locked, directory)
	}
	return unlock, nil
}
