package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// FuzzUnvalidatedBody covers the two paths on which a peer's data reaches the ledger without Validate: a
// lagging member executes a proposal for a decided height, and a leader builds from pushed deliveries.
func FuzzUnvalidatedBody(f *testing.F) {
	n := ledgertest.NewNetwork(2, 2, 1)
	local, remote := n.Accounts[0][0], n.Accounts[1][0]
	n.CommitBlock(0, n.NewTransfer(local, remote.Address, 3))
	n.CommitBlock(1, n.NewTransfer(remote, local.Address, 5))
	parent, valid := n.States[0], n.BuildBlock(0, n.NewTransfer(local, remote.Address, 7)).Block
	for _, alterBody := range []func(*protocol.ShardBody){
		func(*protocol.ShardBody) {},
		func(body *protocol.ShardBody) { body.Deliveries[0].Source = 0 },
		func(body *protocol.ShardBody) { body.Deliveries[0].Source = 2 },
		func(body *protocol.ShardBody) { body.Deliveries[0].Start-- },
		func(body *protocol.ShardBody) { body.Deliveries[0].Batches[0] = nil },
		func(body *protocol.ShardBody) { body.Deliveries[0].Batches[0][0].Amount = protocol.MaxAmount },
		func(body *protocol.ShardBody) { body.Deliveries[0].Batches[0][0].Payee = remote.Address },
		func(body *protocol.ShardBody) { body.Acknowledged[1] = 99 },
		func(body *protocol.ShardBody) { body.Acknowledged = nil },
		func(body *protocol.ShardBody) { body.Transfers[0].Payments = nil },
		func(body *protocol.ShardBody) { // The credit fits; the local payment then overflows.
			payee := n.Accounts[0][1].Address
			body.Deliveries[0].Batches[0][0] = protocol.Payment{Payee: payee, Amount: protocol.MaxAmount - protocol.DevelopmentBalance}
			body.Transfers[0].Payments[0].Payee = payee
		},
	} {
		var body protocol.ShardBody
		require.NoError(f, codec.Decode(codec.Encode(&valid.Body), &body))
		alterBody(&body)
		f.Add(codec.Encode(&body))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		block := &protocol.ShardBlock{Header: valid.Header}
		if codec.Decode(data, &block.Body) != nil {
			return
		}
		block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
		block.Header.TransferCount = uint32(len(block.Body.Transfers))
		_ = parent.Validate(n.Root, block) // It must not panic.
		if execution, err := parent.Execute(block); err == nil {
			require.Equal(t, block.Header.Hash(), execution.State.HeaderHash())
		}
		built, _ := parent.Build(n.Root, ledger.Draft{Term: valid.Header.Term, Deliveries: block.Body.Deliveries, Transfers: block.Body.Transfers})
		require.NoError(t, parent.Validate(n.Root, built.Block))
		_, err := parent.Execute(built.Block)
		require.NoError(t, err)
	})
}
