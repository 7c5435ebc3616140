package receipt_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

func TestS10RetiredCommitteeProvesOnlyItsOwnEpochForADay(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	f.IsReshuffling = true
	light, old := f.newLightClient(), f.proveHeader(0, 1)
	followEpochs := func() {
		f.RunRounds(100)
		for _, transition := range f.Transitions {
			require.NoError(t, light.ApplyTransition(transition))
		}
	}
	followEpochs()
	require.NoError(t, light.VerifyPastHeader(old))
	require.ErrorIs(t, light.VerifyHeader(old), receipt.ErrRetiredEpoch)

	fork := newFixture(t) // The same keys continue epoch 0.
	fork.RunRounds(100)
	require.ErrorContains(t, light.VerifyPastHeader(fork.proveHeader(0, 100)), "after the end of epoch 0")

	for range 24 {
		f.Chain.Genesis.Timestamp = f.Chain.Genesis.Timestamp.Add(time.Hour) // The script's clock.
		followEpochs()
	}
	require.NoError(t, light.VerifyPastHeader(old))
	f.Chain.Genesis.Timestamp = f.Chain.Genesis.Timestamp.Add(time.Hour)
	followEpochs()
	require.ErrorIs(t, light.VerifyPastHeader(old), receipt.ErrRetiredEpoch)
}

func TestS10CommitteeThatRetiredBeforeALongHaltStillProvesItsEpoch(t *testing.T) {
	f := newFixture(t)
	f.IsReshuffling = true
	light, old := f.newLightClient(), f.proveHeader(0, 1)
	f.RunRounds(100)
	f.Chain.Genesis.Timestamp = f.Chain.Genesis.Timestamp.Add(3 * protocol.HistoryDuration)
	f.RunRounds(100)
	for _, transition := range f.Transitions {
		require.NoError(t, light.ApplyTransition(transition))
	}
	require.NoError(t, light.VerifyPastHeader(old))
}

func TestTransitionsOfAProductionDayTakeUnder5MB(t *testing.T) {
	const validatorCount, epochDuration = 4000, 30 * time.Minute
	f := newFixture(t)
	f.IsReshuffling = true
	f.RunRounds(30)
	parameters := protocol.DefaultParameters(validatorCount, 40, epochDuration)
	transition, seatCount := *f.Transitions[0], parameters.GetRootSize(validatorCount)
	transition.Next = protocol.Committee{Members: slices.Repeat([]protocol.ValidatorID{validatorCount}, seatCount), Keys: make([]crypto.BLSPublicKey, seatCount)}
	byteCount := (codec.MeasureSize(&transition) + seatCount/8) * int(24*time.Hour/epochDuration)
	t.Logf("%d seats, %d bytes", seatCount, byteCount)
	require.Less(t, byteCount, 5_000_000)
}

// Such a header, at the end of invented blocks, would prove that a paid transfer has expired.
func TestS10RetiredCommitteeProvesNoBlockTimeAfterItsEpoch(t *testing.T) {
	f := newFixture(t)
	forged := f.proveHeader(0, 1)
	forged.Header.Timestamp = forged.Root.Header.Timestamp.Add(time.Hour)
	tree := merkle.NewTree([]protocol.Hash{forged.Status.HashLeaf(forged.Header.Hash())})
	forged.Path, forged.Root.Header.HeadersRoot = tree.Prove(0), tree.Root()
	require.ErrorContains(t, forged.VerifyInclusion(), "after the time of its root block")
}
