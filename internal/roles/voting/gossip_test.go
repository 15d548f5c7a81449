package voting

import (
	"testing"

	"github.com/strandline/strandline/internal/network/wire"
)

func TestAMessageCountsOnlyOnceItsSendersClaimsAreKnown(t *testing.T) {
	a, b := &wire.Claim{Seat: 1, Number: 1}, &wire.Claim{Seat: 2, Number: 1}
	sender, receiver := new(gossip), new(gossip)
	exchange := func(known wire.Claims, wantListed, wantCounted bool) {
		t.Helper()
		m, answer := new(wire.Peer), new(wire.Peer)
		sender.tell(wire.Claims{a, b}, three[1], m)
		if listed, counted := len(m.GetClaims()) > 0, receiver.hear(known, three[0], m); listed != wantListed || counted != wantCounted {
			t.Fatalf("listed: %v, counted: %v", listed, counted)
		}
		receiver.tell(known, three[0], answer)
		sender.hear(wire.Claims{a, b}, three[1], answer)
	}
	exchange(wire.Claims{b, a}, true, true)
	exchange(wire.Claims{b, a}, false, true)
	receiver = new(gossip) // it has been rolled back
	exchange(wire.Claims{b}, false, false)
	exchange(wire.Claims{b, a}, true, true)
	exchange(wire.Claims{b, {Seat: 1, Number: 2}}, false, true) // it has just answered a roll call
}
