package client

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// maxSettlementPolls is the number of polls after which a wait locates its payees, so that another shard's stall does not hold it.
const maxSettlementPolls = 4

// settlementWatcher proves the settlement of debits whose blocks are unknown. A debit is settled once its payees' shards hold
// all credits that any shard had sent them by a later root height. One set of heads serves all debits up to an index.
type settlementWatcher struct {
	client   *Client
	pollLock *semaphore.Weighted

	mutex     sync.Mutex
	heads     *Heads
	lastIndex protocol.DebitIndex // The debits up to it precede heads.
	unsettled []protocol.Token    // The streams of heads that are not settled. It is not modified.
}

func newSettlementWatcher(c *Client) *settlementWatcher {
	return &settlementWatcher{client: c, pollLock: semaphore.NewWeighted(1)}
}

// awaitStatus sets the status of a committed result to until, with its tokens. If ctx ends first, it sets Err.
// The client has verified a root block at which result and the debit at lastIndex are final.
func (w *settlementWatcher) awaitStatus(ctx context.Context, result *OrderResult, lastIndex protocol.DebitIndex, until Status) {
	result.Status = StatusCommitted
	payments, lastIndex := result.Transfer.Payments, max(lastIndex, result.DebitIndex)
	heads, coveredIndex, tokens := w.getState()
	for coveredIndex < result.DebitIndex {
		if result.Err = w.pollHeads(ctx, heads, lastIndex); result.Err != nil {
			return
		}
		heads, coveredIndex, tokens = w.getState()
	}
	var positions receipt.SettledPositions
	for pollCount, slotVersion := 0, heads.Headers[heads.GetSlotAuthority()].Slots.Version; ; pollCount++ {
		mask := w.client.session.GetDestinationMask(payments, slotVersion)
		tokens = slices.DeleteFunc(slices.Clone(tokens), func(token protocol.Token) bool {
			return mask&protocol.GetDestinationBit(token.Destination) == 0 || positions.Get(token.Destination, token.Source) >= token.Position
		})
		if len(tokens) == 0 && until == StatusSettled {
			result.Status, result.SettledRootHeight = StatusSettled, heads.RootHeight
		}
		if result.Status == until {
			result.Tokens = append(slices.Clip(tokens), receipt.NewHeightToken(heads.RootHeight, result.Shard, 0))
			w.client.session.AddTokens(result.Tokens)
			return
		}
		if pollCount == maxSettlementPolls {
			w.client.locatePayees(ctx, payments, slotVersion)
		}
		if result.Err = w.pollHeads(ctx, heads, lastIndex); result.Err != nil {
			return
		}
		heads, _, _ = w.getState()
		for _, token := range tokens {
			positions.AddProof(heads.proofs[token.Destination])
		}
	}
}

func (w *settlementWatcher) getState() (*Heads, protocol.DebitIndex, []protocol.Token) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.heads, w.lastIndex, w.unsettled
}

// pollHeads replaces the heads, unless they are newer than known.
func (w *settlementWatcher) pollHeads(ctx context.Context, known *Heads, lastIndex protocol.DebitIndex) error {
	if w.pollLock.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer w.pollLock.Release(1)
	if heads, _, _ := w.getState(); heads != known {
		return nil
	}
	if known != nil && known.RootHeight == w.client.session.GetRootHeight() {
		realtime.Sleep(ctx, min(w.client.genesis.Parameters.RootInterval/2, time.Second))
	}
	heads, err := w.client.readHeads(ctx, nil)
	if err != nil {
		return err
	}
	var unsettled []protocol.Token
	for _, source := range heads.proofs {
		for _, token := range protocol.GetTokens(source, &protocol.Outcome{DestinationMask: math.MaxUint64}) {
			if token.Source != token.Destination && heads.proofs[token.Destination].GetSettledPosition(token.Source) < token.Position {
				unsettled = append(unsettled, token)
			}
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.heads, w.lastIndex, w.unsettled = heads, max(w.lastIndex, lastIndex), unsettled
	return nil
}
