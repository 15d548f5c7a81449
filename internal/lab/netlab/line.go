package netlab

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"
)

// A wandering delay has spells of steps, like a radio that changes its coding, and spells of drift, like a cell that fills.
const (
	wanderSpell = 4 * time.Second
	wanderStep  = 200 * time.Millisecond
	wanderDrift = time.Second
)

// line is one direction of one device's link.
type line struct {
	// seed decides how the delay wanders.
	seed uint64

	mu   sync.Mutex
	free time.Duration // when the last queued packet has left
	last time.Duration // the same, with its wander
}

// admit returns when a packet that arrives now has crossed, but for the link's fixed delay, or false if the queue is full.
func (l *line) admit(now time.Duration, bytes int, rate Rate, link Link) (time.Duration, bool) {
	if rate == 0 && link.Wander == 0 {
		return now, true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free-now > link.buffer() {
		return 0, false
	}
	l.free = max(l.free, now)
	if rate > 0 {
		l.free += time.Duration(bytes) * 8 * time.Second / time.Duration(rate)
	}
	// A radio delivers in order, so a packet whose delay is shorter waits for the one before.
	l.last = max(l.last, l.free+time.Duration(Wander(l.seed, l.free)*float64(link.Wander)))
	return l.last, true
}

// Wander is how far a link's delay has wandered, between 0 and 1. It depends on the moment alone, and so not on the traffic.
func Wander(seed uint64, at time.Duration) float64 {
	draw := func(period, at time.Duration) float64 {
		source := rand.NewPCG(seed+uint64(period), uint64(at/period))
		return float64(source.Uint64()>>11) / (1 << 53)
	}
	if draw(wanderSpell, at) < 0.5 {
		return draw(wanderStep, at)
	}
	from, to := draw(wanderDrift, at), draw(wanderDrift, at+wanderDrift)
	return from + (to-from)*float64(at%wanderDrift)/float64(wanderDrift)
}

// lines is one direction of a host's link.
type lines struct {
	whole  line
	byPort sync.Map // uint16 → *line
}

// Where a port is in the header of UDP or TCP.
const sourcePort, destinationPort = 0, 2

// of returns the line that a packet takes. Where devices share a host, their ports tell them apart.
func (ls *lines) of(h *Host, packet []byte, ownPort int) *line {
	header := ipv6Header
	if packet[0]>>4 == 4 {
		header = int(packet[0]&0x0f) * 4
	}
	if !h.shared || !h.link.Cellular || len(packet) < header+ownPort+2 {
		return &ls.whole
	}
	port := binary.BigEndian.Uint16(packet[header+ownPort:])
	l, ok := ls.byPort.Load(port)
	if !ok {
		l, _ = ls.byPort.LoadOrStore(port, &line{seed: ls.whole.seed + uint64(port)})
	}
	return l.(*line)
}
