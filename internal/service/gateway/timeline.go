package gateway

import (
	"slices"
	"sync"
	"time"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	sampleSeconds = 3
	sampleMillis  = sampleSeconds * 1000
	maxSamples    = 200
	// stallMargin is how long before a stall the load is already unknown, because the transfers that waited can
	// be in blocks of that time.
	stallMargin = time.Second
)

// timeline sums the recent blocks of all shards by block time, which does not depend on when the gateway receives them.
// A sample is unknown if the gateway has skipped one of its blocks, or if some shard has no block for a sample's
// duration, because a stalled committee reports no latency. It is safe for concurrent use.
type timeline struct {
	mutex       sync.Mutex
	samples     [maxSamples]sample   // Indexed by number modulo maxSamples.
	newestTimes []protocol.Timestamp // Of each shard's latest block.
	nextHeights []protocol.Height
}

type sample struct {
	number          uint64 // Block time divided by sampleMillis.
	transferCount   uint32
	commitP99Millis uint32
	epoch           protocol.Epoch
	isUnknown       bool
}

func newTimeline(shardCount int) *timeline {
	return &timeline{newestTimes: make([]protocol.Timestamp, shardCount), nextHeights: make([]protocol.Height, shardCount)}
}

// getSample returns a detached sample if number is too old.
func (t *timeline) getSample(number uint64) *sample {
	s := &t.samples[number%maxSamples]
	if s.number > number {
		return new(sample)
	}
	if s.number < number {
		*s = sample{number: number}
	}
	return s
}

func (t *timeline) addDownload(d download) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, block := range d.blocks {
		t.addBlock(&block.Header)
	}
}

func (t *timeline) addBlock(header *protocol.ShardHeader) {
	previousTime, isNext := t.newestTimes[header.Shard], header.Height == t.nextHeights[header.Shard]
	t.newestTimes[header.Shard], t.nextHeights[header.Shard] = header.Timestamp, header.Height+1
	number := uint64(header.Timestamp / sampleMillis)
	if header.Shard == 0 {
		for shard := len(t.newestTimes) - header.Slots.InactiveCount; shard < len(t.newestTimes); shard++ { // These miss no block.
			t.newestTimes[shard], t.nextHeights[shard] = header.Timestamp, max(t.nextHeights[shard], 1)
		}
	}
	if header.Timestamp > previousTime+sampleMillis || !isNext {
		for age := range min(number-uint64(previousTime.Add(-stallMargin)/sampleMillis)+1, maxSamples) {
			t.getSample(number - age).isUnknown = true
		}
	}
	s := t.getSample(number)
	s.transferCount, s.epoch = s.transferCount+header.TransferCount, max(s.epoch, header.Epoch)
	if header.TransferCount > 0 { // An idle leader repeats its last report.
		s.commitP99Millis = max(s.commitP99Millis, header.Load.CommitP99Millis)
	}
}

// listSamples returns the known samples that every shard has completed, oldest first.
func (t *timeline) listSamples() (samples []*salvorav1.LoadSample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	end := uint64(slices.Min(t.newestTimes) / sampleMillis)
	for number := end - min(end, maxSamples); number < end; number++ {
		if s := t.samples[number%maxSamples]; s.number == number && !s.isUnknown {
			samples = append(samples, &salvorav1.LoadSample{
				StartMs: number * sampleMillis, TransfersPerSecond: s.transferCount / sampleSeconds, CommitP99Ms: s.commitP99Millis, Epoch: uint64(s.epoch),
			})
		}
	}
	return samples
}
