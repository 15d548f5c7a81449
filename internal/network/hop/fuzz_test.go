package hop

import (
	"bytes"
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/noisekey"
)

var (
	deviceKey = noisekey.New(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32)))
	relayKey  = noisekey.New(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32)))
)

func FuzzFrames(f *testing.F) {
	status := Status{Standing: Reserved, Observed: netip.MustParseAddrPort("[2001:db8::1]:7"), Ticket: make([]byte, ticketSize), Successor: "x"}
	for _, frame := range []Frame{
		Ping{Reserve: true}.Frame(), status.Frame(), {Type: TypeCalled, Class: Bulk, Conn: 1, Body: []byte("hi")},
		Mark(7).Frame(), Grant{7, 3}.Frame(), {Type: TypeWait, Body: WaitBody(time.Second)}, {Type: TypeSend, Asks: true, ToStorage: true},
	} {
		f.Add(frame.Append(frame.Append(nil)))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var again []byte
		for frame := range Frames(b) {
			again = frame.Append(again)
			ParsePing(frame.Body)
			if mark, ok := ParseMark(frame.Body); ok && !bytes.Equal(mark.Frame().Body, frame.Body) {
				t.Errorf("%x was read as %v", frame.Body, mark)
			}
			if grant, ok := ParseGrant(frame.Body); ok && !bytes.Equal(grant.Frame().Body, frame.Body) {
				t.Errorf("%x was read as %v", frame.Body, grant)
			}
			if wait, ok := ParseWait(frame.Body); ok && !bytes.Equal(WaitBody(wait), frame.Body) {
				t.Errorf("%x was read as %v", frame.Body, wait)
			}
			if tally, ok := ParseTally(frame.Body); ok && !bytes.Equal(tally.Frame(nil).Body, frame.Body) {
				t.Errorf("%x was read as %+v", frame.Body, tally)
			}
			if s, ok := ParseStatus(frame.Body); ok {
				if same, _ := ParseStatus(s.Frame().Body); same.Observed != s.Observed || same.Successor != s.Successor {
					t.Errorf("%+v became %+v", s, same)
				}
			}
		}
		if !bytes.HasPrefix(b, again) {
			t.Errorf("%x was read as %x", b, again)
		}
	})
}

// FuzzPacket changes real packets by a mask, since their keys differ in every run.
func FuzzPacket(f *testing.F) {
	checker, now := NewChecker(relayKey, Pass{1}), time.Now()
	hello, err := NewHello(deviceKey, relayKey.Device)
	if err != nil {
		f.Fatal(err)
	}
	up := func(kind Kind, credential []byte) []byte {
		return hello.Key.SealUp(append(AppendUpHeader(nil, kind, hello.Conn, 7, credential), "frames"...), new(Nonce))
	}
	salted := *hello
	salted.Salted = true
	ticket := checker.Ticket(hello.Conn, Identity{deviceKey.Device, hello.Key}, now.Add(time.Hour))
	genuine := [][]byte{
		hello.Key.SealUp(append(salted.AppendHeader(nil, KindTicket, 7, ticket, now), "frames"...), new(Nonce)),
		hello.Key.SealDown(append(NewRun().AppendSaltedHeader(nil, hello.Conn, now), "frames"...)),
		up(KindUp, nil), up(KindHello, hello.Credential(Pass{1})),
		up(KindTicket, ticket),
		hello.Key.SealDown(append(NewRun().AppendHeader(nil, hello.Conn), "frames"...)),
	}
	opens := func(packet []byte) bool {
		ParseRefusal(packet)
		if _, _, ok := hello.Key.OpenDown(bytes.Clone(packet)); ok {
			return true
		}
		up, ok := ParseUp(packet)
		id := Identity{Key: hello.Key}
		if ok && up.Kind == KindTicket {
			id, ok = checker.OpenTicket(up, now)
		} else if ok && up.Kind == KindHello {
			id, err = checker.OpenHello(up)
			ok = err == nil && checker.HasPass(up)
		}
		if ok {
			_, ok = id.Key.OpenUp(up, new(Nonce))
		}
		return ok
	}
	for which := range genuine {
		f.Add(uint8(which), []byte{}, uint8(0))
		f.Add(uint8(which), []byte{0, 1}, uint8(0))
		f.Add(uint8(which), append(make([]byte, 15), 1), uint8(1))
	}
	f.Fuzz(func(t *testing.T, which uint8, mask []byte, cut uint8) {
		original := genuine[int(which)%len(genuine)]
		packet := append(bytes.Clone(original), make([]byte, max(0, len(mask)-len(original)))...)
		for i, b := range mask {
			packet[i] ^= b
		}
		packet = packet[:max(0, len(packet)-int(cut))]
		if intact := bytes.Equal(packet, original); opens(packet) != intact {
			t.Errorf("intact = %v, but it was judged otherwise", intact)
		}
	})
}
