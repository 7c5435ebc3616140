package ledger_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

// getProvedOutcome returns what a light client learns about transfer from state.
func getProvedOutcome(t require.TestingT, state *ledger.State, transfer *protocol.Transfer) (outcome *protocol.Outcome, isExpired bool) {
	proof, err := state.ProveOutcome(transfer.Payer, transfer.Key())
	require.NoError(t, err)
	outcome, watermark, err := proof.VerifyOutcome(state.Header(), transfer.Payer, transfer.Key())
	require.NoError(t, err)
	return outcome, outcome == nil && watermark < transfer.GetValidUntil() && transfer.GetValidUntil() < state.Header().Timestamp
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
				age := state.Header().Timestamp.Sub(unsent.GetValidUntil())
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

// isPaidAfterReuse executes a transfer at the last block time of its window. It then offers every block another body
// with that id, whose anchor is delay after that time, and reports whether the body pays.
func isPaidAfterReuse(delay time.Duration) bool {
	n := ledgertest.NewNetwork(1, 1, 0)
	first, second := newTransferBetween(n, 0, 0, 1), newTransferBetween(n, 0, 0, 1)
	first.AnchorTime = protocol.GetAnchorTime(n.Root.Timestamp)
	second.ID, second.AnchorTime = first.ID, n.Root.Timestamp.Add(delay)
	for n.CommitBlock(0, first); n.Root.Timestamp <= second.GetValidUntil(); n.Root.AddBlock(10 * time.Millisecond) {
		execution, _ := n.States[0].Build(n.Root, ledger.Draft{Transfers: []*protocol.Transfer{second}})
		if n.FinalizeBlock(execution); len(execution.Outcomes) > 0 {
			return true
		}
	}
	return false
}

func TestS7BodyThatIsAnchoredBeforeAnExecutionOfItsIDNeverPays(t *testing.T) {
	for _, delay := range []time.Duration{-protocol.ExecutionWindow, -time.Second, 0} {
		require.False(t, isPaidAfterReuse(delay), "delay %v", delay)
	}
	require.True(t, isPaidAfterReuse(2*ledger.ReplayGraceTime), "the replay table is unbounded")
}

func TestS7DebitCountAndOutcomeReachTheDestinationOfASlotMove(t *testing.T) {
	f := startMove(t)
	first := f.NewTransfer(f.moved, f.moved.Address, 1)
	index := f.CommitBlock(0, first).Outcomes[0].DebitIndex
	f.requireImport(protocol.ImportStaged)
	rejected := f.CommitBlock(0, f.NewTransfer(f.moved, f.moved.Address, protocol.MaxAmount)).Outcomes[0]
	require.Equal(t, protocol.ResultInsufficientFunds, rejected.Result)
	require.Equal(t, index+1, rejected.DebitIndex)
	f.freezeSlots()
	f.requireImport(protocol.ImportSealed)
	require.True(t, f.hasEqualDigests())
	f.endMove(1)
	f.finalizeVerified(f.BuildBlock(1))
	outcome, _ := getProvedOutcome(t, f.States[1], first)
	require.Equal(t, first.BodyHash(), outcome.BodyHash)
	require.Equal(t, index, outcome.DebitIndex)
	second := f.NewTransfer(f.moved, f.moved.Address, 2)
	require.Equal(t, index+2, f.BuildBlock(1, second).Block.Body.Debits[0].Index)
	second.ID = first.ID
	require.ErrorIs(t, f.States[1].CheckAdmission(f.Root, second), ledger.ErrDuplicate)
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
	knownbug.Expect(t, "K13", knownbug.Checks{
		Fixed: func(t testing.TB) { require.LessOrEqual(t, recordSums[3]/recordSums[1], maxGrowth) },
		Bound: func(t testing.TB) { require.LessOrEqual(t, recordSums[3]/recordSums[1], 1.3) },
	})
}
