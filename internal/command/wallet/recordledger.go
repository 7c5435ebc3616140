package wallet

import (
	"context"
	"fmt"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/protocol"
)

// migrationReason is the reason of each failure that a migration's files show. Records of format 2's release hold it too.
const migrationReason = "the transfer was signed before the network's migration"

func (p *predecessorFiles) getStatus(ctx context.Context, transfer *protocol.Transfer) (client.Status, error) {
	if err := transfer.VerifySignature(); err != nil {
		return client.StatusUnknown, err
	}
	if status, err := p.getRetainedStatus(export.DescribeTransfer(transfer)); status != client.StatusPruned {
		return status, err
	}
	return p.searchBlocks(ctx, export.DescribeTransfer(transfer))
}

// IsLost takes a transfer that was committed, and reports whether a predecessor's outcomes file shows that the migration
// used data from before it.
func (l *Ledger) IsLost(transfer *protocol.Transfer) bool {
	predecessor := l.predecessors[transfer.Network]
	if predecessor == nil {
		return false
	}
	outcomes, err := predecessor.loadOutcomes()
	return err == nil && outcomes.GetStatus(export.DescribeTransfer(transfer)) == client.StatusExpired && transfer.VerifySignature() == nil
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
	if predecessor == nil {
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
