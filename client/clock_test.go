package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestPayerWithAWrongClockPaysOrSignsNothing(t *testing.T) {
	t.Parallel()
	for offset, expected := range map[time.Duration]string{
		time.Hour: "the local clock is wrong", 45 * time.Second: "the local clock is wrong", -time.Hour: client.ErrClockAhead.Error(),
	} {
		network := apitest.NewNetwork(t, apitest.Options{ClockOffset: offset})
		payer, payee := network.GetAccount(0, 0), network.GetAccount(1, 0).Public()
		c := apitest.NewClient(t, client.Options{Genesis: network.Genesis})
		result, err := c.Pay(t.Context(), payer, payee, 1)
		require.ErrorIs(t, err, client.ErrStale, "network clock offset %v", offset)
		require.ErrorContains(t, err, expected)
		require.Nil(t, result.Transfer)
		_, err = c.NewTransfer(payer, nil, protocol.Payment{Payee: payee, Amount: 1})
		require.ErrorIs(t, err, client.ErrStale)

		// The anchor follows block time, so the clock matters only for the age.
		_, err = apitest.NewClient(t, client.Options{Genesis: network.Genesis, MaxAge: 2 * time.Hour}).Pay(t.Context(), payer, payee, 1)
		require.NoError(t, err, "network clock offset %v", offset)
	}
}

func TestLyingNodeCannotPostdateATransfer(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	overrideUnary(f, salvorav1connect.LedgerServiceGetHeadsProcedure, func(ctx context.Context, request *salvorav1.GetHeadsRequest) (*salvorav1.GetHeadsResponse, error) {
		response, err := f.newHonestService().GetHeads(ctx, request)
		for _, head := range response.GetHeads() {
			var proof protocol.HeaderProof
			err = codec.Decode(head.GetProof(), &proof)
			proof.Root.Header.Timestamp = proof.Root.Header.Timestamp.Add(time.Hour)
			head.Proof = codec.Encode(&proof)
		}
		return response, err
	})
	transfer, err := f.newEntryClient(0, 1).NewTransfer(f.payer, nil, protocol.Payment{Payee: f.payee.Public(), Amount: 1})
	require.NoError(t, err)
	require.Less(t, transfer.GetValidUntil(), protocol.NewTimestamp(time.Now()).Add(2*client.DefaultValidity))
}

func TestS23TransferThatMayPayAnAccountPriceIsAnchoredAfterEverySettledCredit(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	c := f.newClient(client.Options{})
	_, err := c.Pay(f.ctx, f.payer, f.payee.Public(), 1)
	require.NoError(t, err)
	balance, err := c.GetBalance(f.ctx, f.payee.Public())
	require.NoError(t, err)
	transfer, err := c.NewTransferWithCharge(f.payer, 1000, nil, protocol.Payment{Payee: f.payee.Public(), Amount: 1})
	require.NoError(t, err)
	require.GreaterOrEqual(t, transfer.AnchorTime.Add(time.Millisecond), balance.Timestamp) // The estimate rounds to milliseconds.
	_, err = c.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
	require.NoError(t, err)
}

func TestClientSignsNothingDuringAHalt(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	c, payment := f.newShortAgeClient(0), protocol.Payment{Payee: f.payee.Public(), Amount: 1}
	f.requireBalance(c, f.payer, initialBalance)
	f.Do(func(simulation *querytest.Network) { simulation.IsHalted = true })
	time.Sleep(2 * shortMaxAge)
	transfer, err := c.NewTransfer(f.payer, nil, payment)
	knownbug.Expect(t, "signed-in-a-halt", knownbug.Checks{
		Fixed: func(t testing.TB) { require.ErrorIs(t, err, client.ErrStale) },
		Bound: func(t testing.TB) {
			require.NoError(t, err)
			require.LessOrEqual(t, transfer.AnchorTime, protocol.NewTimestamp(time.Now()).Add(time.Second))
		},
	})
}
