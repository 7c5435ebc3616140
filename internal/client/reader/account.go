package reader

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/verifier"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// MaxNodeWait bounds the time for which a node is asked to wait for tokens.
const MaxNodeWait = 10 * time.Second

// GetBalance implements client.Client.GetBalance.
func (r *Reader) GetBalance(ctx context.Context, address protocol.Address, after ...protocol.Token) (receipt.Balance, error) {
	return r.ReadAccount(ctx, address, nil, after)
}

// ReadAccount is GetBalance, and also reads hold unless that is nil.
func (r *Reader) ReadAccount(ctx context.Context, address protocol.Address, hold *protocol.Hold, after []protocol.Token) (receipt.Balance, error) {
	holdID, holdHash := "", protocol.Hash{}
	if hold != nil {
		holdID, holdHash = hold.String(), hold.Hash()
	}
	after, err := r.Verifier.CheckTokens(ctx, after)
	if err != nil {
		return receipt.Balance{}, fmt.Errorf("check the tokens: %w", err)
	}
	var balance receipt.Balance
	err = r.Nodes.RunRead(ctx, r.Nodes.NewShardRead(r.Session.GetOwner(address), func(ctx context.Context, node *nodepool.Endpoint) error {
		attempt := receipt.NewRead(r.Session, address, after...)
		response, err := node.GetService().GetBalance(ctx, &salvorav1.GetBalanceRequest{
			Address:   address.String(),
			Hold:      holdID,
			After:     verifier.FormatTokens(attempt.Tokens),
			TimeoutMs: r.getNodeWaitMs(),
			MaxAgeMs:  receipt.UnlimitedAgeMs, // Only the local clock counts.
		})
		if err != nil {
			return err
		}
		var proof receipt.BalanceProof
		if err := codec.Decode(response.GetProof(), &proof); err != nil {
			return err
		}
		if err := r.Verifier.VerifyCurrentHeader(ctx, node, &proof.Final, time.Now()); err != nil {
			return err
		}
		balance, err = attempt.AcceptProof(&proof)
		return cmp.Or(err, balance.CheckHold(holdHash))
	}))
	if err != nil {
		return receipt.Balance{}, fmt.Errorf("read the balance of %s: %w", address, err)
	}
	return balance, nil
}

// getNodeWaitMs makes a node stop waiting before the client does, so that its answer names the cause.
func (r *Reader) getNodeWaitMs() uint32 {
	return uint32(min(r.Nodes.AnswerTimeout*3/4, MaxNodeWait).Milliseconds())
}

// GetNetworkStatus implements client.Client.GetNetworkStatus.
func (r *Reader) GetNetworkStatus(ctx context.Context, includeValidators bool) (*salvorav1.GetNetworkStatusResponse, error) {
	status, err := r.Nodes.FetchStatus(ctx, includeValidators, r.Nodes.SelectEntry)
	if err != nil {
		return nil, fmt.Errorf("read the network status: %w", err)
	}
	for range min(len(r.Nodes.ListEntries()), nodepool.MaxRefusals) - 1 {
		if r.Verifier.CheckAge(protocol.Timestamp(status.GetRootTimestampMs())) == nil {
			break
		}
		r.Nodes.AdvanceEntry()
		if other, err := r.Nodes.FetchStatus(ctx, includeValidators, r.Nodes.SelectEntry); err == nil && other.GetRootTimestampMs() > status.GetRootTimestampMs() {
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
