package mesh

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

func TestVotersStopSeekingAFellowThatHasGoneToSleep(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 2, 0)
		voter := func(name, host string) *device {
			return r.start(name, host, hubDelay).join(r.relays, true, "x", "y", "z").awaitHomes(t, 2)
		}
		x, y, z := voter("x", xHost), voter("y", yHost), voter("z", phoneHost(0))
		x.reach(t, y.id, time.Second)
		x.reach(t, z.id, time.Second)
		y.reach(t, z.id, time.Second)
		z.Suspend()
		x.Send(z.id, link.Message{Lane: link.Urgent, Data: []byte("anyone?")})
		time.Sleep(time.Minute)
		before := x.counted().routes + y.counted().routes
		time.Sleep(time.Minute)
		if tried := x.counted().routes + y.counted().routes - before; tried > 0 {
			t.Errorf("a minute after the last message, they tried %d more routes", tried)
		}
	})
}

func TestAMessageForAFellowThatSleepsTriesEveryRelayOnlyOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const relays = 12
		r := startRegion(t, relays, 0)
		voter := func(name, host string) *device {
			return r.start(name, host, hubDelay).join(r.relays, true, "x", "y", "z").awaitHomes(t, 2)
		}
		x, y, z := voter("x", xHost), voter("y", yHost), voter("z", phoneHost(0))
		x.reach(t, y.id, time.Second)
		x.reach(t, z.id, time.Second)
		z.Suspend()
		for message := range 3 {
			before := x.counted().routes + y.counted().routes
			x.Send(z.id, link.Message{Lane: link.Urgent, Data: []byte("anyone?")})
			time.Sleep(timing.Pursuit)
			if tried := x.counted().routes + y.counted().routes - before; tried > 2*(relays+5*likelyRelays) {
				t.Errorf("for message %d, the two voters tried %d routes", message, tried)
			}
		}
	})
}

// withSleepers returns a host whose phones have all called it, and then slept for long enough to be folded.
func withSleepers(t *testing.T, names ...string) (host *device, phones []*device) {
	r := startRegion(t, 1, 0)
	host = r.start("host", xHost, hubDelay).join(r.relays, true, names...).awaitHomes(t, 1)
	for i, name := range names {
		phones = append(phones, r.start(name, phoneHost(i), phoneDelay).join(r.relays, false, "host"))
		phones[i].reach(t, host.id, time.Second)
		phones[i].Suspend()
	}
	time.Sleep(2 * timing.RouteIdle)
	return host, phones
}

// foldInto returns how many peers are left, and how many are folded.
func (d *device) foldInto(room int) (awake, asleep int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.foldSleepers(time.Now(), room)
	return len(d.peers.byID), len(d.sleepers.byID)
}

func TestAHostForgetsTheSleepersThatItHasNoRoomFor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		host, phones := withSleepers(t, "first", "second", "third")
		if awake, asleep := host.foldInto(2); awake != 0 || asleep != 2 {
			t.Errorf("it kept %d peers and %d sleepers", awake, asleep)
		}
		for _, phone := range phones {
			phone.Resume()
			phone.reach(t, host.id, time.Second)
		}
	})
}

func TestAFoldedSleeperKeepsItsSessionAndItsFacts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		host, phones := withSleepers(t, "caller", "called")
		caller, called := phones[0], phones[1]
		facts := func() string {
			return fmt.Sprint(host.Heard(caller.id), host.Level(caller.id), host.Delay(caller.id), host.Path(caller.id).Level)
		}
		before, handshakes := facts(), host.counted().handshakes
		if awake, asleep := host.foldInto(2); awake != 0 || asleep != 2 || facts() != before {
			t.Errorf("it kept %d peers and %d sleepers, and knows %s in place of %s", awake, asleep, facts(), before)
		}
		caller.Resume()
		called.Resume()
		called.awaitHomes(t, 1)
		caller.ask(t, host)        // which can't be repeated under another session
		locked(host, func() bool { // a feed doesn't wait for the lock to wake a subscriber
			host.Send(called.id, link.Message{Lane: link.Steady, Data: []byte("news")})
			return true
		})
		called.next(t)
		if more := host.counted().handshakes - handshakes; more != 0 {
			t.Errorf("they took %d handshakes", more)
		}
	})
}

func TestASleepersKeysAreErasedInTimeOrOnceItHasLeft(t *testing.T) {
	simulate(t, func(t *testing.T) {
		host, phones := withSleepers(t, "stays", "leaves")
		host.foldInto(2)
		kept := func() string {
			return locked(host, func() string { return fmt.Sprint(len(host.sleepers.byID), len(host.sleepers.byIndex)) })
		}
		host.join([]string{host.Relays(testStrand)[0].Working}, true, "stays")
		if time.Sleep(timing.BriefIdle); kept() != "1 1" {
			t.Error("after a removal, it has sleepers and keys:", kept())
		}
		if time.Sleep(timing.SessionIdle); kept() != "1 0" || host.Level(phones[0].id) == 0 {
			t.Error("after two hours, it has sleepers and keys:", kept())
		}
		phones[0].Resume()
		phones[0].reach(t, host.id, time.Second)
	})
}

// No circle says where it is any more, so only the way by which it last spoke leads there.
func TestAFoldedMemberThatIsOnlineCanBeToldOfItsRemoval(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 1, 0)
		host := r.start("host", xHost, hubDelay).join(r.relays, true, "phone").awaitHomes(t, 1)
		phone := r.start("phone", phoneHost(0), phoneDelay).join(r.relays, false, "host")
		phone.reach(t, host.id, time.Second)
		time.Sleep(2 * timing.RouteIdle)
		host.mustFoldOne(t)
		host.join(r.relays, true)
		host.Send(phone.id, link.Message{Lane: link.Steady, Data: []byte("declined")})
		phone.next(t)
	})
}

func TestAFoldedMemberIsStillReachedThroughItsForwarder(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.cutForLong()
		r.member.reach(t, r.x.id, 2*time.Second)
		time.Sleep(2 * timing.RouteIdle)
		r.x.mustFoldOne(t)
		r.x.Send(r.member.id, link.Message{Lane: link.Steady, Data: []byte("news")})
		r.member.next(t)
	})
}

// A phone that only listens leaves the renewal to its host.
func TestAFoldedSessionFromAVisitSoonGetsKeysThatNoDayKeyOpens(t *testing.T) {
	inParish(t, func(p *parish) {
		p.ask(link.Steady, "?feed")
		time.Sleep(4 * timing.BriefIdle)
		p.hub.mustFoldOne(p.T)
		index := func() uint32 { return p.phone.peers.byID[p.hub.id].current.Index }
		before := locked(p.phone.device, index)
		for range 3 {
			p.hub.Send(p.phone.id, link.Message{Lane: link.Steady, Data: []byte("news")})
			p.phone.next(p)
			time.Sleep(time.Second)
		}
		if locked(p.phone.device, index) == before {
			p.Error("it is still in use")
		}
	})
}

func (d *device) mustFoldOne(t *testing.T) {
	t.Helper()
	if _, asleep := d.foldInto(1); asleep != 1 {
		t.Fatal("nobody was folded")
	}
}

func TestAHostWithManyPeersFoldsItsSleepersByItself(t *testing.T) {
	simulate(t, func(t *testing.T) {
		host, _ := withSleepers(t, "phone")
		locked(host, func() bool {
			for i := range peersAtOnce {
				host.peer(ids.Device{1, byte(i)}, time.Now())
			}
			return true
		})
		time.Sleep(timing.RouteIdle)
		if locked(host, func() bool { return host.peers.byID[idOf("phone")] != nil }) {
			t.Error("the phone is still a peer")
		}
	})
}

func TestAWalkOverManyPeersLetsOthersHaveTheLock(t *testing.T) {
	d := startDevice(t, "host", Options{})
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range peersAtOnce {
		d.peer(ids.Device{1, byte(i)}, time.Now())
	}
	had := false
	go locked(d, func() bool { had = true; return had })
	for deadline := time.Now().Add(time.Minute); !had; {
		if time.Now().After(deadline) {
			t.Fatal("nobody else got the lock")
		}
		d.eachPeer(func(*peer) {})
	}
}

func TestAHostWithManyPeersCountsThemWhenItSweepsAndNotWhenItIsScraped(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 1, 0)
		host := r.start("host", xHost, hubDelay).join(r.relays, true, "first", "second").awaitHomes(t, 1)
		arrives := func(name string, number int) {
			r.start(name, phoneHost(number), phoneDelay).join(r.relays, false, "host").reach(t, host.id, time.Second)
			time.Sleep(time.Second)
		}
		expect := func(when string, want int64) {
			if n := locked(host, host.countPaths); n.relayed+n.direct != want {
				t.Errorf("%s it counted %+v", when, n)
			}
		}
		sweep := func() bool { host.sweepPeers(time.Now()); return true }
		arrives("first", 0)
		expect("with few peers", 1)
		locked(host, func() bool {
			for i := range peersAtOnce {
				host.peer(ids.Device{1, byte(i)}, time.Now())
			}
			return sweep()
		})
		arrives("second", 1)
		expect("between sweeps", 1)
		locked(host, sweep)
		expect("after a sweep", 2)
	})
}

func TestAFreshlyStartedPhoneCallsAllItsVotersThroughOneRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 8, 0)
		for name, host := range map[string]string{"x": xHost, "y": yHost, "z": phoneHost(1)} {
			r.start(name, host, hubDelay).join(r.relays, true, "member").awaitHomes(t, 2)
		}
		time.Sleep(time.Second)
		phone := r.start("member", phoneHost(0), phoneDelay).join(r.relays, false, "x", "y", "z")
		for _, name := range []string{"x", "y", "z"} {
			phone.reach(t, idOf(name), time.Second)
		}
		if dials := phone.dials(); dials != 1 {
			t.Errorf("it connected to %d relays", dials)
		}
	})
}
