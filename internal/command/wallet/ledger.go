package wallet

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/protocol"
)

// migrationReason is the reason of each failure that a migration's files show. Records of format 2's release hold it too.
const migrationReason = "the transfer was signed before the network's migration"

// Ledger is a client that also answers for transfers which were signed before a migration.
type Ledger struct {
	*client.Client
	// Networks lists the predecessors, oldest first, and then the current network.
	Networks     []protocol.NetworkID
	predecessors map[protocol.NetworkID]*predecessorFiles
}

// predecessorFiles loads what a migration has published of one stopped network.
type predecessorFiles struct {
	loadOutcomes     func() (*genesis.Outcomes, error)
	openArchive      func() (*offlinearchive.Searcher, error)
	archiveDirectory string
	histories        *storedHistories // Of a predecessor without an archive, and otherwise nil.
	isLegacyFormat   bool
}

func newPredecessorFiles(network *protocol.Genesis, predecessor *protocol.Predecessor, directory string) *predecessorFiles {
	archiveDirectory := offlinearchive.GetDirectory(filepath.Join(directory, offlinearchive.DirectoryName), predecessor.Network)
	files := &predecessorFiles{
		loadOutcomes: sync.OnceValues(func() (*genesis.Outcomes, error) { return genesis.ReadOutcomes(directory, predecessor) }),
		openArchive: sync.OnceValues(func() (*offlinearchive.Searcher, error) {
			archive, err := offlinearchive.Open(predecessor, offlinearchive.Source{Directories: []string{archiveDirectory}})
			return offlinearchive.NewSearcher(archive), err
		}),
		archiveDirectory: archiveDirectory,
		isLegacyFormat:   predecessor.Version <= legacy.Format2,
	}
	if predecessor.Version == legacy.Format1 {
		files.histories = newStoredHistories(network, directory)
	}
	return files
}

// getStatus returns StatusPruned or StatusUnknown only with an error that names the missing file.
func (p *predecessorFiles) getStatus(ctx context.Context, transfer *protocol.Transfer) (client.Status, error) {
	// A body that has changed since it was signed is absent although the signed one may have paid.
	if err := transfer.VerifySignature(); err != nil {
		return client.StatusUnknown, err
	}
	outcomes, err := p.loadOutcomes()
	if err != nil {
		return client.StatusUnknown, err
	}
	if status := outcomes.GetStatus(transfer); status != client.StatusPruned {
		return status, nil
	}
	if p.histories != nil {
		return p.histories.getStatus(ctx, transfer)
	}
	archive, err := p.openArchive()
	if err != nil {
		return client.StatusPruned, err
	}
	archived := archive.SearchTransfer(transfer, outcomes.GetWatermark(transfer.Payer.Slot()))
	if archived.Status == client.StatusPruned {
		return archived.Status, p.newArchiveError(errors.New(archived.Reason))
	}
	if archived.Status == client.StatusExpired && outcomes.IsIDUsed(transfer) {
		return client.StatusConflict, nil
	}
	return archived.Status, nil
}

func (p *predecessorFiles) newArchiveError(cause error) error {
	if p.histories != nil {
		return errNoArchive
	}
	return fmt.Errorf("the transfer is from before the network's migration, and %s does not show it: %w; that directory is published with the genesis file",
		p.archiveDirectory, cause)
}

// NewLedger returns the Ledger of network, whose genesis file is in directory.
func NewLedger(ledgerClient *client.Client, network *protocol.Genesis, directory string) *Ledger {
	l := &Ledger{Client: ledgerClient, Networks: ListNetworks(network), predecessors: make(map[protocol.NetworkID]*predecessorFiles)}
	for _, predecessor := range network.Predecessors {
		l.predecessors[predecessor.Network] = newPredecessorFiles(network, &predecessor, directory)
	}
	return l
}

// ListNetworks returns the Ledger.Networks of network.
func ListNetworks(network *protocol.Genesis) (networks []protocol.NetworkID) {
	for _, predecessor := range network.Predecessors {
		networks = append(networks, predecessor.Network)
	}
	return append(networks, network.NetworkID())
}

// IsPredecessor reports whether a migration has stopped network.
func (l *Ledger) IsPredecessor(network protocol.NetworkID) bool {
	return l.predecessors[network] != nil
}

// IsLost takes a transfer that was committed, and reports whether a predecessor's outcomes file shows that the migration
// used data from before it.
func (l *Ledger) IsLost(transfer *protocol.Transfer) bool {
	predecessor := l.predecessors[transfer.Network]
	if predecessor == nil {
		return false
	}
	outcomes, err := predecessor.loadOutcomes()
	return err == nil && outcomes.GetStatus(transfer) == client.StatusExpired && transfer.VerifySignature() == nil
}

// IsPaidBeforeMigration reports whether a predecessor has committed transfer. A record can call that transfer
// expired, from the genesis of an earlier migration that used old data.
func (l *Ledger) IsPaidBeforeMigration(ctx context.Context, transfer *protocol.Transfer) bool {
	predecessor := l.predecessors[transfer.Network]
	if predecessor == nil {
		return false
	}
	status, err := predecessor.getStatus(ctx, transfer)
	return err == nil && status == client.StatusCommitted
}

// IsExpiryUnconfirmed takes a transfer that a record calls expired. It reports whether an earlier release may have stored
// that from a discarded migration, which it did not name, while the files of this one do not show the outcome.
func (l *Ledger) IsExpiryUnconfirmed(ctx context.Context, transfer *protocol.Transfer) bool {
	predecessor := l.predecessors[transfer.Network]
	if predecessor == nil || !predecessor.isLegacyFormat {
		return false
	}
	_, err := predecessor.getStatus(ctx, transfer)
	return err != nil
}

// SubmitAndWait is client.Client.SubmitAndWait, but never sends a predecessor's transfer.
func (l *Ledger) SubmitAndWait(ctx context.Context, transfer *protocol.Transfer, until client.Status, after ...protocol.Token) (client.Receipt, error) {
	if !l.IsPredecessor(transfer.Network) {
		return l.Client.SubmitAndWait(ctx, transfer, until, after...)
	}
	receipt, err := l.AwaitOutcome(ctx, transfer)
	if receipt.Status == client.StatusCommitted {
		receipt.Status = until // A migration applies every credit.
	}
	return receipt, err
}

// AwaitOutcome is client.Client.AwaitOutcome for a transfer of any of Networks.
func (l *Ledger) AwaitOutcome(ctx context.Context, transfer *protocol.Transfer) (client.Receipt, error) {
	predecessor := l.predecessors[transfer.Network]
	if predecessor == nil {
		return l.Client.AwaitOutcome(ctx, transfer)
	}
	status, err := predecessor.getStatus(ctx, transfer)
	receipt := client.Receipt{Transfer: transfer, Status: status}
	if err != nil || status == client.StatusCommitted {
		return receipt, err
	}
	receipt.Reason = migrationReason
	return receipt, fmt.Errorf("%s, and is %s", receipt.Reason, receipt.Status)
}

// ProvePayment is client.Client.ProvePayment for a transfer of any of Networks. The last blocks of a predecessor are
// in no archive, so their transfers get a proof of OutcomesProofVersion.
func (l *Ledger) ProvePayment(ctx context.Context, transfer *protocol.Transfer) (proof *client.PaymentProof, _ error) {
	predecessor := l.predecessors[transfer.Network]
	if predecessor == nil {
		return l.Client.ProvePayment(ctx, transfer)
	}
	archive, archiveErr := predecessor.openArchive()
	if archiveErr == nil {
		if proof, archiveErr = archive.ProvePayment(transfer, receipt.MaxProofTransitionBytes); archiveErr == nil {
			return proof, nil
		}
	}
	outcomes, err := predecessor.loadOutcomes()
	if err != nil {
		return nil, err
	}
	if outcomes.GetStatus(transfer) != client.StatusCommitted {
		return nil, predecessor.newArchiveError(archiveErr)
	}
	return &client.PaymentProof{Version: genesis.OutcomesProofVersion, Transfer: codec.Encode(transfer)}, nil
}
