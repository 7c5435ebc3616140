package scenario

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/protocol"
)

const memorySampleInterval = 250 * time.Millisecond

// ClientFlood describes abusive clients of the scenario's own validators, active throughout the load.
type ClientFlood struct {
	TargetCount int `toml:"validators"` // those with the lowest indices
	Rate        int `toml:"rate"`       // calls of each kind per second and validator
}

func (f *ClientFlood) validate(shape *Cluster) error {
	if f == nil {
		return nil
	}
	return errors.Join(
		checkRange("client_flood.validators", f.TargetCount, 1, shape.ValidatorCount),
		checkRange("client_flood.rate", f.Rate, 1, maxRate),
	)
}

// floodValidators returns one result for each target, after duration.
func (f *ClientFlood) floodValidators(ctx context.Context, genesis *protocol.Genesis, duration time.Duration) []adversary.ClientFloodResult {
	if f == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	results := make([]adversary.ClientFloodResult, f.TargetCount)
	var floods sync.WaitGroup
	for index := range results {
		floods.Go(func() { results[index] = adversary.FloodAPI(ctx, genesis, protocol.ValidatorID(index), f.Rate) })
	}
	floods.Wait()
	return results
}

// measurePeakMemory returns the largest resident set of an honest validator during the load, in MiB.
// It returns 0 at once if the scenario sets no limit on it.
func (r *runner) measurePeakMemory(ctx context.Context) (peakMiB int) {
	deadline := time.Now().Add(r.scenario.Workload.Duration.Duration)
	for ; r.scenario.Limits.MaxMemoryMiB > 0 && ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(memorySampleInterval) {
		for _, index := range subtractIndices(r.cluster.ListLocal(), r.attackers) {
			running := process.Process{Pid: int32(r.cluster.Validators[index].FindPID())}
			if memory, err := running.MemoryInfo(); err == nil {
				peakMiB = max(peakMiB, int(memory.RSS>>20))
			}
		}
	}
	return peakMiB
}
