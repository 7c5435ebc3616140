package wallet

import (
	"context"
	"fmt"
	"sync"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

// Ledger is a client that also answers for transfers which were signed before a migration.
type Ledger struct {
	*client.Client
	// Networks lists the predecessors, oldest first, and then the current network.
	Networks     []protocol.NetworkID
	loadOutcomes map[protocol.NetworkID]func() (*genesis.Outcomes, error)
}

// NewLedger returns the Ledger of network, whose genesis file is in directory.
func NewLedger(ledgerClient *client.Client, network *protocol.Genesis, directory string) *Ledger {
	l := &Ledger{Client: ledgerClient, Networks: ListNetworks(network), loadOutcomes: make(map[protocol.NetworkID]func() (*genesis.Outcomes, error))}
	for _, predecessor := range network.Predecessors {
		l.loadOutcomes[predecessor.Network] = sync.OnceValues(func() (*genesis.Outcomes, error) {
			return genesis.ReadOutcomes(directory, &predecessor)
		})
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
	return l.loadOutcomes[network] != nil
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
	loadOutcomes := l.loadOutcomes[transfer.Network]
	if loadOutcomes == nil {
		return l.Client.AwaitOutcome(ctx, transfer)
	}
	receipt := client.Receipt{Transfer: transfer, Status: client.StatusUnknown}
	outcomes, err := loadOutcomes()
	if err != nil {
		return receipt, err
	}
	if receipt.Status = outcomes.GetStatus(transfer); receipt.Status == client.StatusCommitted {
		return receipt, nil
	}
	receipt.Reason = "the transfer was signed before the network's migration"
	return receipt, fmt.Errorf("%s, and is %s", receipt.Reason, receipt.Status)
}
