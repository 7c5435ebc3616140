package wallet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/protocol"
)

// predecessorFiles loads what a migration has left of one stopped network. It is safe for concurrent use.
type predecessorFiles struct {
	loadOutcomes func() (*export.Outcomes, error)
	openArchive  func() (*offlinearchive.Searcher, error)
	openChain    func() *ancestry.Chain // It returns nil before format 4.
	// archiveDirectory is empty for format 1, which has no archive.
	archiveDirectory string
	histories        *storedHistories
	predecessor      *protocol.Predecessor
}

func newPredecessorFiles(network *protocol.Genesis, predecessor *protocol.Predecessor, directory string) *predecessorFiles {
	archiveDirectory := offlinearchive.GetPublishedDirectory(directory, predecessor.Network)
	files := &predecessorFiles{
		loadOutcomes: sync.OnceValues(func() (*export.Outcomes, error) { return genesisfiles.ReadOutcomes(directory, predecessor) }),
		openArchive: sync.OnceValues(func() (*offlinearchive.Searcher, error) {
			archive, err := offlinearchive.Open(predecessor, offlinearchive.Source{Directories: []string{archiveDirectory}})
			return offlinearchive.NewSearcher(archive), err
		}),
		openChain: sync.OnceValue(func() *ancestry.Chain {
			return offlinearchive.OpenChain(predecessor, offlinearchive.Source{Directories: []string{archiveDirectory}})
		}),
		histories: newStoredHistories(network, directory), predecessor: predecessor,
	}
	if predecessor.Version != legacy.Format1 {
		files.archiveDirectory = archiveDirectory
	}
	return files
}

// getRetainedStatus returns what the outcomes file shows.
func (p *predecessorFiles) getRetainedStatus(transfer *export.Transfer) (client.Status, error) {
	outcomes, err := p.loadOutcomes()
	if err != nil {
		return client.StatusUnknown, err
	}
	return outcomes.GetStatus(transfer), nil
}

// searchBlocks returns the status of a transfer that the outcomes file calls pruned.
func (p *predecessorFiles) searchBlocks(ctx context.Context, transfer *export.Transfer) (client.Status, error) {
	outcomes, err := p.loadOutcomes()
	if err != nil {
		return client.StatusUnknown, err
	}
	status, watermark := client.StatusPruned, outcomes.GetWatermark(transfer.Payer.Slot())
	archive, archiveErr := p.openArchive()
	if archiveErr == nil {
		status, archiveErr = archive.SearchTransfer(transfer, watermark)
	}
	if archiveErr != nil {
		if status, err = p.histories.getStatus(ctx, transfer, watermark); err != nil {
			return status, fmt.Errorf("%w. %w", p.newArchiveError(transfer, archiveErr), err)
		}
	}
	if status == client.StatusExpired && outcomes.IsIDUsed(transfer) {
		return client.StatusConflict, nil
	}
	return status, nil
}

func (p *predecessorFiles) newArchiveError(transfer *export.Transfer, cause error) error {
	if p.archiveDirectory == "" {
		return fmt.Errorf("transfer %s is from over a minute before the migration of a v0.1.0 network, which had no archive", transfer.ID)
	}
	return fmt.Errorf("transfer %s is from before the network's migration, and %s does not show it: %w; that directory is published with the genesis file",
		transfer.ID, p.archiveDirectory, cause)
}

// readCountedEvents returns events of payer that the move has included, if their format counts debits.
func (p *predecessorFiles) readCountedEvents(ctx context.Context, payer protocol.Address) (events []export.Event, _ error) {
	if p.predecessor.Version <= legacy.Format3 {
		return nil, nil
	}
	history := p.histories.loadHistory(ctx, p.predecessor.Network, payer)
	if history.readErr == nil && !history.IsMissing {
		return history.Events, nil
	}
	archive, err := offlinearchive.Open(p.predecessor, offlinearchive.Source{Directories: []string{p.archiveDirectory}})
	if err == nil {
		err = archive.VisitBlocks(ctx, func(protocol.SegmentRange) bool { return false }, func(block *export.Block) { events = append(events, block.ListEvents(payer)...) })
	}
	return events, errors.Join(err, history.readErr)
}

// provePayment takes the encoding of transfer. The last blocks of a predecessor are in no archive, so their transfers
// get a proof of export.OutcomesProofVersion.
func (p *predecessorFiles) provePayment(transfer *export.Transfer, encoding []byte) (proof *client.PaymentProof, _ error) {
	archive, archiveErr := p.openArchive()
	if archiveErr == nil {
		if proof, archiveErr = archive.ProvePayment(transfer, receipt.MaxProofTransitionBytes); archiveErr == nil {
			return proof, nil
		}
	}
	switch status, err := p.getRetainedStatus(transfer); {
	case err != nil:
		return nil, err
	case status != client.StatusCommitted && p.archiveDirectory == "":
		return nil, fmt.Errorf(`%w, so no proof can be written; "salvora ledger history" shows the payment`, p.newArchiveError(transfer, archiveErr))
	case status != client.StatusCommitted:
		return nil, p.newArchiveError(transfer, archiveErr)
	}
	return &client.PaymentProof{Version: export.OutcomesProofVersion, Transfer: encoding}, nil
}
