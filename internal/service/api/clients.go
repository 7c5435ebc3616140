package api

import (
	"bufio"
	"context"
	"fmt"
	"hash/maphash"
	"net"
	"net/netip"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
)

const (
	// clientPrefixBits is the part of an IPv6 address that one subscriber usually holds.
	clientPrefixBits = 64

	// refusalCost is the time for which one invalid or refused transfer counts against its client. Such a
	// transfer costs a signature check and pays no fee.
	refusalCost = time.Millisecond
	// maxRefusalDebt is the sum of refusalCost from which a client's submissions are refused unread.
	maxRefusalDebt = 4 * ingress.MaxBatchTransfers * refusalCost
	// debtBucketCount bounds a refusalLimiter. Clients whose hashes collide share a bucket.
	debtBucketCount = 4096
)

// identifyClient returns the IPv4 address or IPv6 prefix of remoteAddress, which has a port.
func identifyClient(remoteAddress string) string {
	parsed, err := netip.ParseAddrPort(remoteAddress)
	if err != nil {
		return remoteAddress
	}
	address := parsed.Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), clientPrefixBits)).Masked().String()
}

// getClient returns the client of a handler's context.
func getClient(ctx context.Context) string {
	call, _ := connect.CallInfoForHandlerContext(ctx)
	return identifyClient(call.Peer().Addr)
}

// clientSlots divides a number of concurrent uses among clients. One client gets at most half of what
// the others leave free. It is safe for concurrent use.
type clientSlots struct {
	mutex sync.Mutex
	quota *bounded.Quota[string]
}

func newClientSlots(count int) *clientSlots {
	return &clientSlots{quota: bounded.NewQuota[string]("client", count)}
}

// acquireSlot returns nil if the client at remoteAddress has used up its share.
func (s *clientSlots) acquireSlot(remoteAddress string) (release func()) {
	client := identifyClient(remoteAddress)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.quota.Reserve(client, 1) != nil {
		return nil
	}
	return sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.quota.Release(client, 1)
	})
}

// LimitListener closes at once each connection that exceeds its client's share of limit.
func LimitListener(listener net.Listener, limit int) net.Listener {
	return limitedListener{listener, newClientSlots(limit)}
}

type limitedListener struct {
	net.Listener
	slots *clientSlots
}

// Accept implements net.Listener.
func (l limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if release := l.slots.acquireSlot(conn.RemoteAddr().String()); release != nil {
			return &limitedConn{conn, bufio.NewReader(conn), release}, nil
		}
		_ = conn.Close()
	}
}

type limitedConn struct {
	net.Conn
	reader  *bufio.Reader
	release func()
}

// Read implements net.Conn. The HTTP/2 server would otherwise make two system calls for each frame.
func (c *limitedConn) Read(data []byte) (int, error) { return c.reader.Read(data) }

// Close implements net.Conn.
func (c *limitedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

// refusalLimiter bounds the rate at which a client submits transfers that no block can include. It is
// safe for concurrent use.
type refusalLimiter struct {
	seed      maphash.Seed
	startTime time.Time

	mutex sync.Mutex
	// debtEnds holds the time since startTime at which each bucket's debt has been repaid.
	debtEnds [debtBucketCount]time.Duration
}

func newRefusalLimiter() *refusalLimiter {
	return &refusalLimiter{seed: maphash.MakeSeed(), startTime: time.Now()}
}

// addDebt returns the client's debt, including cost.
func (l *refusalLimiter) addDebt(client string, cost time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, end := time.Since(l.startTime), &l.debtEnds[maphash.String(l.seed, client)%debtBucketCount]
	*end = max(*end, now) + cost
	return *end - now
}

func (l *refusalLimiter) chargeReport(client string, report *ingress.Report) {
	for index := range report.Events {
		if status := report.Events[index].Status; status == receipt.StatusInvalid || status == receipt.StatusRefused {
			l.addDebt(client, refusalCost)
		}
	}
}

func (l *refusalLimiter) checkClient(client string) error {
	if debt := l.addDebt(client, 0); debt > maxRefusalDebt {
		return fmt.Errorf("%w: client %s has sent over %d invalid or refused transfers per second; retry in %v",
			query.ErrBusy, client, time.Second/refusalCost, (debt - maxRefusalDebt).Round(time.Millisecond))
	}
	return nil
}
