package relay

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/hop"
)

// offer says hello as a device of this release does.
func (v *visitor) offer(frames ...hop.Frame) {
	v.counter++
	packet := v.hello.AppendHeader(nil, hop.KindHello, v.counter, v.hello.Credential(v.pass), time.Now())
	for _, f := range frames {
		packet = f.Append(packet)
	}
	v.exchange(v.hello.Key.SealUp(packet, new(hop.Nonce)))
}

func TestAConnectionWhoseShortIdIsTakenDrawsAnother(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		v, holder := r.visitor("a"), new(guest)
		r.registry.mu.Lock()
		r.registry.salted[v.hello.Conn.Short()] = holder
		r.registry.mu.Unlock()
		if v.offer(); !v.wasRefused(hop.BadTicket) || r.Load().Connections != 0 {
			t.Error("it was let in")
		}
		if r.registry.sender(hop.Up{Prefix: hop.Prefix{Version: hop.Salted, Kind: hop.KindUp, Conn: v.hello.Conn}}) != holder {
			t.Error("the other has lost its place")
		}
	})
}
