package node

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/roles/voting"
	"github.com/strandline/strandline/internal/strands/strand"
)

// ticketPause is the least time between two rounds of tickets to one device.
const ticketPause = 30 * time.Second

// Receive implements [link.Handler].
func (n *Node) Receive(from ids.Device, lane link.Lane, message []byte) {
	select {
	case <-n.ready:
	default:
		return
	}
	if !wire.IsFrame(message) {
		id, isPeer := wire.Skim(message)
		a := arrival{from: from, lane: lane, data: message, size: len(message)}
		if lane == link.Early && !isPeer && len(message) <= messageOverhead {
			n.door.knock(n.slotOf(id), a)
		} else {
			n.enqueue(n.slotOf(id), a, isPeer)
		}
		return
	}
	missed := false
	err := wire.UnmarshalFrame(message, func(e *wire.Envelope, size int) {
		// One answer that a strand is unknown brings tickets for all, and a stranger's frame earns no more.
		if slot := n.slotOf(ids.Strand(e.GetStrand())); slot != nil || !missed {
			n.enqueue(slot, arrival{from: from, lane: lane, envelope: e, size: size}, true)
			missed = missed || slot == nil
		}
	})
	if err != nil {
		n.device.Logger.Debug("a malformed frame was cut short", "from", from.Short())
	}
}

// Displaced implements [link.Handler].
func (n *Node) Displaced() {
	n.device.Witness.Displaced()
	if n.displacements.Add(1) == 1 {
		n.spawn(n.checkSeats)
	}
}

// checkSeats asks the other voters, ever less often, whether the copy that displaced this node has taken its seats.
// An idle strand would never say.
func (n *Node) checkSeats() {
	for seen := int64(0); !n.displacements.CompareAndSwap(seen, 0); {
		seen = n.displacements.Load()
		for pause := timing.Answer; pause < timing.Rarely && n.displacements.Load() == seen; pause *= 2 {
			if !task.Sleep(n.ctx, pause) {
				return
			}
			n.sweep((*strand.Strand).CheckSeat)
		}
	}
}

// handle acts on a message. It may wait for the disk.
func (n *Node) handle(a arrival) {
	from, lane := a.from, a.lane
	e, err := a.decode()
	if err != nil {
		n.device.Logger.Debug("a malformed message was dropped", "from", from.Short(), "error", err)
		return
	}
	if lane == link.Early && !e.MayBeReplayed() {
		return
	}
	n.device.Metrics.Received(e)
	id, _ := ids.StrandFrom(e.GetStrand()) // the zero id names no strand
	var s *strand.Strand
	slot := n.slotOf(id)
	if slot != nil {
		s, _ = n.open(slot) // open has logged it
	}
	switch body := e.GetBody().(type) {
	case *wire.Envelope_Reply:
		n.device.Answered(from, body.Reply)
	case *wire.Envelope_Call:
		if slot == nil && body.Call.GetRollCall() {
			if voters := n.recordOfLeaving(id).GetCouncil(); voters != nil {
				n.device.Send(from, link.Urgent, ids.Strand{}, &wire.Envelope{Body: &wire.Envelope_Reply{Reply: voting.AnswerEmptyHanded(body.Call, voters)}})
				return
			}
		}
		n.serve(from, lane, id, s, body.Call, whyUnserved(slot, body.Call))
	case *wire.Envelope_Vitals:
		n.device.Vitals.Receive(time.Now(), from, body.Vitals)
	case *wire.Envelope_Cancel:
		n.calls.cancel(callID{from, body.Cancel.GetId()})
	case *wire.Envelope_Ticket:
		n.limited(allowance{peer: from}, func() {
			if n.restore(from, id, body.Ticket); slot == nil && n.slotOf(id) != nil {
				n.askAgainForTickets(from, id)
			}
		})
	case *wire.Envelope_Unknown:
		if s != nil && s.Router().Knows(from) {
			n.sendTickets(from, s)
		}
	case *wire.Envelope_StaleDisk:
		if s != nil && s.Router().Knows(from) {
			n.device.Witness.Accuse(from, body.StaleDisk)
		}
	default:
		if note := n.notes.speakingFor(id, s); note != nil && (e.GetProbe() != nil || e.GetPeer() != nil) {
			n.notes.answerProbe(from, id, note, e)
		} else if s != nil {
			s.Router().Receive(from, e)
		} else if slot == nil && (e.GetPeer() != nil || e.GetFeed() != nil || e.GetProbe() != nil) {
			n.device.Send(from, link.Urgent, id, &wire.Envelope{Body: &wire.Envelope_Unknown{Unknown: new(wire.Unknown)}})
		}
	}
}

// sendTickets helps a device that has lost one strand, and so probably all that it shares with this one.
func (n *Node) sendTickets(to ids.Device, missed *strand.Strand) {
	missed.Router().SendTicket(to)
	n.mu.Lock()
	due := time.Since(n.ticketed[to]) > ticketPause
	if due {
		n.ticketed[to] = time.Now()
	}
	n.mu.Unlock()
	if due {
		n.sweep(func(s *strand.Strand) { s.Router().SendTicket(to) })
	}
}

// askAgainForTickets goes on until a round has brought nothing new. Tickets come in crowds, of which some are dropped
// while their sender is still a stranger or the disk is slow, and nobody would send one again while its strand is idle.
func (n *Node) askAgainForTickets(from ids.Device, missed ids.Strand) {
	n.mu.Lock()
	due := !n.ticketsOwed[from]
	n.ticketsOwed[from] = true
	n.mu.Unlock()
	if due {
		n.spawn(func() {
			task.Sleep(n.ctx, ticketPause+timing.Answer)
			task.Locked(&n.mu, func() { delete(n.ticketsOwed, from) })
			n.device.Send(from, link.Urgent, missed, &wire.Envelope{Body: &wire.Envelope_Unknown{Unknown: new(wire.Unknown)}})
		})
	}
}
