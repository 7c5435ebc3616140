package partition

import (
	"context"
	"net"
	"syscall"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
)

// TCP repeats a lost segment after a delay that doubles, until a timeout. The first delays are those
// of Linux, and the timeouts those of internal/platform/transport.
const (
	connectDelay, connectTimeout = time.Second, 2 * time.Second
	segmentDelay, segmentTimeout = 200 * time.Millisecond, 4 * time.Second
)

// connection behaves like TCP on a link that silently drops packets while isBlocked. Neither side
// gets an error before its own timeout, and after healing, data waits for its next retransmission.
type connection struct {
	net.Conn
	isBlocked    func() bool
	ctx          context.Context // canceled by Close
	cancel       context.CancelFunc
	isConnecting bool // dialed while blocked, so the first write stands for the SYN segment
}

func newConnection(conn net.Conn, isBlocked func() bool) *connection {
	ctx, cancel := context.WithCancel(context.Background())
	return &connection{Conn: conn, isBlocked: isBlocked, ctx: ctx, cancel: cancel, isConnecting: isBlocked()}
}

func (c *connection) Write(data []byte) (int, error) {
	delay, remaining := segmentDelay, segmentTimeout
	if c.isConnecting {
		delay, remaining, c.isConnecting = connectDelay, connectTimeout, false
	}
	for ; c.isBlocked(); delay *= 2 {
		if !realtime.Sleep(c.ctx, min(delay, remaining)) {
			return 0, net.ErrClosed
		}
		remaining -= delay
		if remaining <= 0 {
			return 0, syscall.ETIMEDOUT
		}
	}
	return c.Conn.Write(data)
}

// Read withholds the remote side's close until the link heals.
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	for err != nil && c.isBlocked() {
		if !realtime.Sleep(c.ctx, reloadInterval) {
			return count, net.ErrClosed
		}
	}
	return count, err
}

func (c *connection) Close() error {
	c.cancel()
	return c.Conn.Close()
}
