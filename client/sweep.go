package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxSweepBatch bounds the results that the tracker applies at once. A flood's whole sweep would block it for seconds.
	maxSweepBatch = 256
	sweepTimeout  = 20 * time.Second
)

// sweep looks up the statuses of expired transfers in one final state of shard, by downloading its replay table.
type sweep struct {
	shard     protocol.ShardID
	transfers []*retry.Transfer // The sweep reads only their Subject.

	final    *protocol.HeaderProof
	slots    map[protocol.Slot]protocol.SlotRecord
	outcomes map[protocol.ReplayKey]string // The record of each submission; empty if it is absent.
}

// run downloads the slots and replay tables of a state that is not older than head.
func (w *sweep) run(ctx context.Context, c *Client, head *protocol.ShardHeader) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	for { // Members retain more states once a request has come too late.
		if err := w.downloadTables(ctx, c, head); !errors.Is(err, ErrPruned) || ctx.Err() != nil {
			return err
		}
	}
}

func (w *sweep) downloadTables(ctx context.Context, c *Client, head *protocol.ShardHeader) error {
	w.slots, w.outcomes = make(map[protocol.Slot]protocol.SlotRecord), make(map[protocol.ReplayKey]string, len(w.transfers))
	for _, s := range w.transfers {
		w.outcomes[protocol.NewReplayKey(s.Payer.Slot(), s.Key)] = ""
	}
	heads, err := c.GetHeads(ctx, receipt.NewHeightToken(0, w.shard, head.Height))
	if err != nil {
		return err
	}
	w.final = heads.proofs[w.shard]
	var reader ChunkReader
	var mutex sync.Mutex
	download := stateDownload{nodes: c.directory, heads: heads, header: &w.final.Header, isReplayRead: true}
	download.visit = func(_ context.Context, chunk *StateChunk) error {
		mutex.Lock()
		defer mutex.Unlock()
		for record := range reader.ReadRecords(chunk, protocol.TableSlots) {
			slot := protocol.ParseSlotRecord(record)
			w.slots[slot.Slot] = slot
		}
		for record := range reader.ReadRecords(chunk, protocol.TableReplay) {
			var key protocol.ReplayKey
			copy(key[:], record)
			if _, isNeeded := w.outcomes[key]; isNeeded {
				w.outcomes[key] = record
			}
		}
		return nil
	}
	return download.run(ctx)
}

// classifySubject applies the rules of a state proof (S7) to one of the transfers of a successful sweep.
func (w *sweep) classifySubject(subject *receipt.Subject) (receipt.Result, error) {
	slot, found := w.slots[subject.Payer.Slot()]
	if !found || slot.Owner != w.shard {
		return receipt.Result{}, fmt.Errorf("%w: shard %d", protocol.ErrSlotNotOwned, w.shard)
	}
	var outcome *protocol.Outcome
	if record := w.outcomes[protocol.NewReplayKey(slot.Slot, subject.Key)]; record != "" {
		outcome = new(protocol.ParseReplayRecord(subject.Key, record))
	}
	return subject.ClassifyRecord(w.final, outcome, slot.Watermark)
}

// lookUpExpired is retry.Config.LookUpExpired.
func (t *tracker) lookUpExpired(head *protocol.ShardHeader, transfers []*retry.Transfer) {
	go func() {
		w := &sweep{shard: head.Shard, transfers: transfers}
		err := w.run(t.ctx, t.client, head)
		defer t.postTask(func() { t.core.FinishLookup(transfers, err == nil, t.getElapsed()) })
		if err != nil {
			return // Absence from part of the table proves nothing.
		}
		for batch := range slices.Chunk(transfers, maxSweepBatch) {
			applied, markApplied := context.WithCancel(t.ctx)
			t.postTask(func() {
				defer markApplied()
				for _, transfer := range batch {
					if result, err := w.classifySubject(&transfer.Subject); err == nil {
						t.core.ApplyResult(transfer, result, w.final)
					}
				}
			})
			<-applied.Done()
		}
	}()
}
