package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// discoveryInterval is the time without a root block that precedes each registry lookup.
	discoveryInterval  = 3 * time.Second
	minDownloadTimeout = 15 * time.Second
	maxDownloadTimeout = time.Hour
	// lookupsPerEpoch shortens discoveryInterval for a validator that awaits its registration.
	lookupsPerEpoch = 16
	// startLookupTimeout equals the time after its start in which a validator confirms no head.
	startLookupTimeout = 2 * time.Second
	headPollInterval   = 10 * time.Millisecond
)

// peerDiscovery looks the registry up as a light client while no root block arrives, because the local registry
// may lack every validator that has the chain (S10).
type peerDiscovery struct {
	genesis *protocol.Genesis
	urls    []string
	// onState receives verified states of increasing epochs, each later than that of head, and the proofs of their closing blocks.
	onState func(state *rootchain.State, closing *protocol.RootProof)
	// onStatus, if set, receives whether a node claims that its newest root block is older than discoveryInterval.
	onStatus func(isStalled bool)
	// onAddressHint, if set, receives the unverified hint of each moved validator that a lookup reaches.
	onAddressHint func(encoding []byte)
	// hasStartLookup enables runStartLookup.
	hasStartLookup bool
	head           atomic.Pointer[rootchain.State]
}

// startLookups also runs others. It returns a function that ends the lookups and waits for them.
func (d *peerDiscovery) startLookups(ctx context.Context, logger *slog.Logger, others ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { d.runLookups(ctx, logger) })
	for _, lookUp := range others {
		group.Go(func() { lookUp(ctx) })
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// runStartLookup asks all URLs concurrently, because the registry of a reverted snapshot may lack every holder of a
// later block (S6). It returns the highest known epoch.
func (d *peerDiscovery) runStartLookup(ctx context.Context, logger *slog.Logger) protocol.Epoch {
	for d.head.Load() == nil {
		if !realtime.Sleep(ctx, headPollInterval) {
			return 0
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startLookupTimeout)
	defer cancel()
	headEpoch := d.head.Load().Epoch
	knownEpoch := headEpoch
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, url := range d.urls {
		group.Go(func() {
			state, closing, err := d.fetchLaterState(ctx, url, headEpoch, startLookupTimeout)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				logger.Debug("the registry lookup failed", "url", url, "error", err)
			} else if state != nil && state.Epoch > max(knownEpoch, d.head.Load().Epoch) {
				logger.Info("found a newer registry", "url", url, "epoch", state.Epoch, "validator_count", len(state.Validators))
				knownEpoch = state.Epoch
				d.onState(state, closing)
			}
		})
	}
	group.Wait()
	return knownEpoch
}

// runLookups asks one URL after the other. A false epoch costs one timeout, which doubles after each pass without
// a block, so that a slow link gets the time for its download.
func (d *peerDiscovery) runLookups(ctx context.Context, logger *slog.Logger) {
	var knownEpoch protocol.Epoch
	if d.hasStartLookup {
		knownEpoch = d.runStartLookup(ctx, logger)
	}
	var stalledHead *rootchain.State
	for timeout := minDownloadTimeout; len(d.urls) > 0; timeout = min(2*timeout, maxDownloadTimeout) {
		for _, index := range rand.Perm(len(d.urls)) {
			if !d.awaitStall(ctx) {
				return
			}
			if head := d.head.Load(); head != stalledHead {
				stalledHead, knownEpoch, timeout = head, max(knownEpoch, head.Epoch), minDownloadTimeout
			}
			if hint, err := fetchAddressHint(ctx, d.urls[index]); err == nil && len(hint) > 0 && d.onAddressHint != nil {
				d.onAddressHint(hint)
			}
			if state, closing, err := d.fetchLaterState(ctx, d.urls[index], knownEpoch, timeout); err != nil {
				logger.Debug("the registry lookup failed", "url", d.urls[index], "error", err)
			} else if state != nil {
				logger.Info("found a newer registry", "url", d.urls[index], "epoch", state.Epoch, "validator_count", len(state.Validators))
				knownEpoch = state.Epoch
				d.onState(state, closing)
			}
		}
	}
}

// pollStates passes the state of each new epoch to onState until ctx ends. Its timeout doubles after each pass in which a
// download has timed out.
func (d *peerDiscovery) pollStates(ctx context.Context, logger *slog.Logger) error {
	interval := min(d.genesis.Parameters.EpochDuration/lookupsPerEpoch, discoveryInterval)
	var knownEpoch protocol.Epoch
	for timeout := minDownloadTimeout; ; {
		passTimeout := timeout
		for _, index := range rand.Perm(len(d.urls)) {
			startTime := time.Now()
			state, closing, err := d.fetchLaterState(ctx, d.urls[index], knownEpoch, passTimeout)
			if err != nil {
				logger.Debug("the registry lookup failed", "url", d.urls[index], "error", err)
				if time.Since(startTime) >= passTimeout {
					timeout = min(2*passTimeout, maxDownloadTimeout)
				}
			} else if state != nil {
				knownEpoch = state.Epoch
				d.onState(state, closing)
			}
			if !realtime.Sleep(ctx, interval) {
				return cmp.Or(err, context.Cause(ctx))
			}
		}
	}
}

// fetchLaterState returns the verified state of the epoch that url claims and the proof that has opened it, or nil unless that
// follows knownEpoch. It reads the status, because a validator of a halted network may prove no heads.
func (d *peerDiscovery) fetchLaterState(ctx context.Context, url string, knownEpoch protocol.Epoch, timeout time.Duration) (*rootchain.State, *protocol.RootProof, error) {
	options := reader.Options{Genesis: d.genesis, URLs: []string{url}, DisableDirect: true, AcceptFrozen: true}
	if head := d.head.Load(); head != nil {
		options.Checkpoint = &receipt.Checkpoint{Network: head.Network, Epoch: head.Epoch, Committee: *head.Assignment.Root}
	}
	ledgerClient, err := reader.New(options)
	if err != nil {
		return nil, nil, err
	}
	defer ledgerClient.Close()
	statusCtx, cancelStatus := context.WithTimeout(ctx, discoveryInterval)
	defer cancelStatus()
	status, err := ledgerClient.GetNetworkStatus(statusCtx, false)
	if err == nil && d.onStatus != nil {
		d.onStatus(time.Since(protocol.Timestamp(status.GetRootTimestampMs()).Time()) > discoveryInterval)
	}
	if err != nil || protocol.Epoch(status.GetEpoch()) <= knownEpoch {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	state, err := ledgerClient.GetEpochState(ctx, protocol.Epoch(status.GetEpoch()))
	if head := d.head.Load(); err != nil || head != nil && state.Timestamp <= head.Timestamp {
		return nil, nil, err // Without an error, the head has overtaken it, or it is of a lost chain.
	}
	transition := ledgerClient.History.FindTransition(state.Epoch - 1)
	if transition == nil {
		return nil, nil, fmt.Errorf("%s has replaced the transition of epoch %d during the lookup", url, state.Epoch-1)
	}
	return state, &transition.Proof, nil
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
