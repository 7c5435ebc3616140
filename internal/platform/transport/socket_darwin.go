package transport

import "golang.org/x/sys/unix"

func setRetransmissionTimeout(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(retransmissionTimeout.Seconds()))
}

// requestCongestionControl does nothing: macOS has no such socket option.
func requestCongestionControl(int, string) error { return nil }
