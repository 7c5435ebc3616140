// Package statement owns an account's statement: its events in a period of block time, proved complete, with the
// balances before and after them.
package statement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// TimeLayout has the resolution of block times.
const TimeLayout = "2006-01-02T15:04:05.000Z"

var errComplete = errors.New("the statement is complete")

// Request selects a statement.
type Request struct {
	Genesis *protocol.Genesis
	Ledger  *client.Client
	Gateway *client.Gateway
	Address protocol.Address
	// Start is the genesis cursor, or a cursor of the account's feed from before the period.
	Start protocol.FeedCursor
	// The period includes From and excludes To. By default, it has every event after Start, up to the newest root block.
	From, To protocol.Timestamp
	// Timeout bounds each wait for a shard.
	Timeout time.Duration
}

// Statement holds every event of one account whose block time is in [From, To).
type Statement struct {
	Address          protocol.Address
	From, To         protocol.Timestamp
	Opening, Closing *big.Int
	Entries          []Entry // In the order of execution.
	// Cursor follows exactly the events before To.
	Cursor protocol.FeedCursor
}

// Entry is a transfer, or without Payment a payout from the treasury.
type Entry struct {
	protocol.Effect
	Payment *client.PaymentEvent
}

// Read returns a proved statement, or an error that says what cannot be proved.
func Read(ctx context.Context, request Request) (*Statement, error) {
	r := &reader{Request: request, startsAtCursor: request.From == 0, later: protocol.NewAccountTotals(0, 0)}
	if err := r.setStart(); err != nil {
		return nil, err
	}
	if err := r.waitForEnd(ctx); err != nil {
		return nil, err
	}
	r.ends = slices.Clone(r.heads.Headers)
	err := r.Gateway.WatchPayments(ctx, r.Address, r.Start, func(page *client.PaymentPage) error {
		r.addPage(page)
		return r.checkSettled(ctx)
	})
	if gap, isGap := errors.AsType[*client.GapError](err); isGap {
		return nil, fmt.Errorf("%w: %s. A statement needs every event from its cursor, by default the genesis, to the present: "+
			"use a gateway with a longer --retention, or the --cursor of an earlier statement or feed", client.ErrIncomplete, gap.Reason)
	} else if !errors.Is(err, errComplete) {
		return nil, err
	}
	return r.buildStatement(), nil
}

// reader is one call of Read.
type reader struct {
	Request
	// startsAtCursor keeps an event that was not final or settled at a feed's cursor, although its block time is before From.
	startsAtCursor bool
	heads          *client.Heads // Each active one is of time To or later, so the period ends before them.

	entries []Entry
	cut     protocol.FeedCursor    // After the events before To. buildStatement sets its totals.
	later   protocol.AccountTotals // Of the events from To on.
	last    *protocol.AccountCursor
	// ends has, for each shard whose credits may be missing, a header that no block of the period follows.
	ends        []*protocol.ShardHeader
	waitTime    time.Time // When a proof as new as heads first lacked some of their credits.
	isLastProof bool      // The next proof is read after Timeout.
}

func (r *reader) setStart() error {
	account := protocol.AccountCursor{Kind: protocol.CursorFeed, Tag: protocol.GetAccountTag(r.Address)}
	earliest := r.Genesis.Timestamp
	switch start := r.Start.GetAccount(); {
	case r.Start.IsGenesis():
		if r.From = cmp.Or(r.From, earliest); r.From < earliest && len(r.Genesis.Predecessors) > 0 {
			return fmt.Errorf("%w: the events before the migration at %s cannot be proved; \"salvora ledger history\" lists them", client.ErrIncomplete, formatTime(earliest))
		}
		r.cut = r.Start.WithNetwork(r.Genesis.NetworkID())
	case start == nil || start.Kind != protocol.CursorFeed || start.HasGap:
		return fmt.Errorf("%w: it proves no balance; use the cursor of a statement, or of a page of \"salvora watch\"", protocol.ErrInvalidCursor)
	default:
		account, earliest = *start, max(start.Timestamp+1, earliest)
		if r.From = cmp.Or(r.From, earliest); r.From < earliest {
			return fmt.Errorf("%w: the cursor proves nothing before %s; use an earlier one, or a later --from", client.ErrIncomplete, formatTime(earliest))
		}
		account.Bound = nil // The balances need the events that a feed has delivered already.
		r.Start = r.Start.WithAccount(new(account))
		r.cut = r.Start
	}
	account.AccountTotals = protocol.NewAccountTotals(0, 0)
	r.cut = r.cut.WithAccount(&account)
	return nil
}

// waitForEnd waits until no shard can add a block to the period.
func (r *reader) waitForEnd(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	for {
		heads, err := r.Ledger.PollHeads(ctx)
		if err != nil && r.heads == nil {
			return err
		} else if err == nil {
			r.heads = heads
		}
		r.To = cmp.Or(r.To, max(r.heads.Timestamp, r.From+1))
		// An inactive shard gets its first slot after all these heads.
		active := slices.DeleteFunc(slices.Clone(r.heads.Headers), (*protocol.ShardHeader).IsInactive)
		oldest := slices.MinFunc(active, func(a, b *protocol.ShardHeader) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		switch {
		case r.To <= r.From:
			return fmt.Errorf("the period ends at %s, expected after its start at %s", formatTime(r.To), formatTime(r.From))
		case oldest.Timestamp >= r.To:
			return nil
		case r.To.Sub(r.heads.Timestamp) > r.Timeout:
			return fmt.Errorf("%w: the period lasts until %s, and the network's time is %s; end it earlier, or omit --to",
				client.ErrIncomplete, formatTime(r.To), formatTime(r.heads.Timestamp))
		case err != nil || !realtime.Sleep(ctx, r.Genesis.Parameters.RootInterval/2):
			return fmt.Errorf("%w: shard %d can still add events from %s on; repeat the command, or pass that time as --to",
				client.ErrIncomplete, oldest.Shard, formatTime(oldest.Timestamp))
		}
	}
}

func (r *reader) addPage(page *client.PaymentPage) {
	var entries []Entry
	for _, event := range page.Events {
		entries = append(entries, Entry{event.GetEffect(), &event})
	}
	for _, payout := range page.Payouts {
		entries = append(entries, Entry{Effect: payout.GetEffect()})
	}
	slices.SortFunc(entries, func(a, b Entry) int { return a.Compare(b.Effect) })
	for _, entry := range entries {
		if entry.Timestamp >= r.To {
			r.later = r.later.Add(entry.AccountTotals)
			continue
		}
		if r.cut = r.cut.Advance(entry.Effect); entry.Timestamp >= r.From || r.startsAtCursor {
			r.entries = append(r.entries, entry)
		}
	}
	r.last = page.Cursor.GetAccount()
}

// checkSettled returns errComplete once the latest page follows every block of the period.
func (r *reader) checkSettled(ctx context.Context) error {
	// Only the last page of a proof has that proof's coverage.
	isProofEnd := r.last.Coverage.RootHeight >= max(r.heads.RootHeight, r.last.RootBlock.Height)
	isCovered := func(header *protocol.ShardHeader) bool { return header == nil || r.last.Coverage.Covers(header) }
	if r.ends = slices.DeleteFunc(r.ends, isCovered); isProofEnd && !r.waitTime.IsZero() { // A busy network settles the heads by the second proof.
		r.lowerEnds(ctx)
	}
	switch r.ends = slices.DeleteFunc(r.ends, isCovered); {
	case len(r.ends) == 0:
		return errComplete
	case !isProofEnd:
	case r.isLastProof:
		return fmt.Errorf("%w: credits from shard %d, which may belong to the period, have not settled; repeat the command", client.ErrIncomplete, r.ends[0].Shard)
	default:
		r.waitTime = cmp.Or(r.waitTime, time.Now())
		r.isLastProof = time.Since(r.waitTime) > r.Timeout
	}
	return nil
}

// lowerEnds replaces each head by the last header of the period, because later credits do not settle during a stall.
func (r *reader) lowerEnds(ctx context.Context) {
	for index, head := range r.ends {
		if head.Timestamp < r.To {
			continue
		}
		header, err := r.Gateway.GetHeaderBefore(ctx, head.Shard, r.To)
		if err != nil {
			return // The head is still a valid bound, and the next proof tries again.
		}
		r.ends[index] = header
	}
}

func (r *reader) buildStatement() *Statement {
	account := *r.cut.GetAccount()
	account.AccountTotals, account.RootBlock, account.Timestamp = r.last.Subtract(r.later), r.last.RootBlock, r.To-1
	opening := account.AccountTotals
	for _, entry := range r.entries {
		opening = opening.Subtract(entry.AccountTotals)
	}
	// A block applies its payouts before its transfers, although their offsets are higher.
	getOrder := func(entry Entry) protocol.Effect {
		if entry.Payment == nil {
			entry.Offset = protocol.NewTransferOffset(entry.Offset.GetHeight(), 0) - 1
		}
		return entry.Effect
	}
	slices.SortStableFunc(r.entries, func(a, b Entry) int { return getOrder(a).Compare(getOrder(b)) })
	return &Statement{
		Address: r.Address, From: r.From, To: r.To, Opening: opening.Balance, Closing: account.Balance, Entries: r.entries, Cursor: r.cut.WithAccount(&account),
	}
}

func formatTime(timestamp protocol.Timestamp) string {
	return timestamp.Time().UTC().Format(TimeLayout)
}
