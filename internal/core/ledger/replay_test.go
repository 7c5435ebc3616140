package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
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
			state, blocksAfterExpiry := n.CommitBlock(0, transfers...).State, 0
			for state.CountRecords(protocol.TableReplay) > 0 {
				require.Less(t, blocksAfterExpiry, 4*ledger.ReplayGraceBlocks, "entries are never pruned")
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

func TestS7FullReplayTableIsBusyAndEvictsNothing(t *testing.T) {
	n := ledgertest.NewNetwork(1, 3, 0)
	n.States[0].SetReplayLimits(3, 2)
	newTransfer := func(payer int) *protocol.Transfer { return n.NewTransfer(n.Accounts[0][payer], newAddress(1), 1) }

	n.CommitBlock(0, newTransfer(0), newTransfer(0))
	requireInadmissible(t, n, newTransfer(0), ledger.ErrReplayTableFull)
	n.CommitBlock(0, newTransfer(1))
	requireInadmissible(t, n, newTransfer(2), ledger.ErrReplayTableFull)
	require.Equal(t, 3, n.CommitBlock(0).State.CountRecords(protocol.TableReplay))

	for range 4 * ledger.ReplayGraceBlocks {
		n.CommitBlock(0)
	}
	require.NoError(t, n.States[0].CheckAdmission(n.Root, newTransfer(0)))
}
