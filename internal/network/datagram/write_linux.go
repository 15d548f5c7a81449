package datagram

import (
	"encoding/binary"
	"hash/maphash"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxTrain keeps a train within the 64 KB of one UDP packet.
	maxTrain = 52
	// writeBatch is how many packets go in one system call.
	writeBatch = 256
)

// writing is the memory for one write.
type writing struct {
	headers   [writeBatch]header
	envelopes [writeBatch]envelope
	vectors   [writeBatch]unix.Iovec
}

var writings = sync.Pool{New: func() any { return new(writing) }}

func (s *batchSocket) Write(packets []Packet) {
	w := writings.Get().(*writing)
	defer writings.Put(w)
	_ = s.raw.Control(func(fd uintptr) { // a closed socket loses them
		for len(packets) > 0 {
			packets = packets[s.send(fd, w, packets[:min(len(packets), writeBatch)]):]
		}
	})
}

// send returns how many packets it is done with. It stops at any that the next call can send in another way:
// singly, or from the default address.
func (s *batchSocket) send(fd uintptr, w *writing, packets []Packet) (done int) {
	for headers := w.pack(s, packets); len(headers) > 0; {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
		switch isTrain := headers[0].Iovlen > 1; {
		case errno == 0:
		case isTrain && errno == unix.EIO: // the network card can't cut trains up
			s.sendTrains.Store(false)
			return done
		case isTrain && (errno == unix.EMSGSIZE || errno == unix.EINVAL): // older kernels give the latter
			s.narrow.add(packets[done].Peer.Addr.Addr())
			return done
		case packets[done].Peer.Local.IsValid() && (errno == unix.ENETUNREACH || errno == unix.EINVAL): // the machine has lost that address
			for i := range int(headers[0].Iovlen) {
				packets[done+i].Peer.Local = netip.Addr{}
			}
			return done
		default:
			n = 1 // the first one can't be sent
		}
		for i := range n {
			done += int(headers[i].Iovlen)
		}
		headers = headers[n:]
	}
	return done
}

// narrowPaths remembers the hosts for which a train was over the path's MTU. The kernel would split its packets, one by one.
// A host is forgotten within a minute, or when another takes its place, which costs one more refusal.
type narrowPaths struct {
	marks atomic.Pointer[[256]atomic.Uint64]
}

var narrowSeed = maphash.MakeSeed()

func markOf(host netip.Addr) uint64 {
	return maphash.Comparable(narrowSeed, host) + uint64(time.Now().Unix()/60)
}

func (n *narrowPaths) add(host netip.Addr) {
	if n.marks.Load() == nil {
		n.marks.Store(new([256]atomic.Uint64))
	}
	mark := markOf(host)
	n.marks.Load()[uint8(mark)].Store(mark)
}

func (n *narrowPaths) has(host netip.Addr) bool {
	marks := n.marks.Load()
	if marks == nil {
		return false
	}
	mark := markOf(host)
	return marks[uint8(mark)].Load() == mark
}

// trainLength counts the leading packets that can travel as one: to one peer, and of one size but for a shorter last.
func trainLength(packets []Packet) int {
	first, n := &packets[0], 1
	for n < min(len(packets), maxTrain) && len(packets[n-1].Data) == len(first.Data) {
		if next := &packets[n]; next.Peer != first.Peer || len(next.Data) > len(first.Data) {
			break
		}
		n++
	}
	return n
}

func (w *writing) pack(s *batchSocket, packets []Packet) []header {
	for i, p := range packets {
		w.vectors[i].Base = unsafe.SliceData(p.Data)
		w.vectors[i].SetLen(len(p.Data))
	}
	count := 0
	for i := 0; i < len(packets); count++ {
		p, e, h := &packets[i], &w.envelopes[count], &w.headers[count]
		control := e.controlBytes()[:0]
		length := trainLength(packets[i:])
		if length > 1 && s.sendTrains.Load() && !s.narrow.has(p.Peer.Addr.Addr()) {
			var size [2]byte
			binary.NativeEndian.PutUint16(size[:], uint16(len(p.Data)))
			control = appendControl(control, unix.SOL_UDP, unix.UDP_SEGMENT, size)
		} else {
			length = 1
		}
		if local := p.Peer.Local; local.Is6() {
			control = appendControl(control, unix.SOL_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: local.As16()})
		} else if local.Is4() {
			control = appendControl(control, unix.SOL_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: local.As4()})
		}
		h.Msghdr = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&e.address)), Namelen: e.setReceiver(p.Peer.Addr, s.ipv6),
			Iov: &w.vectors[i], Control: unsafe.SliceData(control),
		}
		h.SetIovlen(length)
		h.SetControllen(len(control))
		i += length
	}
	return w.headers[:count]
}

// appendControl adds a control message within the capacity of b.
func appendControl[T any](b []byte, level, kind int32, value T) []byte {
	start, size := len(b), int(unsafe.Sizeof(value))
	b = b[:start+unix.CmsgSpace(size)]
	h := (*unix.Cmsghdr)(unsafe.Pointer(&b[start]))
	h.Level, h.Type = level, kind
	h.SetLen(unix.CmsgLen(size))
	*(*T)(unsafe.Pointer(&b[start+unix.CmsgLen(0)])) = value
	return b
}
