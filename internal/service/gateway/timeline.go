package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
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
// A shard's part of a sample is unknown if the gateway has skipped one of its blocks, or if it has no block for a sample's
// duration, because a stalled committee reports no latency. It is safe for concurrent use.
type timeline struct {
	mutex       sync.Mutex
	samples     [maxSamples]sample   // Indexed by number modulo maxSamples.
	newestTimes []protocol.Timestamp // Of each shard's latest block.
	nextHeights []protocol.Height
	reports     []reportTargets // By shard.
}

// reportTargets lists the samples of a shard's latest transfers. Their latency is in later blocks, which may be empty.
type reportTargets struct {
	numbers   []uint64
	hasReport bool
}

type shardSample struct {
	transferCount       uint32
	hasBlock, isUnknown bool
}

type sample struct {
	number          uint64 // Block time divided by sampleMillis.
	shards          []shardSample
	commitP99Millis uint32
	epoch           protocol.Epoch
}

func newTimeline(shardCount int) *timeline {
	return &timeline{
		newestTimes: make([]protocol.Timestamp, shardCount), nextHeights: make([]protocol.Height, shardCount), reports: make([]reportTargets, shardCount),
	}
}

// getSample returns a detached sample if number is too old.
func (t *timeline) getSample(number uint64) *sample {
	s := &t.samples[number%maxSamples]
	if s.number > number {
		return &sample{shards: make([]shardSample, len(t.newestTimes))}
	}
	if s.number < number || s.shards == nil {
		*s = sample{number: number, shards: make([]shardSample, len(t.newestTimes))}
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
			t.getSample(number - age).shards[header.Shard].isUnknown = true
		}
	}
	s := t.getSample(number)
	part := &s.shards[header.Shard]
	part.transferCount, part.hasBlock, s.epoch = part.transferCount+header.TransferCount, true, max(s.epoch, header.Epoch)
	t.addReport(header, number)
}

// addReport takes the header of a block in the sample with number.
func (t *timeline) addReport(header *protocol.ShardHeader, number uint64) {
	targets := &t.reports[header.Shard]
	if header.TransferCount > 0 && targets.hasReport {
		*targets = reportTargets{}
	}
	if header.TransferCount > 0 && !slices.Contains(targets.numbers, number) {
		targets.numbers = bounded.Append(targets.numbers, number, maxSamples)
	}
	if header.Load.CommitP99Millis == 0 {
		return
	}
	targets.hasReport = true
	for _, number := range targets.numbers {
		s := t.getSample(number)
		s.commitP99Millis = max(s.commitP99Millis, header.Load.CommitP99Millis)
	}
}

// listSamples returns the samples that every shard has completed, oldest first.
func (t *timeline) listSamples() []*salvorav1.LoadSample {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.encodeSamples(uint64(slices.Min(t.newestTimes)/sampleMillis), false)
}

// listPartialSamples returns those that only some shards have completed, although the others have had a sample's duration more.
func (t *timeline) listPartialSamples() []*salvorav1.LoadSample {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.encodeSamples(max(uint64(slices.Max(t.newestTimes)/sampleMillis), 1)-1, true)
}

// encodeSamples returns the partial or the complete samples whose numbers are below end.
func (t *timeline) encodeSamples(end uint64, isPartial bool) (samples []*salvorav1.LoadSample) {
	for number := end - min(end, maxSamples); number < end; number++ {
		s := &t.samples[number%maxSamples]
		if s.number != number {
			continue
		}
		message, hasBlock := &salvorav1.LoadSample{StartMs: number * sampleMillis, Epoch: uint64(s.epoch)}, false
		for shard, part := range s.shards {
			if part.isUnknown || uint64(t.newestTimes[shard]/sampleMillis) <= number {
				message.MissingCommitteeCount++
			} else {
				message.TransferCount, hasBlock = message.GetTransferCount()+part.transferCount, hasBlock || part.hasBlock
			}
		}
		if message.TransfersPerSecond = message.GetTransferCount() / sampleSeconds; !isPartial {
			message.CommitP99Ms = s.commitP99Millis
		}
		if hasBlock && isPartial == (message.GetMissingCommitteeCount() > 0) {
			samples = append(samples, message)
		}
	}
	return samples
}
