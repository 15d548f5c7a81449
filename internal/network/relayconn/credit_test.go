package relayconn

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

// pulled is a pressed host whose relays each fill whatever credit they have.
type pulled struct {
	*Set
	now    time.Time
	relays []*Conn
	// visits counts each relay's.
	visits []int
}

func newPulled(relays int) *pulled {
	p := &pulled{Set: newSet(), now: time.Unix(1e9, 0), visits: make([]int, relays)}
	for i := range relays {
		c := p.Conn(addressOf(byte(i + 1)))
		c.Check(p.now)
		c.hello.Salted, c.trip, p.relays = true, 10*time.Millisecond, append(p.relays, c)
	}
	return p
}

// run has the host wait 70 ms throughout. The first relay goes on by so many marks each millisecond, whatever its credit.
func (p *pulled) run(lies int, strangers bool) {
	for range 3000 {
		p.now = p.now.Add(time.Millisecond)
		p.Pull(p.now, 70*time.Millisecond)
		p.Take()
		for i, c := range p.relays {
			credit := int(int32(c.granted.Read + hop.Mark(c.granted.Visits) - c.read))
			if i == 0 && lies > 0 {
				credit = lies
			}
			for range credit {
				if p.Pressed() {
					p.visits[i]++
					c.Marked(p.now, (c.read + 1).Frame().Body, strangers && i == 0)
				}
			}
		}
	}
}

func TestNeitherALyingRelayNorStrangersTakeAnotherRelaysCredit(t *testing.T) {
	honest, lied, flooded := newPulled(3), newPulled(3), newPulled(3)
	honest.run(0, false)
	lied.run(50, false)
	flooded.run(0, true)
	if fair := honest.visits[1]; fair < 20 || fair > 60 || lied.visits[1] < fair-2 || flooded.visits[1] <= fair {
		t.Errorf("the visits were %v, with a liar %v, and with strangers %v", honest.visits, lied.visits, flooded.visits)
	}
}

func TestCreditIsGivenWhileItIsNeededAndThenReleased(t *testing.T) {
	p := newPulled(2)
	asking, other := p.relays[0], p.relays[1]
	asking.Presumed(p.now)
	if p.Pull(p.now, 0); !asking.holds || other.holds || p.Pressed() {
		t.Error("the relay that asks must get credit, and hold no other's visitors back")
	}
	if p.Pull(p.now.Add(timing.GrantLife), 0); asking.holds {
		t.Error("it was not released")
	}
	p.run(0, false)
	for ; p.Pressed(); p.now = p.now.Add(time.Millisecond) {
		if !other.holds {
			t.Fatal("a relay was released under pressure")
		}
		p.Take()
		p.Pull(p.now, 0)
	}
	if other.holds || p.Waiting() != len(p.relays) {
		t.Errorf("%d packets left as the pressure ended", p.Waiting())
	}
}

func TestPacketsThatWaitedOutAPauseAreSoonForgotten(t *testing.T) {
	s, now := newSet(), time.Now()
	s.NoteRead(now, &datagram.Packet{Waited: 3 * time.Second})
	if s.Unread(now) != 3*time.Second || s.Unread(now.Add(2*timing.LineWait)) != 0 {
		t.Error("the socket is empty by then")
	}
}
