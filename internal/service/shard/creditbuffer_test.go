package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// bufferFixture is the creditBuffer of an honest leader of shard 1. The test acts as the leader of shard 0.
type bufferFixture struct {
	*ledgertest.Network
	world  *hosttest.World
	chain  *rootchaintest.Chain
	buffer *creditBuffer
}

func newBufferFixture() *bufferFixture {
	f := &bufferFixture{Network: ledgertest.NewNetwork(2, 1, 0), world: hosttest.NewWorld(1)}
	f.Genesis.Parameters.TermDuration, f.Genesis.Parameters.LeaderTimeout = time.Hour, time.Hour
	signers := rootchaintest.NewNetwork(1, 8, f.Genesis.Parameters)
	signers.Genesis.Shards = f.Genesis.Shards
	f.Genesis, f.chain = signers.Genesis, rootchaintest.NewChain(signers)
	f.BindGenesis()
	root := f.chain.State
	f.buffer = newCreditBuffer(&environment{Config: Config{Loop: f.world.StartNode(0).NewLoop()}, parameters: &root.Parameters, root: root, takeovers: make([]Takeover, 2)}, 1)
	return f
}

// finalizePayment returns the push of a new final block of shard 0 with one credit.
func (f *bufferFixture) finalizePayment() *CreditPush {
	parent, transfer := f.States[0], f.NewTransfer(f.Accounts[0][0], f.Accounts[1][0].Address, 1)
	execution, _ := parent.Build(f.chain.State, ledger.Draft{Term: f.chain.State.Shards[0].Term.Number, Transfers: []*protocol.Transfer{transfer}})
	f.States[0] = execution.State
	f.buffer.root = f.chain.CommitAt(0, &protocol.RootBody{Headers: []*protocol.CertifiedHeader{f.chain.Certify(&execution.Block.Header)}}).State
	return newCreditPush(execution.State, 1, parent.Header().Sent[1])
}

// forgePush returns invented batches that continue the stream of shard 1, and claim height.
func (f *bufferFixture) forgePush(height protocol.Height, batches ...[]protocol.Payment) *CreditPush {
	start, _ := f.States[1].GetStreamEnds(0)
	forged := ledgertest.ForgeStagedDelivery(protocol.CreditClaim{Term: f.chain.State.Shards[0].Term.Number, Height: height}, 1, start, batches...)
	return &CreditPush{Destination: 1, Delivery: &forged.Delivery, Term: forged.Term, OutboxRoot: forged.OutboxRoot}
}

func (f *bufferFixture) buildBlock(pushes ...*CreditPush) *protocol.ShardBlock {
	f.world.RunFor(f.buffer.parameters.RootInterval)
	for _, push := range pushes {
		f.buffer.addDelivery(f.chain.State.Shards[0].Term.Leader, push)
	}
	var draft ledger.Draft
	parent := f.States[1]
	f.buffer.fillDraft(parent, &draft)
	execution, _ := parent.Build(f.chain.State, draft)
	f.buffer.observeBlock(parent, execution)
	f.States[1] = execution.State
	return execution.Block
}

// A stream that falls behind would cost the destination's leader its term (L3).
func TestForgedPushSuppressesNoPullWhileTheStreamAdvances(t *testing.T) {
	f := newBufferFixture()
	first, _ := f.finalizePayment(), f.finalizePayment()
	credits := []protocol.Payment{{Amount: 9}}
	block := f.buildBlock(first, f.forgePush(2, credits, credits))
	require.EqualValues(t, 1, block.Header.Cursors[0])
	require.NotEmpty(t, f.buffer.streams[0].pulls)
}

// Invented credits are free, and would fill the credit limit that all sources share.
func TestLeaderStagesNoPushOfATermWithARefutedClaim(t *testing.T) {
	f := newBufferFixture()
	credits := []protocol.Payment{{Amount: 9}}
	require.NotEmpty(t, f.buildBlock(f.forgePush(1, credits)).Body.Staged)
	require.EqualValues(t, 1, f.buildBlock(f.finalizePayment()).Header.Cursors[0])

	relabeled := f.forgePush(2, credits)
	relabeled.Term++
	require.Empty(t, f.buildBlock(f.forgePush(2, credits), relabeled).Body.Staged)
	require.EqualValues(t, 2, f.buildBlock(f.finalizePayment()).Header.Cursors[0])

	f.buffer.root = f.chain.TakeOver(0).State
	require.NotEmpty(t, f.buildBlock(f.forgePush(4, credits)).Body.Staged)
}

func TestLeadersThatFillInTurnDisplaceNoPush(t *testing.T) {
	f := newBufferFixture()
	for faulty := range protocol.ValidatorID(16) {
		for count := maxBufferedCredits; count > 0; count /= 2 {
			_, _ = f.buffer.quota.Reserve(count, func() {}, uint64(100+faulty)) // Each takes all that it can get.
		}
	}
	require.NotEmpty(t, f.buildBlock(f.forgePush(1, []protocol.Payment{{Amount: 9}})).Body.Staged)
}
