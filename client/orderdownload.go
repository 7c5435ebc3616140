package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// debitDownload fills the gaps below an account proof, newest first. A source can withhold a debit, but its index then
// stays missing.
type debitDownload struct {
	tracker    *debitTracker
	account    *Balance
	isComplete func() bool
}

func (d *debitDownload) run(ctx context.Context) error {
	for attempt := 0; ; attempt++ {
		reader := &debitSegmentReader{segmentReader: segmentReader{ctx: ctx, client: d.tracker.client}}
		err := d.scanArchive(reader)
		if err == nil || !reader.wasUnavailable || !realtime.Sleep(ctx, computeRetryDelay(attempt)) {
			return err
		}
	}
}

func (d *debitDownload) scanArchive(reader *debitSegmentReader) error {
	t, c := d.tracker, d.tracker.client
	for scan := orders.NewScan(reader, t.payer, d.account, c.shardCount, c.genesis.Timestamp); !d.isComplete(); {
		debits, start, err := scan.ReadBefore(t.getStart(d.account))
		if err := errors.Join(err, context.Cause(reader.ctx)); err != nil {
			return fmt.Errorf("scan the archive: %w", err)
		}
		t.addDebits(d.account.GetToken(), debits...)
		t.lowerStart(d.account, start)
	}
	return nil
}

func (d *debitDownload) newError(cause error) *UncheckedOrderError {
	first, last := d.tracker.getGap(d.account)
	return &UncheckedOrderError{FirstMissing: first, LastMissing: last, Cause: cause}
}

// debitSegmentReader implements orders.SegmentReader for one scan.
type debitSegmentReader struct {
	segmentReader
	heads *Heads // They are not older than the account proof.
}

func (r *debitSegmentReader) ReadThrough(shard protocol.ShardID, timestamp protocol.Timestamp) (_ *receipt.IndexedSegment, err error) {
	if r.heads == nil {
		if r.heads, err = r.client.readHeads(r.ctx, nil); err != nil {
			return nil, err
		}
	}
	head := r.heads.Headers[shard]
	if head.Timestamp.Sub(timestamp) > receipt.SegmentTimeResolution {
		return r.ReadAfter(shard, timestamp)
	}
	return r.getSegment(segmentRequest{SegmentQuery: protocol.SegmentQuery{Shard: shard, Height: head.Height}, hash: head.Hash()})
}
