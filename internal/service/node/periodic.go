package node

import (
	"sync"
	"time"
)

// runPeriodically calls task now and after each interval. No call runs once stop has returned.
func runPeriodically(interval time.Duration, task func()) (stop func()) {
	stopped := make(chan struct{})
	var runner sync.WaitGroup
	runner.Go(func() {
		for ticks := time.Tick(interval); ; {
			task()
			select {
			case <-ticks:
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		runner.Wait()
	}
}
