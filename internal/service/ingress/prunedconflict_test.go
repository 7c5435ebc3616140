package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// A status describes one signed body. So a conflict can turn into an expiry, which also means that the body never pays.
func TestS7BodyInConflictNeverPaysWhileItIsResent(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	first := f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(time.Second))
	second := f.NewTransfer(f.Payer, f.Payee, 1, func(transfer *protocol.Transfer) { transfer.ID = first.ID })
	f.SubmitTransfers(f.Member, first).RequireSettled(first)
	var statuses []receipt.Status
	for range 40 {
		stream := f.SubmitTransfers(f.Member, second)
		f.RunRounds(32)
		statuses = append(statuses, stream.GetStatuses(second)...)
	}
	require.Equal(t, []receipt.Status{receipt.StatusConflict, receipt.StatusExpired, receipt.StatusPruned}, slices.Compact(statuses))
	f.RequireBalance(f.Member, f.Payer, protocol.DevelopmentBalance-1)
}
