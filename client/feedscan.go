package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/protocol"
)

// scanBlocks delivers the events from a cursor without an account up to the heads, and returns the account's cursor
// there. No node proves a past balance, so only whole blocks show that none of these events is missing.
func (f *feed) scanBlocks(ctx context.Context, position protocol.FeedCursor) (protocol.FeedCursor, error) {
	reads := f.gateway.reader
	readCtx, cancel := context.WithTimeout(ctx, f.gateway.getReadTimeout())
	defer cancel()
	proved, err := reads.GetAccountCursor(readCtx, f.address)
	if err != nil {
		return nil, err
	}
	account := *proved.GetAccount()
	heads, err := reads.ReadEndCursor(readCtx, account.RootBlock.Height, position)
	if err != nil {
		return nil, fmt.Errorf("no validator has proved the cursor: %w", err)
	}
	account.Bound, account.RootBlock = heads.WithAccount(nil), heads.GetRootBlock()
	end := proved.WithAccount(&account)
	position = position.WithNetwork(reads.Network)
	for !position.Covers(account.Bound) {
		delivered := position.WithRootBlock(account.RootBlock)
		page, err := f.scanPage(ctx, position, account.Bound)
		if errors.Is(err, ErrPruned) {
			return nil, f.newScanGapError(ctx, err, delivered, account.Bound)
		} else if err != nil {
			return nil, err
		}
		if page.Cursor = position.WithRootBlock(account.RootBlock); position.Covers(account.Bound) {
			page.Cursor = end
		}
		if err := f.onPage(page); err != nil {
			return nil, err
		}
	}
	return end, nil
}

// newScanGapError returns a GapError whose cursor continues at the next stored block of each shard. It modifies position.
func (f *feed) newScanGapError(ctx context.Context, cause error, position, end protocol.FeedCursor) error {
	reason := cause.Error()
	for shard := range protocol.ShardID(len(position)) {
		first := position[shard].GetHeight()
		next, err := findStoredHeight(first, end[shard].GetHeight(), func(height protocol.Height) (bool, error) {
			ctx, cancel := context.WithTimeout(ctx, f.gateway.getReadTimeout())
			defer cancel()
			_, err := f.scanShard(ctx, shard, new(protocol.NewTransferOffset(height, 0)), end[shard].GetHeight())
			if errors.Is(err, ErrPruned) {
				return false, nil
			}
			return err == nil, err
		})
		if err != nil {
			return fmt.Errorf("%w: %s; find the end of the gap: %w", ErrIncomplete, reason, err)
		} else if next > first {
			position[shard].TransferOffset = protocol.NewTransferOffset(next, 0)
			reason += fmt.Sprintf("; the cursor skips heights %d to %d of shard %d", first, next-1, shard)
		}
	}
	return &GapError{Reason: reason, ResumeCursor: position}
}

// findStoredHeight returns first if it is stored, and otherwise the height after its gap, or end. If the gap has no stored
// block before it, it is the growing one of retention, and so the result has a margin.
func findStoredHeight(first, end protocol.Height, isStored func(protocol.Height) (bool, error)) (protocol.Height, error) {
	low, high := first, end // The result is in [low, high].
	for low < high {
		probe := low + min(low-first, (high-low)/2) // The steps double, so a short gap is not joined with a later one.
		if isFound, err := isStored(probe); err != nil {
			return 0, err
		} else if isFound {
			high = probe
		} else {
			low = probe + 1
		}
	}
	if low == first {
		return first, nil
	} else if first > 1 {
		if isHole, err := isStored(first - 1); isHole || err != nil {
			return low, err
		}
	}
	return low + (end-low)/marginDivisor, nil
}

// scanPage advances position by some blocks of each shard, up to end.
func (f *feed) scanPage(ctx context.Context, position, end protocol.FeedCursor) (*PaymentPage, error) {
	ctx, cancel := context.WithTimeout(ctx, f.gateway.getReadTimeout())
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	byShard := make([][]accountEvent, len(position))
	for shard := range protocol.ShardID(len(position)) {
		group.Go(func() (err error) {
			if position[shard].TransferOffset < end[shard].TransferOffset {
				byShard[shard], err = f.scanShard(ctx, shard, &position[shard].TransferOffset, end[shard].GetHeight())
			}
			return err
		})
	}
	err := group.Wait()
	page, events := new(PaymentPage), slices.Concat(byShard...)
	slices.SortFunc(events, compareEvents)
	for _, event := range events {
		page.addEvent(&event)
	}
	return page, err
}

// scanShard returns the events in the next blocks from offset, below endHeight, and advances offset beyond those blocks.
func (f *feed) scanShard(ctx context.Context, shard protocol.ShardID, offset *protocol.TransferOffset, endHeight protocol.Height) (events []accountEvent, err error) {
	reads, height := f.gateway.reader, offset.GetHeight()
	var blocks []*protocol.ShardBlock
	var final *protocol.HeaderProof
	if endHeight-height <= protocol.MaxSegmentBlocks { // The archive lacks the newest blocks.
		if blocks, final, err = reads.GetProvenBlocks(ctx, shard, height); err != nil && !errors.Is(err, ErrPruned) {
			return nil, err
		}
	}
	if len(blocks) == 0 {
		query := protocol.SegmentQuery{Shard: shard, Height: height}
		segment, err := reads.GetSegment(ctx, query)
		if errors.Is(err, ErrPruned) { // The gateway's retention may be longer than the validators'.
			segment, err = reads.GetSegmentFrom(ctx, f.gateway.node, query)
		}
		if err != nil {
			return nil, err
		}
		blocks, final = segment.Blocks, &segment.Proof.Final
	}
	page := &pageVerifier{gateway: f.gateway, address: f.address, root: &final.Root.Header}
	for _, block := range blocks {
		if page.header = &block.Header; block.Header.Height >= height && block.Header.Height < endHeight {
			events = append(events, slices.DeleteFunc(page.listEvents(&block.Body), func(event accountEvent) bool { return event.Offset < *offset })...)
			*offset = protocol.NewTransferOffset(block.Header.Height+1, 0)
		}
	}
	return events, nil
}

// listEvents returns the account's events in the verified body of header.
func (v *pageVerifier) listEvents(body *protocol.ShardBody) (events []accountEvent) {
	for index, transfer := range body.Transfers {
		if transfer.IsEventOf(v.address, body.Debits[index].Result) {
			events = append(events, v.newTransferEvent(transfer, body.Debits[index], index))
		}
	}
	for index, payout := range body.Payouts {
		if payout.Payee == v.address {
			events = append(events, v.newPayoutEvent(payout, index))
		}
	}
	return events
}
