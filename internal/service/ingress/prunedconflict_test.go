package ingress_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestConflictNeverBecomesExpired(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	first := f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(time.Second))
	f.SubmitTransfers(f.Member, first).RequireSettled(first)
	second := f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(90*time.Second), func(other *protocol.Transfer) { other.ID = first.ID })
	var statuses []receipt.Status
	for range 40 {
		stream := f.SubmitTransfers(f.Member, second)
		f.RunRounds(32)
		statuses = append(statuses, stream.GetStatuses(second)...)
	}
	require.Equal(t, receipt.StatusConflict, statuses[0])
	require.Equal(t, receipt.StatusPruned, statuses[len(statuses)-1])
	knownbug.Expect(t, "payer-8", func(t testing.TB) { require.NotContains(t, statuses, receipt.StatusExpired) })
}
