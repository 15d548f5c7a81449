//go:build unix

package client

import (
	"errors"
	"net"
	"syscall"
)

// isOpen reports, without blocking, whether the other end of an idle connection is still there and silent.
func isOpen(c net.Conn) (open bool) {
	raw, err := c.(syscall.Conn).SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Read(func(fd uintptr) (done bool) { // a failure leaves open false
		_, err := syscall.Read(int(fd), make([]byte, 1))
		open = errors.Is(err, syscall.EAGAIN)
		return true
	})
	return open
}
