package mesh

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// triangle is a member and two voters, x and y, with two relays.
type triangle struct {
	*region
	member, x, y *device
}

const xHost, yHost = "127.0.2.2", "127.0.2.3"

func startTriangle(t *testing.T) *triangle {
	r := startRegion(t, 2, 0)
	return &triangle{
		region: r,
		x:      r.start("x", xHost, hubDelay).join(r.relays, true, "x", "y", "member").awaitHomes(t, 2),
		y:      r.start("y", yHost, hubDelay).join(r.relays, true, "x", "y", "member").awaitHomes(t, 2),
		member: r.start("member", phoneHost(0), phoneDelay).join(r.relays, false, "x", "y"),
	}
}

// cut leaves the member and x no relay in common.
func (r *triangle) cut() {
	first, second := between(phoneHost(0), relayHost(0), 1), between(xHost, relayHost(1), 1)
	r.SetFilter(func(from, to netip.AddrPort, b []byte) bool { return first(from, to, b) && second(from, to, b) })
}

// cutForLong goes on until the relays have forgotten those that they can't hear.
func (r *triangle) cutForLong() {
	r.cut()
	time.Sleep(2 * timing.ConnIdle)
	r.member.reach(r.T, r.y.id, time.Second)
}

func TestASessionGoesThroughAVoterWhileItsEndsShareNoRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.member.reach(t, r.y.id, time.Second)
		r.member.waits(t, r.x, time.Second)
		r.cut()
		t.Log(r.member.reach(t, r.x.id, 3*time.Second))
		r.member.waits(t, r.x, time.Second)
		waits := r.member.waits(t, r.x, 30*time.Second)
		if path := r.member.Path(r.x.id); path.Kind != link.Forwarded || path.Via != r.y.id.String() || slices.Max(waits) > calmTrip+5*hubDelay {
			t.Errorf("by %+v, a round trip took %v", path, slices.Max(waits))
		}
		r.SetFilter(nil)
		if r.member.waits(t, r.x, time.Minute); r.member.Path(r.x.id).Kind != link.Relayed {
			t.Errorf("long after the cut has healed, the path is %+v", r.member.Path(r.x.id))
		}
	})
}

func TestASessionIsOpenedRenewedAndResetThroughAVoter(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.cutForLong()
		t.Log(r.member.reach(t, r.x.id, 1500*time.Millisecond))
		index := func() uint32 { return r.member.peers.byID[r.x.id].current.Index }
		first := locked(r.member, index)
		for began := time.Now(); time.Since(began) < timing.Renewal+time.Minute; time.Sleep(timing.Keepalive) {
			r.member.reach(t, r.x.id, 250*time.Millisecond)
		}
		if locked(r.member, index) == first {
			t.Error("the keys were not renewed")
		}
		time.Sleep(2 * timing.RouteIdle)
		t.Log(r.member.reach(t, r.x.id, 250*time.Millisecond))
		_ = r.x.Close()
		r.start("x", xHost, hubDelay).join(r.relays, true, "x", "y", "member").awaitHomes(t, 1)
		t.Log(r.member.reach(t, r.x.id, 1500*time.Millisecond))
	})
}

func TestAMemberThatSleepsOwingAnAcknowledgementStillUsesItsForwarder(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.cutForLong()
		for range 30 {
			r.member.reach(t, r.x.id, 3*time.Second)
			r.member.Suspend()
			time.Sleep(time.Minute)
			r.member.Resume()
		}
	})
}

func TestAVoterForwardsNoFasterThanItsCap(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.cutForLong()
		began := time.Now()
		r.member.Send(r.x.id, link.Message{Lane: link.Steady, Data: make([]byte, 8*forwardRateEach)})
		select {
		case <-r.x.inbox:
		case <-time.After(time.Minute):
		}
		if took := time.Since(began); took < 7*time.Second || took > 16*time.Second {
			t.Errorf("eight seconds' worth took %v", took)
		}
	})
}

func TestOnlyAVoterForwardsAndOnlyWithinOneOfItsStrands(t *testing.T) {
	members := func(names ...string) (devices []ids.Device) {
		for _, name := range names {
			devices = append(devices, idOf(name))
		}
		return devices
	}
	d := newDirectory(idOf("self"), nil)
	d.set(ids.Strand{1}, &link.Circle{Peers: members("x", "a", "b", "removed"), Stores: members("self", "x")})
	d.set(ids.Strand{1}, &link.Circle{Peers: members("x", "a", "b", "claimant"), Stores: members("self", "x"), Unproven: members("claimant")})
	d.set(ids.Strand{2}, &link.Circle{Peers: members("y", "c"), Stores: members("self", "y")})
	d.set(ids.Strand{3}, &link.Circle{Peers: members("z", "d"), Stores: members("z")})
	for trio, want := range map[[3]string]bool{
		{"self", "a", "x"}: true, {"self", "x", "a"}: true, {"x", "a", "self"}: true,
		{"self", "a", "b"}: false, {"self", "a", "y"}: false, {"self", "x", "y"}: false, {"self", "d", "z"}: false,
		{"self", "removed", "x"}: false, {"self", "claimant", "x"}: false, {"self", "stranger", "x"}: false,
		{"self", "x", "x"}: false, {"self", "x", "self"}: false, {"a", "x", "self"}: false, {"y", "a", "self"}: false,
	} {
		if d.mayForward(idOf(trio[0]), idOf(trio[1]), idOf(trio[2])) != want {
			t.Errorf("%s forwards from %s to %s: want %v", trio[0], trio[1], trio[2], want)
		}
	}
}

func TestNothingIsForwardedTwiceOrMalformed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.cutForLong()
		r.member.reach(t, r.x.id, 2*time.Second)
		send := func(to *device, data []byte) {
			r.member.mu.Lock()
			defer r.member.mu.Unlock()
			r.member.peers.byID[to.id].enqueue(time.Now(), link.Message{Lane: session.Forwarding, Data: data})
			r.member.kick()
		}
		request := func(to *device, size int) []byte {
			return slices.Concat([]byte{forwardTo}, to.id[:], make([]byte, size))
		}
		send(r.x, request(r.y, 100))
		malformed := [][]byte{nil, {forwardTo}, request(r.x, session.MaxPacket+1), append([]byte{9}, r.x.id[:]...)}
		for _, data := range malformed {
			send(r.y, data)
		}
		send(r.y, request(r.x, 0))
		time.Sleep(time.Second)
		if x, y := r.x.counted(), r.y.counted(); x.forwardedBytes > 0 || x.refused != 1 || y.refused != int64(len(malformed)) {
			t.Errorf("x counted %+v, and y %+v", x, y)
		}
	})
}
