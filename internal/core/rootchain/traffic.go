package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// Rate is a committed load, in thousandths of a transfer per second.
type Rate uint64

// RateScale is the Rate of one transfer per second.
const RateScale Rate = 1000

func computeRate(transferCount uint64, elapsed time.Duration) Rate {
	return Rate(transferCount) * RateScale * 1000 / Rate(max(elapsed.Milliseconds(), 1))
}

// HotSlot is the latest reported load of one slot.
type HotSlot struct {
	Slot    protocol.Slot
	Rate    Rate
	SizeKiB uint32
}

// Code implements codec.Value.
func (h *HotSlot) Code(c *codec.Codec) {
	h.Slot.Code(c)
	codec.Uint(c, &h.Rate)
	codec.Uint(c, &h.SizeKiB)
}

// slotRates is the SlotReport.Loads of one header, as rates.
type slotRates struct {
	blockTime protocol.Timestamp
	slots     []HotSlot
}

// Code implements codec.Value.
func (r *slotRates) Code(c *codec.Codec) {
	codec.Uint(c, &r.blockTime)
	codec.List(c, &r.slots, protocol.MaxSlotLoads)
}

// traffic is the committed load of one shard. Its slices are shared and never modified.
type traffic struct {
	reports        []slotRates // Of the last protocol.LoadReportPeriod headers, which cover each slot once.
	transferCount  uint64      // In the current load window.
	rate           Rate        // In the previous load window.
	hotWindowCount int         // Consecutive ones, up to hotWindowThreshold.
}

// Code implements codec.Value.
func (t *traffic) Code(c *codec.Codec) {
	codec.List(c, &t.reports, protocol.LoadReportPeriod)
	codec.Uint(c, &t.transferCount)
	codec.Uint(c, &t.rate)
	codec.Uint(c, &t.hotWindowCount)
}

func (t *traffic) addHeader(header *protocol.ShardHeader) {
	t.transferCount += uint64(header.TransferCount)
	report := slotRates{blockTime: header.Timestamp}
	if len(t.reports) > 0 {
		elapsed := header.Timestamp.Sub(t.reports[0].blockTime)
		report.slots = slices.Grow(report.slots, len(header.Slots.Loads))
		for _, load := range header.Slots.Loads {
			report.slots = append(report.slots, HotSlot{load.Slot, computeRate(uint64(load.TransferCount), elapsed), load.SizeKiB})
		}
	}
	t.reports = appendBounded(t.reports, report, protocol.LoadReportPeriod)
}
