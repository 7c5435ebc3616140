package realtime

import "golang.org/x/sys/unix"

const totalTimeClock, runningTimeClock = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC
