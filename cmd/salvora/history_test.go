package main

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// historyTotals sums the JSON output of the history command.
type historyTotals struct{ opening, received, payouts, sent, fees, accountPrices protocol.Amount }

func (f *gatewayFixture) sumHistory(address protocol.Address) (totals historyTotals) {
	type page struct {
		Events []struct {
			Received, Sent, Fee protocol.Amount
			AccountPrice        protocol.Amount `json:"account_price"`
		}
		Payouts        []struct{ Received protocol.Amount }
		OpeningBalance protocol.Amount `json:"opening_balance"`
		Cursor         string
	}
	for cursor := "now"; cursor != ""; {
		current := clitest.RunJSONCommand[page](f.t, "history", "--genesis", getGenesisPath(f.directory), "--gateway", "http://"+f.address, "--limit", "2", "--cursor", cursor, address.String())
		for _, event := range current.Events {
			totals.received, totals.sent = totals.received+event.Received, totals.sent+event.Sent
			totals.fees, totals.accountPrices = totals.fees+event.Fee, totals.accountPrices+event.AccountPrice
		}
		for _, payout := range current.Payouts {
			totals.payouts += payout.Received
		}
		cursor, totals.opening = current.Cursor, current.OpeningBalance
	}
	return totals
}

func TestHistoryWithFeesRewardsBondsAndAccountPricesSumsToTheBalance(t *testing.T) {
	t.Parallel()
	const fee, accountPrice, bond protocol.Amount = 800, 50, 7000
	f := newGatewayFixture(t, "--epoch", "3s", "--fee", fee.String(), "--account-price", accountPrice.String(), "--bond", bond.String())
	key := protocol.DeriveDevelopmentKey(0)
	payer, newPayee := protocol.Address(key.Public()), protocol.Address(protocol.DeriveDevelopmentKey(1000).Public())
	for payee, amount := range map[protocol.Address]protocol.Amount{newPayee: 3, payer: 9, protocol.GetBondAddress(): bond} {
		transfer, err := f.ledger.NewTransfer(key, nil, protocol.Payment{Payee: payee, Amount: amount})
		require.NoError(t, err)
		transfer.MaxCharge += accountPrice
		transfer.Sign(key)
		_, err = f.ledger.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
		require.NoError(t, err)
	}
	_, err := f.ledger.Pay(f.ctx, key, newPayee, protocol.MaxAmount/2)
	require.ErrorIs(t, err, client.ErrRejected)

	var totals historyTotals
	isBalanced := func(address protocol.Address) bool {
		totals = f.sumHistory(address)
		balance, err := f.ledger.GetBalance(f.ctx, address)
		require.NoError(t, err)
		return totals.opening+totals.received+totals.payouts-totals.sent-totals.fees-totals.accountPrices == balance.Amount
	}
	// A payout can fall between the two reads.
	f.waitUntil("the payer's sum", func() bool { return isBalanced(payer) })
	require.Equal(t, historyTotals{protocol.DevelopmentBalance, 9, totals.payouts, 3 + 9 + bond, 4 * fee, accountPrice}, totals)
	require.True(t, isBalanced(newPayee))
	state, err := f.ledger.GetEpochState(f.ctx, 0)
	require.NoError(t, err)
	f.waitUntil("a validator's sum with a reward", func() bool {
		return slices.ContainsFunc(state.Validators, func(v rootchain.Validator) bool { return isBalanced(v.Identity) && totals.payouts > 0 })
	})
}

func TestArchiveSurvivesAKillOfAllValidators(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 8)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	key := protocol.DeriveDevelopmentKey(0)
	paid, err := n.client.Pay(ctx, key, key.Public(), 1)
	for latest := paid; err == nil && latest.Height < paid.Height+protocol.MaxSegmentBlocks; {
		latest, err = n.client.Pay(ctx, key, key.Public(), 1)
	}
	require.NoError(t, err)
	for id := range n.Validators {
		require.NoError(t, n.Kill(id))
	}
	clitest.RunCommand(t, "cluster", "up", "--dir", n.Directory)
	var transfers []*protocol.Transfer
	for height := paid.Height; height > 0; {
		segment, err := n.client.GetSegment(ctx, protocol.SegmentQuery{Shard: paid.Shard, Height: height})
		require.NoError(t, err)
		for _, block := range segment.Blocks {
			transfers = append(transfers, block.Body.Transfers...)
		}
		height = segment.GetRange().FirstHeight - 1
	}
	require.Contains(t, transfers, paid.Transfer)
}
