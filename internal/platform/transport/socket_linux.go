package transport

import "golang.org/x/sys/unix"

func setRetransmissionTimeout(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(retransmissionTimeout.Milliseconds()))
}

// requestCongestionControl keeps the system's default if the algorithm is missing or needs privileges.
func requestCongestionControl(descriptor int, algorithm string) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
}
