package api

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readNow reads what needs no waiting, and reports whether the client has closed the connection.
// Like writeNow, it leaves any error to the ordinary call that follows.
func readNow(c net.Conn, b []byte) (n int, ended bool) {
	n, ok := moveNow(c, unix.SYS_RECVFROM, b)
	return n, ok && n == 0
}

func writeNow(c net.Conn, b []byte) int {
	n, _ := moveNow(c, unix.SYS_SENDTO, b)
	return n
}

// moveNow doesn't tell the runtime of its call, which on a full core would hand the processor to another thread.
func moveNow(c net.Conn, call uintptr, b []byte) (moved int, ok bool) {
	socket, isSocket := c.(syscall.Conn)
	if !isSocket {
		return 0, false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, false
	}
	_ = raw.Control(func(fd uintptr) {
		const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
		if n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), flags, 0, 0); errno == 0 {
			moved, ok = int(n), true
		}
	})
	return moved, ok
}
