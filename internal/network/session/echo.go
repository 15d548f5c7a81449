package session

import (
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// A lost packet is resent after a round trip and more. On a radio that is over 130 ms, and a payment has six packets
// that may each be lost. So on a long path that isn't known to be sound, an urgent packet that no other follows is
// sent twice. The echo has the same bytes, so its receiver drops it unread and its own loss leaves no gap.
// It stops when there is a queue, and relays drop it first. See journal/lossy-links.md.

// Echo is the channel that [Session.Next] gives for an echo.
const Echo = signals + 1

// A path counts as sound after soundAfter urgent packets with no loss and no long pause.
const soundAfter = 64

// echo is a copy of the latest urgent packet.
type echo struct {
	packet []byte
	due    time.Time // or zero
	// streak counts the urgent packets since the last pause, and sentAt is when the latest left.
	streak int
	sentAt time.Time
}

// noteForEcho is given each urgent packet that wants an acknowledgement.
func (s *Session) noteForEcho(now time.Time, packet []byte) {
	e, trip := &s.echo, &s.senders[Urgent].trip
	if now.Sub(e.sentAt) > timing.LossMemory {
		e.streak = 0
	}
	e.streak, e.sentAt, e.due = e.streak+1, now, time.Time{}
	suspect := e.streak <= soundAfter || now.Sub(s.lossAt) <= timing.LossMemory
	if suspect && !s.Quorum && trip.least >= timing.LongTrip && trip.latest-trip.least < timing.UrgentQueue && s.senders[Urgent].timeouts == 0 {
		e.packet, e.due = append(e.packet[:0], packet...), now.Add(timing.EchoGap)
	}
}

// takeEcho appends the echo to b if it is due, and otherwise returns nil.
func (s *Session) takeEcho(now time.Time, b []byte) []byte {
	e, flying := &s.echo, s.senders[Urgent].flying
	if e.due.IsZero() || now.Before(e.due) {
		return nil
	}
	if now.Sub(e.due) > timing.HostDelay { // this machine is behind, which may be all that has made the path look long
		e.packet, e.due = nil, time.Time{}
		return nil
	}
	for _, p := range flying[max(0, len(flying)-1):] {
		for _, c := range p.chunks {
			c.lane.resent += len(c.data)
		}
	}
	b = append(b, e.packet...)
	e.packet, e.due = nil, time.Time{}
	return b
}
