package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

var (
	// errRestartStream ends a stream that must continue from another position.
	errRestartStream = errors.New("the stream restarts")
	// errBareGap gets the delay of a retry. An honest gateway starts each stream with a message.
	errBareGap = errors.New("the gateway has reported a gap without a message")
)

// WatchPayments passes each event of address after cursor to onPage, once, and reconnects after a failure. It delivers
// a page only when two proofs of the account show that no event is missing, so a credit appears once it is settled. To
// resume after a crash, store a page's Cursor atomically with the effects of its events. The call ends only with an
// error, such as that of onPage, or ErrIncomplete.
//
// cursor comes from GetAccountCursor, protocol.NewGenesisCursor or a page. From one without an account, like that of
// GetFeedCursor, the feed first downloads all blocks up to the present.
func (g *Gateway) WatchPayments(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor, onPage func(*PaymentPage) error) error {
	f := &feed{gateway: g, address: address, onPage: onPage}
	err := f.setStart(ctx, cursor)
	if err == nil {
		err = g.retryCall(ctx, func(callCtx context.Context, silence *silenceTimer) error {
			for {
				if err := f.followStream(callCtx, silence, func() error { return f.deliverPages(ctx) }); !errors.Is(err, errRestartStream) {
					return err
				}
			}
		})
	}
	return fmt.Errorf("watch the payments of %s: %w", address, cmp.Or(f.failure, err))
}

// feed is one call of WatchPayments.
type feed struct {
	gateway *Gateway
	address protocol.Address
	onPage  func(*PaymentPage) error

	start      protocol.FeedCursor // Before the opening balance, if position is the genesis.
	position   protocol.FeedCursor // Of the stream. The gateway chooses it, so it never enters a page's cursor.
	buffer     *feedBuffer         // Nil before the first message.
	hasOpening bool                // The totals of start are proved.
	gap        *GapError           // The first blocks that the stream has skipped since the last proved page.
	failure    error               // Ends the call without a retry.

	isRereading  bool                // A gap has interrupted the second read of a backlog, and no page has followed.
	targetTime   time.Time           // When the latest proof was read.
	progressTime time.Time           // Of the current target, or of its latest event.
	end          protocol.FeedCursor // After all blocks of the current target; nil until a shortfall has lasted.
}

func (f *feed) setStart(ctx context.Context, cursor protocol.FeedCursor) (err error) {
	if err := f.gateway.checkCursor(ctx, f.address, cursor); err != nil {
		return err
	}
	switch account := cursor.GetAccount(); {
	case cursor.IsGenesis():
		f.position = cursor.WithAccount(nil)
		f.start = f.gateway.reader.NewGenesisCursor().WithAccount(&protocol.AccountCursor{Kind: protocol.CursorFeed, Tag: protocol.GetAccountTag(f.address)})
		return nil
	case account == nil:
		cursor, err = f.scanBlocks(ctx, cursor)
	case account.Kind == protocol.CursorHistory: // Its totals are not proved.
		cursor = cursor.WithAccount(nil)
		for shard, bound := range account.Bound {
			cursor[shard].TransferOffset = min(cursor[shard].TransferOffset, bound.TransferOffset)
		}
		cursor, err = f.scanBlocks(ctx, cursor)
	case account.Kind != protocol.CursorFeed:
		return fmt.Errorf("%w: it continues a history; use a cursor of the feed", protocol.ErrInvalidCursor)
	}
	f.start, f.position, f.hasOpening = cursor, cursor, true
	return err
}

// followStream calls deliver after each message and gap, outside the silence timer. It returns nil after it has set failure.
func (f *feed) followStream(ctx context.Context, silence *silenceTimer, deliver func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // Ends the stream.
	stream, err := f.gateway.service.WatchPayments(ctx, &salvorav1.WatchPaymentsRequest{Address: f.address.String(), Cursor: f.position.String()})
	if err != nil {
		return err
	}
	for hasMessage := false; ; hasMessage = true {
		var endErr error
		if stream.Receive() {
			err = f.addMessage(ctx, stream.Msg())
		} else if err, endErr = f.skipGap(cmp.Or(stream.Err(), io.ErrUnexpectedEOF)), errBareGap; hasMessage {
			endErr = errRestartStream
		}
		if err != nil {
			return err
		}
		silence.timer.Stop()
		err = deliver()
		silence.recordAnswer()
		if err != nil && !errors.Is(err, errRestartStream) {
			f.failure = err
			return nil
		} else if err = cmp.Or(err, endErr); err != nil {
			return err
		}
	}
}

// skipGap takes the error that has ended a stream, and returns nil if it is a gap. That matters only if it holds an event.
func (f *feed) skipGap(err error) error {
	err = newPageVerifier(f.gateway, f.address, f.position, false).verifyError(err)
	gap, isGap := errors.AsType[*GapError](err)
	if !isGap {
		return err
	} else if f.buffer == nil {
		return errBareGap
	}
	f.gap, f.position = cmp.Or(f.gap, gap), gap.ResumeCursor
	return nil
}

func (f *feed) addMessage(ctx context.Context, message *salvorav1.WatchPaymentsResponse) error {
	events, position, err := newPageVerifier(f.gateway, f.address, f.position, false).verifyPage(ctx, message, message.GetCursor())
	if err != nil {
		return err
	}
	if f.buffer == nil {
		if !f.hasOpening {
			account := *f.start.GetAccount()
			if account.AccountTotals, f.hasOpening, err = verifyOpeningTotals(f.gateway.reader.Genesis, f.address, message.GetOpeningProof()); err != nil {
				return err
			}
			f.start = f.start.WithAccount(&account)
		}
		f.buffer = newFeedBuffer(f.start)
	}
	if f.position = position; f.buffer.addEvents(events) {
		f.progressTime = time.Now()
	}
	return nil
}

// deliverPages returns when it needs further events.
func (f *feed) deliverPages(ctx context.Context) error {
	for {
		if len(f.buffer.targets) == 0 {
			if err := f.readTarget(ctx); err != nil {
				return err
			}
		}
		if !f.buffer.getShortfall().IsZero() {
			return f.checkShortfall(ctx)
		}
		pages := f.buffer.takePages()
		for _, page := range pages {
			if err := f.onPage(page); err != nil {
				return err
			}
			f.isRereading = false
		}
		f.hasOpening, f.progressTime, f.end, f.gap = true, time.Now(), nil, nil
		if pages == nil {
			f.position = f.buffer.delivered
			return errRestartStream
		}
		if len(f.buffer.later) == 0 && len(f.buffer.targets) == 0 {
			return nil
		}
	}
}

// readTarget reads the account's proof. If events are waiting, it is of a later root block than the previous one.
func (f *feed) readTarget(ctx context.Context) error {
	readCtx, cancel := context.WithTimeout(ctx, f.gateway.getReadTimeout())
	defer cancel()
	start := f.buffer.delivered.GetAccount()
	minHeight := start.RootBlock.Height + protocol.RootHeight(min(len(f.buffer.later), 1))
	target, err := f.gateway.reader.GetAccountCursor(readCtx, f.address, receipt.NewHeightToken(minHeight, 0, 0))
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return fmt.Errorf("%w: no node proves the account, so events may be missing: %w", ErrIncomplete, err)
	}
	account := *target.GetAccount()
	account.Bound = start.Bound
	f.buffer.setTargets(target.WithAccount(&account))
	f.targetTime, f.progressTime = time.Now(), time.Now()
	return nil
}

// checkShortfall returns nil while the missing events may still arrive.
func (f *feed) checkShortfall(ctx context.Context) error {
	reads, target, waitTime := f.gateway.reader, f.buffer.targets[0].GetAccount(), time.Since(f.progressTime)
	if f.end == nil && waitTime >= reads.Nodes.AnswerTimeout {
		ctx, cancel := context.WithTimeout(ctx, reads.Nodes.AnswerTimeout)
		defer cancel()
		f.end, _ = reads.ReadEndCursor(ctx, target.RootBlock.Height, nil) // Without it, the failure only takes longer.
	}
	hasPassed, shortfall := f.end != nil && f.position.Covers(f.end), f.buffer.getShortfall()
	if !hasPassed && waitTime < f.gateway.timeout {
		return nil
	}
	reason := fmt.Sprintf("up to root height %d, %s", target.RootBlock.Height, describeShortfall(shortfall, f.hasOpening))
	switch url := f.gateway.node.URL; {
	case shortfall.DebitCount < 0 || shortfall.DebitCount == 0 && shortfall.Balance.Sign() < 0:
		return fmt.Errorf("%w: the events exceed the account's proof; it was edited, or skips a gap that this gateway does not have", protocol.ErrInvalidCursor)
	case hasPassed && f.gap != nil && len(f.buffer.targets) > 1 && !f.isRereading: // Only a read up to the proof shows all that is missing.
		f.buffer.discardWaypoints()
		f.position, f.targetTime, f.progressTime, f.gap, f.isRereading = f.buffer.delivered, time.Now(), time.Now(), nil, true
		return errRestartStream
	case hasPassed && f.gap != nil: // Otherwise the events may only be late.
		resume, skipped := f.buffer.ages.skipOldest(f.buffer.delivered, time.Since(f.targetTime))
		account := *resume.GetAccount()
		account.AccountTotals, account.RootBlock, account.HasGap = account.Add(shortfall), target.RootBlock, true
		return &GapError{Reason: f.gap.Reason + "; " + reason + skipped, ResumeCursor: resume.WithAccount(&account)}
	case hasPassed && f.hasOpening:
		return fmt.Errorf("%w: %s has omitted an event (%w): %s; continue at another gateway", ErrIncomplete, url, protocol.ErrInvalidProof, reason)
	default:
		return fmt.Errorf("%w at %s: %s; repeat the read, or continue at another gateway", ErrIncomplete, url, reason)
	}
}
