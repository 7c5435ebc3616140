package ingress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// windowFixture keeps the entries that have asked for a reservation.
type windowFixture struct {
	proofWindow
	entries []*entry
}

func (f *windowFixture) reserveProofs(payer byte, payeeCount int) bool {
	f.entries = append(f.entries, &entry{transfer: newWeightedTransfer(payer, payeeCount)})
	return f.reserveBytes(f.entries[len(f.entries)-1], payeeCount*requestedProofBytes)
}

func newWindowFixture() *windowFixture {
	return &windowFixture{proofWindow: proofWindow{flowCounts: make(map[proofFlow]int)}}
}

func TestWindowExcludesNeitherAWideTransferBehindSmallerOnesNorSinglePayments(t *testing.T) {
	f := newWindowFixture()
	for f.reserveProofs(1, 16) {
	}
	require.Len(t, f.entries, protocol.MaxPayees/2/16+1)
	f.setBytes(f.entries[0], 0)
	require.True(t, f.reserveProofs(1, protocol.MaxPayees), "it fits whenever a smaller one would")
	for _, payeeCount := range []int{16, 100, protocol.MaxPayees} {
		require.False(t, f.reserveProofs(1, payeeCount))
	}
	for range 4 * protocol.MaxPayees {
		require.True(t, f.reserveProofs(1, 1), "single payments need no window")
	}
	require.True(t, f.reserveProofs(2, protocol.MaxPayees), "one payer never closes the window for another")
	require.False(t, f.reserveProofs(3, 16))
	for _, e := range f.entries {
		f.setBytes(e, 0)
	}
	require.Equal(t, newWindowFixture().proofWindow, f.proofWindow)
}

func TestLightTransfersOfOnePayerFillOnlyTheirOwnWindow(t *testing.T) {
	f := newWindowFixture()
	for range protocol.MaxPayees / 8 {
		require.True(t, f.reserveProofs(1, 8))
	}
	require.False(t, f.reserveProofs(1, 8))
	require.True(t, f.reserveProofs(1, 1))
	require.True(t, f.reserveProofs(1, protocol.MaxPayees))
	require.True(t, f.reserveProofs(2, protocol.MaxPayees))
	require.True(t, f.reserveProofs(3, 8), "heavy transfers exclude no light one")
}
