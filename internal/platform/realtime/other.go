//go:build !linux

package realtime

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func newAlarm(onExpiry func()) (setAlarm func(delay time.Duration)) { return newRuntimeAlarm(onExpiry) }

// EnablePreemption does nothing, because all timers and sockets wake the runtime's monitor thread here.
func EnablePreemption() {}

// ReadClock is unix.ClockGettime.
func ReadClock(clockID int32, value *unix.Timespec) error { return unix.ClockGettime(clockID, value) }

// WrapConn returns conn.
func WrapConn(conn net.Conn) net.Conn { return conn }
