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
	// become final in root blocks of that time.
	stallMargin = time.Second
)

// timeline sums the recent blocks of all shards by the root time at which the gateway saw them final. A sample is
// unknown if some shard delivered nothing for a sample's duration: the gateway cannot tell a stall from its own
// outage, and a stalled committee reports no latency. It is safe for concurrent use.
type timeline struct {
	mutex       sync.Mutex
	samples     [maxSamples]sample   // Indexed by number modulo maxSamples.
	newestTimes []protocol.Timestamp // Of each shard's latest download.
}

type sample struct {
	number          uint64 // Root time divided by sampleMillis.
	transferCount   uint32
	commitP99Millis uint32
	epoch           protocol.Epoch
	isUnknown       bool
}

func newTimeline(shardCount int) *timeline {
	return &timeline{newestTimes: make([]protocol.Timestamp, shardCount)}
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
	previousTime, rootTime := t.newestTimes[d.head.Header.Shard], d.head.Root.Header.Timestamp
	t.newestTimes[d.head.Header.Shard] = rootTime
	number := uint64(rootTime / sampleMillis)
	if rootTime > previousTime+sampleMillis {
		for age := range min(number-uint64(previousTime.Add(-stallMargin)/sampleMillis)+1, maxSamples) {
			t.getSample(number - age).isUnknown = true
		}
	}
	s := t.getSample(number)
	for _, block := range d.blocks {
		header := &block.Header
		s.transferCount, s.epoch = s.transferCount+header.TransferCount, max(s.epoch, header.Epoch)
		if header.TransferCount > 0 { // An idle leader repeats its last report.
			s.commitP99Millis = max(s.commitP99Millis, header.Load.CommitP99Millis)
		}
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
