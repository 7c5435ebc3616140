package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// A proof of expiry takes about 4 kB, and an overload expires thousands of transfers a second. From
// minSweepTransfers on, the client downloads the shard's replay table instead, which decides all of them.
const (
	minSweepTransfers = 1024
	// maxSweepBatch bounds the results that the tracker applies at once. A flood's whole sweep would block it for seconds.
	maxSweepBatch = 256
	// sweepInterval is the pause between two sweeps of a shard. With sweepTimeout, it allows a second try
	// within ledger.ReplayGraceTime.
	sweepInterval = 8 * time.Second
	sweepTimeout  = 20 * time.Second
)

// sweep looks up the statuses of submissions in one final state of shard.
type sweep struct {
	shard       protocol.ShardID
	submissions []*submission // The sweep reads only their Subject.

	err      error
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
	w.slots, w.outcomes = make(map[protocol.Slot]protocol.SlotRecord), make(map[protocol.ReplayKey]string, len(w.submissions))
	for _, s := range w.submissions {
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

// classifySubject applies the rules of a state proof (S7) to one of the sweep's submissions.
func (w *sweep) classifySubject(subject *receipt.Subject) (receipt.Result, error) {
	if w.err != nil {
		return receipt.Result{}, w.err // Absence from part of the table proves nothing.
	}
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

// sweeper schedules sweeps for the tracker, on whose goroutine it runs.
type sweeper struct {
	results chan *sweep // Has capacity for one sweep of each shard.
	shards  []sweepState
}

type sweepState struct {
	isActive, hasFailed bool
	endTime             time.Time // Of the latest successful sweep.
}

func newSweeper(shardCount int) sweeper {
	return sweeper{make(chan *sweep, shardCount), make([]sweepState, shardCount)}
}

// takeLapsed reports whether the submissions whose ValidUntil head has passed can wait for a sweep.
func (p *sweeper) takeLapsed(ctx context.Context, c *Client, head *protocol.ShardHeader, lapsed []*submission, now time.Time) bool {
	state := &p.shards[head.Shard]
	if !state.isActive && now.Sub(state.endTime) >= sweepInterval {
		if len(lapsed) < minSweepTransfers {
			return false
		}
		state.isActive = true
		go func() {
			w := &sweep{shard: head.Shard, submissions: lapsed}
			w.err = w.run(ctx, c, head)
			p.results <- w
		}()
	}
	return !state.hasFailed
}

// takeBatch takes a value from results, and returns it there until its last batch.
func (p *sweeper) takeBatch(w *sweep, now time.Time) (batch []*submission) {
	if len(w.submissions) > maxSweepBatch {
		batch, w.submissions = w.submissions[:maxSweepBatch], w.submissions[maxSweepBatch:]
		p.results <- w
		return batch
	}
	state := &p.shards[w.shard]
	state.isActive, state.hasFailed = false, w.err != nil
	if w.err == nil {
		state.endTime = now
	}
	return w.submissions
}
