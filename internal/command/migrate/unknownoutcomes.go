package migrate

import (
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/protocol"
)

// ErrUnknownOutcomes reports that neither the outcomes file nor the archive of a move would show whether some transfers
// of the last protocol.HistoryDuration were paid.
var ErrUnknownOutcomes = errors.New("the move would leave the outcomes of interrupted payments unknown")

// listUnknownRanges returns the blocks of exported's last day that are not in archived, and whose outcomes may be pruned.
// Since format 4 it returns the later ones too, because an order needs its payer's debits, which only blocks have.
func listUnknownRanges(exported *export.Ledger, archived []export.BlockRange) (unknown []export.BlockRange) {
	for shard, end := range exported.ShardEnds {
		marker := newEndMarker(shard, end.Height)
		marker.MinTime = end.Timestamp // A retired shard's last block may be over a day old.
		archived = append(archived, marker)
	}
	for _, missing := range listMissingRanges(archived) {
		period := export.Period{First: max(exported.StartTime, exported.Timestamp.Add(-protocol.HistoryDuration-exported.HaltDuration)), Last: exported.ShardEnds[missing.Shard].Watermark}
		if exported.GetSource().Version > legacy.Format3 {
			period.Last = exported.Timestamp
		}
		if period.First <= period.Last && missing.MayOverlap(period) {
			unknown = append(unknown, missing)
		}
	}
	return unknown
}

func countBlocks(ranges []export.BlockRange) (count uint64) {
	for _, r := range ranges {
		count += uint64(r.LastHeight - r.FirstHeight + 1)
	}
	return count
}

// newUnknownOutcomesError takes a result of listUnknownRanges that is not empty.
func newUnknownOutcomesError(unknown []export.BlockRange, nextStep string) error {
	return fmt.Errorf("%w: no archive has heights %d to %d of shard %d; %s", ErrUnknownOutcomes, unknown[0].FirstHeight, unknown[0].LastHeight, unknown[0].Shard, nextStep)
}
