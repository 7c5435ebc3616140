package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/lab/nextrules"
	"github.com/salvora/salvora/protocol"
)

func TestS26BlockExecutesWithTheRulesOfItsHeader(t *testing.T) {
	const fee = 2
	n := ledgertest.NewNetwork(1, 2, fee)
	payer, payee, outdated := n.Accounts[0][0], n.Accounts[0][1].Address, n.States[0]
	n.Config.Release = nextrules.NewRelease()
	n.States[0] = outdated.WithConfig(n.Config)
	newLargeBatch := func() *protocol.Transfer {
		return n.NewBatch(payer, slices.Repeat([]protocol.Payment{{Payee: payee, Amount: 1}}, nextrules.MaxPayees+1)...)
	}
	oldBlock := n.CommitBlock(0, newLargeBatch()).Block
	execution, err := outdated.Execute(oldBlock)
	require.NoError(t, err, "both releases run the current rules")

	underpaid := n.NewTransfer(payer, payee, 1)
	underpaid.MaxCharge = fee
	underpaid.Sign(payer.Key)
	n.Root.Rules.Version, n.Root.Rules.Fee = n.Root.Rules.Version+1, 2*fee
	parent := n.States[0]
	next, exclusions := parent.Build(n.Root, ledger.Draft{Transfers: []*protocol.Transfer{newLargeBatch(), underpaid, n.NewTransfer(payer, payee, 1)}})
	require.Len(t, exclusions, 2)
	require.ErrorIs(t, exclusions[0].Err, protocol.ErrTooManyPayees)
	require.Equal(t, underpaid, exclusions[1].Transfer)
	require.EqualValues(t, 2*fee, next.Block.Body.Debits[0].Fee)
	require.NoError(t, verifyBlock(parent, n.Root, next.Block))

	_, err = execution.State.Execute(next.Block)
	require.ErrorContains(t, err, "needs protocol version 6")
	n.Root.Rules = oldBlock.Header.Rules
	require.ErrorContains(t, parent.Validate(n.Root, next.Block), "rule set is version 6")
}

func TestS9RestartedStreamReplaysNoEarlierCredit(t *testing.T) {
	n := ledgertest.NewNetwork(2, 1, 0)
	payer, payee := n.Accounts[0][0], n.Accounts[1][0].Address
	n.CommitBlock(0, n.NewTransfer(payer, payee, 5))
	replayed := n.GetDeliveries(1)
	n.CommitBlock(1)
	n.CommitBlock(0)

	n.Root.Slots.InactiveCount = 1
	last := n.CommitBlock(1).State
	n.CommitBlock(0)
	n.States[1] = ledger.NewInactiveState(n.Config, last.Header())
	require.Equal(t, last.Roots(), n.States[1].Roots(), "a new committee derives the state from the header")

	n.Root.Slots.InactiveCount = 0
	n.CommitBlock(1)
	for _, start := range []protocol.Position{0, 1} {
		replayed[0].Start = start
		execution, _ := n.States[1].Build(n.Root, ledger.Draft{Deliveries: replayed})
		require.Empty(t, execution.Block.Body.Deliveries)
	}
	n.CommitBlock(0, n.NewTransfer(payer, payee, 7))
	balance, _ := n.CommitBlock(1).State.GetBalance(payee)
	require.EqualValues(t, 7, balance)
}
