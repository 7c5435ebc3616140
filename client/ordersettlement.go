package client

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/protocol"
)

// maxSettlementPolls is the number of polls after which a wait locates its payees, so that another shard's stall does not hold it.
const maxSettlementPolls = 4

// settlementWatcher proves the settlement of debits whose blocks are unknown. A debit is settled once its payees' shards hold
// all credits that any shard had sent them by a later root height. Concurrent waits share their reads.
type settlementWatcher struct {
	client   *Client
	pollLock *semaphore.Weighted
	latest   atomic.Pointer[settlementSample]
}

// settlementSample holds heads, and the streams that are not settled at them.
type settlementSample struct {
	*Heads
	unsettled []protocol.Token
}

func newSettlementWatcher(c *Client) *settlementWatcher {
	return &settlementWatcher{client: c, pollLock: semaphore.NewWeighted(1)}
}

// awaitStatus raises a committed result to until, and sets its tokens. The result must be final at its RootHeight.
func (w *settlementWatcher) awaitStatus(ctx context.Context, result *Receipt, until Status) error {
	sample, err := w.readSample(ctx, result.RootHeight)
	if err != nil {
		return err
	}
	payments, tokens, slotVersion := result.Transfer.Payments, slices.Clone(sample.unsettled), sample.Headers[sample.GetSlotAuthority()].Slots.Version
	for pollCount := 0; ; pollCount++ {
		mask := w.client.session.GetDestinationMask(payments, slotVersion)
		tokens = slices.DeleteFunc(tokens, func(token protocol.Token) bool {
			return mask&protocol.GetDestinationBit(token.Destination) == 0 || sample.Proofs[token.Destination].Reflects(token)
		})
		if len(tokens) == 0 && until == StatusSettled {
			result.Status, result.SettledRootHeight = StatusSettled, sample.RootHeight
		}
		if result.Status == until {
			result.Tokens = slices.Concat(protocol.GetTokens(sample.Proofs[result.Shard], new(protocol.Outcome)), tokens)
			w.client.session.AddTokens(result.Tokens)
			return nil
		}
		if pollCount == maxSettlementPolls {
			w.client.reader.LocatePayees(ctx, payments, slotVersion)
		}
		if sample, err = w.readSample(ctx, sample.RootHeight+1); err != nil {
			return err
		}
	}
}

// readSample returns a sample of minHeight or later.
func (w *settlementWatcher) readSample(ctx context.Context, minHeight protocol.RootHeight) (*settlementSample, error) {
	if sample := w.latest.Load(); sample != nil && sample.RootHeight >= minHeight {
		return sample, nil
	}
	if w.pollLock.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer w.pollLock.Release(1)
	if sample := w.latest.Load(); sample != nil && sample.RootHeight >= minHeight {
		return sample, nil
	}
	heads, err := w.client.reader.ReadHeads(ctx, []protocol.Token{{RootHeight: minHeight}})
	if err != nil {
		return nil, err
	}
	sample := &settlementSample{Heads: heads}
	for _, source := range heads.Proofs {
		for _, token := range protocol.GetTokens(source, &protocol.Outcome{DestinationMask: math.MaxUint64}) {
			if !heads.Proofs[token.Destination].Reflects(token) {
				sample.unsettled = append(sample.unsettled, token)
			}
		}
	}
	w.latest.Store(sample)
	return sample, nil
}
