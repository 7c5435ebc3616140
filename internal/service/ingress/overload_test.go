package ingress_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestOverloadedCommitteeRefusesBeforeTheSignatureCheck(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	settled := f.NewTransfer(f.Payer, f.Payee, 1)
	expired := f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(time.Millisecond))
	f.SubmitTransfers(f.Member, settled).RequireSettled(settled)
	f.RunRounds(2)

	f.Shards[0].Refusal = ingress.BusyOverloaded
	refused, forged := f.NewTransfer(f.Payer, f.Payee, 1), f.NewTransfer(f.GetAccount(0, 1), f.Payee, 1)
	forged.Signature[0]++
	stream := f.SubmitTransfers(f.Member, refused)
	retryAfter := stream.RequireStatuses(refused, receipt.StatusBusy).RetryAfter

	stream = f.SubmitTransfers(f.Member, forged, settled, expired)
	require.Equal(t, ingress.BusyOverloaded, stream.RequireStatuses(forged, receipt.StatusBusy).BusyReason)
	stream.RequireSettled(settled)
	stream.RequireStatuses(expired, receipt.StatusExpired)

	f.World.RunFor(retryAfter)
	f.SubmitTransfers(f.Member, forged).RequireStatuses(forged, receipt.StatusInvalid)
}

func TestWatchesOfATransferCannotBlockItsSubmission(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	transfer := f.NewTransfer(f.Payer, f.Payee, 1)
	var watching *querytest.Recorder
	for range 300 {
		watching = f.OpenStream(f.Member, ingress.StreamOptions{WatchOnly: true}).AddTransfers(nil, transfer)
	}
	watching.RequireStatuses(transfer, receipt.StatusBusy)
	f.SubmitTransfers(f.Member, transfer).RequireSettled(transfer)
}

func TestRetryDelayGrowsWithTheRateOfRefusalsAndFallsAfterThem(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	f.Shards[0].Refusal = ingress.BusyOverloaded
	getRetryDelay := func(refusalCount int) time.Duration {
		transfers := make([]*protocol.Transfer, refusalCount)
		for index := range transfers {
			transfers[index] = f.NewTransfer(f.Payer, f.Payee, 1)
		}
		return f.SubmitTransfers(f.Member, transfers...).RequireStatuses(transfers[refusalCount-1], receipt.StatusBusy).RetryAfter
	}
	baseDelay := f.Chain.State.Parameters.BlockInterval
	require.Equal(t, baseDelay, getRetryDelay(10))
	require.GreaterOrEqual(t, getRetryDelay(1000), 8*baseDelay)
	f.World.RunFor(2 * time.Second)
	require.Equal(t, baseDelay, getRetryDelay(10))
}
