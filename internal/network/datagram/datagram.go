// Package datagram moves packets in batches, over UDP or over TLS where UDP is blocked. It may lose any of them,
// and a writer never waits.
package datagram

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

// MaxSize is the largest packet. With the headers of UDP and IPv6 it fits the smallest MTU that IPv6 allows, 1,280.
const MaxSize = 1232

// Overhead is what UDP and IPv4 add to a packet.
const Overhead = 28

// Endpoint is the other end of a packet.
type Endpoint struct {
	Addr netip.AddrPort
	// Local, if valid, is which of this machine's addresses the other end uses. An answer must come from it.
	Local netip.Addr
	// Stream is nil for UDP.
	Stream *Stream
}

// Packet is one datagram.
type Packet struct {
	Data []byte
	Peer Endpoint
	// Waited is how long a packet lay in the socket's buffer, where the system tells.
	Waited time.Duration
	// Overflows counts the packets that a device's socket has had no room for so far, where the system tells.
	Overflows uint32
}

// Socket is a UDP port.
type Socket interface {
	// Serve passes what arrives to handle, until the socket is closed. The packets last only for the call.
	Serve(handle func([]Packet))
	// Write sends packets, and drops those that it can't. It is safe for concurrent use.
	Write(packets []Packet)
	Local() netip.AddrPort
	Close() error
}

// Listener opens a socket at HOST:PORT. Simulations replace [Listen] with their own.
type Listener func(address string) (Socket, error)

// Batch collects packets to send together. Its buffers are reused.
type Batch struct {
	Packets []Packet
	// order and spare are for Gather.
	order []uint64
	spare []Packet
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Add starts an empty packet with room for [MaxSize] bytes, and returns its index.
func (b *Batch) Add(to Endpoint) int {
	i := len(b.Packets)
	if i == cap(b.Packets) {
		b.Packets = append(b.Packets, Packet{})
	}
	b.Packets = b.Packets[:i+1]
	p := &b.Packets[i]
	if p.Data == nil {
		p.Data = make([]byte, 0, MaxSize)
	}
	p.Data, p.Peer = p.Data[:0], to
	return i
}

// Gather puts the packets of each group side by side, in the order in which they were added, so that they can leave as a train.
func (b *Batch) Gather(groupOf func(index int) int) {
	b.order, b.spare = b.order[:0], append(b.spare[:0], b.Packets...)
	for i := range b.Packets {
		b.order = append(b.order, uint64(groupOf(i))<<32|uint64(i))
	}
	slices.Sort(b.order)
	for i, place := range b.order {
		b.Packets[i] = b.spare[uint32(place)]
	}
	clear(b.spare)
}

// Send writes each packet to its stream, or else to the socket. The batch must not be used again.
func (b *Batch) Send(socket Socket) {
	udp := 0
	for i, p := range b.Packets {
		if p.Peer.Stream != nil {
			p.Peer.Stream.Write(p.Data)
			b.Packets[i].Peer.Stream = nil
		} else {
			b.Packets[udp], b.Packets[i] = p, b.Packets[udp]
			udp++
		}
	}
	if udp > 0 {
		socket.Write(b.Packets[:udp])
	}
	b.Packets = b.Packets[:0]
	batches.Put(b)
}

// unmapped gives an IPv4 address one form, whichever kind of socket reported it.
func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

// Spaced is a [Socket] that reads all the packets that have gathered at once, and so gains by reading less often.
type Spaced interface {
	// BetweenReads has wait called whenever the socket has been emptied, unless packets are pouring in. It precedes Serve.
	BetweenReads(wait func(readAt time.Time))
}
