package mesh

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/mesh/meshpb"
)

// Whenever the session changes, a message is delivered whole and once, or its last piece was lost with the session.
func TestFramesSurviveAnyCutsAndSessionChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var q queue
		var a assembler
		var s *session
		var want [][]byte
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				message := rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "message")
				q.push(message, 1<<20)
				want = append(want, message)
			},
			"write": func(t *rapid.T) {
				limit := rapid.IntRange(maxFrameHeader+1, 100).Draw(t, "limit")
				record := q.appendFrames(nil, s, link.Steady, limit)
				err := a.feed(record, link.MaxMessage)
				for _, got := range a.arrived {
					if !bytes.Equal(got.message, want[0]) {
						t.Fatalf("got %x, want %x", got.message, want[0])
					}
					want = want[1:]
				}
				a.arrived = nil
				if err != nil || len(record) > limit || len(want) != len(q.waiting()) {
					t.Fatalf("a record of %d bytes: %v; %d undelivered, %d queued", len(record), err, len(want), len(q.waiting()))
				}
			},
			"cut":            func(*rapid.T) { q.clear(); want = nil },
			"change session": func(*rapid.T) { s, a = &session{}, assembler{} },
		})
	})
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{frameStart | 1, 2, 1, 'a', framePing}, []byte{frameMore | 1, 1, 'b'})
	f.Add(appendTwin(nil, link.Urgent, 7, []byte("twin")), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var a assembler
		if a.feed(first, maxTwin) == nil {
			_ = a.feed(second, maxTwin)
		}
		delivered := 0
		for _, got := range a.arrived {
			if delivered += len(got.message); len(got.message) > maxTwin || got.lane > control || delivered > len(first)+len(second) {
				t.Fatalf("delivered %d bytes in lane %d", len(got.message), got.lane)
			}
		}
	})
}

func TestTwinFilterNeverPassesANumberTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var f twinFilter
		passed, highest := map[uint64]bool{}, uint64(0)
		for _, number := range rapid.SliceOfN(rapid.Uint64Range(1, 4*twinMemory), 8*twinMemory, -1).Draw(t, "numbers") {
			first := f.isFirst(number)
			if (first && passed[number]) || (!first && !passed[number] && number+twinMemory > highest) {
				t.Fatalf("number %d: first = %v", number, first)
			}
			passed[number], highest = passed[number] || first, max(highest, number)
		}
	})
}

func flightOf(t testing.TB, from keys, to string) []byte {
	h, err := from.handshake(idOf(to), true)
	if err != nil {
		t.Fatal(err)
	}
	flight, err := h.write(&meshpb.Hello{Early: [][]byte{[]byte("probe")}})
	if err != nil {
		t.Fatal(err)
	}
	return flight
}

func accepts(t testing.TB, callee, claimed string, flight []byte) bool {
	h, err := newKeys(keyOf(callee)).handshake(idOf(claimed), false)
	if err != nil {
		t.Fatal(err)
	}
	_, err = h.read(bytes.NewReader(flight))
	return err == nil
}

func TestRelayCannotLieAboutEitherEnd(t *testing.T) {
	flight := flightOf(t, newKeys(keyOf("a")), "b")
	forger := newKeys(keyOf("relay"))
	forger.self = idOf("a")
	switch {
	case !accepts(t, "b", "a", flight) || bytes.Contains(flight, []byte("probe")):
		t.Error("an honest flight must be accepted, and encrypted")
	case accepts(t, "b", "c", flight):
		t.Error("accepted under another caller's name")
	case accepts(t, "c", "a", flight):
		t.Error("accepted by another callee")
	case accepts(t, "b", "a", flightOf(t, forger, "b")):
		t.Error("accepted from a forger")
	}
}

func FuzzHandshake(f *testing.F) {
	f.Add(flightOf(f, newKeys(keyOf("c")), "b"))
	f.Add([]byte{version, 0, 0})
	f.Fuzz(func(t *testing.T, flight []byte) {
		if accepts(t, "b", "a", flight) {
			t.Error("accepted a flight that its caller never made")
		}
	})
}

func FuzzAddresses(f *testing.F) {
	f.Add([]byte{127, 0, 0, 1, 80, 0})
	f.Add([]byte{169, 254, 0, 1, 80, 0})
	f.Add([]byte{224, 0, 0, 1, 80, 0})
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, a := range dialable([][]byte{b}, false) {
			if ip := a.Addr().Unmap(); ip.IsLoopback() || ip.IsLinkLocalUnicast() || ip.IsMulticast() || ip.IsUnspecified() {
				t.Errorf("would dial %v", a)
			}
		}
	})
}
