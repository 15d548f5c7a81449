// Package simnet is a network in memory, for running real nodes on the virtual clock of testing/synctest.
package simnet

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/network/wire"
)

// Fate decides what happens to one message.
type Fate func(from, to ids.Device, lane link.Lane, message []byte) (delay time.Duration, lost bool)

// Stray decides whether a message that is not lost takes an old path, where later ones overtake it.
// On the Early lane the stray is a replay, and the message also arrives in its turn.
type Stray func(to ids.Device) (delay time.Duration, strays bool)

// Net joins the devices that connect to it. It is safe for concurrent use.
type Net struct {
	// TellsTime gives the relay a right clock, as a real one has. Set it before the first node connects.
	TellsTime bool

	mu      sync.Mutex
	fate    Fate
	stray   Stray
	ports   map[ids.Device]*port
	records map[[32]byte]map[ids.Device][]byte
	// registers are kept for each relay apart, and liars holds the addresses of those that lie about them.
	registers map[register]uint64
	liars     sync.Map
	sent      int
	// silent says that the relay answers no question about records, and spoken follows each change of that.
	silent atomic.Bool
	spoken task.Signal
}

// New returns a network on which every message meets the given fate.
func New(fate Fate) *Net {
	return &Net{fate: fate, ports: map[ids.Device]*port{}, records: map[[32]byte]map[ids.Device][]byte{}, registers: map[register]uint64{}}
}

// SetFate changes what happens to messages sent from now on. Fate is called under the network's lock.
func (n *Net) SetFate(fate Fate) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.fate = fate
}

// SetStray lets messages arrive out of order. Stray is called under the network's lock.
func (n *Net) SetStray(stray Stray) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.stray = stray
}

// Sent counts the messages so far.
func (n *Net) Sent() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.sent
}

// Tried counts the messages that a connected device has tried to send, suspended or not.
func (n *Net) Tried(d ids.Device) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ports[d].tried
}

// Unplug cuts a device's present connection off for good, as a crash does.
func (n *Net) Unplug(d ids.Device) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.ports, d)
}

// Connect attaches a device, in place of any earlier connection with its key.
func (n *Net) Connect(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
	return n.ConnectAt(level.Latest, key, h), nil
}

// ConnectAt is Connect for a program of a given level.
func (n *Net) ConnectAt(own level.Level, key ed25519.PrivateKey, h link.Handler) link.Network {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := &port{
		net: n, self: ids.DeviceOf(key), handler: h, loop: loop.New(), pipes: map[pipeName]*pipe{},
		delays: map[ids.Device]time.Duration{}, heard: map[ids.Device]time.Time{},
	}
	p.levels = map[ids.Device]level.Level{p.self: own}
	n.ports[p.self] = p
	return p
}

type port struct {
	net       *Net
	self      ids.Device
	handler   link.Handler
	loop      *loop.Loop
	suspended bool
	tried     int
	pipes     map[pipeName]*pipe
	// delays holds how long the latest Early or Urgent message to each peer took.
	delays map[ids.Device]time.Duration
	heard  map[ids.Device]time.Time
	// levels holds its own, and those of the peers that it has heard.
	levels map[ids.Device]level.Level
}

type pipeName struct {
	to   ids.Device
	lane link.Lane
}

type packet struct {
	due     time.Time
	message []byte
}

// pipe keeps one lane's messages in order.
type pipe struct {
	packets []packet
	// leaving is the message at the front. It leaves at an even rate, from began until it is due.
	leaving packet
	began   time.Time
}

func (p *port) up() bool { return p != nil && !p.suspended && p.net.ports[p.self] == p }

// Send takes a frame apart, so that each strand's message can meet a fate of its own, and be seen as an envelope there.
func (p *port) Send(to ids.Device, m link.Message) {
	if !wire.IsFrame(m.Data) {
		p.send(to, m.Lane, m.Data, m.Data)
		return
	}
	err := wire.UnmarshalFrame(m.Data, func(e *wire.Envelope, _ int) {
		shown, peer := wire.Marshal(e), e.GetPeer()
		stamp := peer.GetStamp()
		peer.Stamp = nil
		part := wire.AppendPart(nil, ids.Strand(e.GetStrand()), e.GetHistory(), stamp.GetIncarnation(), peer)
		p.send(to, m.Lane, wire.MarshalFrame(stamp, part), shown)
	})
	if err != nil {
		panic(err) // a node made it
	}
}

func (p *port) send(to ids.Device, lane link.Lane, message, shown []byte) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	p.tried++
	if !p.up() {
		return
	}
	p.net.sent++
	delay, lost := p.net.fate(p.self, to, lane, shown)
	if lost {
		return
	}
	if lane <= link.Urgent {
		p.delays[to] = delay
	}
	name := pipeName{to, lane}
	if p.net.stray != nil {
		if late, strays := p.net.stray(to); strays {
			time.AfterFunc(delay+late, func() { p.deliver(name, message) })
			if lane != link.Early {
				return
			}
		}
	}
	if p.pipes[name] == nil {
		p.pipes[name] = new(pipe)
		go p.carry(name, p.pipes[name])
	}
	through := p.pipes[name]
	through.packets = append(through.packets, packet{time.Now().Add(delay), message})
}

func (p *port) Unsent(to ids.Device, lane link.Lane) int {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	through := p.pipes[pipeName{to, lane}]
	if through == nil || !time.Now().Before(through.leaving.due) {
		return 0
	}
	return int(float64(len(through.leaving.message)) * float64(time.Until(through.leaving.due)) / float64(through.leaving.due.Sub(through.began)))
}

// UnsentOf tells no strands apart.
func (p *port) UnsentOf(to ids.Device, _ ids.Strand) int { return p.Unsent(to, link.Steady) }

// Delivering knows of a loss at once, since nothing here is resent.
func (p *port) Delivering(to ids.Device, lane link.Lane) bool {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	return p.pipes[pipeName{to, lane}] != nil
}

// Delay adds up the latest delay in each direction, once the peer has been heard.
func (p *port) Delay(peer ids.Device) time.Duration {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	other := p.net.ports[peer]
	if other == nil || p.heard[peer].IsZero() {
		return 0
	}
	return p.delays[peer] + other.delays[p.self]
}

func (p *port) Estimate(peer ids.Device) link.Estimate {
	return link.Estimate{Delay: p.Delay(peer), At: p.Heard(peer)}
}

func (p *port) Heard(peer ids.Device) time.Time {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	return p.heard[peer]
}

func (p *port) GaveUp(peer ids.Device) bool { return p.Path(peer).Offline }

func (*port) Repeat(ids.Device) {}

func (*port) BusyUntil(ids.Device) time.Time { return time.Time{} }

func (p *port) Level(d ids.Device) level.Level {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	return p.levels[d]
}

func (p *port) carry(name pipeName, through *pipe) {
	for {
		p.net.mu.Lock()
		if len(through.packets) == 0 {
			delete(p.pipes, name)
			p.net.mu.Unlock()
			return
		}
		next := through.packets[0]
		through.packets, through.leaving, through.began = through.packets[1:], next, time.Now()
		p.net.mu.Unlock()
		time.Sleep(time.Until(next.due))
		p.deliver(name, next.message)
	}
}

func (p *port) deliver(name pipeName, message []byte) {
	p.net.mu.Lock()
	target := p.net.ports[name.to]
	up := target.up()
	if up {
		target.heard[p.self], target.levels[p.self] = time.Now(), p.levels[p.self]
	}
	p.net.mu.Unlock()
	if up {
		target.handler.Receive(p.self, name.lane, slices.Clone(message))
	}
}

// BulkFrom counts nothing: it is for following a message on its way, and here each comes whole.
func (p *port) BulkFrom(ids.Device) int64 { return 0 }

func (p *port) Spread(ids.Device, int) {}

// StandAside has nothing to do, since only one copy of a device is connected at a time.
func (p *port) StandAside(ids.Strand) {}
func (p *port) TakeBack(ids.Strand)   {}

func (p *port) Publish(secret [32]byte, _ []string, record []byte) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	if p.net.ports[p.self] != p || record == nil && rendezvous.Gated(secret) == secret {
		return // it has been unplugged, or the record is never withdrawn
	}
	if p.net.records[secret] == nil {
		p.net.records[secret] = map[ids.Device][]byte{}
	}
	if p.net.records[secret][p.self] = record; record == nil {
		delete(p.net.records[secret], p.self)
	}
}

// Guard has nothing to do, since only one copy of a device is connected at a time.
func (*port) Guard([32]byte, func([]byte) bool) {}

// SilenceRelay has the relay answer no question about records until end is called, which drops what was filed meanwhile.
// Messages still pass, as they do by direct paths.
func (n *Net) SilenceRelay() (end func()) {
	n.silent.Store(true)
	restore := n.SnapshotRecords()
	return func() {
		restore()
		n.silent.Store(false)
		n.spoken.Broadcast()
	}
}

func (n *Net) awaitRelay(ctx context.Context) error {
	return n.spoken.Until(ctx, func() bool { return !n.silent.Load() })
}

func (p *port) Filed(ctx context.Context, _ [32]byte, _ string) error { return p.net.awaitRelay(ctx) }

func (p *port) Lookup(ctx context.Context, secret [32]byte, _ []string, found func(ids.Device, []byte)) error {
	if err := p.net.awaitRelay(ctx); err != nil {
		return err
	}
	p.net.mu.Lock()
	records := maps.Clone(p.net.records[secret])
	p.net.mu.Unlock()
	for _, publisher := range slices.SortedFunc(maps.Keys(records), ids.Device.Compare) {
		found(publisher, records[publisher])
	}
	return nil
}

func (p *port) Read(ctx context.Context, secret [32]byte, _ string, publisher ids.Device, key ed25519.PrivateKey) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	if err := p.net.awaitRelay(ctx); err != nil {
		return nil, err
	}
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	signer := ids.DeviceOf(key)
	return rendezvous.Secret(secret).Pass(p.net.records[secret][publisher], signer[:]), nil
}

func (p *port) suspend(suspended bool) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	p.suspended = suspended
}

func (p *port) Suspend()     { p.suspend(true) }
func (p *port) Resume()      { p.suspend(false) }
func (p *port) Close() error { p.suspend(true); p.loop.Close(); return nil }

func (p *port) Loop() *loop.Loop { return p.loop }

func (*port) SetCircle(ids.Strand, link.Circle) {}
func (*port) DropCircle(ids.Strand)             {}
func (*port) SetMetered(bool)                   {}
func (*port) Changed()                          {}

func (p *port) Path(to ids.Device) link.Path {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	if !p.net.ports[to].up() {
		return link.Path{Kind: link.NoPath, Offline: true}
	}
	return link.Path{Kind: link.Relayed, Level: p.levels[to]}
}

func (*port) CheckRelay(context.Context, string, link.Way) error { return nil }

func (p *port) Relays(ids.Strand) []link.RelayState {
	relay := link.RelayState{Address: "simulated", Reserved: true, RoundTrip: 20 * time.Millisecond}
	if p.net.TellsTime {
		relay.Time = time.Now().Round(0)
	}
	return []link.RelayState{relay}
}
