//go:build !linux

package realtime

import (
	"net"
	"time"
)

func newAlarm(onExpiry func()) (setAlarm func(delay time.Duration)) { return newRuntimeAlarm(onExpiry) }

// EnablePreemption does nothing, because all timers and sockets wake the runtime's monitor thread here.
func EnablePreemption() {}

// WrapConn returns conn.
func WrapConn(conn net.Conn) net.Conn { return conn }
