package gateway

import (
	"slices"
	"sync"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	sampleSeconds = 3
	sampleMillis  = sampleSeconds * 1000
	maxSamples    = 200
	// maxSampleDelay is the number of samples for which a shard without blocks holds back the timeline.
	maxSampleDelay = 2
)

// timeline sums the recent headers of all shards by block time. It is safe for concurrent use.
type timeline struct {
	mutex         sync.Mutex
	samples       [maxSamples]sample // Indexed by number modulo maxSamples.
	newestNumbers []uint64           // By shard.
}

type sample struct {
	number          uint64 // Block time divided by sampleMillis.
	transferCount   uint32
	commitP99Millis uint32
	epoch           protocol.Epoch
}

func newTimeline(shardCount int) *timeline {
	return &timeline{newestNumbers: make([]uint64, shardCount)}
}

func (t *timeline) addHeader(header *protocol.ShardHeader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	number := uint64(header.Timestamp / sampleMillis)
	t.newestNumbers[header.Shard] = number
	s := &t.samples[number%maxSamples]
	if s.number > number {
		return
	}
	if s.number < number {
		*s = sample{number: number}
	}
	s.transferCount, s.epoch = s.transferCount+header.TransferCount, max(s.epoch, header.Epoch)
	if header.TransferCount > 0 { // An idle leader repeats its last report.
		s.commitP99Millis = max(s.commitP99Millis, header.Load.CommitP99Millis)
	}
}

// listSamples returns consecutive samples, without the newest ones, to which shards are still adding.
func (t *timeline) listSamples() (samples []*salvorav1.LoadSample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	newest := max(slices.Max(t.newestNumbers), maxSamples)
	var epoch protocol.Epoch
	for number := newest - maxSamples + 1; number < max(slices.Min(t.newestNumbers), newest-maxSampleDelay); number++ {
		s := t.samples[number%maxSamples]
		if s.number != number {
			if s = (sample{}); len(samples) == 0 {
				continue
			}
		}
		epoch = max(epoch, s.epoch)
		samples = append(samples, &salvorav1.LoadSample{
			StartMs: number * sampleMillis, TransfersPerSecond: s.transferCount / sampleSeconds, CommitP99Ms: s.commitP99Millis, Epoch: uint64(epoch),
		})
	}
	return samples
}
