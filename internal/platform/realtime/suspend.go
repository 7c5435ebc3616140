package realtime

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSuspendedTime returns for how long the machine has been suspended since it booted, or 0 if that is unknown.
func readSuspendedTime() time.Duration {
	var total, running unix.Timespec
	if unix.ClockGettime(totalTimeClock, &total) != nil || unix.ClockGettime(runningTimeClock, &running) != nil {
		return 0
	}
	return time.Duration(total.Nano() - running.Nano())
}
