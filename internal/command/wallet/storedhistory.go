package wallet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/protocol"
)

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
	*migrate.History
	readErr error
	events  map[protocol.TransferID][]export.Event
}

func newStoredHistories(successor *protocol.Genesis, clusterDirectory string) *storedHistories {
	return &storedHistories{successor: successor, clusterDirectory: clusterDirectory, byPayer: make(map[protocol.Address]*payerHistory)}
}

// getStatus is offlinearchive.Searcher.SearchTransfer. The move has included every block up to watermark.
func (s *storedHistories) getStatus(ctx context.Context, transfer *export.Transfer, watermark protocol.Timestamp) (client.Status, error) {
	history, status := s.loadHistory(ctx, transfer.Network, transfer.Payer), client.StatusExpired
	for _, event := range history.events[transfer.ID] {
		if event.Timestamp > watermark {
			continue
		}
		if status = client.StatusConflict; event.Transfer.BodyHash == transfer.BodyHash {
			return event.Status, nil
		}
	}
	period, err := transfer.GetIDPeriod(), history.readErr
	if period.Last = min(period.Last, watermark); err == nil && !history.IsComplete(period) {
		err = errors.New("blocks of its validity period are missing")
	}
	if err != nil {
		return client.StatusPruned, fmt.Errorf(`%s does not show it either: %w; copy the old genesis.json there, with the store of a gateway that ran at %s as gateway/, `+
			`or ask the payee whether it was paid`, cluster.GetPredecessorDirectory(s.clusterDirectory, transfer.Network), err, transfer.ValidUntil.Time().Format(time.RFC3339))
	}
	return status, nil
}

func (s *storedHistories) loadHistory(ctx context.Context, network protocol.NetworkID, payer protocol.Address) *payerHistory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byPayer[payer] != nil {
		return s.byPayer[payer]
	}
	history := &payerHistory{events: make(map[protocol.TransferID][]export.Event)}
	if history.History, history.readErr = migrate.ReadPredecessorHistory(ctx, s.successor, s.clusterDirectory, network, payer); history.readErr == nil {
		for _, event := range history.Events {
			if event.Transfer != nil && event.Transfer.Payer == payer {
				history.events[event.Transfer.ID] = append(history.events[event.Transfer.ID], event)
			}
		}
	}
	s.byPayer[payer] = history
	return history
}
