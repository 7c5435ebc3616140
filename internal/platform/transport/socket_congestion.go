package transport

import (
	"cmp"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// congestionControlVariable names the environment variable that replaces defaultCongestionControl.
	congestionControlVariable = "SALVORA_TCP_CONGESTION"
	// defaultCongestionControl keeps its window after random loss and idleness, unlike CUBIC.
	defaultCongestionControl = "bbr"
)

func getCongestionControl() string {
	return cmp.Or(os.Getenv(congestionControlVariable), defaultCongestionControl)
}

// CheckCongestionControl returns an error if the system refuses the algorithm that peer connections request.
func CheckCongestionControl() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return fmt.Errorf("open a TCP socket: %w", err)
	}
	defer unix.Close(descriptor)
	if err := requestCongestionControl(descriptor, getCongestionControl()); err != nil {
		return fmt.Errorf("algorithm %q is refused, expected it in net.ipv4.tcp_allowed_congestion_control: %w", getCongestionControl(), err)
	}
	return nil
}
