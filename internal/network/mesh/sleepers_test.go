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

func TestAHostForgetsTheSleepersThatItHasNoRoomFor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 1, 0)
		names := []string{"first", "second", "third"}
		host := r.start("host", xHost, hubDelay).join(r.relays, true, names...).awaitHomes(t, 1)
		var phones []*device
		for i, name := range names {
			phones = append(phones, r.start(name, phoneHost(i), phoneDelay).join(r.relays, false, "host"))
			phones[i].reach(t, host.id, time.Second)
			phones[i].Suspend()
			time.Sleep(timing.RouteIdle)
		}
		kept := locked(host, func() (kept []bool) {
			host.forgetSleepers(time.Now(), 2)
			for _, phone := range phones {
				kept = append(kept, host.peers.byID[phone.id] != nil)
			}
			return kept
		})
		if fmt.Sprint(kept) != "[false true true]" {
			t.Error("it kept", kept)
		}
		phones[0].Resume()
		phones[0].reach(t, host.id, time.Second)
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
