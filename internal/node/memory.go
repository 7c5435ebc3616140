package node

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// targetGCInterval is the time between garbage collections that the heap's headroom is sized for
	// under load. An idle validator allocates so little that minGCPercent normally applies.
	targetGCInterval = 6 * time.Second
	idleGCInterval   = 2 * time.Second
	gcTuningInterval = 2 * time.Second
	minGCPercent     = 10
	maxGCPercent     = 100
	// maxIdleExcessBytes is the memory above the heap's goal that an idle validator keeps.
	maxIdleExcessBytes = 8 << 20
	// maxIdleAllocation is the most that an idle validator allocates in a gcTuningInterval. A busier one would
	// fault every released page in again.
	maxIdleAllocation = 8 << 20
)

// tuneGC adapts the process's GC percent to its allocation rate until stop is called, unless GOGC is set.
// Most of the heap is ledger state, which the runtime's default would double even in an idle validator.
func tuneGC() (stop func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	var previousTotal uint64
	var previousPercent int
	return runPeriodically(gcTuningInterval, func() {
		metrics.Read(samples)
		total := samples[0].Value.Uint64()
		computePercent := func(interval time.Duration) int {
			return computeGCPercent((total-previousTotal)*uint64(interval/gcTuningInterval), samples[1].Value.Uint64())
		}
		percent := computePercent(idleGCInterval)
		isIdle := total-previousTotal <= maxIdleAllocation
		if !isIdle {
			percent = max(computePercent(targetGCInterval), previousPercent-1) // The runtime releases memory whenever the goal falls.
		}
		if percent != previousPercent { // Each call stops the world.
			debug.SetGCPercent(percent)
		}
		// The runtime takes about an epoch to return the memory of a shard that the validator has left.
		retainedBytes := samples[3].Value.Uint64() + samples[4].Value.Uint64()
		if isIdle && retainedBytes > samples[2].Value.Uint64()+maxIdleExcessBytes {
			debug.FreeOSMemory()
		}
		previousTotal, previousPercent = total, percent
	})
}

func computeGCPercent(allocatedBytes, liveBytes uint64) int {
	return int(min(max(100*allocatedBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
