package proposer

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

// rateBlockCount is the number of consecutive blocks over which a rate is measured. The last of them cannot be
// proposed before the first is final, so a leader cannot inflate the rate with a burst.
const rateBlockCount = protocol.MaxPipelineDepth

// History holds the sizes of a shard's latest final blocks, from at most two terms. Those stay the same through a
// stall, however long. The zero value is empty.
type History struct {
	blocks       []finalBlock
	progressTime time.Duration // When the newest block became final.
}

type finalBlock struct {
	term      protocol.TermNumber
	timestamp protocol.Timestamp
	size      int
}

// AddBlock takes each final block, in order.
func (h *History) AddBlock(block *protocol.ShardBlock, now time.Duration) {
	h.progressTime = now
	// A rate that the committee has lost makes terms end after a few blocks, and must not outlive many of them.
	if count := len(h.blocks); count > 0 && h.blocks[count-1].term != block.Header.Term {
		previousTerm := h.blocks[count-1].term
		h.blocks = slices.DeleteFunc(h.blocks, func(old finalBlock) bool { return old.term != previousTerm })
	}
	h.blocks = bounded.Append(h.blocks, finalBlock{block.Header.Term, block.Header.Timestamp, MeasureSize(block)}, 4*rateBlockCount)
}

// getProvenRate returns the highest rate, in payments per interval, of any rateBlockCount consecutive blocks.
func (h *History) getProvenRate(interval time.Duration) (rate int) {
	for end := rateBlockCount; end < len(h.blocks); end++ {
		size := 0
		for _, block := range h.blocks[end-rateBlockCount : end] {
			size += block.size
		}
		duration := max(h.blocks[end].timestamp.Sub(h.blocks[end-rateBlockCount].timestamp), rateBlockCount*interval)
		rate = max(rate, int(time.Duration(size)*interval/duration))
	}
	return rate
}
