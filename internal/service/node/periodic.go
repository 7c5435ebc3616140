package node

import (
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// runPeriodically calls task now and after each interval. No call runs once stop has returned.
func runPeriodically(interval time.Duration, task func()) (stop func()) {
	task()
	return runOnEvents(time.Tick(interval), task)
}

// runOnHangup calls task after each SIGHUP. No call runs once stop has returned.
func runOnHangup(task func()) (stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	stopTask := runOnEvents(signals, task)
	return func() {
		stopTask()
		signal.Stop(signals)
	}
}

func runOnEvents[Event any](events <-chan Event, task func()) (stop func()) {
	stopped := make(chan struct{})
	var runner sync.WaitGroup
	runner.Go(func() {
		for {
			select {
			case <-events:
				task()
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
