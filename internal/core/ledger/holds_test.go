package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	holdFee   = 2
	holdPrice = 100
)

// holdFixture has a payer in shard 0, and a merchant in shard 1 that holds the capture key.
type holdFixture struct {
	*ledgertest.Network
	payer, merchant ledgertest.Account
	payees          []protocol.Address // The merchant, and accounts of shards 0 and 2.
}

func newHoldFixture() *holdFixture {
	n := ledgertest.NewNetwork(3, 2, holdFee)
	n.Genesis.Parameters.AccountPrice = holdPrice
	n.BindGenesis()
	return wrapHoldFixture(n)
}

func wrapHoldFixture(n *ledgertest.Network) *holdFixture {
	return &holdFixture{n, n.Accounts[0][0], n.Accounts[1][0], []protocol.Address{n.Accounts[1][0].Address, n.Accounts[0][1].Address, n.Accounts[2][0].Address}}
}

func (f *holdFixture) newOpen(terms protocol.Hold) *protocol.Transfer {
	terms.CaptureKey, terms.Payees = f.merchant.Address, f.payees
	return f.NewOpen(f.payer, terms)
}

func (f *holdFixture) openHold(terms protocol.Hold) protocol.Hold {
	open := f.newOpen(terms)
	f.CommitBlock(0, open)
	return open.Hold.Terms
}

// newCapture pays amounts to the first payees.
func (f *holdFixture) newCapture(action protocol.HoldAction, amounts ...protocol.Amount) *protocol.Transfer {
	if action.Kind = protocol.KindCapture; action.MaxCaptured == 0 {
		action.MaxCaptured = action.Terms.Amount
	}
	var payments []protocol.Payment
	for index, amount := range amounts {
		payments = append(payments, protocol.Payment{Payee: f.payees[index], Amount: amount})
	}
	return f.NewHoldTransfer(f.merchant, action, payments...)
}

func (f *holdFixture) newVoid(terms protocol.Hold) *protocol.Transfer {
	return f.NewHoldTransfer(f.merchant, protocol.HoldAction{Kind: protocol.KindVoid, Terms: terms})
}

func (f *holdFixture) getPayerState() *ledger.State {
	return f.States[f.Root.Slots.GetOwner(f.payer.Address)]
}

func (f *holdFixture) getRecord(terms protocol.Hold) protocol.HoldRecord {
	return f.getPayerState().GetHold(f.payer.Address, terms.Hash())
}

func (f *holdFixture) getHeldSum() protocol.Amount {
	return f.getPayerState().GetHold(f.payer.Address, protocol.Hash{}).Remaining
}

// commitEmptyBlocks adds count blocks to shard 0, each after interval.
func (f *holdFixture) commitEmptyBlocks(count int, interval time.Duration) {
	for range count {
		execution := f.BuildBlock(0)
		f.States[0] = execution.State
		f.Root.AddBlock(interval, execution.State.Header())
	}
}

func TestS30SplitCaptureReleasesTheRest(t *testing.T) {
	f := newHoldFixture()
	terms := f.openHold(protocol.Hold{Amount: 1000, ChargeReserve: 10})
	require.EqualValues(t, 1000+10+holdPrice, f.getHeldSum())
	requireBalance(t, f.Network, f.payer.Address, initialBalance-holdFee)

	parent, capture := f.States[0], f.newCapture(protocol.HoldAction{Terms: terms, IsFinal: true}, 510, 60, 30)
	execution := f.BuildBlock(0, capture)
	require.NoError(t, verifyBlock(parent, f.Root, codec.Clone(execution.Block)))
	require.Equal(t, []protocol.Debit{{Index: 2, Fee: 3 * holdFee}}, execution.Block.Body.Debits)
	f.FinalizeBlock(execution)
	f.CommitBlock(1)
	f.CommitBlock(2)
	for index, amount := range []protocol.Amount{510, 60, 30} {
		requireBalance(t, f.Network, f.payees[index], initialBalance+amount)
	}
	requireBalance(t, f.Network, f.payer.Address, initialBalance-600-4*holdFee)
	require.Zero(t, f.getHeldSum())
	requireInadmissible(t, f.Network, capture, ledger.ErrDuplicate)
	requireInadmissible(t, f.Network, f.newCapture(protocol.HoldAction{Terms: terms}, 100), ledger.ErrUnknownHold)
	requireInadmissible(t, f.Network, f.newVoid(terms), ledger.ErrUnknownHold)

	f.commitEmptyBlocks(ledger.HoldSweepPeriod, time.Millisecond)
	require.Zero(t, f.States[0].CountRecords(protocol.TableHolds))
}

func TestS30HeldFundsPayNothingElse(t *testing.T) {
	f := newHoldFixture()
	const rest = 500 // Spendable after the open.
	terms := f.openHold(protocol.Hold{Amount: initialBalance - 2*holdPrice - holdFee - rest})
	body := f.CommitBlock(0,
		f.NewTransfer(f.payer, f.payees[1], rest-holdFee+1),
		f.newOpen(protocol.Hold{Amount: rest - 2*holdFee - holdPrice + 1}),
		f.NewTransfer(f.payer, f.payees[1], rest-3*holdFee),
	).Block.Body
	require.Equal(t, []protocol.Result{protocol.ResultInsufficientFunds, protocol.ResultInsufficientFunds, protocol.ResultCommitted}, listResults(body))
	requireInadmissible(t, f.Network, f.NewTransfer(f.payer, f.payees[1], 1), ledger.ErrFeeNotCovered)
	requireInadmissible(t, f.Network, f.newOpen(protocol.Hold{Amount: 1}), ledger.ErrFeeNotCovered)

	// Without a reserve, the fee counts as captured. The released deposit is spendable in the same block.
	requireInadmissible(t, f.Network, f.newCapture(protocol.HoldAction{Terms: terms}, terms.Amount-holdFee+1), ledger.ErrHoldExceeded)
	body = f.CommitBlock(0, f.newCapture(protocol.HoldAction{Terms: terms}, terms.Amount-holdFee), f.NewTransfer(f.payer, f.payees[1], holdPrice-holdFee)).Block.Body
	require.Equal(t, []protocol.Result{protocol.ResultCommitted, protocol.ResultCommitted}, listResults(body))
	requireBalance(t, f.Network, f.payer.Address, holdPrice)
}

func TestS30InadmissibleHoldTransferChangesNothing(t *testing.T) {
	f := newHoldFixture()
	terms := f.openHold(protocol.Hold{Amount: 1000})
	underpaid := f.newOpen(protocol.Hold{Amount: 1000})
	underpaid.MaxCharge = holdFee - 1
	requireInadmissible(t, f.Network, underpaid, ledger.ErrChargeTooHigh)

	f.Root.Busy[1] = true
	requireInadmissible(t, f.Network, f.newCapture(protocol.HoldAction{Terms: terms}, 100), ledger.ErrDestinationBusy)

	key := ledgertest.FindAccount(f.Root.Slots.SlotTable, 0, 100)
	f.payer = ledgertest.Account{Key: key, Address: key.Public()}
	requireInadmissible(t, f.Network, f.newOpen(protocol.Hold{Amount: 1}), ledger.ErrUnknownPayer)
}

func TestS30BalanceProofHidesNoHold(t *testing.T) {
	f := newHoldFixture()
	terms := f.openHold(protocol.Hold{Amount: 1000})
	state, payer := f.States[0], f.payer.Address
	valid, err := receipt.NewBalanceProof(&protocol.HeaderProof{Header: *state.Header()}, state, payer)
	require.NoError(t, err)
	valid.Hold = receipt.NewHoldProof(state, payer, terms.Hash())
	balance, err := valid.Verify(payer, nil)
	require.NoError(t, err)
	require.Equal(t, []protocol.Amount{initialBalance - holdFee - 1000 - holdPrice, 1000 + holdPrice}, []protocol.Amount{balance.Amount, balance.Held})
	require.NoError(t, balance.CheckHold(terms.Hash()))
	require.ErrorIs(t, balance.CheckHold(protocol.Hash{1}), protocol.ErrInvalidProof)

	for name, alter := range map[string]func(*receipt.BalanceProof){
		"no held sum":           func(p *receipt.BalanceProof) { p.HeldSum = nil },
		"a hold as the sum":     func(p *receipt.BalanceProof) { p.HeldSum = p.Hold },
		"empty proof of a sum":  func(p *receipt.BalanceProof) { p.HeldSum = new(receipt.HoldProof) },
		"empty proof of a hold": func(p *receipt.BalanceProof) { p.Hold = &receipt.HoldProof{Hash: terms.Hash()} },
	} {
		altered := *valid
		alter(&altered)
		_, err := altered.Verify(payer, nil)
		require.Error(t, err, name)
	}
}

func TestS30OtherTermsNameAnotherHold(t *testing.T) {
	f := newHoldFixture()
	terms, thief := f.openHold(protocol.Hold{Amount: 1000}), f.Accounts[2][1]
	terms.CaptureKey, terms.Payees = thief.Address, []protocol.Address{thief.Address}
	action := protocol.HoldAction{Kind: protocol.KindCapture, Terms: terms, MaxCaptured: 1000}
	requireInadmissible(t, f.Network, f.NewHoldTransfer(thief, action, protocol.Payment{Payee: thief.Address, Amount: 500}), ledger.ErrUnknownHold)
}

func TestS30PayerCannotUseUpTheIDOfACapture(t *testing.T) {
	f := newHoldFixture()
	capture := f.newCapture(protocol.HoldAction{Terms: f.openHold(protocol.Hold{Amount: 1000})}, 500)
	payment := f.NewTransfer(f.payer, f.payees[1], 1)
	payment.ID = capture.ID
	require.Len(t, f.CommitBlock(0, payment, capture).Outcomes, 2)
	outcome, _ := f.States[0].GetOutcome(f.payer.Address, capture.Key())
	require.Equal(t, capture.BodyHash(), outcome.BodyHash)
}

func TestS30VoucherBoundsTheCapturedTotal(t *testing.T) {
	f, agent := newHoldFixture(), protocol.DeriveDevelopmentKey(1000)
	terms := f.openHold(protocol.Hold{Amount: 1000, ChargeReserve: holdFee, VoucherKey: new(protocol.Address(agent.Public()))})
	newCapture := func(total, amount protocol.Amount) *protocol.Transfer {
		return f.newCapture(protocol.HoldAction{Terms: terms, MaxCaptured: total, Voucher: protocol.SignVoucher(agent, &terms, 1, total)}, amount)
	}
	f.CommitBlock(0, newCapture(300, 300))
	requireInadmissible(t, f.Network, newCapture(300, 300), ledger.ErrHoldExceeded)
	requireInadmissible(t, f.Network, newCapture(200, 100), ledger.ErrHoldExceeded)
	requireInadmissible(t, f.Network, newCapture(500, 200), ledger.ErrHoldExceeded) // The reserve is used up.
	f.CommitBlock(0, newCapture(500, 200-holdFee))
	requireInadmissible(t, f.Network, newCapture(5000, 500), ledger.ErrHoldExceeded)
	require.EqualValues(t, 500, f.getRecord(terms).Remaining)
}

func TestS30CapturePaysForANewPayeeFromTheHold(t *testing.T) {
	f := newHoldFixture()
	f.payees = []protocol.Address{newPayments(f.Network, 1, 1, 0)[0].Payee}
	terms := f.openHold(protocol.Hold{Amount: 1000, ChargeReserve: 30})
	capture := f.newCapture(protocol.HoldAction{Terms: terms}, 5)
	requireInadmissible(t, f.Network, capture, ledger.ErrPayeeUnproved)
	require.EqualValues(t, holdPrice, f.CommitBlock(0, capture).Block.Body.Debits[0].AccountPrice)
	require.EqualValues(t, 1000-5-(holdPrice+holdFee-30), f.getRecord(terms).Remaining)
}

func TestS30ExpiryNeedsTimeAndBlocksThatCouldCapture(t *testing.T) {
	const blockCount = (ledger.HoldGraceSteps + 1) * ledger.HoldSweepPeriod
	for name, delay := range map[string]func(*holdFixture){
		"no expiry yet": func(f *holdFixture) { f.commitEmptyBlocks(blockCount, 700*time.Millisecond) },
		"stall": func(f *holdFixture) {
			f.commitEmptyBlocks((ledger.HoldGraceSteps-1)*ledger.HoldSweepPeriod, time.Hour)
		},
		"burst of blocks after a stall": func(f *holdFixture) {
			f.Root.AddBlock(time.Hour)
			f.commitEmptyBlocks(4*blockCount, 40*time.Millisecond)
		},
		"stalled payee": func(f *holdFixture) {
			f.Root.Busy = map[protocol.ShardID]bool{1: true}
			f.commitEmptyBlocks(blockCount, time.Minute)
			block := f.BuildBlock(0).Block
			block.Body.BlocksCaptures = false
			sealPayload(block)
			require.ErrorContains(t, f.States[0].Validate(f.Root, block), "blocks captures")
			f.Root.Busy = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHoldFixture()
			terms := f.openHold(protocol.Hold{Amount: 1000, Expiry: f.Root.Timestamp.Add(time.Minute)})
			lasting := f.openHold(protocol.Hold{Amount: 7, Expiry: f.Root.Timestamp.Add(protocol.MaxHoldDuration / 2)})
			delay(f)
			f.CommitBlock(0, f.newCapture(protocol.HoldAction{Terms: terms}, 400))

			f.commitEmptyBlocks(blockCount, time.Second)
			requireInadmissible(t, f.Network, f.newCapture(protocol.HoldAction{Terms: terms}, 400), ledger.ErrUnknownHold)
			require.Equal(t, lasting.Amount+holdPrice, f.getHeldSum())
			require.Equal(t, 2, countHoldRecords(f.States[0]))
		})
	}
}

func TestS30HoldOutlastsAnOverloadOfItsShard(t *testing.T) {
	const blockCount = (ledger.HoldGraceSteps + 1) * ledger.HoldSweepPeriod
	for _, version := range []protocol.Version{protocol.FirstProtocolVersion, protocol.Version5} {
		f := newHoldFixture()
		commitBlocks := func(queueAge time.Duration) {
			for range blockCount {
				f.Root.AddBlock(time.Second)
				execution, _ := f.States[0].Build(f.Root, ledger.Draft{Load: protocol.ShardLoad{QueueAgeMillis: uint32(queueAge.Milliseconds())}})
				require.NoError(t, verifyBlock(f.States[0], f.Root, execution.Block))
				f.FinalizeBlock(execution)
			}
		}
		f.Root.Rules.Version = protocol.FirstProtocolVersion
		f.openHold(protocol.Hold{Amount: 1000, Expiry: f.Root.Timestamp.Add(time.Second)})
		f.Root.Rules.Version = version
		commitBlocks(f.Genesis.Parameters.RootInterval)
		require.Equal(t, version >= protocol.Version5, f.getHeldSum() > 0, "version %d", version)
		commitBlocks(f.Genesis.Parameters.RootInterval - time.Millisecond)
		require.Zero(t, f.getHeldSum())
	}
}

func TestS30HoldOutlastsTheFirstHourAfterAMove(t *testing.T) {
	for _, version := range []protocol.Version{protocol.FirstProtocolVersion, protocol.Version5} {
		f := newHoldFixture()
		f.Genesis.Predecessors = []protocol.Predecessor{{}}
		f.BindGenesis()
		f.Root.Rules.Version = version
		f.openHold(protocol.Hold{Amount: 1000, Expiry: f.Root.Timestamp.Add(time.Second)})
		f.commitEmptyBlocks((ledger.HoldGraceSteps+1)*ledger.HoldSweepPeriod, time.Hour) // A stop or a halt does not count.
		require.Equal(t, version >= protocol.Version5, f.getHeldSum() > 0, "version %d", version)
		for range time.Hour / f.Genesis.Parameters.RootInterval {
			f.Root.AddBlock(f.Genesis.Parameters.RootInterval)
		}
		f.commitEmptyBlocks((ledger.HoldGraceSteps+1)*ledger.HoldSweepPeriod, time.Second)
		require.Zero(t, f.getHeldSum())
	}
}

func countHoldRecords(state *ledger.State) (count int) {
	var reader ledger.ChunkReader
	for index := range state.ChunkCount() {
		chunk, _ := ledger.DecodeChunk(state.Header(), state.EncodeChunk(index))
		for range reader.ReadRecords(chunk, protocol.TableHolds) {
			count++
		}
	}
	return count
}

func TestS30HoldsMoveWithTheirSlot(t *testing.T) {
	for name, owner := range map[string]protocol.ShardID{"completed": 1, "aborted": 0} {
		t.Run(name, func(t *testing.T) {
			move := startMove(t)
			f := wrapHoldFixture(move.Network)
			kept, deleted, closed := f.openHold(protocol.Hold{Amount: 1000}), f.openHold(protocol.Hold{Amount: 20}), f.openHold(protocol.Hold{Amount: 30})
			move.requireImport(protocol.ImportStaged)
			_, err := f.States[1].Execute(appendTransfer(f.BuildBlock(1).Block, f.newVoid(kept)))
			require.ErrorIs(t, err, ledger.ErrUnknownPayer, "a copy funds nothing")

			f.CommitBlock(0, f.newVoid(deleted), f.newCapture(protocol.HoldAction{Terms: kept}, 300))
			f.commitEmptyBlocks(ledger.HoldSweepPeriod, time.Millisecond)
			f.CommitBlock(0, f.newVoid(closed))
			move.freezeSlots()
			digest := f.States[0].Header().Slots.Exports[0].Digest
			f.commitEmptyBlocks(5*ledger.HoldSweepPeriod, time.Hour)
			require.Equal(t, digest, f.States[0].Header().Slots.Exports[0].Digest, "a frozen hold does not expire")
			move.requireImport(protocol.ImportSealed)
			require.True(t, move.hasEqualDigests())
			move.endMove(owner)
			for shard := range protocol.ShardID(3) {
				move.finalizeVerified(f.BuildBlock(shard))
			}

			require.Zero(t, f.States[1-owner].CountRecords(protocol.TableHolds))
			require.EqualValues(t, 700, f.getHeldSum())
			for _, terms := range []protocol.Hold{deleted, closed} {
				require.ErrorIs(t, f.States[owner].CheckAdmission(f.Root, f.newVoid(terms)), ledger.ErrUnknownHold)
			}
			require.ErrorIs(t, f.States[owner].CheckAdmission(f.Root, f.newCapture(protocol.HoldAction{Terms: kept}, 701)), ledger.ErrHoldExceeded)
			f.CommitBlock(owner, f.newCapture(protocol.HoldAction{Terms: kept}, 700))
			requireBalance(t, f.Network, f.payer.Address, initialBalance-1000)
		})
	}
}

func TestS30RacingTransfersNeverExceedAHold(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newHoldFixture()
		holds := []protocol.Hold{f.openHold(protocol.Hold{Amount: 1000})}
		taken := map[protocol.Hash]protocol.Amount{}
		drawAmount := func(limit uint64) protocol.Amount {
			return protocol.Amount(rapid.Uint64Range(1, limit).Draw(t, "amount"))
		}
		for range 8 {
			var draft ledger.Draft
			for range rapid.IntRange(0, 6).Draw(t, "count") {
				var transfer *protocol.Transfer
				switch terms := rapid.SampledFrom(holds).Draw(t, "hold"); rapid.IntRange(0, 6).Draw(t, "kind") {
				case 0:
					transfer = f.newOpen(protocol.Hold{Amount: drawAmount(600_000), ChargeReserve: drawAmount(10) - 1, Expiry: f.Root.Timestamp.Add(time.Minute)})
					holds = append(holds, transfer.Hold.Terms)
				case 1:
					transfer = f.newVoid(terms)
				case 2:
					transfer = f.NewTransfer(f.payer, f.payees[1], drawAmount(600_000))
				default:
					transfer = f.newCapture(protocol.HoldAction{Terms: terms}, drawAmount(uint64(terms.Amount)), drawAmount(300))
				}
				draft.Transfers = append(draft.Transfers, f.AttachWitness(transfer))
			}
			execution, _ := f.States[0].Build(f.Root, draft)
			require.NoError(t, verifyBlock(f.States[0], f.Root, codec.Clone(execution.Block)))
			f.FinalizeBlock(execution)
			for index, transfer := range execution.Block.Body.Transfers {
				if transfer.GetKind() == protocol.KindCapture {
					terms := &transfer.Hold.Terms
					taken[terms.Hash()] += transfer.Total() + execution.Block.Body.Debits[index].GetCharge()
					require.LessOrEqual(t, taken[terms.Hash()], terms.Amount+terms.ChargeReserve)
				}
			}
			f.commitEmptyBlocks(rapid.IntRange(0, 20).Draw(t, "idle blocks"), 5*time.Second)

			var heldSum protocol.Amount
			for _, terms := range holds {
				heldSum += f.getRecord(terms).GetHeldAmount()
			}
			require.Equal(t, heldSum, f.getHeldSum())
			balance, _ := f.States[0].GetBalance(f.payer.Address)
			require.GreaterOrEqual(t, balance, heldSum+holdPrice)
			require.LessOrEqual(t, balance, protocol.Amount(initialBalance))
		}
	})
}
