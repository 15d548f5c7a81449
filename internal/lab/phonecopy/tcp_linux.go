package phonecopy

import "golang.org/x/sys/unix"

// preferBBR returns the congestion control that a socket then has. A kernel without BBR refuses, and keeps its default.
func preferBBR(socket uintptr) (string, error) {
	_ = unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	return unix.GetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
}
