package realtime

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// newAlarm returns a function that schedules the next call of onExpiry, in place of any earlier schedule.
func newAlarm(onExpiry func()) (setAlarm func(delay time.Duration)) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeAlarm(onExpiry)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	go func() {
		conn, err := file.SyscallConn()
		if err == nil {
			// The poller reports each expiry as an edge, and setting the timer resets its count, so no read is needed.
			err = conn.Read(func(uintptr) bool {
				onExpiry()
				return false
			})
		}
		panic(fmt.Sprintf("realtime: poll the timerfd: %v", err))
	}()
	return func(delay time.Duration) {
		value := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))} // 0 would stop the timer.
		if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&value)), 0, 0, 0); errno != 0 {
			panic(fmt.Sprintf("realtime: set the timerfd to %s: %v", delay, errno))
		}
	}
}

// EnablePreemption wakes the runtime's monitor thread, which stays awake until the process is idle.
func EnablePreemption() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

// ReadClock is unix.ClockGettime, but does not wake the runtime's monitor thread.
func ReadClock(clockID int32, value *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(value)), 0); errno != 0 {
		return errno
	}
	return nil
}
