package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/protocol"
)

// debitDownload fills the gaps below an account proof, newest first. A source can withhold a debit, but its index then
// stays missing.
type debitDownload struct {
	tracker    *debitTracker
	account    *Balance
	isComplete func() bool
}

// errDebitsComplete ends the pages of a gateway.
var errDebitsComplete = errors.New("no more debits are needed")

// run reads the gateways and then the archive, until any of them has completed the debits.
func (d *debitDownload) run(ctx context.Context) error {
	t := d.tracker
	hedgeDelay := t.client.reader.Nodes.AnswerTimeout
	var sources []*hedgedSource
	for _, gateway := range t.gateways {
		sources = append(sources, &hedgedSource{read: func(ctx context.Context) (bool, error) { return false, d.readGateway(ctx, gateway) }})
	}
	sources = append(sources, &hedgedSource{read: d.readArchive})
	if d.account.Coverage.OwnedSince > 0 { // The first scan may wait for a shard that has never owned the payer.
		sources = append(sources, &hedgedSource{isOptional: true, read: func(ctx context.Context) (bool, error) {
			segments := t.client.reader.NewSegmentReader(ctx)
			segments.Timeout = hedgeDelay
			return true, d.scanArchive(ctx, segments)
		}})
	}
	download := hedgedDownload{sources: sources, hedgeDelay: hedgeDelay, isComplete: d.isComplete, getProgress: func() orders.Boundary {
		_, lastMissing := t.getGap(d.account)
		return orders.Boundary{Count: lastMissing, Timestamp: t.getStart(d.account)}
	}}
	if t.isDownloadUnfinished { // The timeout of an order can be shorter than the delays before a working source.
		download.hedgeDelay = 0
	}
	err := download.run(ctx)
	t.isDownloadUnfinished = err != nil
	return err
}

func (d *debitDownload) readArchive(ctx context.Context) (isTransient bool, _ error) {
	segments := d.tracker.client.reader.NewSegmentReader(ctx)
	err := d.scanArchive(ctx, segments)
	if err == nil || ctx.Err() != nil {
		return false, err
	}
	return segments.WasUnavailable, errors.Join(d.readPredecessors(ctx), d.tracker.journal.uncheckedErr, err)
}

func (d *debitDownload) readPredecessors(ctx context.Context) error {
	t := d.tracker
	if t.readEarlierDebits == nil {
		return nil
	}
	debits, err := t.readEarlierDebits(ctx)
	for _, debit := range debits {
		debit.Timestamp = min(debit.Timestamp, t.client.genesis.Timestamp-1) // As in loadRecords.
		t.addDebits(&debit)
	}
	if err == nil {
		t.readEarlierDebits = nil
	}
	return err
}

func (d *debitDownload) readGateway(ctx context.Context, gateway *Gateway) (err error) {
	for err == nil && !d.isComplete() {
		first, last := d.tracker.getGap(d.account)
		err = gateway.ReadDebits(ctx, d.tracker.payer, first, last, func(events []PaymentEvent) error {
			for _, event := range events {
				debit := &Debit{Transfer: event.Transfer, Index: event.DebitIndex, Timestamp: event.Timestamp}
				if event.Status != StatusCommitted {
					debit.Result = protocol.ResultInsufficientFunds
				}
				d.tracker.addDebits(debit)
			}
			if d.isComplete() {
				return errDebitsComplete
			}
			return nil
		})
	}
	if errors.Is(err, errDebitsComplete) {
		return nil
	}
	return err
}

func (d *debitDownload) scanArchive(ctx context.Context, segments *reader.SegmentReader) error {
	t, c := d.tracker, d.tracker.client
	prefetching := reader.NewPrefetchingReader(segments)
	defer prefetching.Close()
	scan := orders.NewScan(prefetching, t.payer, d.account, c.reader.ShardCount, c.genesis.Timestamp)
	for scan.ContinuesAfterFailure = segments.Timeout > 0; !d.isComplete(); {
		debits, start, err := scan.ReadBefore(t.getStart(d.account))
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return fmt.Errorf("scan the archive: %w", err)
		}
		t.addDebits(debits...)
		t.lowerStart(d.account, start)
	}
	return nil
}

func (d *debitDownload) newError(cause error) *UncheckedOrderError {
	first, last := d.tracker.getGap(d.account)
	return &UncheckedOrderError{FirstMissing: first, LastMissing: last, Cause: cause}
}
