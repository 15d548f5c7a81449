package mesh

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
)

// facts is what may be read of a peer without the lock, under which it is written. Every strand asks for these many
// times in each commit. Each is current by itself, but two may be from different packets.
type facts struct {
	delay, variation atomic.Int64
	loss, packets    atomic.Uint64
	measured, heard  moment
	busyUntil        moment
	// dropped is when its messages were last given up.
	dropped          moment
	level            atomic.Uint32
	total, totalLost atomic.Uint32
	direct           atomic.Bool
	// unsent is each lane's bytes, with those in the mailbox.
	unsent [link.Bulk + 1]atomic.Int64
	// copied says that these were made from a sleeper, and don't follow the peer.
	copied bool
}

// moment is a time as one more than the nanoseconds since the mesh began, or zero for none.
type moment struct{ atomic.Int64 }

func (m *moment) set(began, at time.Time) { m.Store(int64(at.Sub(began)) + 1) }

func (m *moment) get(began time.Time) time.Time {
	if since := m.Load(); since != 0 {
		return began.Add(time.Duration(since - 1))
	}
	return time.Time{}
}

// noFacts stands for a device that this one has had no dealings with.
var noFacts facts

// published finds a peer without the lock, or returns nil. Only its id and its facts may be read.
func (m *Mesh) published(device ids.Device) *peer {
	found, _ := m.facts.Load(device)
	p, _ := found.(*peer)
	return p
}

func (m *Mesh) factsOf(device ids.Device) *facts {
	if p := m.published(device); p != nil {
		return &p.facts
	}
	return m.factsOfSleeper(device)
}

// publish follows a packet from the peer. The estimate of a former route stands until the present one has been timed.
func (p *peer) publish(now time.Time, c *circuit) {
	f, began := &p.facts, p.mesh.began
	f.heard.set(began, now)
	f.level.Store(uint32(c.Peer.Level))
	if e := c.Estimate(); e.At.Equal(now) {
		p.delay = e.Delay
		f.delay.Store(int64(e.Delay))
		f.variation.Store(int64(e.Variation))
		f.loss.Store(math.Float64bits(e.Loss))
		f.packets.Store(math.Float64bits(e.Packets))
		f.direct.Store(c.route.isDirect())
		f.total.Store(e.Total.Packets)
		f.totalLost.Store(e.Total.Lost)
		f.measured.set(began, now)
	}
}

// Estimate implements [link.Network].
func (m *Mesh) Estimate(device ids.Device) link.Estimate {
	f := m.factsOf(device)
	return link.Estimate{
		Delay: time.Duration(f.delay.Load()), Variation: time.Duration(f.variation.Load()),
		Loss: math.Float64frombits(f.loss.Load()), Packets: math.Float64frombits(f.packets.Load()),
		At: f.measured.get(m.began), Total: link.Count{Packets: f.total.Load(), Lost: f.totalLost.Load(), Indirect: !f.direct.Load()},
	}
}

// Delay implements [link.Network].
func (m *Mesh) Delay(device ids.Device) time.Duration {
	return time.Duration(m.factsOf(device).delay.Load())
}

// Heard implements [link.Network].
func (m *Mesh) Heard(device ids.Device) time.Time { return m.factsOf(device).heard.get(m.began) }

// GaveUp implements [link.Network].
func (m *Mesh) GaveUp(device ids.Device) bool { return m.factsOf(device).gaveUp() }

func (f *facts) gaveUp() bool { return f.dropped.Load() > f.heard.Load() }

// BusyUntil implements [link.Network].
func (m *Mesh) BusyUntil(device ids.Device) time.Time {
	return m.factsOf(device).busyUntil.get(m.began)
}

// Level implements [link.Network].
func (m *Mesh) Level(device ids.Device) level.Level {
	if device == m.key.Device {
		return m.options.Level
	}
	return level.Level(m.factsOf(device).level.Load())
}
