package transport

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/salvora/salvora/protocol"
)

const (
	// maxHandshakeBytes bounds what a remote side can make this process buffer before it is authenticated.
	maxHandshakeBytes = 16 << 10
	// maxUnsentKernelBytes keeps a backlog in the send queue, where priorities apply, and out of the
	// kernel's socket buffer, where they do not.
	maxUnsentKernelBytes = 2 * maxFragmentSize
)

// socket is the byte stream below TLS. It records read progress, and merges the TLS records of one
// write, which crypto/tls would send with one system call each.
type socket struct {
	net.Conn
	transport      *Transport
	peer           atomic.Pointer[peer] // nil until an accepted connection is authenticated
	lastReadAt     atomic.Int64         // Transport.getElapsed
	isEstablished  bool                 // set between the handshake and the start of the reader
	handshakeBytes int

	// mutex orders the writer's flush with the alerts and key updates that TLS sends while reading.
	mutex   sync.Mutex
	records *[]byte // non-nil while writes are buffered
}

// newSocket configures conn and applies Config.WrapConn. It closes conn on an error.
func (t *Transport) newSocket(conn net.Conn, p *peer) (*socket, error) {
	if tcpConn, ok := conn.(*net.TCPConn); ok {
		if err := setSocketOptions(tcpConn); err != nil {
			_ = conn.Close()
			return nil, fmt.Errorf("set socket options: %w", err)
		}
	}
	s := &socket{Conn: conn, transport: t}
	s.peer.Store(p)
	if t.config.WrapConn != nil {
		s.Conn = t.config.WrapConn(conn, s.getPeerID)
	}
	return s, nil
}

func setSocketOptions(conn *net.TCPConn) error {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = rawConn.Control(func(descriptor uintptr) {
		optionErr = setRetransmissionTimeout(int(descriptor))
		// Only an optimization, which some sandboxed kernels lack.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentKernelBytes)
		_ = requestCongestionControl(int(descriptor), getCongestionControl()) // See CheckCongestionControl.
	})
	return errors.Join(err, optionErr, conn.SetKeepAlive(false))
}

func (s *socket) getPeerID() (protocol.ValidatorID, bool) {
	if p := s.peer.Load(); p != nil && p.probed == nil {
		return p.id, true
	}
	return 0, false
}

func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isEstablished && s.handshakeBytes > maxHandshakeBytes {
		return 0, fmt.Errorf("handshake exceeds the limit of %d bytes", maxHandshakeBytes)
	}
	count, err := s.Conn.Read(buffer)
	if count > 0 {
		s.lastReadAt.Store(int64(s.transport.getElapsed()))
	}
	if !s.isEstablished {
		s.handshakeBytes += count
	}
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records == nil {
		return s.Conn.Write(data)
	}
	*s.records = append(*s.records, data...)
	return len(data), nil
}

// startBuffering collects the following writes in records, until flush.
func (s *socket) startBuffering(records *[]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*records = (*records)[:0]
	s.records = records
}

func (s *socket) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(*s.records)
	s.records = nil
	return err
}
