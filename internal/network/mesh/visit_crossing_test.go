package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

// A host's call can cross a visit, and leave the device a newer session that the host has dropped. When that one closes,
// a first letter would end the older one at the host too, and the device would go from one dead session to the next.
func TestADeviceBeginsNoVisitWhileItHasASessionLeft(t *testing.T) {
	inParish(t, func(p *parish) {
		p.ask(link.Early, "?first")
		p.phone.Send(p.hub.id, link.Message{Lane: link.Urgent, Data: []byte("stay")})
		time.Sleep(time.Second)

		p.phone.mu.Lock()
		hub := p.phone.peers.byID[p.hub.id]
		older := hub.current
		hub.current = nil // as the closing of a newer one leaves it
		p.phone.mu.Unlock()
		if older == nil {
			p.Fatal("the visit was not made a session")
		}

		p.ask(link.Early, "?second")
		p.hub.mu.Lock()
		defer p.hub.mu.Unlock()
		if p.hub.peers.byIndex[older.Peer.Index] == nil {
			p.Error("the host has dropped a session that the device may take up again")
		}
	})
}

// The host calls, since it can't yet tell the visit from a replay, and the device takes that call up.
func TestAHostKeepsACallThatHasCrossedALetter(t *testing.T) {
	inParish(t, func(p *parish) {
		locked(p.phone.device, func() bool { p.phone.reserve(); p.phone.kick(); return true })
		p.phone.awaitHomes(p, 1)
		p.probe()
		p.phone.Send(p.hub.id, link.Message{Lane: link.Urgent, Letter: true, Data: []byte("a later letter")})
		p.hub.Send(p.phone.id, link.Message{Lane: link.Steady, Data: []byte("unasked")})
		time.Sleep(3 * (phoneDelay + hubDelay))
		p.within(4*(phoneDelay+hubDelay), p.pay())
		if got := p.phone.next(p); string(got.message) != "unasked" {
			p.Errorf("the device got %q", got.message)
		}
	})
}
