package realtime

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawConn reads and writes a non-blocking socket without announcing the system calls to the runtime.
type rawConn struct {
	net.Conn
	socket syscall.RawConn
}

// WrapConn returns conn with reads and writes that do not wake the runtime's monitor thread.
func WrapConn(conn net.Conn) net.Conn {
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		if socket, err := tcpConn.SyscallConn(); err == nil {
			return &rawConn{conn, socket}
		}
	}
	return conn
}

func (c *rawConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := transferBytes(c.socket.Read, "read", unix.SYS_READ, buffer)
	if count == 0 && err == nil {
		err = io.EOF
	}
	return count, err
}

func (c *rawConn) Write(data []byte) (written int, err error) {
	for count := 0; written < len(data) && err == nil; written += count {
		count, err = transferBytes(c.socket.Write, "write", unix.SYS_WRITE, data[written:])
	}
	return written, err
}

// transferBytes repeats a system call on data, which must not be empty, whenever poll finds the socket ready.
func transferBytes(poll func(func(uintptr) bool) error, name string, trap uintptr, data []byte) (int, error) {
	var count uintptr
	var errno syscall.Errno
	err := poll(func(descriptor uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR; {
			count, _, errno = unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError(name, errno)
	}
	return int(count), nil
}
