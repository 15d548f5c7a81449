package relay

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
)

func replyTo(v *visitor) hop.Frame {
	return hop.Frame{Type: hop.TypeSend, Class: hop.Live, Echo: true, Conn: v.hello.Conn, Body: []byte{hop.FirstLetter}}
}

func TestOnlyAReplyToADeviceThatStoresNothingHasAnEcho(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		host, phone, voter := r.visitor("host").connect(true), r.visitor("phone").connect(true), r.visitor("voter").connect(true)
		host.send(hop.Frame{Type: hop.TypeSend, ToStorage: true, Conn: voter.hello.Conn})
		voter.take()
		call, data := replyTo(phone), replyTo(phone)
		call.Type, call.Device, data.Body = hop.TypeCall, phone.device, []byte{0}
		for i, c := range []struct {
			frame  hop.Frame
			to     *visitor
			copies int
		}{{replyTo(phone), phone, 2}, {replyTo(voter), voter, 1}, {call, phone, 1}, {data, phone, 1}} {
			host.send(c.frame)
			settle()
			if frames, _ := c.to.take(); len(frames) != c.copies || frames[0].Echo {
				t.Errorf("frame %d came as %v", i, frames)
			}
		}
	})
}

func TestARelayThatShedsBulkMakesNoEcho(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		host, phone := r.visitor("host").connect(true), r.visitor("phone").connect(false)
		behind, p := r.startTurn(r.sockets[0]), packetFrom(host.socket.Local(), host.seal(hop.KindUp, nil, replyTo(phone)))
		p.Waited = timing.ShedStep + time.Millisecond
		behind.shedder = standingQueue(p.Waited)
		behind.take(p)
		behind.finish()
		settle()
		settle()
		if frames, _ := phone.take(); len(frames) != 1 {
			t.Errorf("%d copies came", len(frames))
		}
	})
}
