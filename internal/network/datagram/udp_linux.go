package datagram

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxShared = 8

// batchSocket moves many packets in each system call, and trains of them as one through the kernel (GSO and GRO).
// The batches of x/net would allocate for each packet, and need their buffers held while the socket is idle.
// The calls never block, and are raw: see [monitorAlarm].
type batchSocket struct {
	udpPort
	raw        syscall.RawConn
	ipv6       bool
	server     bool
	sendTrains atomic.Bool
	narrow     narrowPaths
	spacer     spacer
}

func sharePort(_, _ string, raw syscall.RawConn) error {
	return setOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
}

func setOption(raw syscall.RawConn, level, name, value int) (err error) {
	if closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, name, value) }); closed != nil {
		return closed
	}
	return err
}

func newSocket(port udpPort, server bool) Socket {
	raw, _ := port.conn.SyscallConn() // only a nil socket fails
	s := &batchSocket{udpPort: port, raw: raw, ipv6: port.Local().Addr().Is6(), server: server}
	s.sendTrains.Store(setOption(raw, unix.SOL_UDP, unix.UDP_SEGMENT, 0) == nil)
	_ = setOption(raw, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) // without it, Waited is zero
	if server {
		_ = setOption(raw, unix.SOL_UDP, unix.UDP_GRO, 1) // without it, trains arrive cut up
	} else {
		_ = setOption(raw, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1) // without it, Overflows is zero
	}
	if port.Local().Addr().IsUnspecified() {
		if s.ipv6 {
			_ = setOption(raw, unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 1)
		} else {
			_ = setOption(raw, unix.SOL_IP, unix.IP_PKTINFO, 1)
		}
	}
	return s
}

// header is the kernel's mmsghdr.
type header struct {
	unix.Msghdr
	size uint32
}

// envelope is the memory that a header points to, apart from the data.
type envelope struct {
	address unix.RawSockaddrInet6
	control [16]uint64 // as words, to align it
}

func (e *envelope) controlBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&e.control)), unsafe.Sizeof(e.control))
}

func (e *envelope) port() []byte { return (*[2]byte)(unsafe.Pointer(&e.address.Port))[:] }

func (e *envelope) ipv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&e.address))
}

func (e *envelope) sender() netip.AddrPort {
	host := netip.AddrFrom16(e.address.Addr).Unmap()
	if e.address.Family == unix.AF_INET {
		host = netip.AddrFrom4(e.ipv4().Addr)
	}
	return netip.AddrPortFrom(host, binary.BigEndian.Uint16(e.port()))
}

// setReceiver returns the size of the address. The kernel refuses one that the socket's family can't reach.
func (e *envelope) setReceiver(to netip.AddrPort, ipv6 bool) uint32 {
	e.address = unix.RawSockaddrInet6{}
	binary.BigEndian.PutUint16(e.port(), to.Port())
	if !ipv6 && to.Addr().Is4() {
		e.address.Family, e.ipv4().Addr = unix.AF_INET, to.Addr().As4()
		return unix.SizeofSockaddrInet4
	}
	e.address.Family, e.address.Addr = unix.AF_INET6, to.Addr().As16()
	return unix.SizeofSockaddrInet6
}
