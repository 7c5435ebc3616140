package realtime

import "golang.org/x/sys/unix"

const totalTimeClock, runningTimeClock = unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_UPTIME_RAW
