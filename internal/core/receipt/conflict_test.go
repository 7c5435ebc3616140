package receipt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// An id can be used again once its outcome is pruned. Both transfers pay, so neither may be a conflict.
func TestUnknownReportedAsFailedByTheOutcomeOfAReusedID(t *testing.T) {
	f := newFixture(t)
	first, shard := f.transfer, f.Shards[0]
	for isStored := true; isStored; {
		f.RunRounds(1)
		_, isStored = shard.Executions[f.Chain.State.GetHead(0).Height].State.GetOutcome(first.Payer, first.Key())
	}
	second := f.NewTransfer(f.payer, f.payee, 6, func(transfer *protocol.Transfer) { transfer.ID = first.ID })
	require.NoError(t, shard.QueueTransfer(second))
	f.RunRounds(1)
	height := f.Chain.State.GetHead(0).Height
	execution := shard.Executions[height]
	require.Equal(t, protocol.ResultCommitted, execution.Block.Body.Debits[0].Result)

	for name, test := range map[string]struct {
		transfer *protocol.Transfer
		height   protocol.Height
		proof    *receipt.TransferProof
	}{
		"earlier block": {second, commitHeight, f.proveInclusion()},
		"earlier state": {second, height - 2, f.proveLookup(0, height-2, f.payer, first.Key())},
		"later block":   {first, height, &receipt.TransferProof{Outcome: execution.Outcomes[0], Path: execution.OutcomeTree.Prove(0)}},
	} {
		_, err := test.proof.Verify(f.proveHeader(0, test.height), new(receipt.NewSubject(test.transfer)))
		assert.ErrorIs(t, err, protocol.ErrInvalidProof, name)
	}
}
