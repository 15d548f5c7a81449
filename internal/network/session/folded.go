package session

// Folded is a session that has nothing to do, reduced to its secrets and numbers. It holds no pointer for the collector
// to follow. The peer notices no difference.
type Folded struct {
	Index   uint32
	Peer    Greeting
	secrets secrets
	trip    roundTrip

	sealed, signalled uint32
	// sent is each channel's next number. seen is the newest run that has come in it, with the end outside. Any packet
	// before that counts as a repeat, and is not acknowledged.
	sent [channels]uint32
	seen [channels + 1]struct{ from, to uint32 }
	// out and in are each lane's next chunks.
	out, in   [lanes]uint64
	floorOwed [lanes]bool
}

// Fold reports false unless the session has its keys, and nothing is under way in either direction.
// The session must not be used again, and the result unfolded only once, or two packets would get one nonce.
func (s *Session) Fold() (f Folded, ok bool) {
	if !s.Established() || s.Busy() || s.FlightDue() || !s.Deadline().IsZero() || s.Held() > 0 {
		return f, false
	}
	f = Folded{Index: s.Index, Peer: s.Peer, secrets: s.secrets, trip: s.senders[Urgent].trip, sealed: uint32(s.sealed), signalled: s.signalled}
	for c, out := range s.senders {
		if out != nil {
			f.sent[c] = out.next
		}
	}
	for c, r := range s.receivers {
		if len(r.spans) > 0 {
			f.seen[c].from, f.seen[c].to = r.spans[0].low, r.spans[0].high+1
		}
	}
	for l := range lanes {
		if s.out[l].owes() || s.out[l].stems != nil {
			return Folded{}, false
		}
		f.out[l], f.floorOwed[l], f.in[l] = s.out[l].next, s.out[l].floorOwed, s.in[l].next
	}
	s.keys = keys{}
	return f, true
}

// IsZero reports whether there is no session.
func (f *Folded) IsZero() bool { return f.secrets == secrets{} }

// Unfold returns the session, on a path that has yet to be measured.
func (f *Folded) Unfold() *Session {
	s := New(f.Index, 0)
	s.Peer, s.keys, s.sealed, s.signalled = f.Peer, f.secrets.expand(), int(f.sealed), f.signalled
	s.senders[Urgent].trip = f.trip
	for c, next := range f.sent {
		if next > 0 {
			out := s.sender(Channel(c))
			out.next, out.ackedTo, out.sampledTo, out.reroutedAt = next, next, next, next
		}
	}
	for c, seen := range f.seen {
		if seen.to > 0 {
			s.receivers[c] = receiver{spans: []span{{low: seen.from, high: seen.to - 1}}, below: seen.from}
		}
	}
	for l := range lanes {
		s.out[l].next, s.out[l].floorOwed, s.in[l].next = f.out[l], f.floorOwed[l], f.in[l]
	}
	return s
}
