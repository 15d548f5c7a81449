package relay

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

var goodbye = hop.Frame{Type: hop.TypeBye}

func TestPacketsOfAnEarlierWakingChangeNothing(t *testing.T) {
	for name, replayedFirst := range map[string]int{"after the waking": 0, "around the waking": 1} {
		t.Run(name, func(t *testing.T) {
			withRelay(t, Config{}, func(t *testing.T, r *rig) {
				server, phone := r.visitor("server").connect(true), r.visitor("phone").connect(true)
				phone.send(callTo(server, 10))
				phone.ping(false)
				phone.send(goodbye)
				recorded := phone.sent
				r.replay(recorded[:replayedFirst]...)
				phone.connect(true)
				server.take()
				for _, packet := range recorded {
					r.replay(packet)
					if calls, _ := server.take(); len(calls) > 0 || !server.reaches(phone) {
						t.Fatalf("a replay was acted on: %d calls, %+v", len(calls), r.Load())
					}
				}
			})
		})
	}
}

func TestReplayedWakingMovesNoReservation(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		server, before := r.visitor("server").connect(true), r.visitor("phone").connect(true)
		before.ping(true)
		r.restart()
		server.connect(true)
		if r.replay(before.sent...); r.Load().Reservations != 1 {
			t.Errorf("a replay made a reservation: %+v", r.Load())
		}
		r.restart()
		now := r.visitor("phone").connect(true)
		if r.replay(before.sent...); !server.connect(true).reaches(now) || now.latest().Standing != hop.Reserved {
			t.Error("a replay took the reservation")
		}
	})
}

func TestOvertakenPacketsUndoNothing(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		v := r.visitor("a").connect(false)
		late := [][]byte{v.seal(hop.KindUp, nil, hop.Ping{}.Frame()), v.seal(hop.KindUp, nil, goodbye)}
		v.ping(true)
		for _, packet := range late {
			if v.exchange(packet); r.Load() != (Load{1, 1}) {
				t.Errorf("load = %+v", r.Load())
			}
		}
	})
}

func TestReplayedFilingBringsNoOldRecordBack(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		v := r.visitor("storage").connect(true)
		ask := func(_ context.Context, request []byte) ([]byte, error) {
			v.send(hop.Frame{Type: hop.TypeRequest, Body: append([]byte{0, 0, 0, 0}, request...)})
			frames, _ := v.take()
			return frames[0].Body[4:], nil
		}
		file := func(text string) {
			must(rendezvous.Put(t.Context(), ask, []rendezvous.Filing{{Sealed: []byte(text)}}))
		}
		file("old")
		recorded := v.sent
		file("new")
		v.send(goodbye)
		r.replay(recorded...)
		v = r.visitor("reader").connect(false)
		if found := must(rendezvous.Get(t.Context(), ask, []rendezvous.Tag{{}})); len(found) != 1 || string(found[0].Sealed) != "new" {
			t.Errorf("found %q", found)
		}
	})
}

// RFC 9000, section 8: an address gets at most three times what it has sent, until it has shown that it receives.
func TestUnprovenAddressIsNotFlooded(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		server, v := r.visitor("server").connect(true), r.visitor("a")
		v.greet(hop.Ping{}.Frame(), lookup, lookup, lookup)
		for range 100 {
			server.send(hop.Frame{Type: hop.TypeSend, Conn: v.hello.Conn, Body: make([]byte, 1000)})
		}
		if v.received() > 3*len(v.sent[0]) || r.held.Load() != heldFrames {
			t.Errorf("%d bytes for %d, with %d frames held", v.received(), len(v.sent[0]), r.held.Load())
		}
		v.take()
		v.ping(false)
		if frames, _ := v.take(); len(frames) != heldFrames || r.held.Load() != 0 {
			t.Errorf("the proof released %d frames", len(frames))
		}
	})
}

func TestFramesForAConnectionThatHasGoneAreNotHeld(t *testing.T) {
	withRelay(t, Config{Bandwidth: 10_000}, func(t *testing.T, r *rig) {
		server, v := r.visitor("server").connect(true), r.visitor("a")
		v.greet()
		for range 20 {
			server.send(hop.Frame{Type: hop.TypeSend, Conn: v.hello.Conn, Body: make([]byte, 1000)})
		}
		v.send(goodbye)
		if time.Sleep(2 * timing.ConnIdle); r.held.Load() != 0 {
			t.Errorf("%d frames are counted as held for good", r.held.Load())
		}
	})
}

// A stream stays open for as long as it brings packets that count.
func TestRepeatedPacketDoesNotCount(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		v := r.visitor("a").connect(true)
		turn := r.startTurn(r.sockets[0])
		defer turn.finish()
		conn, _ := net.Pipe()
		stream := must(datagram.NewAcceptor()).Accept(conn, nil)
		stream.Close()
		counts := func(packet []byte) bool {
			return turn.take(&datagram.Packet{Data: bytes.Clone(packet), Peer: datagram.Endpoint{Stream: stream}})
		}
		if counts(v.sent[1]) || counts(v.seal(hop.KindUp, nil)) {
			t.Error("a packet counted before the stream had answered a challenge")
		}
		proof := v.seal(hop.KindUp, nil, hop.Ping{Challenge: r.registry.guest(v.hello.Conn).challenge}.Frame())
		if !counts(proof) || counts(proof) || !counts(v.seal(hop.KindUp, nil)) {
			t.Error("only a new packet should count")
		}
	})
}

// RFC 9000, section 9.3.2: a copy that outruns its original must not leave the connection at the copier's address.
func TestCopyThatOutrunsItsOriginalCutsNobodyOff(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		server, phone := r.visitor("server").connect(true), r.visitor("phone").connect(true)
		packet := phone.seal(hop.KindUp, nil, callTo(server, 10))
		r.replay(packet)
		server.send(callTo(phone, 1000))
		phone.exchange(packet)
		if frames, _ := phone.take(); len(frames) != 1 || !server.reaches(phone) {
			t.Errorf("the phone got %d frames, and is no longer reachable", len(frames))
		}
		if frames, _ := server.take(); len(frames) != 1 {
			t.Errorf("the packet was forwarded %d times", len(frames))
		}
	})
}

func TestPacketThatHundredsHaveOvertakenIsTakenOnce(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		server, phone := r.visitor("server").connect(true), r.visitor("phone").connect(true)
		forgotten := phone.seal(hop.KindUp, nil, callTo(server, 1))
		phone.counter += 2000
		late := phone.seal(hop.KindUp, nil, callTo(server, 2))
		phone.counter += 900
		phone.send()
		for _, packet := range [][]byte{forgotten, late, late} {
			phone.exchange(packet)
		}
		if frames, _ := server.take(); len(frames) != 1 || len(frames[0].Body) != 2 {
			t.Errorf("forwarded %v", frames)
		}
	})
}

func TestOvertakenFilingBringsNoOldRecordBack(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		v := r.visitor("storage").connect(true)
		var late []byte
		must(rendezvous.Put(t.Context(), func(_ context.Context, request []byte) ([]byte, error) {
			late = v.seal(hop.KindUp, nil, hop.Frame{Type: hop.TypeRequest, Body: append(make([]byte, 4), request...)})
			return nil, nil
		}, []rendezvous.Filing{{Sealed: []byte("old")}}))
		must(rendezvous.Put(t.Context(), v.ask, []rendezvous.Filing{{Sealed: []byte("new")}}))
		v.exchange(late)
		v.take()
		if found := must(rendezvous.Get(t.Context(), v.ask, []rendezvous.Tag{{}})); len(found) != 1 || string(found[0].Sealed) != "new" {
			t.Errorf("found %q", found)
		}
	})
}
