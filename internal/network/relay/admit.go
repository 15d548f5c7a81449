package relay

import (
	"bytes"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/fairshare"
	"github.com/strandline/strandline/internal/network/hop"
)

const (
	// helloQueue is about a tenth of a second of one core's public-key work.
	helloQueue = 512
	// hellosTogether is how many are checked between two chances for the forwarding to run.
	hellosTogether = 8
)

var reasonNames = map[hop.Reason]string{
	hop.OtherVersion: "version", hop.Unknown: "unknown", hop.BadTicket: "ticket", hop.WrongPass: "pass",
	hop.Busy: "busy", hop.Banned: "banned", hop.OverQuota: "quota", hop.WrongKey: "key",
}

// admit handles a packet for a connection that the relay doesn't know. It costs a few hashes at most.
func (t *turn) admit(up hop.Up, p *datagram.Packet) {
	switch {
	case up.Kind == hop.KindUp:
		t.refuse(p, up.Conn, hop.Unknown)
	case t.shedder != nil && t.shedder.isStale(p.Waited):
		// What it sent next would go unread. This way it waits, and those that are in can finish.
		t.refuse(p, up.Conn, hop.Busy)
	case up.Kind == hop.KindTicket:
		if identity, ok := t.checker.OpenTicket(up, t.now); ok {
			t.enter(identity, up, p)
		} else {
			t.refuse(p, up.Conn, hop.BadTicket)
		}
	case !t.checker.HasPass(up):
		t.refuse(p, up.Conn, hop.WrongPass)
	default:
		if h := t.opened.find(up.Conn); h != nil {
			t.welcome(h, up, p)
			return
		}
		select {
		case t.hellos <- datagram.Packet{Data: bytes.Clone(p.Data), Peer: p.Peer}:
		default:
			t.refuse(p, up.Conn, hop.Busy)
		}
	}
}

// enter keeps a connection only if the packet is authentic, since anyone on the path can copy a credential.
func (t *turn) enter(identity hop.Identity, up hop.Up, p *datagram.Packet) {
	frames, ok := identity.Key.OpenUp(up, &t.nonce)
	if !ok {
		return
	}
	if t.bans.has(identity.Device) {
		t.refuse(p, up.Conn, hop.Banned)
		return
	}
	newcomer := &guest{id: up.Conn, Identity: identity}
	newcomer.count = hop.Mark(ids.Nonce())
	newcomer.heard.Store(t.now.UnixNano())
	g, evicted := t.registry.enter(newcomer, fairshare.SourceOf(p.Peer.Addr.Addr()))
	if evicted != nil {
		t.remove(evicted)
	}
	if g == nil {
		t.refuse(p, up.Conn, hop.Busy)
		return
	}
	t.metrics.connected.Inc()
	t.read(g, up, p, frames)
}

// checkHellos does the public-key work. It rests for as long as it has worked, so that even on one core the
// forwarding has half the time, and never waits more than a millisecond or so.
func (s *Server) checkHellos() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case first := <-s.hellos:
			t := s.startTurn(s.sockets[0])
			began := t.now
			t.checkHello(&first)
			crowd := t.checkWaitingHellos()
			t.finish()
			if crowd {
				task.Sleep(s.ctx, min(time.Since(began), 2*timing.Granularity))
			}
		}
	}
}

func (t *turn) checkWaitingHellos() (more bool) {
	for range hellosTogether - 1 {
		select {
		case p := <-t.hellos:
			t.checkHello(&p)
		default:
			return false
		}
	}
	return true
}

func (t *turn) checkHello(p *datagram.Packet) {
	up, _ := hop.ParseUp(p.Data) // it has been parsed before
	if t.registry.guest(up.Conn) != nil {
		t.take(p)
		return
	}
	h := t.opened.find(up.Conn)
	if h == nil {
		h = &openedHello{conn: up.Conn}
		h.Identity, h.err = t.checker.OpenHello(up)
		t.opened.add(h)
		t.metrics.hellos.Inc()
	}
	t.welcome(h, up, p)
}

func (t *turn) welcome(h *openedHello, up hop.Up, p *datagram.Packet) {
	if h.err != nil {
		t.refuse(p, up.Conn, hop.WrongKey)
	} else {
		t.enter(h.Identity, up, p)
	}
}

func (t *turn) refuse(p *datagram.Packet, conn hop.ConnID, reason hop.Reason) {
	t.metrics.refusals[reason].Inc()
	t.shaper.charge(t.now, hop.RefusalSize+datagram.Overhead)
	i := t.batch.Add(p.Peer)
	t.owners = append(t.owners, nil)
	t.batch.Packets[i].Data = hop.Refusal{Reason: reason, RetrySeconds: 1, Counter: hop.CounterOf(p.Data)}.Append(t.batch.Packets[i].Data, conn)
}

// refuseOtherVersion answers any later version. The first, which was QUIC, couldn't read an answer, so it is only counted.
func (t *turn) refuseOtherVersion(p *datagram.Packet) {
	const quicBit, quicInitialSize = 0x40, 1200
	prefix, _ := hop.ParsePrefix(p.Data)
	switch {
	case prefix.Version >= quicBit && len(p.Data) >= quicInitialSize:
		t.metrics.refusals[hop.OtherVersion].Inc()
		t.oldVersion.Do(func() {
			t.log.Warn("a device that speaks an older version of the protocol may be calling; it must be upgraded to use this relay")
		})
	case prefix.Version < quicBit && !prefix.IsSpoken() && prefix.Kind != hop.KindRefusal && len(p.Data) > 2*hop.RefusalSize:
		t.refuse(p, prefix.Conn, hop.OtherVersion)
	}
}
