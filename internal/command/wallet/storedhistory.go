package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

var errNoArchive = errors.New("the transfer is from over a minute before the migration of a v0.1.0 network, which had no archive")

// storedHistories gives the outcomes of one predecessor from the gateway store and the block logs that a migration has
// left in a cluster's directory. It is safe for concurrent use.
type storedHistories struct {
	successor        *protocol.Genesis
	clusterDirectory string

	mutex   sync.Mutex
	byPayer map[protocol.Address]*payerHistory
}

// payerHistory indexes a payer's executed transfers.
type payerHistory struct {
	statuses map[protocol.Hash]client.Status // By body hash.
	usedIDs  map[protocol.TransferID]bool
	gapErr   error // Nil if gaps lists all missing blocks.
	gaps     []paymentstore.BlockRange
}

// checkComplete fails if transfer may be in a missing block.
func (h *payerHistory) checkComplete(transfer *protocol.Transfer) error {
	if slices.ContainsFunc(h.gaps, func(gap paymentstore.BlockRange) bool { return gap.MayHoldTransfer(transfer.GetValidUntil()) }) {
		return errors.New("blocks of its validity period are missing")
	}
	return h.gapErr
}

func newStoredHistories(successor *protocol.Genesis, clusterDirectory string) *storedHistories {
	return &storedHistories{successor: successor, clusterDirectory: clusterDirectory, byPayer: make(map[protocol.Address]*payerHistory)}
}

// getStatus returns an error only with StatusPruned.
func (s *storedHistories) getStatus(ctx context.Context, transfer *protocol.Transfer) (client.Status, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byPayer[transfer.Payer] == nil {
		s.byPayer[transfer.Payer] = s.readHistory(ctx, transfer.Network, transfer.Payer)
	}
	history := s.byPayer[transfer.Payer]
	gapErr := history.checkComplete(transfer)
	switch status, isExecuted := history.statuses[transfer.BodyHash()]; {
	case isExecuted:
		return status, nil
	case gapErr != nil:
		return client.StatusPruned, fmt.Errorf(`%w, and %s does not show it: %w; "salvora ledger history" shows it from a gateway's old store if it was paid`,
			errNoArchive, cluster.GetPredecessorDirectory(s.clusterDirectory, transfer.Network), gapErr)
	case history.usedIDs[transfer.ID]:
		return client.StatusConflict, nil
	}
	return client.StatusExpired, nil
}

func (s *storedHistories) readHistory(ctx context.Context, network protocol.NetworkID, payer protocol.Address) *payerHistory {
	stored, err := migrate.ReadPredecessorHistory(ctx, s.successor, s.clusterDirectory, network, payer)
	if err != nil {
		return &payerHistory{gapErr: err}
	}
	history := &payerHistory{statuses: make(map[protocol.Hash]client.Status), usedIDs: make(map[protocol.TransferID]bool), gaps: stored.MissingRanges}
	if len(stored.ShardHeights) == 0 || stored.RootHeight < stored.LastRootHeight {
		history.gapErr = errors.New("blocks are missing")
	}
	for _, event := range stored.Events {
		if event.Transfer == nil || event.Transfer.Payer != payer || !stored.HasBlock(event.Shard, event.Offset.GetHeight()) {
			continue
		}
		status := client.StatusRejected
		if event.Result == protocol.ResultCommitted {
			status = client.StatusCommitted
		}
		history.statuses[event.Transfer.BodyHash()], history.usedIDs[event.Transfer.ID] = status, true
	}
	return history
}
