package wallet

import (
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// ErrPaymentLost reports a payment that its network had confirmed, and that the genesis of a later one does not include.
var ErrPaymentLost = errors.New("the network has moved to a genesis from before this confirmed payment")

// Ledger is a client that also answers for transfers which were signed before a migration.
type Ledger struct {
	*client.Client
	// Networks lists the predecessors, oldest first, and then the current network.
	Networks     []protocol.NetworkID
	predecessors map[protocol.NetworkID]*predecessorFiles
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

func (l *Ledger) findLegacyFiles(transfer *legacy.Transfer) (*predecessorFiles, error) {
	if !l.IsPredecessor(transfer.Network) {
		return nil, fmt.Errorf("transfer %s is of network %s, which the genesis does not list; use a genesis that continues that network", transfer.ID, transfer.Network)
	}
	// A body that has changed since it was signed is absent although the signed one may have paid.
	if err := transfer.VerifySignature(); err != nil {
		return nil, fmt.Errorf("%w; restore its record from a backup", err)
	}
	return l.predecessors[transfer.Network], nil
}

// ResolveLegacyTransfer returns the outcome of transfer in the ledger that the current network continues: committed,
// rejected, conflict, or expired if it never executed. recorded is the outcome that the transfer's own network has
// proved, or client.StatusUnknown. An error matches client.ErrOutcomeUnknown or ErrPaymentLost, and names the next step.
func (l *Ledger) ResolveLegacyTransfer(ctx context.Context, transfer *legacy.Transfer, recorded client.Status) (client.Status, error) {
	files, err := l.findLegacyFiles(transfer)
	if err != nil {
		return client.StatusUnknown, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	described := transfer.Describe()
	status, err := files.getRetainedStatus(described)
	switch isPaid := recorded == client.StatusCommitted || recorded == client.StatusSettled; {
	case isPaid && (status == client.StatusCommitted || status == client.StatusPruned || err != nil && transfer.ValidUntil <= files.predecessor.Watermark):
		return client.StatusCommitted, nil // A move loses only the last blocks, whose outcomes are not pruned.
	case isPaid && err == nil:
		return client.StatusUnknown, fmt.Errorf("%w, so transfer %s is undone. Ask the operators whether they will repeat the move with newer data. "+
			"If not, pay it again under another name, and pay the unpaid rows of a payout from a new file with --new", ErrPaymentLost, transfer.ID)
	case err == nil && status != client.StatusPruned:
		return status, nil
	case recorded == client.StatusRejected || recorded == client.StatusExpired || recorded == client.StatusConflict:
		return recorded, nil
	case err == nil:
		status, err = files.searchBlocks(ctx, described)
	}
	if err != nil {
		return client.StatusUnknown, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	return status, nil
}

// ReadEarlierDebits returns the debits of payer that the files of the predecessors since format 4 hold, also with an error.
func (l *Ledger) ReadEarlierDebits(ctx context.Context, payer protocol.Address) (debits []client.Debit, err error) {
	for _, files := range l.predecessors {
		events, readErr := files.readCountedEvents(ctx, payer)
		for _, event := range events {
			if event.Transfer != nil && event.Transfer.Payer == payer {
				result := map[bool]protocol.Result{true: protocol.ResultCommitted, false: protocol.ResultInsufficientFunds}[event.Status == client.StatusCommitted]
				debits = append(debits, client.Debit{Transfer: event.Transfer.Signed, Index: event.DebitIndex, Result: result, Timestamp: event.Timestamp})
			}
		}
		err = errors.Join(err, readErr)
	}
	return debits, err
}

// CheckEarlierRootBlock is client.PayerOptions.CheckEarlierRootBlock.
func (l *Ledger) CheckEarlierRootBlock(network protocol.NetworkID, root protocol.RootReference) error {
	if !l.IsPredecessor(network) || l.predecessors[network].openChain() == nil {
		return fmt.Errorf("%w: network %s is no predecessor of format 4 or later", protocol.ErrWrongNetwork, network)
	}
	return l.predecessors[network].openChain().CheckRootBlock(root)
}

// ProveLegacyPayment is ProvePayment for a transfer of formats 1 to 3.
func (l *Ledger) ProveLegacyPayment(_ context.Context, transfer *legacy.Transfer) (*client.PaymentProof, error) {
	files, err := l.findLegacyFiles(transfer)
	if err != nil {
		return nil, err
	}
	return files.provePayment(transfer.Describe(), codec.Encode(transfer))
}

// ProvePayment is client.Client.ProvePayment for a transfer of the current format on any of Networks.
func (l *Ledger) ProvePayment(ctx context.Context, transfer *protocol.Transfer) (*client.PaymentProof, error) {
	if files := l.predecessors[transfer.Network]; files != nil {
		return files.provePayment(export.DescribeTransfer(transfer), codec.Encode(transfer))
	}
	return l.Client.ProvePayment(ctx, transfer)
}
