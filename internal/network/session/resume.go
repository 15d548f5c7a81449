package session

import "time"

// Resume returns a session whose keys and greetings have come from a visit, in place of a handshake. A packet that is
// given goes ahead of the session's own, until the peer shows that it has the keys.
func Resume(own, peer Greeting, seal, open [32]byte, delay time.Duration, ahead []byte) *Session {
	s, h := New(own.Index, delay), Handshake{Peer: peer}
	h.setKeys(own.Level, seal, open)
	s.Peer, s.keys = peer, h.keys
	s.flight = flight{packet: ahead, due: ahead != nil}
	return s
}
