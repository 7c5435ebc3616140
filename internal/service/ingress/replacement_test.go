package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

func TestL4ReplacementsSkipTheBacklogOfAPayerInTheBlock(t *testing.T) {
	for name, isBackgroundBlocked := range map[string]bool{"other payers are verified": false, "other payers are unverified": true} {
		t.Run(name, func(t *testing.T) {
			f := newQueueFixture(t)
			payers := f.listPayers(100)
			first := f.NewTransfer(payers[0], f.Payee, 1)
			var flood []*protocol.Transfer
			for index := range 8 * ingress.MaxBatchTransfers {
				body := *first
				body.Reference = []byte{byte(index), byte(index >> 8)}
				body.Sign(payers[0])
				flood = append(flood, &body)
			}
			f.isBackgroundBlocked = isBackgroundBlocked
			for batch := range slices.Chunk(flood, ingress.MaxBatchTransfers) {
				require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: batch}))
			}
			draft := ledger.Draft{Transfers: f.queue.TakeTransfers(f.state, proposer.FullBlockPayments), TakeReplacements: f.queue.TakeReplacements}
			others := f.forwardTransfers(payers[1:]...)
			waitingCount := f.queue.CountWaiting()

			execution, _ := f.state.Build(f.Chain.State, draft)
			require.ElementsMatch(t, others, execution.Block.Body.Transfers[1:])
			require.Equal(t, waitingCount-len(others), f.queue.CountWaiting(), "Build must take no further body of payers[0]")
		})
	}
}

// countingLoop counts the signatures that a Queue verifies.
type countingLoop struct {
	*queueFixture
	compute.Direct
	signatureCount int
}

func (l *countingLoop) VerifyTransfers(transfers []*protocol.Transfer) []int {
	l.signatureCount += len(transfers)
	return l.Direct.VerifyTransfers(transfers)
}

func TestL4OneBlockDoesNotVerifyAWholeFloodOfInadmissibleTransfers(t *testing.T) {
	const batchCount = 8
	f := newQueueFixture(t)
	loop, payer := &countingLoop{queueFixture: f}, f.listPayers(1)[0]
	f.isBackgroundBlocked, f.queue = true, ingress.NewQueue(ingress.QueueConfig{
		Loop: loop, Controller: proposer.NewController(&f.Chain.State.Parameters, &f.history, 0, 0),
		GetRoot: func() *rootchain.State { return f.Chain.State }, GetState: func() *ledger.State { return f.state },
	})
	for range batchCount {
		batch := []*protocol.Transfer{f.NewTransfer(payer, f.Payee, 1)}
		for len(batch) < ingress.MaxBatchTransfers {
			transfer := f.NewTransfer(payer, f.Payee, 1)
			transfer.AnchorTime = transfer.AnchorTime.Add(time.Hour)
			transfer.Sign(payer)
			batch = append(batch, transfer)
		}
		require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: batch}))
	}
	require.NotEmpty(t, f.queue.TakeTransfers(f.state, proposer.FullBlockPayments))
	knownbug.Expect(t, "load-7", func(t testing.TB) { require.LessOrEqual(t, loop.signatureCount, 2*ingress.MaxBatchTransfers) })
}
