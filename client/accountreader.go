package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// ErrIncomplete reports that a gateway's events do not account for the change between two proofs of an account.
// The cursor of the last delivered page is still valid, at any gateway.
var ErrIncomplete = errors.New("incomplete")

// newAccountReader returns the client that reads account proofs for c's feeds and histories. It has its own session,
// so a credit that waits in a stalled shard delays no other event. With a checkpoint it also has its own verifier,
// because following the epochs to the present would retire the committees that prove an old backlog.
func (c *Client) newAccountReader() *Client {
	reader := &Client{
		network: c.network, shardCount: c.shardCount, genesis: c.genesis, directory: c.directory,
		session: receipt.NewGenesisSession(&c.genesis.Parameters), verifier: c.verifier,
	}
	if c.initialCheckpoint.Epoch > 0 {
		reader.verifier = c.verifier.withCheckpoint(c.GetCheckpoint())
	}
	return reader
}

// GetAccountCursor returns the cursor after exactly the events that a current balance of address includes. A feed from
// it holds every later one.
func (c *Client) GetAccountCursor(ctx context.Context, address protocol.Address, after ...protocol.Token) (protocol.FeedCursor, error) {
	if err := checkHasAccount(address); err != nil {
		return nil, err
	}
	balance, err := c.getAccountReader().GetBalance(ctx, address, append([]protocol.Token{c.getRootToken(0)}, after...)...)
	if err != nil {
		return nil, err
	}
	c.session.AddTokens([]protocol.Token{balance.GetToken()})
	return c.newGenesisCursor().WithAccount(&protocol.AccountCursor{
		Kind: protocol.CursorFeed, Tag: protocol.GetAccountTag(address), AccountTotals: protocol.NewAccountTotals(balance.Amount+balance.Held, balance.DebitCount),
		Coverage: balance.Coverage, RootBlock: balance.GetRootBlock(), Timestamp: balance.Timestamp,
	}), nil
}

// getRootToken returns the token of minHeight or of the client's root height, whichever is higher.
func (c *Client) getRootToken(minHeight protocol.RootHeight) protocol.Token {
	return receipt.NewHeightToken(max(minHeight, c.session.GetRootHeight()), 0, 0)
}

func (c *Client) newGenesisCursor() protocol.FeedCursor {
	return protocol.NewGenesisCursor(c.shardCount).WithNetwork(c.network)
}

// readEndCursor returns the offsets after heads that have reached minHeight and the offsets of cursor, which may be nil.
func (c *Client) readEndCursor(ctx context.Context, minHeight protocol.RootHeight, cursor protocol.FeedCursor) (protocol.FeedCursor, error) {
	tokens := []protocol.Token{c.getRootToken(minHeight)}
	for shard, offset := range cursor {
		tokens = append(tokens, receipt.NewHeightToken(0, protocol.ShardID(shard), (offset.TransferOffset-1).GetHeight()))
	}
	heads, err := c.getAccountReader().readHeads(ctx, tokens)
	if err != nil {
		return nil, err
	}
	return c.getCursorAfter(heads), nil
}

func checkHasAccount(address protocol.Address) error {
	if address == protocol.GetBondAddress() {
		return errors.New("the bond address has no account, and so no history; its payments go to the treasury")
	}
	return nil
}

// describeShortfall explains a difference of AccountTotals that no event accounts for.
func describeShortfall(shortfall protocol.AccountTotals, hasOpening bool) string {
	text := fmt.Sprintf("the events lack %d debits and a balance change of %d", shortfall.DebitCount, shortfall.Balance)
	if shortfall.DebitCount == 0 {
		text = fmt.Sprintf("the events lack credits of %d", shortfall.Balance)
	}
	if !hasOpening {
		text += ", which may be the opening balance, because the gateway has no genesis state"
	}
	return text
}
