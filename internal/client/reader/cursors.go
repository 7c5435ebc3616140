package reader

import (
	"context"
	"errors"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// GetAccountCursor implements client.Client.GetAccountCursor.
func (r *Reader) GetAccountCursor(ctx context.Context, address protocol.Address, after ...protocol.Token) (protocol.FeedCursor, error) {
	if err := CheckHasAccount(address); err != nil {
		return nil, err
	}
	balance, err := r.GetAccountReader().GetBalance(ctx, address, append([]protocol.Token{r.GetRootToken(0)}, after...)...)
	if err != nil {
		return nil, err
	}
	r.Session.AddTokens([]protocol.Token{balance.GetToken()})
	return r.NewGenesisCursor().WithAccount(&protocol.AccountCursor{
		Kind: protocol.CursorFeed, Tag: protocol.GetAccountTag(address), AccountTotals: protocol.NewAccountTotals(balance.Amount+balance.Held, balance.DebitCount),
		Coverage: balance.Coverage, RootBlock: balance.GetRootBlock(), Timestamp: balance.Timestamp,
	}), nil
}

// GetRootToken returns the token of minHeight or of the client's root height, whichever is higher.
func (r *Reader) GetRootToken(minHeight protocol.RootHeight) protocol.Token {
	return receipt.NewHeightToken(max(minHeight, r.Session.GetRootHeight()), 0, 0)
}

// NewGenesisCursor returns the cursor before the first event of the network.
func (r *Reader) NewGenesisCursor() protocol.FeedCursor {
	return protocol.NewGenesisCursor(r.ShardCount).WithNetwork(r.Network)
}

// ReadEndCursor returns the cursor after heads that have reached minHeight and the offsets of cursor, which may be nil.
func (r *Reader) ReadEndCursor(ctx context.Context, minHeight protocol.RootHeight, cursor protocol.FeedCursor) (protocol.FeedCursor, error) {
	tokens := []protocol.Token{r.GetRootToken(minHeight)}
	for shard, offset := range cursor {
		tokens = append(tokens, receipt.NewHeightToken(0, protocol.ShardID(shard), (offset.TransferOffset-1).GetHeight()))
	}
	heads, err := r.GetAccountReader().ReadHeads(ctx, tokens)
	if err != nil {
		return nil, err
	}
	return r.getCursorAfter(heads), nil
}

// CheckHasAccount refuses the bond address.
func CheckHasAccount(address protocol.Address) error {
	if address == protocol.GetBondAddress() {
		return errors.New("the bond address has no account, and so no history; its payments go to the treasury")
	}
	return nil
}

// GetFeedCursor implements client.Client.GetFeedCursor.
func (r *Reader) GetFeedCursor(ctx context.Context, after ...protocol.Token) (protocol.FeedCursor, error) {
	heads, err := r.GetHeads(ctx, after...)
	if err != nil {
		return nil, err
	}
	return r.getCursorAfter(heads), nil
}

func (r *Reader) getCursorAfter(heads *Heads) (cursor protocol.FeedCursor) {
	for _, header := range heads.Headers {
		cursor = append(cursor, protocol.ShardCursor{Network: r.Network, TransferOffset: protocol.NewTransferOffset(header.Height+1, 0)})
	}
	return cursor.WithRootBlock(heads.Proofs[0].Root.Header.GetReference())
}
