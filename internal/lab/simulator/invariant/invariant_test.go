package invariant

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// fixture is a scripted network of two committees of four, with the checks under test.
type fixture struct {
	t        *testing.T
	root     *rootchaintest.Chain
	states   []*ledger.State
	chain    *RootChain
	model    *Ledger
	transfer *protocol.Transfer // From shard 0 to shard 1.
}

func newFixture(t *testing.T) *fixture {
	const validatorCount, accountCount = 8, 8
	network, err := genesis.NewDevelopment(genesis.Options{
		ValidatorCount: validatorCount, AccountCount: accountCount, Timestamp: hosttest.StartTime,
		Parameters: protocol.DefaultParameters(validatorCount, 2, time.Minute),
	})
	require.NoError(t, err)
	signers := &rootchaintest.Network{Genesis: network.Genesis, BLS: cryptotest.NewFastBLS()}
	for _, keys := range network.Keys {
		signers.VotingKeys = append(signers.VotingKeys, keys.Voting)
	}
	f := &fixture{t: t, root: rootchaintest.NewChain(signers), states: network.States, chain: NewRootChain(network.Genesis)}
	var addresses []protocol.Address
	var indexByShard [2]uint64
	for index := range uint64(accountCount) {
		addresses = append(addresses, protocol.DeriveDevelopmentKey(index).Public())
		indexByShard[f.root.State.Slots.GetOwner(addresses[index])] = index
	}
	f.model = NewLedger(f.chain, network.Genesis, addresses, network.States)
	f.transfer = &protocol.Transfer{
		Network: f.root.State.Network, Payer: addresses[indexByShard[0]], AnchorTime: protocol.GetAnchorTime(hosttest.StartTime.Add(time.Minute)),
		Payments: []protocol.Payment{{Payee: addresses[indexByShard[1]], Amount: 7}},
	}
	f.transfer.Sign(protocol.DeriveDevelopmentKey(indexByShard[0]))
	f.model.ObserveTransfer(f.transfer)
	return f
}

func (f *fixture) buildBlock(shard protocol.ShardID, draft ledger.Draft) *ledger.Execution {
	draft.Term = f.root.State.Shards[shard].Term.Number
	execution, exclusions := f.states[shard].Build(f.root.State, draft)
	require.Empty(f.t, exclusions)
	return execution
}

func (f *fixture) finalizeBlock(shard protocol.ShardID, draft ledger.Draft) *ledger.Execution {
	execution := f.buildBlock(shard, draft)
	f.states[shard] = execution.State
	require.NoError(f.t, f.chain.ObserveUpdate(f.root.CommitHeaders(execution.State.Header())))
	return execution
}

func (f *fixture) finalizeDebit() *ledger.Execution {
	return f.finalizeBlock(0, ledger.Draft{Transfers: []*protocol.Transfer{f.transfer}})
}

func (f *fixture) finalizeCredit() *ledger.Execution {
	delivery, found := f.states[0].GetDelivery(1, 0, 1)
	require.True(f.t, found)
	return f.finalizeBlock(1, ledger.Draft{Deliveries: []*protocol.Delivery{delivery}})
}

// setPayment sets an account price of 10, and replaces the transfer of execution by one of 7 to payee that costs charged.
func (f *fixture) setPayment(execution *ledger.Execution, payee protocol.Address, charged protocol.Amount) {
	for _, state := range f.chain.states {
		state.Parameters.AccountPrice = 10
	}
	f.transfer.MaxCharge = 10
	f.transfer.Payments[0].Payee, execution.Block.Body.Debits[0].AccountPrice = payee, charged
	f.model.ObserveTransfer(f.transfer)
}

func TestRootChainDetectsViolations(t *testing.T) {
	for expected, alterUpdate := range map[string]func(*rootchain.Update){
		"P1: root blocks":                        func(u *rootchain.Update) { u.State.Height = 0 },
		"P1: the root block at height 1":         func(u *rootchain.Update) { u.Block.Header.Parent[0]++ },
		"S5: root timestamp":                     func(u *rootchain.Update) { u.Block.Header.Timestamp = hosttest.StartTime },
		"S5: root height 1 is final with 5 of 8": func(u *rootchain.Update) { u.Proof.Certificate.Signers = protocol.Bitmap{0b11111} },
		"S3: height 1 of shard 0":                func(u *rootchain.Update) { u.State.Recorded[0].Parent[0]++ },
		"S2: height 1 of shard 0 is final with 2 of 4": func(u *rootchain.Update) {
			u.Block.Body.Headers[0].Certificate.Signers = protocol.Bitmap{0b11}
		},
		"P5: epoch 0": func(u *rootchain.Update) { u.State.Assignment.Shards[0] = u.State.Assignment.Shards[1] },
	} {
		f := newFixture(t)
		update := f.root.CommitHeaders(f.root.NewHeader(f.root.State.GetHead(0)))
		alterUpdate(update)
		require.ErrorContains(t, f.chain.ObserveUpdate(update), expected)
	}
}

func TestLedgerAcceptsCreditReportedBeforeDebit(t *testing.T) {
	f := newFixture(t)
	debit, credit := f.finalizeDebit(), f.finalizeCredit()
	require.NoError(t, f.model.ObserveFinal(credit))
	require.False(t, f.model.HasExecuted(1))
	require.NoError(t, f.model.ObserveFinal(debit))
	require.Equal(t, []*protocol.ShardBlock{debit.Block, credit.Block}, f.model.ListBlocks())
	require.ErrorContains(t, f.model.CheckSettled(f.transfer, 1), "before its credit was applied")
	require.NoError(t, f.model.CheckSettled(f.transfer, 2))
}

func TestLedgerDetectsViolations(t *testing.T) {
	for expected, alterDebit := range map[string]func(*fixture, *ledger.Execution){
		"S4: block":                  func(f *fixture, e *ledger.Execution) { *e = *f.buildBlock(0, ledger.Draft{}) },
		"is not signed by its payer": func(f *fixture, _ *ledger.Execution) { f.transfer.Signature[0]++ },
		"has a second outcome": func(f *fixture, e *ledger.Execution) {
			e.Block.Body.Transfers = []*protocol.Transfer{f.transfer, f.transfer}
			e.Block.Body.Debits = append(e.Block.Body.Debits, protocol.Debit{Index: 2})
		},
		"executes at time": func(f *fixture, e *ledger.Execution) { e.Block.Header.Timestamp = f.transfer.GetValidUntil() + 1 },
		"P3: transfer": func(_ *fixture, e *ledger.Execution) {
			e.Block.Body.Debits[0].Result = protocol.ResultInsufficientFunds
		},
		"debit index 2, expected 1":            func(_ *fixture, e *ledger.Execution) { e.Block.Body.Debits[0].Index++ },
		"with max_charge 0 costs":              func(_ *fixture, e *ledger.Execution) { e.Block.Body.Debits[0].AccountPrice = 10 },
		"but creates no account":               func(f *fixture, e *ledger.Execution) { f.setPayment(e, f.transfer.Payments[0].Payee, 10) },
		"creates an account for free":          func(f *fixture, e *ledger.Execution) { f.setPayment(e, protocol.Address{2}, 0) },
		"S9: cursor 1":                         func(_ *fixture, e *ledger.Execution) { e.Block.Header.Cursors = []protocol.Position{0, 1} },
		"has balance 999993, expected 1000000": func(_ *fixture, e *ledger.Execution) { e.Block.Body.Transfers = nil },
		"sum to 8000000, expected 8000001":     func(f *fixture, _ *ledger.Execution) { f.root.Genesis.Supply++ },
	} {
		f := newFixture(t)
		debit := f.finalizeDebit()
		alterDebit(f, debit)
		require.ErrorContains(t, f.model.ObserveFinal(debit), expected)
	}
}

func TestSignerChecksRootVotes(t *testing.T) {
	notarize := simplex.Statement{Kind: protocol.RootNotarize, View: 6, Hash: protocol.Hash{1}}
	finalize := simplex.Statement{Kind: protocol.RootFinalize, View: 6, Hash: protocol.Hash{1}}
	nullify := simplex.Statement{Kind: protocol.RootNullify, View: 5}
	chain := newFixture(t).chain
	for name, test := range map[string]struct {
		first, second simplex.Statement
		hasDataLoss   bool
		expected      string
	}{
		"repeated vote":                 {first: notarize, second: notarize},
		"two blocks in one view":        {notarize, simplex.Statement{Kind: protocol.RootNotarize, View: 6}, true, "signatures for root blocks"},
		"nullify covers a finalize":     {finalize, nullify, false, "nullify view 5 and to finalize view 6"},
		"nullify of a later view":       {first: finalize, second: simplex.Statement{Kind: protocol.RootNullify, View: 7}},
		"nullify after a lost finalize": {first: finalize, second: nullify, hasDataLoss: true},
		"finalize after a lost nullify": {nullify, finalize, true, "nullify view 5 and to finalize view 6"},
	} {
		signer := NewSigner(chain, 0)
		signStatement := func(statement simplex.Statement) error {
			disk, message := storagetest.NewMemoryFS(), statement.GetMessage(chain.GetLatest().Network, 0)
			require.ErrorContains(t, signer.ObserveSignature(message, disk), "before it was fsynced")
			require.NoError(t, storage.WriteFile(disk, "simplex/votes", codec.Encode(&statement)))
			return signer.ObserveSignature(message, disk)
		}
		require.NoError(t, signStatement(test.first), name)
		if test.hasDataLoss {
			signer.ObserveDataLoss()
		}
		if err := signStatement(test.second); test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
}

func TestS1SignerDetectsShardVoteBeforeFsync(t *testing.T) {
	f, disk := newFixture(t), storagetest.NewMemoryFS()
	header, signer := f.finalizeDebit().State.Header(), NewSigner(f.chain, 0)
	message := header.Network.ShardVoteMessage(header.Reference())
	log, err := storage.OpenLog(disk, "shards/0")
	require.NoError(t, err)
	_, err = log.Append(0, codec.Encode(header))
	require.NoError(t, err)

	require.NoError(t, signer.ObserveSignature(message, disk))
	require.NoError(t, log.Sync())
	require.ErrorContains(t, signer.CheckFinalVotes(), "S1: vote for height 1 of shard 0")
	require.NoError(t, signer.ObserveSignature(message, disk))
	require.NoError(t, signer.CheckFinalVotes())
}

func TestSignerDetectsConflictingShardSignatures(t *testing.T) {
	f, disk := newFixture(t), storagetest.NewMemoryFS()
	leaderID := f.root.State.Shards[0].Term.Leader
	leader, relay := NewSigner(f.chain, leaderID), NewSigner(f.chain, leaderID+1)
	header := f.root.NewHeader(f.root.State.GetHead(0))
	require.NoError(t, leader.ObserveProposal(header))
	require.NoError(t, relay.ObserveProposal(header))
	require.NoError(t, relay.ObserveSignature(header.Network.ShardVoteMessage(header.Reference()), disk))
	header.Fees++
	require.ErrorContains(t, leader.ObserveProposal(header), "S6")
	require.NoError(t, relay.ObserveProposal(header))
	require.ErrorContains(t, relay.ObserveSignature(header.Network.ShardVoteMessage(header.Reference()), disk), "S6")
}
