package ledgertest

import (
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// ForgeStagedDelivery returns batches that continue a stream to destination from start, proved under an invented
// outbox root. It has the source, term and height of claim.
func ForgeStagedDelivery(claim protocol.CreditClaim, destination protocol.ShardID, start ledger.StreamEnd, batches ...[]protocol.Payment) *protocol.StagedDelivery {
	end := start
	for _, credits := range batches {
		end = end.AppendBatch(credits)
	}
	tree := merkle.NewTree(append(make([]protocol.Hash, destination), end.Digest, protocol.Hash{1}))
	return &protocol.StagedDelivery{
		Delivery: protocol.Delivery{Source: claim.Source, Height: claim.Height, Start: start.Position, Batches: batches, Path: tree.Prove(int(destination))},
		Term:     claim.Term, OutboxRoot: tree.Root(),
	}
}
