package ingress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestWindowExcludesNeitherAWideTransferBehindSmallerOnesNorSinglePayments(t *testing.T) {
	windows := make(proofWindows)
	var entries []*entry
	reserveProofs := func(payeeCount int) bool {
		entries = append(entries, &entry{transfer: &protocol.Transfer{Payments: make([]protocol.Payment, payeeCount)}})
		return windows.reserveBytes(entries[len(entries)-1], payeeCount*requestedProofBytes)
	}
	for range protocol.MaxPayees / 16 {
		require.True(t, reserveProofs(16))
	}
	require.False(t, reserveProofs(16))
	require.True(t, reserveProofs(protocol.MaxPayees))
	for _, payeeCount := range []int{16, 100, protocol.MaxPayees} {
		require.False(t, reserveProofs(payeeCount))
	}
	for range 4 * protocol.MaxPayees {
		require.True(t, reserveProofs(1), "single payments need no window")
	}
	for _, e := range entries {
		windows.setBytes(e, 0)
	}
	require.Empty(t, windows)
}
