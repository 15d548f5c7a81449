package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

func TestAMessageThatMayWaitLeavesWithTheNextOrInTime(t *testing.T) {
	inParish(t, func(p *parish) {
		p.ask(link.Steady, "?feed")
		time.Sleep(time.Second)
		for _, nextAfter := range []time.Duration{timing.RideWait / 2, time.Second} {
			began := time.Now()
			p.hub.Send(p.phone.id, link.Message{Lane: link.Steady, MayWait: true, Data: []byte("news")})
			next := time.AfterFunc(nextAfter, func() { p.hub.Send(p.phone.id, link.Message{Lane: link.Steady, Data: []byte("entry")}) })
			got := p.phone.next(p)
			if late := time.Since(began) - min(nextAfter, timing.RideWait); late < calmTrip/2 || late > oneTrip/2 || string(got.message) != "news" {
				p.Errorf("%q came after %v", got.message, time.Since(began))
			}
			if !next.Stop() {
				p.phone.next(p)
			}
		}
	})
}
