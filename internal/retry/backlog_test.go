package retry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Retry delays differ, so refused transfers return in any order. The oldest would otherwise sink until they expire.
func TestL6ReturnedTransfersLeaveTheBacklogOldestFirst(t *testing.T) {
	b := backlog{cutoffTime: time.Minute}
	for _, sequence := range []int64{3, 6} {
		b.pushNewest(&Transfer{sequence: sequence})
	}
	for _, sequence := range []int64{1, 4, 2, 5} {
		b.returnTransfer(&Transfer{sequence: sequence})
	}
	var sequences []int64
	for b.Len() > 0 {
		require.Same(t, b.getOldest(), b.getNext())
		sequences = append(sequences, b.popTransfer().sequence)
	}
	require.Equal(t, []int64{1, 2, 3, 4, 5, 6}, sequences)
}
