package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// maxNodeWait bounds the time for which a node is asked to wait for tokens.
const maxNodeWait = 10 * time.Second

// Balance is a verified read of one account.
type Balance = receipt.Balance

// GetBalance returns a verified balance that reflects after, every transfer that this client has seen
// committed, and every root block that it has verified. Like all reads, it tries other nodes until ctx ends,
// and then fails with ErrStale if none has proved a root block within Options.MaxAge.
func (c *Client) GetBalance(ctx context.Context, address protocol.Address, after ...protocol.Token) (Balance, error) {
	return c.readAccount(ctx, address, nil, after)
}

// readAccount is GetBalance, and also reads hold unless that is nil.
func (c *Client) readAccount(ctx context.Context, address protocol.Address, hold *protocol.Hold, after []protocol.Token) (Balance, error) {
	holdID, holdHash := "", protocol.Hash{}
	if hold != nil {
		holdID, holdHash = hold.String(), hold.Hash()
	}
	after, err := c.checkTokens(ctx, after)
	if err != nil {
		return Balance{}, fmt.Errorf("check the tokens: %w", err)
	}
	var balance Balance
	err = c.directory.runRead(ctx, c.directory.newShardRead(c.GetShard(address), func(ctx context.Context, node *endpoint) error {
		attempt := receipt.NewRead(c.session, address, after...)
		response, err := node.getService().GetBalance(ctx, &salvorav1.GetBalanceRequest{
			Address:   address.String(),
			Hold:      holdID,
			After:     formatTokens(attempt.Tokens),
			TimeoutMs: c.getNodeWaitMs(),
			MaxAgeMs:  receipt.UnlimitedAgeMs, // Only the local clock counts.
		})
		if err != nil {
			return err
		}
		var proof receipt.BalanceProof
		if err := codec.Decode(response.GetProof(), &proof); err != nil {
			return err
		}
		if err := c.verifier.verifyCurrentHeader(ctx, node, &proof.Final, time.Now()); err != nil {
			return err
		}
		balance, err = attempt.AcceptProof(&proof)
		return cmp.Or(err, balance.CheckHold(holdHash))
	}))
	if err != nil {
		return Balance{}, fmt.Errorf("read the balance of %s: %w", address, err)
	}
	return balance, nil
}

// getNodeWaitMs makes a node stop waiting before the client does, so that its answer names the cause.
func (c *Client) getNodeWaitMs() uint32 {
	return uint32(min(c.directory.answerTimeout*3/4, maxNodeWait).Milliseconds())
}

// GetNetworkStatus returns one entry node's view of the network, which is not verified. Its problems, repairs
// and conditions are safe to print. If that view is stale, it returns the newest of several nodes' views, which names the
// cause of a halt; CheckAge judges its root time.
func (c *Client) GetNetworkStatus(ctx context.Context, includeValidators bool) (*salvorav1.GetNetworkStatusResponse, error) {
	status, err := c.directory.fetchStatus(ctx, includeValidators, c.directory.selectEntry)
	if err != nil {
		return nil, fmt.Errorf("read the network status: %w", err)
	}
	for range min(len(c.directory.listEntries()), maxRefusals) - 1 {
		if c.CheckAge(protocol.Timestamp(status.GetRootTimestampMs())) == nil {
			break
		}
		c.directory.advanceEntry()
		if other, err := c.directory.fetchStatus(ctx, includeValidators, c.directory.selectEntry); err == nil && other.GetRootTimestampMs() > status.GetRootTimestampMs() {
			status = other
		}
	}
	for _, texts := range [][]string{status.GetProblems(), status.GetRepairs()} {
		for index, text := range texts {
			texts[index] = receipt.SanitizeReason(text)
		}
	}
	for _, health := range status.GetHealth() {
		health.Condition = receipt.SanitizeReason(health.GetCondition())
	}
	return status, nil
}
