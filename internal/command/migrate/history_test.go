package migrate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/protocol"
)

func TestAdjacentBlocksBoundTheTransfersOfAMissingRange(t *testing.T) {
	gaps := listMissingRanges([]export.BlockRange{
		{FirstHeight: 5, LastHeight: 20, MinTime: 1_000_000, MaxTime: 2_000_000},
		{FirstHeight: 9, LastHeight: 9, MinTime: 1_500_000, MaxTime: 1_500_000},
		{FirstHeight: 30, LastHeight: 40, MinTime: 3_000_000, MaxTime: 4_000_000},
		{FirstHeight: 51, LastHeight: 50}, // The end of the chain.
	})
	for validUntil, expected := range map[protocol.Timestamp][]protocol.Height{
		1: {1}, 1_120_000: {1}, 1_120_001: nil, 1_999_999: nil, 2_000_000: {21}, 3_120_000: {21}, 3_120_001: nil, 4_000_000: {41}, 9_000_000: {41},
	} {
		var actual []protocol.Height
		for _, gap := range gaps {
			if gap.MayOverlap((&legacy.Transfer{ValidUntil: validUntil}).Describe().GetExecutionPeriod()) {
				actual = append(actual, gap.FirstHeight)
			}
		}
		require.Equal(t, expected, actual, "valid_until %d", validUntil)
	}
}
