package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// listSecondBodyStatuses pays with id, and returns the successive statuses of another body with id that is valid 89 s longer.
func listSecondBodyStatuses(f *querytest.Fixture, id protocol.TransferID) (statuses []receipt.Status) {
	setID := func(transfer *protocol.Transfer) { transfer.ID = id }
	first := f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(time.Second), setID)
	second := f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(90*time.Second), setID)
	f.SubmitTransfers(f.Member, first).RequireSettled(first)
	for range 40 {
		stream := f.SubmitTransfers(f.Member, second)
		f.RunRounds(32)
		statuses = append(statuses, stream.GetStatuses(second)...)
	}
	return slices.Compact(statuses)
}

func TestConflictNeverBecomesExpired(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	statuses := listSecondBodyStatuses(f, protocol.NewDatedID([protocol.IDNonceSize]byte{1}, f.Chain.State.Timestamp))
	require.Equal(t, []receipt.Status{receipt.StatusConflict, receipt.StatusPruned}, statuses)
}

func TestConflictOfAnUndatedIDNeverBecomesExpired(t *testing.T) {
	statuses := listSecondBodyStatuses(querytest.NewFixture(t, querytest.Options{}), protocol.TransferID{1})
	require.Equal(t, receipt.StatusConflict, statuses[0])
	require.Equal(t, receipt.StatusPruned, statuses[len(statuses)-1])
	knownbug.Expect(t, "K5", func(t testing.TB) { require.NotContains(t, statuses, receipt.StatusExpired) })
}
