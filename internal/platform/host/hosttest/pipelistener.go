package hosttest

import "net"

// PipeListener accepts in-memory connections, whose deadlines follow the clock of synctest.
type PipeListener chan net.Conn

// Accept implements net.Listener.
func (l PipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

// Close implements net.Listener.
func (l PipeListener) Close() error {
	close(l)
	return nil
}

// Addr implements net.Listener.
func (PipeListener) Addr() net.Addr { return new(net.TCPAddr) }
