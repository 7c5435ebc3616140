package ledger_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// getProvedOutcome returns what a light client learns about transfer from state.
func getProvedOutcome(t require.TestingT, state *ledger.State, transfer *protocol.Transfer) (outcome *protocol.Outcome, isExpired bool) {
	proof, err := state.ProveOutcome(transfer.Payer, transfer.Key())
	require.NoError(t, err)
	outcome, watermark, err := proof.VerifyOutcome(state.Header(), transfer.Payer, transfer.Key())
	require.NoError(t, err)
	return outcome, outcome == nil && watermark < transfer.ValidUntil && transfer.ValidUntil < state.Header().Timestamp
}

func TestS7DuplicateOverwritesSuccessFirstOutcomeStands(t *testing.T) {
	for name, amounts := range map[string][2]protocol.Amount{
		"same body":           {5, 5},
		"rejection of repeat": {initialBalance, initialBalance},
		"rejection first":     {initialBalance + 1, 5},
	} {
		t.Run(name, func(t *testing.T) {
			n := ledgertest.NewNetwork(2, 1, 0)
			first, repeat := newTransferBetween(n, 0, 1, amounts[0]), newTransferBetween(n, 0, 1, amounts[1])
			repeat.ID = first.ID

			_, err := n.States[0].Execute(appendTransfer(n.BuildBlock(0, first).Block, repeat))
			require.ErrorIs(t, err, ledger.ErrDuplicate)
			execution, exclusions := n.States[0].Build(n.Root, ledger.Draft{Transfers: []*protocol.Transfer{first, repeat}})
			require.Equal(t, []ledger.Exclusion{{Transfer: repeat, Err: ledger.ErrDuplicate}}, exclusions)
			n.FinalizeBlock(execution)
			for range 3 {
				requireInadmissible(t, n, repeat, ledger.ErrDuplicate)
				outcome, _ := n.CommitBlock(0).State.GetOutcome(first.Payer, first.Key())
				require.Equal(t, execution.Outcomes[0], outcome)
			}
		})
	}
}

func TestS7ClockJumpKeepsOutcomesForBothGracePeriods(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Second, 5 * time.Hour} {
		t.Run(interval.String(), func(t *testing.T) {
			n := ledgertest.NewNetwork(1, 8, 0)
			var transfers []*protocol.Transfer
			for _, payer := range n.Accounts[0] {
				transfers = append(transfers, n.NewTransfer(payer, newAddress(1), 1))
			}
			unsent := newTransferBetween(n, 0, 0, 1)
			// An entry goes at the first sweep of its slot after both grace periods.
			maxBlockCount := max(int(ledger.ReplayGraceTime/(interval+ledgertest.RootInterval)), ledger.ReplayGraceBlocks) + ledger.ReplayGraceBlocks + 1
			state, blocksAfterExpiry := n.CommitBlock(0, transfers...).State, 0
			for state.CountRecords(protocol.TableReplay) > 0 {
				require.Less(t, blocksAfterExpiry, maxBlockCount, "entries are never pruned")
				n.Root.AddBlock(interval)
				state = n.CommitBlock(0).State
				age := state.Header().Timestamp.Sub(unsent.ValidUntil)
				isInGrace := age < ledger.ReplayGraceTime || blocksAfterExpiry < ledger.ReplayGraceBlocks
				if age >= 0 {
					blocksAfterExpiry++
				}
				if _, isExpired := getProvedOutcome(t, state, unsent); isInGrace {
					require.Equal(t, age > 0, isExpired)
				}
				for _, transfer := range transfers {
					outcome, isExpired := getProvedOutcome(t, state, transfer)
					require.False(t, isExpired, "a committed transfer is proved expired")
					require.True(t, outcome != nil || !isInGrace, "an outcome is pruned within its grace period")
					require.Error(t, state.CheckAdmission(n.Root, transfer), "a transfer can execute twice")
				}
			}
		})
	}
}

func TestS7RateLimitBoundsTheReplayTableAndEvictsNothing(t *testing.T) {
	n := ledgertest.NewNetwork(1, 1, 0)
	template := n.NewTransfer(n.Accounts[0][0], newAddress(1), 1)
	for range ledger.MaxTransferBurst / protocol.MaxBlockPayments {
		transfers := make([]*protocol.Transfer, protocol.MaxBlockPayments)
		for index := range transfers {
			binary.BigEndian.PutUint64(template.ID[8:], binary.BigEndian.Uint64(template.ID[8:])+1)
			transfers[index] = new(*template)
		}
		n.States[0] = n.BuildBlock(0, transfers...).State
	}
	next := n.NewTransfer(n.Accounts[0][0], newAddress(1), 1)
	requireInadmissible(t, n, next, ledger.ErrBlockFull)
	require.Equal(t, ledger.MaxTransferBurst, n.States[0].CountRecords(protocol.TableReplay))

	// The same slot is served again as soon as block time advances, long before an entry expires.
	n.Root.AddBlock(time.Second / 4)
	require.Equal(t, ledger.MaxTransferRate/4, n.States[0].GetTransferLimit(n.Root.Timestamp))
	require.Equal(t, ledger.MaxTransferBurst, n.States[0].GetTransferLimit(n.Root.Timestamp.Add(1000*time.Hour)))
	require.NoError(t, n.States[0].CheckAdmission(n.Root, next))
}

// isPaidAfterReuse commits a transfer with id, signs another body with id and the longest validity at delay after its
// valid_until, and offers that body to every block from then on. It reports whether the body pays.
func isPaidAfterReuse(id protocol.TransferID, delay time.Duration) bool {
	n := ledgertest.NewNetwork(1, 1, 0)
	first, second := newTransferBetween(n, 0, 0, 1), newTransferBetween(n, 0, 0, 1)
	first.ID, second.ID, second.ValidUntil = id, id, first.ValidUntil.Add(delay+protocol.MaxValidity)
	for n.CommitBlock(0, first); n.Root.Timestamp <= second.ValidUntil; n.Root.AddBlock(10 * time.Millisecond) {
		execution, _ := n.States[0].Build(n.Root, ledger.Draft{Transfers: []*protocol.Transfer{second}})
		if n.FinalizeBlock(execution); slices.Contains(execution.Block.Body.Results, protocol.ResultCommitted) {
			return true
		}
	}
	return false
}

func TestS7BodyThatMeetsTheOutcomeOfItsIDNeverPays(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second, time.Minute, protocol.MaxValidity} {
		require.False(t, isPaidAfterReuse(protocol.TransferID{1}, delay), "delay %v", delay)
	}
}

func TestS7DatedIDNeverPaysAgain(t *testing.T) {
	id := protocol.NewDatedID([protocol.IDNonceSize]byte{1}, ledgertest.GenesisTime)
	for _, delay := range []time.Duration{0, time.Minute, 2 * ledger.ReplayGraceTime} {
		require.False(t, isPaidAfterReuse(id, delay), "delay %v", delay)
	}
	n := ledgertest.NewNetwork(1, 1, 0)
	transfer := newTransferBetween(n, 0, 0, 1)
	transfer.ID, transfer.ValidUntil = id, ledgertest.GenesisTime-1
	requireInadmissible(t, n, transfer, protocol.ErrIDOutOfWindow)
	transfer.ValidUntil++
	n.CommitBlock(0, new(*transfer))
	transfer.ValidUntil = transfer.ValidUntil.Add(protocol.DatedIDWindow)
	requireInadmissible(t, n, transfer, protocol.ErrIDOutOfWindow)
	transfer.ValidUntil--
	require.True(t, n.States[0].IsDecided(transfer, transfer.Key()))
}

func TestIDReusedAfterPruningHasOneOutcome(t *testing.T) {
	isPaid := isPaidAfterReuse(protocol.TransferID{1}, 2*ledger.ReplayGraceTime)
	knownbug.Expect(t, "K5", func(t testing.TB) { require.False(t, isPaid) })
}

// advanceToConflict moves block time past the valid_until of first, and returns a body with its id that outlives its outcome.
func advanceToConflict(n *ledgertest.Network, first *protocol.Transfer) *protocol.Transfer {
	second := new(*first)
	second.ValidUntil = first.ValidUntil.Add(ledger.ReplayGraceTime)
	n.Root.AddBlock(max(second.ValidUntil.Sub(n.Root.Timestamp)-protocol.MaxValidity, 0))
	return second
}

func TestS7ConflictPaysOnlyItsFeeAndKeepsTheFirstOutcome(t *testing.T) {
	const fee, amount = 3, 50
	n := ledgertest.NewNetwork(2, 1, fee)
	latest := newTransferBetween(n, 0, 1, amount)
	first, expected := latest, n.CommitBlock(0, latest).Outcomes[0]
	n.Root.Busy = map[protocol.ShardID]bool{1: true}
	for count := range protocol.Amount(3) {
		latest = advanceToConflict(n, latest)
		execution := n.BuildBlock(0, latest)
		require.Equal(t, []protocol.Result{protocol.ResultConflict}, execution.Block.Body.Results)
		require.NoError(t, verifyBlock(n.States[0], n.Root, codec.Clone(execution.Block)))
		require.Equal(t, n.States[0].Header().Sent, execution.Block.Header.Sent)
		n.FinalizeBlock(execution)
		for range 2 * ledger.ReplayGraceBlocks {
			n.CommitBlock(0)
		}
		expected.ValidUntil = latest.ValidUntil
		outcome, _ := getProvedOutcome(t, n.States[0], first)
		require.Equal(t, &expected, outcome)
		require.Equal(t, []protocol.Outcome{expected}, execution.Outcomes)
		require.ErrorIs(t, n.States[0].CheckAdmission(n.Root, latest), ledger.ErrDuplicate)
		requireBalance(t, n, first.Payer, initialBalance-amount-(count+2)*fee)
	}
	for range 3 * ledger.ReplayGraceBlocks {
		n.Root.AddBlock(time.Minute)
		n.CommitBlock(0)
	}
	require.Zero(t, n.States[0].CountRecords(protocol.TableReplay))
}

func TestS7ConflictDuringASlotMoveReachesTheDestination(t *testing.T) {
	f := startMove(t)
	first := f.NewTransfer(f.moved, f.moved.Address, 1)
	f.CommitBlock(0, first)
	f.commitSelfPayments(100) // The entry and its successor then stay in separate runs.
	f.requireImport(protocol.ImportStaged)
	second := advanceToConflict(f.Network, first)
	f.finalizeVerified(f.BuildBlock(0, second))
	f.freezeSlots()
	f.requireImport(protocol.ImportSealed)
	require.True(t, f.hasEqualDigests())
	f.endMove(1)
	f.finalizeVerified(f.BuildBlock(1))
	outcome, _ := getProvedOutcome(t, f.States[1], first)
	require.Equal(t, first.BodyHash(), outcome.BodyHash)
	require.ErrorIs(t, f.States[1].CheckAdmission(f.Root, second), ledger.ErrDuplicate)
}

func TestMergeOfSupersededEntriesReportsNoLoad(t *testing.T) {
	n := ledgertest.NewNetwork(1, 1, 0)
	newTransfers := func(count int) (transfers []*protocol.Transfer) {
		for range count {
			transfers = append(transfers, newTransferBetween(n, 0, 0, 1))
		}
		return transfers
	}
	commitAndCount := func(transfers []*protocol.Transfer) int {
		for range protocol.LoadReportPeriod {
			for _, load := range n.CommitBlock(0, transfers...).Block.Header.Slots.Loads {
				require.LessOrEqual(t, int(load.TransferCount), 32)
			}
			transfers = nil
		}
		return n.States[0].CountRecords(protocol.TableReplay)
	}
	transfers := newTransfers(32)
	commitAndCount(transfers)
	for index, first := range transfers {
		transfers[index] = advanceToConflict(n, first)
	}
	require.Equal(t, 32+31, commitAndCount(transfers[:31]))
	require.Equal(t, 32+16, commitAndCount(newTransfers(16)))
}

// The load has the times of scenarios/overload.toml, whose max_growth compares 300-400 s with 100-200 s.
func TestReplayTableLevelsOffUnderAnOverload(t *testing.T) {
	const maxGrowth, loadStart, period = 1.2, 60 * time.Second, 100 * time.Second
	n := ledgertest.NewNetwork(1, 64, 0)
	var recordSums [6]float64
	for index := range int(time.Duration(len(recordSums)) * period / ledgertest.RootInterval) {
		elapsed := time.Duration(index) * ledgertest.RootInterval
		var transfers []*protocol.Transfer
		if elapsed >= loadStart {
			transfers = append(transfers, n.NewTransfer(n.Accounts[0][index%64], n.Accounts[0][(index+1)%64].Address, 1))
		}
		recordSums[elapsed/period] += float64(n.CommitBlock(0, transfers...).State.CountRecords(protocol.TableReplay))
	}
	require.InEpsilon(t, recordSums[3], recordSums[5], 0.01)
	knownbug.Expect(t, "K13", func(t testing.TB) { require.LessOrEqual(t, recordSums[3]/recordSums[1], maxGrowth) })
}
