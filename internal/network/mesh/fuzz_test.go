package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// FuzzDevice gives a device any bytes: as a packet, as frames from its relay, and as a fellow member's signal
// or forwarded message.
// The network is in memory, so addresses in a signal lead nowhere.
func FuzzDevice(f *testing.F) {
	f.Add([]byte{signalProbe, 1, 2, 3, 4, 5, 6, 7, 8, untimed})
	f.Add(new(hop.Tally{Counter: 9, Sent: 1 << 31}.Frame(nil)).Append(nil))
	f.Add([]byte{signalOffer, 6, 10, 0, 0, 1, 1, 1})
	f.Add(new(hop.Frame{Type: hop.TypeCalled, Conn: 1, Device: idOf("b"), Body: session.Token{}.Reset()}).Append(nil))
	f.Add(new(hop.Frame{Type: hop.TypeAbsent, Device: idOf("b")}).Append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		bubble.Test(t, func(t *testing.T) {
			worlds.Store(t, packetnet.New(1))
			defer worlds.Delete(t)
			r := startOwnRelay(t)
			a, b := pair(t, []string{r.Address()}, Options{})
			a.reach(t, b.id, time.Second)
			input = input[:min(len(input), 1000)]
			a.receive([]datagram.Packet{{Data: append([]byte(nil), input...)}})
			locked(b, func() bool {
				c := b.peers.byID[a.id].current
				c.signal(time.Now(), c.route, input)
				c.peer.enqueue(time.Now(), link.Message{Lane: session.Forwarding, Data: input})
				b.kick()
				return true
			})
			for frame := range hop.Frames(input) {
				a.fromRelay(r, frame)
			}
			time.Sleep(time.Second)
			a.reach(t, b.id, 5*time.Second)
		})
	})
}
