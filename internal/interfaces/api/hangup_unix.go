//go:build unix

package api

import (
	"errors"
	"net"
	"syscall"
)

// hungUp reports, without blocking, whether a client has closed its connection behind the bytes that have been read.
func hungUp(c net.Conn) (gone bool) {
	raw, err := c.(syscall.Conn).SyscallConn() //nolint:forcetypeassert // the API listens on TCP
	if err != nil {
		return true
	}
	// Package http may be waiting in a read of its own, which raw.Read would queue behind.
	err = raw.Control(func(fd uintptr) {
		n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		gone = n == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
	})
	return gone || err != nil
}
