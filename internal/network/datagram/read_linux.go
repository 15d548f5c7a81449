package datagram

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// reading is the memory for one read. A device borrows it only while it has packets, so an idle one holds none.
type reading struct {
	headers   []header
	envelopes []envelope
	vectors   []unix.Iovec
	buffers   [][]byte
	packets   []Packet
	// used is how many headers the kernel has changed.
	used int
}

const (
	trainSize = 1 << 16
	// A server that has fallen behind reads many packets at once, so that more of those that it sends on can share one.
	serverReads = 256
)

func newReading(memory []byte, size int) *reading {
	count := len(memory) / size
	return &reading{
		headers: make([]header, count), envelopes: make([]envelope, count), vectors: make([]unix.Iovec, count),
		buffers: slices.Collect(slices.Chunk(memory, size)), used: count,
	}
}

// A device starts with small buffers, and takes trains once it has seen a use for them.
var (
	plainReadings = &sync.Pool{New: func() any { return newReading(make([]byte, 64*MaxSize), MaxSize) }}
	trainReadings = &sync.Pool{New: func() any { return newReading(make([]byte, 16*trainSize), trainSize) }}
)

// mapReadMemory returns a server's buffers. They lie outside the heap, so only the pages that packets reach take memory.
func mapReadMemory() ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, serverReads*trainSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // a kernel that refuses has no huge pages
	}
	return memory, err
}

func (s *batchSocket) Serve(handle func([]Packet)) {
	pool, pace := plainReadings, new(moderator)
	var own *reading
	var alarm monitorAlarm
	lost := overflows{room: s.readBuffer()}
	streak := 0 // of reads, since the socket was last emptied or the reader gave way
	if s.server {
		memory, err := mapReadMemory()
		if err != nil {
			panic(err) // as when the heap can't grow
		}
		defer unix.Munmap(memory) //nolint:errcheck // it is a whole mapping
		pool, own = nil, newReading(memory, trainSize)
	}
	// readOnce reports whether to wait for the next packet, in place of looking for one.
	readOnce := func(fd uintptr) (wait bool, err error) {
		r := own
		if r == nil {
			r = pool.Get().(*reading)
			defer pool.Put(r)
		}
		if errno := r.receive(fd); errno == unix.EAGAIN {
			lost.emptied()
			return true, nil
		} else if errno != 0 {
			return false, errno
		}
		now := time.Now()
		packets := r.unpack(now)
		if pool == plainReadings && len(packets) > 0 && isBulky(packets) && unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1) == nil {
			pool = trainReadings
		}
		if !s.server {
			alarm.set(now)
			lost.sift(packets)
		}
		handle(packets)
		full := r.used == len(r.headers)
		if streak += r.used; !full {
			streak = 0
			lost.emptied()
		}
		if paused := s.server && pace.pause(now, r.used, full); paused || streak >= serverReads {
			streak = 0
			runtime.Gosched() // nothing else would interrupt a reader that always finds more
		}
		s.spacer.pause(now, len(packets), full)
		return r.used == 1, nil // a packet that came alone seldom has another close behind
	}
	// The handling is inside Read, because each call of that forgets whether a packet has come since the last look.
	keepReading(func() (err error) {
		closed := s.raw.Read(func(fd uintptr) (done bool) {
			var wait bool
			wait, err = readOnce(fd)
			return !wait
		})
		return cmp.Or(closed, err)
	})
}

// readBuffer is the size that the system has allowed, or zero if the socket is closed.
func (s *batchSocket) readBuffer() (bytes int) {
	_ = s.raw.Control(func(fd uintptr) { bytes, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) })
	return bytes
}

// isBulky reports whether a batch looks like a train that the kernel has had to cut up.
func isBulky(packets []Packet) bool {
	const long = 4
	return len(packets[0].Data) > MaxSize/2 && trainLength(packets) >= long
}

func (r *reading) receive(fd uintptr) unix.Errno {
	for i := range r.used {
		e, v, h := &r.envelopes[i], &r.vectors[i], &r.headers[i]
		v.Base = &r.buffers[i][0]
		v.SetLen(len(r.buffers[i]))
		h.Msghdr = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&e.address)), Namelen: unix.SizeofSockaddrInet6,
			Iov: v, Iovlen: 1, Control: &e.controlBytes()[0],
		}
		h.SetControllen(len(e.controlBytes()))
	}
	r.used = 0
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&r.headers[0])), uintptr(len(r.headers)), 0, 0, 0)
	if errno == 0 {
		r.used = int(n)
	}
	return errno
}

func (r *reading) unpack(now time.Time) []Packet {
	r.packets = r.packets[:0]
	for i, h := range r.headers[:r.used] {
		e := &r.envelopes[i]
		p := Packet{Peer: Endpoint{Addr: e.sender()}}
		segment := int(h.size)
		for rest := e.controlBytes()[:h.Controllen]; len(rest) >= unix.SizeofCmsghdr; {
			control, data, after, err := unix.ParseOneSocketControlMessage(rest)
			if err != nil {
				break
			}
			rest = after
			switch [2]int32{control.Level, control.Type} {
			case [2]int32{unix.SOL_UDP, unix.UDP_GRO}:
				segment = int(binary.NativeEndian.Uint32(data))
			case [2]int32{unix.SOL_SOCKET, unix.SO_TIMESTAMP}:
				p.Waited = now.Sub(time.Unix((*unix.Timeval)(unsafe.Pointer(&data[0])).Unix()))
			case [2]int32{unix.SOL_SOCKET, unix.SO_RXQ_OVFL}:
				p.Overflows = binary.NativeEndian.Uint32(data)
			case [2]int32{unix.SOL_IPV6, unix.IPV6_PKTINFO}:
				p.Peer.Local = netip.AddrFrom16((*unix.Inet6Pktinfo)(unsafe.Pointer(&data[0])).Addr)
			case [2]int32{unix.SOL_IP, unix.IP_PKTINFO}:
				p.Peer.Local = netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Spec_dst)
			}
		}
		if segment == 0 || segment > MaxSize || h.Flags&unix.MSG_TRUNC != 0 {
			continue
		}
		for p.Data = range slices.Chunk(r.buffers[i][:h.size], segment) {
			r.packets = append(r.packets, p)
		}
	}
	return r.packets
}
