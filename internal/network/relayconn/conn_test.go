package relayconn

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

func keyOf(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, 32)) }

func addressOf(n byte) relayaddr.Address {
	return relayaddr.Address{HostPort: "127.0.0.1:1", Key: ids.DeviceOf(keyOf(n)), Weight: 1}
}

func newSet() *Set {
	return NewSet(Options{Key: noisekey.New(keyOf(0)), Log: slog.New(slog.DiscardHandler)})
}

// A relay forgets a sleeping device, so its first packet must bring the ticket and ask for the reservation again.
func TestSleepIsNoticedByTheWallClock(t *testing.T) {
	for slept, want := range map[time.Duration]hop.Kind{time.Second: hop.KindUp, time.Minute: hop.KindTicket, time.Hour: hop.KindTicket} {
		s, now := newSet(), time.Now()
		c := s.Conn(addressOf(1))
		c.Check(now)
		s.Take()
		c.confirmed, c.heardAt, c.answeredAt, c.pings = true, now, now, 0
		c.ticket = hop.NewChecker(noisekey.New(keyOf(1)), hop.Pass{}).Ticket(c.hello.Conn, hop.Identity{}, now)
		c.Send(timingtest.Stepped(t, now, slept), hop.Frame{Type: hop.TypeCall})
		if prefix, _ := hop.ParsePrefix(s.Take().Packets[0].Data); prefix.Kind != want || (c.pings == 1) != (want == hop.KindTicket) {
			t.Errorf("after %v it sent kind %d and %d pings", slept, prefix.Kind, c.pings)
		}
	}
}

func TestARelaysClockIsUnknownAfterASleepUntilItSpeaksAgain(t *testing.T) {
	c, now := newSet().Conn(addressOf(1)), time.Now()
	c.noteStatus(now, hop.Status{Time: 1000})
	if got := c.State(now.Add(time.Minute), addressOf(1)).Time; got.Unix() != 1060 {
		t.Error("after a minute awake it reads", got.Unix())
	}
	woke := timingtest.Stepped(t, now, time.Hour)
	if got := c.State(woke, addressOf(1)).Time; !got.IsZero() {
		t.Error("after an hour asleep it reads", got.Unix())
	}
	c.noteStatus(woke, hop.Status{Time: 4600})
	if got := c.State(woke, addressOf(1)).Time; got.Unix() != 4600 {
		t.Error("once it has spoken it reads", got.Unix())
	}
}

func TestAClockThatIsSetForwardAsksTheRelaysForTheirs(t *testing.T) {
	s, now := newSet(), time.Now()
	c := s.Conn(addressOf(1))
	c.Check(now)
	c.noteStatus(now, hop.Status{Time: 1000})
	c.confirmed, c.heardAt, c.answeredAt, c.pings = true, now, now.Add(-time.Second), 0
	later := timingtest.Stepped(t, now, 2*time.Second)
	c.Send(later, hop.Frame{Type: hop.TypeCall})
	if s.Tend(later); c.pings != 1 {
		t.Error("it has sent", c.pings, "pings")
	}
}

func TestRelayCannotNameSuccessorsWithoutEnd(t *testing.T) {
	s := newSet()
	s.Conn(addressOf(1))
	for n := byte(2); n < 255; n++ {
		for _, c := range s.conns {
			if c.noteSuccessor(addressOf(n).String()); s.conns[addressOf(n).Key] != nil {
				break
			}
		}
	}
	if len(s.conns) != 1<<maxSuccessors {
		t.Errorf("the device keeps %d relays", len(s.conns))
	}
}

func TestRelaysPacketIsNewsOnceAndOnlyInItsRun(t *testing.T) {
	o := order{run: 1, stamp: 5}
	for counter := uint64(10); counter <= 1000; counter += 10 {
		o.advance(counter)
	}
	if !o.advance(995) || o.advance(995) || o.advance(1000) || o.advance(10) || o.advance(15) {
		t.Error("only a recent packet that has not come before is news")
	}
	for stamp, want := range map[uint64]bool{0: false, 5: false, 6: true} {
		if status := (&hop.Status{Stamp: stamp}).Frame(); o.isLaterRun(status.Append(nil)) != want {
			t.Errorf("another run's answer to ping %d: later = %v", stamp, !want)
		}
	}
}

// Only pings find that a relay has failed, dial it again, and find that it is back.
func TestSilentRelayIsStillPingedWhileSessionsTakeEveryRetry(t *testing.T) {
	s, now := newSet(), time.Now()
	s.SetNeeds([]Need{{Relays: []relayaddr.Address{addressOf(1)}, Count: 1}}, false, false)
	c, pings := s.Conn(addressOf(1)), 0
	for range 300 {
		for s.Retries.Spend(now) {
		}
		s.Tend(now)
		pings += s.Waiting()
		s.Take()
		now = now.Add(100 * time.Millisecond)
	}
	if c.Failures() < 2 || pings > 16 {
		t.Errorf("in 30 s it sent %d pings, and the relay failed %d times", pings, c.Failures())
	}
}

func TestAFarRelayIsJudgedOnlyBesideThoseThatCouldTakeItsPlace(t *testing.T) {
	near, far, alsoFar := addressOf(1), addressOf(2), addressOf(3)
	list := func(relays ...relayaddr.Address) Need { return Need{Relays: relays, Count: len(relays)} }
	own := list(far)
	own.Incidental = true
	for name, c := range map[string]struct {
		needs []Need
		down  bool
	}{
		"one strand has both":        {[]Need{list(near, far)}, true},
		"it is also the node's own":  {[]Need{list(near, far), own}, true},
		"a strand has no other":      {[]Need{list(near), list(far)}, false},
		"one strand of two has both": {[]Need{list(near, far), list(far)}, false},
		"a strand has only far ones": {[]Need{list(near), list(far, alsoFar)}, false},
	} {
		s, now := newSet(), time.Now()
		s.SetNeeds(c.needs, false, false)
		s.Tend(now)
		for range 3 {
			asked := hop.Status{Stamp: s.stamp(now), Standing: hop.Reserved}
			for range 90 {
				s.Conn(near).noteStatus(now, hop.Status{Stamp: s.stamp(now), Standing: hop.Reserved})
				now = now.Add(10 * time.Millisecond)
				s.Tend(now)
				s.Take()
			}
			s.Conn(far).noteStatus(now, asked)
			s.Conn(alsoFar).noteStatus(now, asked)
		}
		if s.IsDown(far) != c.down {
			t.Errorf("%s: down is %v", name, !c.down)
		}
	}
}
