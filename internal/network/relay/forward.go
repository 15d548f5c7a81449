package relay

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/observe"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/fairshare"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

// turn is one goroutine's work on one batch of packets. Frames for one connection share a packet, and all the
// packets share a system call. Nothing in a turn waits for anything.
type turn struct {
	*Server
	socket datagram.Socket
	// shedder is nil but for a socket's reader.
	shedder *shedder
	now     time.Time

	batch *datagram.Batch
	// owners holds the connection of each packet in the batch, or nil for a refusal. open indexes the latest of each.
	owners []*guest
	open   map[*guest]int

	due       []queued
	received  int
	forwarded [hop.Classes]int
	nonce     hop.Nonce
	scratch   [hop.MaxBody]byte
}

var turns = sync.Pool{New: func() any { return &turn{open: map[*guest]int{}} }}

func (s *Server) startTurn(socket datagram.Socket) *turn {
	t := turns.Get().(*turn)
	t.Server, t.socket, t.now, t.batch = s, socket, time.Now(), datagram.NewBatch()
	return t
}

// finish seals and sends.
func (t *turn) finish() {
	bytes := 0
	for i, g := range t.owners {
		p := &t.batch.Packets[i]
		if g != nil {
			p.Data = g.Key.SealDown(p.Data)
			if hop.IsFull(p.Data) {
				g.fullSent.Add(1)
			}
		}
		bytes += len(p.Data) + datagram.Overhead
	}
	if len(t.open) < len(t.owners) {
		t.batch.Gather(func(i int) int { return t.open[t.owners[i]] })
	}
	t.batch.Send(t.socket)
	t.meter.sent.Add(int64(bytes))
	t.metrics.received.Add(float64(t.received))
	t.metrics.sent.Add(float64(len(t.owners)))
	for class, n := range t.forwarded {
		if n > 0 {
			t.metrics.forwarded[class].Add(float64(n))
		}
	}
	t.received = 0
	clear(t.owners)
	clear(t.open)
	t.Server, t.socket, t.shedder, t.batch, t.owners, t.forwarded = nil, nil, nil, nil, t.owners[:0], [hop.Classes]int{}
	turns.Put(t)
}

// serve forwards what comes to one socket, until that is closed.
func (s *Server) serve(socket datagram.Socket) {
	shedder := new(shedder)
	socket.Serve(func(packets []datagram.Packet) { s.serveBatch(socket, shedder, packets) })
}

func (s *Server) serveBatch(socket datagram.Socket, shedder *shedder, packets []datagram.Packet) {
	t := s.startTurn(socket)
	t.shedder = shedder
	for i := range packets {
		shedder.observe(t.now, packets[i].Waited)
		observe.Wait("socket", packets[i].Waited)
		t.take(&packets[i])
	}
	if s.shaper != nil {
		t.sendDue()
	}
	t.finish()
}

// take handles one packet. It reports whether that keeps its stream open, as only a new one from a proved address does.
func (t *turn) take(p *datagram.Packet) bool {
	t.received++
	up, ok := hop.ParseUp(p.Data)
	if !ok {
		t.refuseOtherVersion(p)
		return false
	}
	if t.meter.overQuota() {
		t.refuse(p, up.Conn, hop.OverQuota)
		return false
	}
	if g := t.registry.sender(up); g != nil {
		// Storage's packets finish what has been started, so it is the others that go unread.
		if t.shedder != nil && t.shedder.isStale(p.Waited) && !g.storage.Load() {
			t.metrics.dropped[hop.Live].Inc()
			return false
		}
		frames, ok := g.Key.OpenUp(up, &t.nonce)
		return ok && t.read(g, up, p, frames)
	}
	t.admit(up, p)
	return false
}

// read acts on the frames of an authentic packet, and reports as [turn.take] does.
func (t *turn) read(g *guest, up hop.Up, p *datagram.Packet, frames []byte) bool {
	if !g.salted.Load() && speaksSalted(up, frames) && !t.registry.salt(g) {
		t.remove(g)
		t.refuse(p, up.Conn, hop.BadTicket) // so that it draws another id
		return false
	}
	a := g.arrive(p, up.Counter, t.now)
	if a.returned {
		t.release(g)
	}
	if !a.fresh {
		return false
	}
	g.received.Add(1)
	if hop.IsFull(p.Data) {
		g.fullReceived.Add(1)
	}
	if ok, tell := t.shaper.admits(t.now, g, frames); !ok {
		if tell {
			t.refuse(p, g.id, hop.Busy)
		}
		return false
	}
	stamp, owesStatus, owesTally := uint64(0), false, false
	for f := range hop.Frames(frames) {
		owesStatus = owesStatus || a.doubted && (!f.IsLetter() && !f.OffersSalt() || g.challenged.Load())
		switch f.Type {
		case hop.TypeSend, hop.TypeCall:
			t.forward(g, &f, p)
		case hop.TypePing:
			if ping, ok := hop.ParsePing(f.Body); ok {
				t.ping(g, ping, up.Counter, p.Peer)
				stamp, owesStatus = ping.Stamp, true
			} else if len(f.Body) == 0 {
				owesTally = true
			}
		case hop.TypeGrant:
			t.grant(g, f.Body, a)
		case hop.TypeRequest:
			t.request(g, f.Body, up.Counter)
		case hop.TypeBye:
			// A goodbye that was overtaken is from before the device woke again.
			if a.newest {
				t.remove(g)
			}
			return false
		}
	}
	if owesTally && owesStatus { // it never costs a packet of its own, but at a cap
		tally := hop.Tally{
			Counter: uint32(up.Counter), Received: g.received.Load(), Sent: g.sent.Load(),
			FullReceived: g.fullReceived.Load(), FullSent: g.fullSent.Load(),
		}
		t.sendAtOnce(g, tally.Frame(t.scratch[:0]))
	}
	if owesStatus {
		t.status(g, stamp, up.Kind == hop.KindHello)
	}
	return p.Peer.Stream != nil && g.isProvedAt(p.Peer)
}

// speaksSalted looks only at the first frame, which is where an offer is.
func speaksSalted(up hop.Up, frames []byte) bool {
	for f := range hop.Frames(frames) {
		return up.Version == hop.Salted || f.OffersSalt()
	}
	return false
}

func (t *turn) forward(from *guest, f *hop.Frame, p *datagram.Packet) {
	to, asks, echo, waited := t.receiver(f), f.IsAsk(), f.Echo, p.Waited
	if f.Asks, f.Echo = false, false; to == nil && f.ToStorage && f.Type == hop.TypeCall {
		t.favours.add(t.now, from.Device, f.Device)
	}
	if to == nil || to.superseded.Load() {
		f.Type, f.Body = hop.TypeAbsent, append(t.scratch[:0], 0)
		if t.registry.hasTurnedAway(t.now) || t.leaving.Load() || t.bans.has(f.Device) {
			f.Body[0] = 1
		}
		t.sendAtOnce(from, *f)
		return
	}
	if f.ToStorage {
		if t.favours.add(t.now, from.Device, to.Device); !to.storage.Load() {
			to.storage.Store(true)
		}
	}
	if f.Class == hop.Quorum && (!f.ToStorage || !t.favours.has(t.now, to.Device, from.Device)) {
		f.Class = hop.Live
	}
	if s := t.shedder; s != nil && (s.sheds(f.Class, pairOf(from, to), waited) || s.isStale(waited) && !t.favours.has(t.now, to.Device, from.Device)) {
		t.metrics.dropped[f.Class].Inc()
		return
	}
	if f.Conn = from.id; f.Type == hop.TypeCall {
		f.Type, f.Device = hop.TypeCalled, from.Device
	}
	from.bytes.Add(int64(len(f.Body)))
	echo = echo && (t.shedder == nil || !t.shedder.sheds(hop.Bulk, 0, waited))
	if echo && f.IsLetter() && f.Type == hop.TypeSend && !to.storage.Load() { // nothing passes a host's gate this way
		t.echoes.add(t.now, from, to, f)
	}
	t.pass(from, to, f, asks, fairshare.SourceOf(p.Peer.Addr.Addr()))
}

// receiver returns the connection that a frame is for, or nil.
func (t *turn) receiver(f *hop.Frame) *guest {
	if f.Type != hop.TypeCall {
		return t.registry.guest(f.Conn)
	}
	if to := t.registry.reservation(f.Device); to != nil || !f.ToStorage {
		return to
	}
	if to := t.registry.standingBy(f.Device); to != nil {
		return to
	}
	seated, displaced := t.registry.seatStorage(f.Device)
	for _, g := range []*guest{seated, displaced} {
		if g != nil {
			t.status(g, 0, false)
		}
	}
	return seated
}

// offer sends a frame that counts against the bandwidth cap, now or in its turn.
func (t *turn) offer(from, to *guest, f *hop.Frame) { t.offerMarked(from, to, f, nil) }

// offerMarked has a mark follow the frame, unless that is nil.
func (t *turn) offerMarked(from, to *guest, f *hop.Frame, mark *hop.Mark) {
	if t.shaper == nil || t.shaper.pass(t.now, from, to, f, mark) {
		t.deliver(to, f, mark)
	}
}

func (t *turn) deliver(to *guest, f *hop.Frame, mark *hop.Mark) {
	if f.Type != hop.TypeStatus {
		to.bytes.Add(int64(len(f.Body)))
		t.forwarded[f.Class] += len(f.Body)
		observe.Sent(f.Class.String(), len(f.Body))
	}
	if t.send(to, f); mark != nil {
		t.sendAtOnce(to, mark.Frame())
	}
}

// send adds a frame to the connection's packet.
func (t *turn) send(g *guest, f *hop.Frame) {
	at, ok := g.spend(f, &t.held)
	if !ok {
		if !g.challenged.Load() { // it has sent only letters
			t.status(g, 0, false)
		}
		return
	}
	i, ok := t.open[g]
	if !ok || len(t.batch.Packets[i].Data)+f.Size() > hop.MaxUnsealed || t.batch.Packets[i].Peer != at {
		// Padding saves time and costs bytes, which a cap or a doubted address can't spare.
		if ok && t.shaper == nil && g.isProvedAt(at) {
			t.batch.Packets[i].Data = hop.Pad(t.batch.Packets[i].Data)
		}
		i = t.batch.Add(at)
		g.sent.Add(1)
		t.open[g], t.owners = i, append(t.owners, g)
		if p := &t.batch.Packets[i]; g.salted.Load() {
			p.Data = t.run.AppendSaltedHeader(p.Data, g.id, t.now)
		} else {
			p.Data = t.run.AppendHeader(p.Data, g.id)
		}
	}
	t.batch.Packets[i].Data = f.Append(t.batch.Packets[i].Data)
}

// ping changes a reservation only once the address is proved, which a replayed packet can't do.
func (t *turn) ping(g *guest, ping hop.Ping, counter uint64, from datagram.Endpoint) {
	if !g.prove(from, counter, ping.Challenge) {
		return
	}
	if displaced := t.registry.reserve(g, fairshare.SourceOf(from.Addr.Addr()), ping, t.now); displaced != nil {
		t.status(displaced, 0, false)
	} else if t.registry.standing(g) == hop.Full {
		t.metrics.full.Inc()
	}
	t.release(g)
}

// release sends the frames that were waiting for the address to be proved.
func (t *turn) release(g *guest) {
	for _, f := range g.takeHeld(&t.held) {
		t.send(g, &f)
	}
}

func (t *turn) status(g *guest, stamp uint64, withTicket bool) {
	s := hop.Status{Standing: t.registry.standing(g), Leaving: t.leaving.Load(), Stamp: stamp, Time: uint32(t.now.Unix())}
	g.challenged.Store(true)
	g.mu.Lock()
	if s.Challenge = g.challenge; g.at.Stream == nil {
		s.Observed = g.at.Addr
	}
	g.mu.Unlock()
	if s.Challenge == 0 {
		s.Successor = t.successor
	}
	if withTicket {
		s.Ticket = t.checker.Ticket(g.id, g.Identity, t.now.Add(timing.TicketLife))
	}
	// It waits its turn like any live frame, so that a relay which can carry none is not taken for one that works.
	f := s.Frame()
	f.Class = hop.Live
	t.offer(g, g, &f)
}

func (t *turn) request(g *guest, body []byte, counter uint64) {
	const idSize = 4
	if len(body) < idSize {
		return
	}
	// A replayed filing would bring an old record back, so none is taken before the address has been proved.
	// So would one that a later filing has overtaken. If that is still wanted, the device sends it again.
	if rendezvous.IsPut(body[idSize:]) && (!g.proven.Load() || !g.filesInOrder(counter)) {
		return
	}
	reply := t.board.Serve(append(t.scratch[:0], body[:idSize]...), g.Device, t.registry.source(g), body[idSize:], t.now)
	if !rendezvous.IsReceipt(body[idSize:], reply[idSize:]) || !t.lasting.hold(g, reply, t.now) {
		t.reply(g, reply)
	}
}

// reply has a phone's records wait for payments. They are large, and a crowd that is late looks its voters up.
func (t *turn) reply(g *guest, body []byte) {
	class := hop.Feed
	if g.storage.Load() {
		class = hop.Live
	}
	t.offer(g, g, &hop.Frame{Type: hop.TypeReply, Class: class, Body: body})
}
