package creditmodel_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// randomWalk takes the model's steps on a fixture.
type randomWalk struct {
	*fixture
	random  *rand.Rand
	pushes  []*protocol.StagedDelivery // The latest ones, of dropped blocks too.
	amounts []protocol.Amount          // Of the credits up to the source's tip, by position.
	settled protocol.Position
}

// drawView returns a root state against which the destination's next block may execute.
func (w *randomWalk) drawView() *rootchain.State {
	oldest := max(w.getTip(destination).Header().RootHeight, w.chain.State.Shards[destination].Term.OpenHeight)
	updates := w.chain.Updates[oldest:]
	return updates[w.random.IntN(len(updates))].State
}

func (w *randomWalk) drawAmount() protocol.Amount { return 1 + protocol.Amount(w.random.IntN(2)) }

func (w *randomWalk) drawDraft() (draft ledger.Draft) {
	switch cursor := w.getTip(destination).Header().Cursors[source]; w.random.IntN(6) {
	case 0:
		if delivery, found := w.States[source].GetDelivery(destination, cursor, w.random.IntN(8)); found {
			draft.Deliveries = append(draft.Deliveries, delivery)
		}
	case 1: // With the amount of the recorded block, this is its twin.
		tip, amount := w.getTip(source).Header(), [...]protocol.Amount{1, 2, protocol.MaxAmount}[w.random.IntN(3)]
		claim := protocol.CreditClaim{Term: tip.Term, Height: tip.Height + protocol.Height(w.random.IntN(2))}
		return ledger.Draft{Staged: []*protocol.StagedDelivery{w.forgeCredit(claim, amount)}}
	}
	draft.Staged = w.pushes[:w.random.IntN(len(w.pushes)+1)]
	return draft
}

func (w *randomWalk) takeStep() {
	switch choice := w.random.IntN(16); {
	case choice < 3 && len(w.pending[source]) < protocol.MaxPipelineDepth:
		amount := w.drawAmount()
		push := w.proposePayment(amount)
		w.pushes, w.amounts = append(w.pushes[max(len(w.pushes)-3, 0):], push), append(w.amounts[:push.Start], amount)
	case choice < 9 && len(w.pending[destination]) < protocol.MaxPipelineDepth:
		w.proposeCredits(w.drawView(), w.drawDraft())
	case choice == 9:
		w.endTerm(protocol.ShardID(w.random.IntN(shardCount)))
	case choice == 10: // The source's leader equivocates.
		w.pending[source] = w.pending[source][:w.random.IntN(len(w.pending[source])+1)]
	default:
		w.recordBlocks(w.random.IntN(len(w.pending[source])+1), w.random.IntN(len(w.pending[destination])+1))
	}
}

// checkSettled checks the three properties of `settled`, and reports whether a settled credit is not yet applied.
func (w *randomWalk) checkSettled() (hasConfirmed bool) {
	settled := w.proveBalance(w.States[destination]).Final.GetSettledPosition(source)
	require.GreaterOrEqual(w.t, settled, w.settled)
	require.LessOrEqual(w.t, settled, w.States[source].Header().Sent[destination])
	w.settled = settled
	balance := sumAmounts(w.amounts[:settled])
	require.Equal(w.t, balance, w.readBalance().Amount)
	if isCommitted, err := w.trySpending(w.drawView(), balance); !isCommitted && balance > 0 {
		require.ErrorIs(w.t, err, ledger.ErrCreditUndecided)
	}
	isCommitted, _ := w.trySpending(w.drawView(), 1+sumAmounts(w.amounts[:w.States[source].Header().Sent[destination]]))
	require.False(w.t, isCommitted, "the payee spent more than the final debits")
	return settled > w.States[destination].Header().Cursors[source]
}

func sumAmounts(amounts []protocol.Amount) (sum protocol.Amount) {
	for _, amount := range amounts {
		sum += amount
	}
	return sum
}

func TestSettledHoldsInTheProductWithFaultyLeaders(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	confirmedCount := 0
	for seed := range uint64(40) {
		w := &randomWalk{fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0))}
		for step := range 100 {
			w.takeStep()
			if w.checkSettled() {
				confirmedCount++
			}
			if step%16 == 0 {
				w.restoreDestination()
			}
		}
	}
	require.Greater(t, confirmedCount, 200)
}

func TestS18VotersRefuseAnUnsoundStagedDelivery(t *testing.T) {
	f := newFixture(t)
	push := f.proposePayment(5)
	valid, _ := f.buildBlock(destination, f.chain.State, ledger.Draft{Staged: []*protocol.StagedDelivery{push}})
	forgeBatches := func(batches ...[]protocol.Payment) func(*protocol.StagedDelivery) {
		return func(d *protocol.StagedDelivery) {
			*d = *ledgertest.ForgeStagedDelivery(d.GetClaim(), destination, ledger.StreamEnd{}, batches...)
		}
	}
	for expected, alter := range map[string]func(*protocol.StagedDelivery){
		"invalid Merkle path":        func(d *protocol.StagedDelivery) { d.Batches[0][0].Amount++ },
		"proof is for destination 0": func(d *protocol.StagedDelivery) { d.Path.Index = 0 },
		"source 1 is not":            func(d *protocol.StagedDelivery) { d.Source = destination },
		"start is 1":                 func(d *protocol.StagedDelivery) { d.Start++ },
		"later batches":              func(d *protocol.StagedDelivery) { d.LaterBatches = make([]protocol.Hash, 1) },
		"height 0 are outside":       func(d *protocol.StagedDelivery) { d.Height = 0 },
		"height 25 are outside":      func(d *protocol.StagedDelivery) { d.Height = ledger.MaxStagedBatches + 1 },
		"term 0 and":                 func(d *protocol.StagedDelivery) { d.Term = 0 },
		"a batch is empty":           forgeBatches(nil, push.Batches[0]),
		"inbox quota":                forgeBatches(slices.Repeat(push.Batches, ledger.MaxStagedBatches+1)...),
	} {
		block := codec.Clone(valid.Block)
		alter(block.Body.Staged[0])
		require.ErrorContains(t, f.verifyBlock(block), expected)
	}
	empty, _ := f.buildBlock(destination, f.chain.State, ledger.Draft{})
	empty.Block.Header.ClaimsHash = valid.Block.Header.ClaimsHash
	require.ErrorContains(t, f.verifyBlock(empty.Block), "claims hash")
}

func TestS19RootRecordsAHeaderOnlyWithItsOwnClaims(t *testing.T) {
	f := newFixture(t)
	stripped := f.certifyBlock(f.stageCredits(f.proposePayment(5)))
	stripped.Claims = protocol.CreditClaims{}
	require.Empty(t, f.chain.CommitAt(0, &protocol.RootBody{Headers: []*protocol.CertifiedHeader{stripped}}).Block.Body.Headers)

	f.proposePayment(7)
	parent := f.chain.State
	valid := f.recordBlocks(2, 1).Block
	require.Equal(t, protocol.CreditClaims{Recorded: []byte{2}}, valid.Body.Headers[2].Claims)
	require.EqualValues(t, 5, f.readBalance().Amount)
	for _, recorded := range [][]byte{nil, {1}, {4}, {255}, {2, 1}, {2, 0, 1}} {
		block := codec.Clone(valid)
		block.Body.Headers[2].Claims.Recorded = recorded
		block.Header.BodyHash = block.Body.Hash()
		_, err := parent.Apply(block)
		require.Regexp(t, "claims of shard 1|not retained|not one of the 2 shards", err)
	}
}

func TestS19BlockResolvesExactlyTheDecidedEntries(t *testing.T) {
	f := newFixture(t)
	f.stageCredits(f.proposePayment(5), f.proposePayment(7))
	f.recordBlocks(1, 1)
	valid, _ := f.buildBlock(destination, f.chain.State, ledger.Draft{})
	require.Equal(t, protocol.InboxResolution{AppliedCount: 1}, valid.Block.Body.Resolutions[source])
	for _, resolution := range []protocol.InboxResolution{{}, {AppliedCount: 2}, {AppliedCount: 1, DroppedCount: 1}, {DroppedCount: 3}} {
		valid.Block.Body.Resolutions[source] = resolution
		require.ErrorContains(t, f.verifyBlock(valid.Block), "resolutions[0]")
	}
	f.endTerm(source)
	block := f.stageCredits(f.proposePayment(9))
	require.Equal(t, protocol.InboxResolution{AppliedCount: 1, DroppedCount: 1}, block.Body.Resolutions[source])
	f.recordBlocks(1, 1)
	require.EqualValues(t, 5+9, f.readBalance().Amount)
}

func TestS19LaterClaimConfirmsTheEntryOfATwin(t *testing.T) {
	f := newFixture(t)
	f.stageCredits(f.forgeCredit(f.proposePayment(5).GetClaim(), 5), f.proposePayment(7))
	f.recordBlocks(1, 1)
	require.Zero(t, f.readBalance().Amount)
	f.stageCredits()
	f.recordBlocks(1, 1)
	require.EqualValues(t, 5+7, f.readBalance().Amount)
}

func TestS20DeliveryRemovesOnlyItsOwnEntry(t *testing.T) {
	f := newFixture(t)
	first := f.proposePayment(5)
	f.stageCredits(f.forgeCredit(protocol.CreditClaim{Term: first.Term, Height: 2}, 5), f.proposePayment(7))
	lagging := f.recordBlocks(1, 1).State
	f.recordBlocks(1, 0)
	require.Len(t, f.proposeCredits(lagging, ledger.Draft{Deliveries: []*protocol.Delivery{&first.Delivery}}).Body.Deliveries, 1)
	f.stageCredits()
	for cursor := range protocol.Position(2) {
		require.Equal(t, cursor+1, f.recordBlocks(0, 1).State.GetHead(destination).Cursors[source])
		require.EqualValues(t, 5+7, f.readBalance().Amount)
	}
}

func TestS21ConfirmationOutlastsAStallOfTheDestination(t *testing.T) {
	f := newFixture(t)
	push := f.proposePayment(5)
	f.stageCredits(push)
	f.recordBlocks(1, 1)
	for f.chain.State.HasRecorded(push.GetClaim()) {
		f.proposePayment(1)
		f.recordBlocks(1, 0)
	}
	require.EqualValues(t, 5, f.readBalance().Amount)
	f.restoreDestination()
	isCommitted, err := f.trySpending(f.chain.State, 5)
	require.NoError(t, err)
	require.True(t, isCommitted)
}

func TestS22NoBalanceProofOmitsASettledCredit(t *testing.T) {
	f := newFixture(t)
	f.stageCredits(f.proposePayment(5))
	f.recordBlocks(0, 1)
	undecided := f.proveBalance(f.States[destination])
	require.False(t, f.readBalance().Exists)
	f.recordBlocks(1, 0)

	session := receipt.NewSession(shardCount)
	earlierRead := receipt.NewRead(session, f.payee.Address)
	balance, err := receipt.NewRead(session, f.payee.Address).AcceptProof(f.proveBalance(f.States[destination]))
	require.NoError(t, err)
	require.True(t, balance.Exists)
	for _, read := range []*receipt.Read{earlierRead, receipt.NewRead(receipt.NewSession(shardCount), f.payee.Address, balance.GetToken())} {
		_, err = read.AcceptProof(undecided)
		require.ErrorIs(t, err, receipt.ErrBehind, "the same head at an earlier root height")
	}

	altered := f.proveBalance(f.States[destination])
	altered.Inbox.Bucket, altered.Final.Status = nil, protocol.HeadStatus{}
	require.ErrorIs(t, altered.Final.VerifyInclusion(), protocol.ErrInvalidProof)
	_, err = altered.Verify(f.payee.Address, nil)
	require.ErrorIs(t, err, protocol.ErrInvalidProof)

	// Enough invented credits make a second bucket.
	start, _ := f.getTip(destination).GetStreamEnds(source)
	f.stageCredits(ledgertest.ForgeStagedDelivery(protocol.CreditClaim{Term: protocol.NewTermNumber(1, 0), Height: 2}, destination, start, make([]protocol.Payment, 16)))
	ancestor := f.getTip(destination)
	f.stageCredits()
	f.recordBlocks(0, 2)
	_, err = f.proveBalance(ancestor).Verify(f.payee.Address, nil)
	require.ErrorIs(t, err, receipt.ErrBehind, "a final header that is not the head")

	other := f.payee.Address
	other[1] ^= 1
	altered = f.proveBalance(f.States[destination])
	altered.Inbox = *f.States[destination].ProveStaged(other)
	_, err = altered.Verify(f.payee.Address, nil)
	require.ErrorContains(t, err, "inbox bucket index")
}

func TestS23PayerOfAnUndecidedCreditIsNotUnknown(t *testing.T) {
	f := newFixture(t)
	f.stageCredits(f.proposePayment(5))
	_, err := f.trySpending(f.recordBlocks(0, 1).State, 6)
	require.ErrorIs(t, err, ledger.ErrCreditUndecided)
}

func TestS23UndecidedCreditDefersOnlyARejection(t *testing.T) {
	f := newFixture(t)
	f.stageCredits(f.proposePayment(5), f.proposePayment(7))
	lagging := f.recordBlocks(1, 1).State
	f.recordBlocks(1, 0)
	require.EqualValues(t, 5+7, f.readBalance().Amount)
	for amount, expectedErr := range map[protocol.Amount]error{5: nil, 6: ledger.ErrCreditUndecided, 12: ledger.ErrCreditUndecided, 13: nil} {
		isCommitted, err := f.trySpending(lagging, amount)
		require.ErrorIs(t, err, expectedErr)
		require.Equal(t, amount == 5, isCommitted)
	}

	rejecting, _ := f.buildBlock(destination, lagging, ledger.Draft{Transfers: []*protocol.Transfer{f.NewTransfer(f.payee, f.payee.Address, 13)}})
	block := rejecting.Block
	block.Body.Transfers[0] = f.NewTransfer(f.payee, f.payee.Address, 12)
	block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
	require.ErrorIs(t, f.verifyBlock(block), ledger.ErrCreditUndecided)
}

func TestCreditLimitDefersStaging(t *testing.T) {
	f := newFixture(t)
	draft := ledger.Draft{Staged: []*protocol.StagedDelivery{f.proposePayment(5), f.proposePayment(7)}, CreditLimit: 1}
	for index := range draft.Staged {
		require.Equal(t, draft.Staged[index:index+1], f.proposeCredits(f.chain.State, draft).Body.Staged)
	}
}
