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

func (s *settlementSample) getSlotVersion() protocol.SlotVersion {
	return s.Headers[s.GetSlotAuthority()].Slots.Version
}

// getOwnToken returns the token of the head of shard.
func (s *settlementSample) getOwnToken(shard protocol.ShardID) protocol.Token {
	return protocol.GetTokens(s.Proofs[shard], new(protocol.Outcome))[0]
}

// selectUnsettled keeps, in place, the tokens of credits that a shard in destinationMask has yet to settle.
func (s *settlementSample) selectUnsettled(credits []protocol.Token, destinationMask uint64) []protocol.Token {
	return slices.DeleteFunc(credits, func(token protocol.Token) bool {
		return destinationMask&protocol.GetDestinationBit(token.Destination) == 0 || s.Proofs[token.Destination].Reflects(token)
	})
}

func newSettlementWatcher(c *Client) *settlementWatcher {
	return &settlementWatcher{client: c, pollLock: semaphore.NewWeighted(1)}
}

// awaitStatus raises a committed result to until. The result must be final at its RootHeight. However the wait ends, the
// result and the session then have its tokens, or its status is StatusUnknown.
func (w *settlementWatcher) awaitStatus(ctx context.Context, result *Receipt, until Status) error {
	sample, err := w.readSample(ctx, result.RootHeight)
	if err != nil {
		result.Status, result.Reason = StatusUnknown, "the order has a debit, but no node has proved its read tokens"
		return err
	}
	payments, slotVersion := result.Transfer.Payments, sample.getSlotVersion()
	result.Tokens = w.listTokens(sample, result.Shard, payments)
	defer func() { w.client.session.AddTokens(result.Tokens) }()
	for pollCount := 0; until == StatusSettled; pollCount++ {
		credits := sample.selectUnsettled(result.Tokens[1:], w.client.session.GetDestinationMask(payments, slotVersion))
		// A read reflects the dropped credits only from the sample's root block on.
		if result.Tokens = slices.Insert(credits, 0, sample.getOwnToken(result.Shard)); len(credits) == 0 {
			result.Status, result.SettledRootHeight = StatusSettled, sample.RootHeight
			break
		}
		if pollCount == maxSettlementPolls {
			w.client.reader.LocatePayees(ctx, payments, slotVersion)
		}
		if sample, err = w.readSample(ctx, sample.RootHeight+1); err != nil {
			return err
		}
	}
	return nil
}

// listTokens returns the tokens of payments that are final at sample: that of payerShard, and then those of unsettled credits.
func (w *settlementWatcher) listTokens(sample *settlementSample, payerShard protocol.ShardID, payments []protocol.Payment) []protocol.Token {
	slotVersion := sample.getSlotVersion()
	credits := slices.DeleteFunc(slices.Clone(sample.unsettled), func(token protocol.Token) bool {
		return slotVersion == 0 && token.Source != payerShard // Before any slot move, no other shard has had the payer.
	})
	return slices.Insert(sample.selectUnsettled(credits, w.client.session.GetDestinationMask(payments, slotVersion)), 0, sample.getOwnToken(payerShard))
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
