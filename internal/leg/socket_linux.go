//go:build amd64 || arm64

package leg

import (
	"encoding/binary"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// readBatch is how many packets quic-go asks for at once.
const readBatch = 8

// rawUDP moves packets by system calls that Go's scheduler isn't told of, which is safe because they never block.
// An ordinary call wakes the runtime's monitor thread if the process was idle, and takes a lock that all of a port's
// connections share. Between sparse packets that costs more than the packets do.
type rawUDP struct {
	*net.UDPConn
	raw  syscall.RawConn
	ipv6 bool
	// timed is set once writes have had a deadline, which only the ordinary call knows of.
	timed atomic.Bool

	// Only quic-go's one reader uses these.
	headers [readBatch]batchHeader
	buffers [readBatch]unix.Iovec
	senders [readBatch]unix.RawSockaddrInet6
}

// batchHeader is the kernel's mmsghdr.
type batchHeader struct {
	unix.Msghdr
	size uint32
}

func quicken(socket plainUDP) udpSocket {
	raw, _ := socket.SyscallConn() // only a nil socket fails
	return &rawUDP{UDPConn: socket.UDPConn, raw: raw, ipv6: socket.LocalAddr().(*net.UDPAddr).IP.To4() == nil}
}

func (s *rawUDP) SetWriteDeadline(t time.Time) error {
	s.timed.Store(true)
	return s.UDPConn.SetWriteDeadline(t)
}

// WriteMsgUDP leaves whatever is unusual, such as a full buffer or an error, to the ordinary call.
func (s *rawUDP) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	var name unix.RawSockaddrInet6
	buffer := unix.Iovec{Base: unsafe.SliceData(b), Len: uint64(len(b))}
	header := unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&name)), Namelen: s.encode(to, &name),
		Iov: &buffer, Iovlen: 1, Control: unsafe.SliceData(oob), Controllen: uint64(len(oob)),
	}
	errno := unix.EINVAL
	if header.Namelen > 0 && !s.timed.Load() {
		_ = s.raw.Control(func(fd uintptr) {
			_, _, errno = unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&header)), 0)
		})
	}
	if errno != 0 {
		return s.UDPConn.WriteMsgUDP(b, oob, to)
	}
	return len(b), len(oob), nil
}

// encode writes an address as the kernel takes it, and returns its size, or 0 if it is unusual.
func (s *rawUDP) encode(a *net.UDPAddr, name *unix.RawSockaddrInet6) uint32 {
	binary.BigEndian.PutUint16(portOf(name), uint16(a.Port))
	switch ip4 := a.IP.To4(); {
	case s.ipv6 && a.Zone == "":
		name.Family = unix.AF_INET6
		copy(name.Addr[:], a.IP.To16())
		return unix.SizeofSockaddrInet6
	case !s.ipv6 && ip4 != nil:
		name.Family, asIPv4(name).Addr = unix.AF_INET, [4]byte(ip4)
		return unix.SizeofSockaddrInet4
	}
	return 0
}

func decode(name *unix.RawSockaddrInet6) *net.UDPAddr {
	a := &struct {
		net.UDPAddr
		ip [net.IPv6len]byte
	}{ip: name.Addr}
	a.IP, a.Port = a.ip[:], int(binary.BigEndian.Uint16(portOf(name)))
	if name.Family == unix.AF_INET {
		a.IP = append(a.ip[:0], asIPv4(name).Addr[:]...)
	} else if name.Scope_id != 0 {
		a.Zone = strconv.Itoa(int(name.Scope_id))
	}
	return &a.UDPAddr
}

func portOf(name *unix.RawSockaddrInet6) []byte { return (*[2]byte)(unsafe.Pointer(&name.Port))[:] }

func asIPv4(name *unix.RawSockaddrInet6) *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(name))
}

// ReadBatch waits for packets, and fills the first buffer of as many messages as it can.
func (s *rawUDP) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	messages = messages[:min(len(messages), readBatch)]
	for i, m := range messages {
		s.buffers[i] = unix.Iovec{Base: unsafe.SliceData(m.Buffers[0]), Len: uint64(len(m.Buffers[0]))}
		s.headers[i].Msghdr = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&s.senders[i])), Namelen: unix.SizeofSockaddrInet6,
			Iov: &s.buffers[i], Iovlen: 1, Control: unsafe.SliceData(m.OOB), Controllen: uint64(len(m.OOB)),
		}
	}
	var count uintptr
	var errno unix.Errno
	if err := s.raw.Read(func(fd uintptr) bool {
		count, _, errno = unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&s.headers)), uintptr(len(messages)), uintptr(flags), 0, 0)
		return errno != unix.EAGAIN
	}); err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, &net.OpError{Op: "read", Net: "udp", Source: s.LocalAddr(), Err: os.NewSyscallError("recvmmsg", errno)}
	}
	for i := range count {
		m, h := &messages[i], &s.headers[i]
		m.N, m.NN, m.Flags, m.Addr = int(h.size), int(h.Controllen), int(h.Flags), decode(&s.senders[i])
	}
	return int(count), nil
}

// disregardLoss asks for BBR on a TCP socket, and on those that it accepts. Where that isn't allowed the default stays.
func disregardLoss(socket uintptr) {
	_ = unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
