package relay

import (
	"testing"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

// FuzzGuest gives a relay any bytes, as a packet and as the frames of a connection that has the pass.
func FuzzGuest(f *testing.F) {
	s := must(Start(Config{Dir: f.TempDir(), Listen: relayAt.String(), Sockets: packetnet.New(1).Listen}))
	f.Cleanup(func() { _ = s.Close() })
	v := &visitor{device: keyOf(1).Device, hello: must(hop.NewHello(keyOf(1), s.address.Key))}
	ticket := s.checker.Ticket(v.hello.Conn, hop.Identity{Device: v.device, Key: v.hello.Key}, s.meter.savedAt.AddDate(3000, 0, 0))
	for _, frame := range []hop.Frame{hop.Ping{Reserve: true}.Frame(), callTo(v, 50), lookup, goodbye, {Type: hop.TypeRequest, Body: make([]byte, 40)}, hop.Grant{}.Frame()} {
		f.Add(frame.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		b = b[:min(len(b), datagram.MaxSize)]
		turn := s.startTurn(s.sockets[0])
		defer turn.finish() // which panics if a packet is too large
		if turn.take(packetFrom(elsewhere, b)) {
			t.Error("bytes with no key were taken for authentic")
		}
		if len(turn.batch.Packets) > 0 && len(turn.batch.Packets[0].Data) > len(b) {
			t.Error("the refusal is larger than the packet")
		}
		turn.take(packetFrom(elsewhere, v.seal(hop.KindTicket, ticket)))
		proof := hop.Ping{Reserve: true, Challenge: s.registry.guest(v.hello.Conn).challenge}.Frame()
		turn.take(packetFrom(elsewhere, v.seal(hop.KindUp, nil, proof)))
		v.counter++
		packet := append(hop.AppendUpHeader(nil, hop.KindUp, v.hello.Conn, v.counter, nil), b...)
		turn.take(packetFrom(elsewhere, v.hello.Key.SealUp(packet[:min(len(packet), hop.MaxUnsealed)], new(hop.Nonce))))
	})
}
