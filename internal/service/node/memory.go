package node

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/shirou/gopsutil/v4/mem"
)

const (
	// targetGCInterval is the time between garbage collections that the heap's headroom is sized for.
	targetGCInterval = 12 * time.Second
	gcTuningInterval = 2 * time.Second
	// allocationSmoothing is the number of gcTuningIntervals over which the allocation rate is averaged.
	allocationSmoothing = 4
	minHeadroomBytes    = 6 << 20
	// maxExcessBytes is the free memory above the heap's goal that a validator keeps, unless the heap is large.
	maxExcessBytes = 8 << 20

	// With less than amplePercent of the machine's memory available, the headroom grows by at most headroomStepBytes
	// at a time, because a thousand processes may do the same. Below lowPercent it does not grow, and below
	// criticalPercent it shrinks.
	amplePercent      = 60
	lowPercent        = 14
	criticalPercent   = 8
	headroomStepBytes = 1 << 20

	// From retentionPercent of available memory, the heap keeps its peak size and loses 1/retentionDecay of it in each
	// gcTuningInterval. Pages that it returned after a shard move would fault again in the next one.
	retentionPercent = 40
	retentionDecay   = 256
)

// gcTuner sizes the headroom of the heap: the bytes that may be allocated between two collections. Most of
// the heap is ledger state, which the runtime's default would double even in an idle validator.
type gcTuner struct {
	meanAllocatedBytes uint64 // per gcTuningInterval
	headroomBytes      uint64
	goalBytes          uint64 // the heap size at which to collect
}

// computeGCPercent takes the allocation since its last call, and the available share of the machine's memory.
func (t *gcTuner) computeGCPercent(allocatedBytes, liveBytes, availablePercent uint64) int {
	t.meanAllocatedBytes = (t.meanAllocatedBytes*(allocationSmoothing-1) + allocatedBytes) / allocationSmoothing
	limit := liveBytes
	switch {
	case availablePercent < criticalPercent:
		limit = t.headroomBytes * 7 / 8
	case availablePercent < lowPercent:
		limit = t.headroomBytes
	case availablePercent < amplePercent:
		limit = t.headroomBytes + headroomStepBytes
	}
	t.headroomBytes = max(min(t.meanAllocatedBytes*uint64(targetGCInterval/gcTuningInterval), limit, liveBytes), minHeadroomBytes, liveBytes/10)
	if t.goalBytes -= t.goalBytes / retentionDecay; availablePercent < retentionPercent {
		t.goalBytes = 0
	}
	t.goalBytes = max(t.goalBytes, liveBytes+t.headroomBytes)
	return int(100 * (t.goalBytes - liveBytes) / max(liveBytes, minHeadroomBytes))
}

// readAvailablePercent returns 100 if the operating system does not tell.
func readAvailablePercent() uint64 {
	memory, err := mem.VirtualMemory()
	if err != nil || memory.Total == 0 {
		return 100
	}
	return 100 * memory.Available / memory.Total
}

// tuneGC runs a gcTuner until stop is called, unless GOGC is set.
func tuneGC() (stop func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	requestHugePages()
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	var tuner gcTuner
	metrics.Read(samples)
	previousTotal := samples[0].Value.Uint64()
	var previousPercent int
	return runPeriodically(gcTuningInterval, func() {
		metrics.Read(samples)
		total, liveBytes, goalBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		percent := tuner.computeGCPercent(total-previousTotal, liveBytes, readAvailablePercent())
		if percent != previousPercent { // Each call stops the world.
			debug.SetGCPercent(percent)
		}
		// The runtime takes about an epoch to return the memory of a shard that the validator has left, and by
		// then the next cohort has loaded its second shard.
		goalBytes = max(goalBytes, tuner.goalBytes)
		if samples[3].Value.Uint64()+samples[4].Value.Uint64() > goalBytes+max(maxExcessBytes, goalBytes/6) {
			debug.FreeOSMemory()
		}
		previousTotal, previousPercent = total, percent
	})
}
