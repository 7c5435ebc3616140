package node

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// discoveryInterval is the time without a root block that precedes each registry lookup.
const discoveryInterval = 3 * time.Second

// peerDiscovery looks the registry up as a light client while no root block arrives, because the local registry
// may lack every validator that has the chain (S10).
type peerDiscovery struct {
	newClient func() (*client.Client, error)
	// onState receives verified states of increasing epochs, each later than that of head.
	onState func(*rootchain.State)
	head    atomic.Pointer[rootchain.State]
}

// startLookups returns a function that ends the lookups and waits for them.
func (d *peerDiscovery) startLookups(ctx context.Context, logger *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { d.runLookups(ctx, logger) })
	return func() {
		cancel()
		group.Wait()
	}
}

func (d *peerDiscovery) runLookups(ctx context.Context, logger *slog.Logger) {
	if !d.awaitStall(ctx) {
		return
	}
	ledgerClient, err := d.newClient()
	if err != nil {
		logger.Warn("cannot look for validators that have joined", "error", err)
		return
	}
	defer ledgerClient.Close()
	var knownEpoch protocol.Epoch
	for isStalled := true; isStalled; isStalled = d.awaitStall(ctx) {
		knownEpoch = max(knownEpoch, d.head.Load().Epoch)
		if state, err := ledgerClient.FetchNewEpochState(ctx, knownEpoch+1); err != nil {
			logger.Debug("the registry lookup at bootstrap_urls failed", "error", err)
		} else if state != nil {
			logger.Info("found a newer registry at bootstrap_urls", "epoch", state.Epoch, "validator_count", len(state.Validators))
			knownEpoch = state.Epoch
			d.onState(state)
		}
	}
}

// awaitStall returns true once head is unchanged for discoveryInterval, or false once ctx is canceled.
func (d *peerDiscovery) awaitStall(ctx context.Context) bool {
	for previous := d.head.Load(); realtime.Sleep(ctx, discoveryInterval); previous = d.head.Load() {
		if previous != nil && previous == d.head.Load() {
			return true
		}
	}
	return false
}
