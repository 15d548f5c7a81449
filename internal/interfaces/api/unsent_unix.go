//go:build linux || darwin

package api

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsent makes a blocked write return once the client has taken about so many bytes. Otherwise the kernel waits
// until it has taken megabytes, and a client that reads steadily looks like one that has stopped.
func limitUnsent(c net.Conn, bytes int) {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil { // the reply can be sent even if any of this fails
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
	}
}
