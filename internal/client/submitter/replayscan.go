package submitter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxScanBatch bounds the results that the submitter applies at once. A flood's whole scan would block it for seconds.
	maxScanBatch = 256
	scanTimeout  = 20 * time.Second
)

// replayScan looks up the statuses of expired transfers in one final state of shard, by downloading its replay table.
type replayScan struct {
	shard     protocol.ShardID
	transfers []*retry.Transfer // The scan reads only their Subject.

	final    *protocol.HeaderProof
	slots    map[protocol.Slot]protocol.SlotRecord
	outcomes map[protocol.ReplayKey]string // The record of each submission; empty if it is absent.
}

// run downloads the slots and replay tables of a state that is not older than head.
func (r *replayScan) run(ctx context.Context, reads *reader.Reader, head *protocol.ShardHeader) error {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	for { // Members retain more states once a request has come too late.
		if err := r.downloadTables(ctx, reads, head); !errors.Is(err, nodepool.ErrPruned) || ctx.Err() != nil {
			return err
		}
	}
}

func (r *replayScan) downloadTables(ctx context.Context, reads *reader.Reader, head *protocol.ShardHeader) error {
	r.slots, r.outcomes = make(map[protocol.Slot]protocol.SlotRecord), make(map[protocol.ReplayKey]string, len(r.transfers))
	for _, s := range r.transfers {
		r.outcomes[protocol.NewReplayKey(s.Payer.Slot(), s.Key)] = ""
	}
	heads, err := reads.GetHeads(ctx, receipt.NewHeightToken(0, r.shard, head.Height))
	if err != nil {
		return err
	}
	r.final = heads.Proofs[r.shard]
	var records ledger.ChunkReader
	var mutex sync.Mutex
	return reads.DownloadReplayTable(ctx, heads, r.shard, func(chunk *ledger.Chunk) {
		mutex.Lock()
		defer mutex.Unlock()
		for record := range records.ReadRecords(chunk, protocol.TableSlots) {
			slot := protocol.ParseSlotRecord(record)
			r.slots[slot.Slot] = slot
		}
		for record := range records.ReadRecords(chunk, protocol.TableReplay) {
			var key protocol.ReplayKey
			copy(key[:], record)
			if _, isNeeded := r.outcomes[key]; isNeeded {
				r.outcomes[key] = record
			}
		}
	})
}

// classifySubject applies the rules of a state proof (S7) to one of the transfers of a successful scan.
func (r *replayScan) classifySubject(subject *receipt.Subject) (receipt.Result, error) {
	slot, found := r.slots[subject.Payer.Slot()]
	if !found || slot.Owner != r.shard {
		return receipt.Result{}, fmt.Errorf("%w: shard %d", protocol.ErrSlotNotOwned, r.shard)
	}
	var outcome *protocol.Outcome
	if record := r.outcomes[protocol.NewReplayKey(slot.Slot, subject.Key)]; record != "" {
		outcome = new(protocol.ParseReplayRecord(subject.Key, record))
	}
	return subject.ClassifyRecord(r.final, outcome, slot.Watermark)
}

// lookUpExpired is retry.Config.LookUpExpired.
func (t *Submitter) lookUpExpired(head *protocol.ShardHeader, transfers []*retry.Transfer) {
	go func() {
		r := &replayScan{shard: head.Shard, transfers: transfers}
		err := r.run(t.ctx, t.reader, head)
		defer t.postTask(func() { t.core.FinishLookup(transfers, err == nil, t.getElapsed()) })
		if err != nil {
			return // Absence from part of the table proves nothing.
		}
		for batch := range slices.Chunk(transfers, maxScanBatch) {
			applied, markApplied := context.WithCancel(t.ctx)
			t.postTask(func() {
				defer markApplied()
				for _, transfer := range batch {
					if result, err := r.classifySubject(&transfer.Subject); err == nil {
						t.core.ApplyResult(transfer, result, r.final)
					}
				}
			})
			<-applied.Done()
		}
	}()
}
