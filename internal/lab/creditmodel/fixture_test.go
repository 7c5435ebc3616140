package creditmodel_test

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	source protocol.ShardID = iota
	destination
	shardCount = 2
)

// fixture is the model's stream on the product's ledger, root chain and proofs.
type fixture struct {
	*ledgertest.Network
	t       require.TestingT
	chain   *rootchaintest.Chain
	payee   ledgertest.Account              // Of destination. It has no account at genesis.
	pending [shardCount][]*ledger.Execution // The blocks above each head.
}

func newFixture(t require.TestingT) *fixture {
	return newFixtureOfVersion(t, protocol.Release{}.GetLatestVersion())
}

func newFixtureOfVersion(t require.TestingT, version protocol.Version) *fixture {
	f := &fixture{Network: ledgertest.NewNetwork(shardCount, 1, 0), t: t}
	f.Genesis.Parameters.TermDuration, f.Genesis.Parameters.LeaderTimeout = time.Hour, time.Hour
	signers := rootchaintest.NewNetwork(1, 4*shardCount, f.Genesis.Parameters)
	signers.Genesis.Shards, signers.Genesis.ProtocolVersion = f.Genesis.Shards, version
	f.Genesis, f.chain = signers.Genesis, rootchaintest.NewChain(signers)
	f.BindGenesis()
	key := ledgertest.FindAccount(f.Root.Slots.SlotTable, destination, 1)
	f.payee = ledgertest.Account{Key: key, Address: key.Public()}
	f.recordBlocks(0, 0)
	return f
}

func (f *fixture) getTip(shard protocol.ShardID) *ledger.State {
	if pending := f.pending[shard]; len(pending) > 0 {
		return pending[len(pending)-1].State
	}
	return f.States[shard]
}

// verifyBlock runs a voter's ledger checks on the block after the tip of its shard.
func (f *fixture) verifyBlock(proposed *protocol.ShardBlock) error {
	block := new(protocol.ShardBlock)
	if err := codec.Decode(codec.Encode(proposed), block); err != nil {
		return err
	}
	parent := f.getTip(block.Header.Shard)
	if err := parent.Validate(f.chain.Updates[block.Header.RootHeight].State, block); err != nil {
		return err
	}
	_, err := parent.Execute(block)
	return err
}

// buildBlock returns a verified block after the tip of shard.
func (f *fixture) buildBlock(shard protocol.ShardID, view *rootchain.State, draft ledger.Draft) (*ledger.Execution, []ledger.Exclusion) {
	draft.Term = f.chain.State.Shards[shard].Term.Number
	execution, exclusions := f.getTip(shard).Build(view, draft)
	require.NoError(f.t, f.verifyBlock(execution.Block))
	return execution, exclusions
}

// proposePayment extends the source by a block that pays amount to the payee, and returns its push.
func (f *fixture) proposePayment(amount protocol.Amount) *protocol.StagedDelivery {
	start := f.getTip(source).Header().Sent[destination]
	transfer := f.NewTransfer(f.Accounts[source][0], f.payee.Address, amount)
	execution, _ := f.buildBlock(source, f.chain.State, ledger.Draft{Transfers: []*protocol.Transfer{transfer}})
	f.pending[source] = append(f.pending[source], execution)
	delivery, _ := execution.State.GetDelivery(destination, start, 1)
	return &protocol.StagedDelivery{Delivery: *delivery, Term: execution.Block.Header.Term, OutboxRoot: execution.Block.Header.OutboxRoot}
}

// proposeCredits extends the destination by a block at view.
func (f *fixture) proposeCredits(view *rootchain.State, draft ledger.Draft) *protocol.ShardBlock {
	execution, _ := f.buildBlock(destination, view, draft)
	f.pending[destination] = append(f.pending[destination], execution)
	return execution.Block
}

func (f *fixture) stageCredits(staged ...*protocol.StagedDelivery) *protocol.ShardBlock {
	return f.proposeCredits(f.chain.State, ledger.Draft{Staged: staged})
}

// forgeCredit returns a credit for the payee that the destination's tip can stage, with the term and height of claim.
func (f *fixture) forgeCredit(claim protocol.CreditClaim, amount protocol.Amount) *protocol.StagedDelivery {
	start, _ := f.getTip(destination).GetStreamEnds(source)
	return ledgertest.ForgeStagedDelivery(claim, destination, start, []protocol.Payment{{Payee: f.payee.Address, Amount: amount}})
}

func (f *fixture) certifyBlock(block *protocol.ShardBlock) *protocol.CertifiedHeader {
	return block.Certify(&f.chain.Certify(&block.Header).Certificate)
}

// recordBlocks adds a root block with the oldest pending blocks, counted by shard, and applies it as a follower does.
func (f *fixture) recordBlocks(counts ...int) *rootchain.Update {
	var body protocol.RootBody
	for shard, count := range counts {
		for _, execution := range f.pending[shard][:count] {
			body.Headers = append(body.Headers, f.certifyBlock(execution.Block))
			f.States[shard] = execution.State
		}
		f.pending[shard] = f.pending[shard][count:]
	}
	parent := f.chain.State
	update := f.chain.CommitAt(0, &body) // The clock barely advances, so no deadline passes.
	require.Len(f.t, update.Block.Body.Headers, len(body.Headers))
	_, err := parent.Apply(codec.Clone(update.Block))
	require.NoError(f.t, err)
	return update
}

// endTerm starts the next term of shard with an empty block on its head, which drops its pending blocks.
func (f *fixture) endTerm(shard protocol.ShardID) {
	execution, _ := f.States[shard].Build(f.chain.State, ledger.Draft{Term: f.chain.State.Shards[shard].Successors[0].Number})
	f.pending[shard] = []*ledger.Execution{execution}
	counts := make([]int, len(f.pending))
	counts[shard] = 1
	f.recordBlocks(counts...)
}

func (f *fixture) proveBalance(state *ledger.State) *receipt.BalanceProof {
	final, _ := f.chain.Updates[f.chain.State.Height].ProveHeader(destination, state.Header().Height)
	proof, err := receipt.NewBalanceProof(final, state, f.payee.Address)
	require.NoError(f.t, err)
	proof = codec.Clone(proof)
	require.NoError(f.t, proof.Final.VerifyInclusion())
	return proof
}

// readBalance returns the payee's proven balance at the newest root height.
func (f *fixture) readBalance() receipt.Balance {
	balance, err := f.proveBalance(f.States[destination]).Verify(f.payee.Address, nil)
	require.NoError(f.t, err)
	return balance
}

// trySpending returns the outcome of a transfer from the payee in the next block at view, or why it has none.
func (f *fixture) trySpending(view *rootchain.State, amount protocol.Amount) (isCommitted bool, err error) {
	transfer := f.NewTransfer(f.payee, f.Accounts[destination][0].Address, amount)
	execution, exclusions := f.buildBlock(destination, view, ledger.Draft{Transfers: []*protocol.Transfer{transfer}})
	if len(exclusions) > 0 {
		return false, exclusions[0].Err
	}
	return execution.Outcomes[0].Result == protocol.ResultCommitted, nil
}

// restoreDestination replaces the destination's final state with one that is imported from its snapshot.
func (f *fixture) restoreDestination() {
	state := f.States[destination]
	importer := ledger.NewImporter(f.Config, state.Header())
	for index := range state.ChunkCount() {
		chunk, err := ledger.DecodeChunk(state.Header(), state.EncodeChunk(index))
		require.NoError(f.t, err)
		importer.Add(chunk)
	}
	var err error
	f.States[destination], err = importer.Finish()
	require.NoError(f.t, err)
}
