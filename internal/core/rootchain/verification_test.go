package rootchain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAssignmentDivergesIsDetectedFromOpeningStates(t *testing.T) {
	d := newDriver(t, newNetwork(16, 2))
	d.IsDown[14] = true
	d.runEpochs(1)
	previous := d.State
	d.runEpochs(1)
	require.NoError(t, previous.VerifyScores())
	require.NoError(t, previous.VerifyNextAssignment(d.State.Assignment))
	require.NoError(t, d.State.VerifyAssignmentSeed(*d.SignSeed(2)))
	require.ErrorContains(t, d.State.VerifyAssignmentSeed(*d.SignSeed(1)), "not the seed of epoch 2")

	swapped := *d.State.Assignment
	swapped.Shards = slices.Clone(swapped.Shards)
	slices.Reverse(swapped.Shards)
	require.ErrorContains(t, previous.VerifyNextAssignment(&swapped), "assignment of epoch 2 has hash")

	altered := *d.State
	altered.Assignment, altered.Validators = previous.Assignment, slices.Clone(altered.Validators)
	altered.Validators[14].Trust++
	require.ErrorContains(t, altered.VerifyScores(), "validator 14 has score")
	require.ErrorContains(t, altered.VerifyAssignmentSeed(*d.SignSeed(1)), "seed of epoch 2:")
}
