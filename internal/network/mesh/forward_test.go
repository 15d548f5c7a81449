package mesh

import (
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/packetnet"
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

func (d *device) sendForwarding(to *device, data []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.peers.byID[to.id].enqueue(time.Now(), link.Message{Lane: session.Forwarding, Data: data})
	d.kick()
}

func forwardRequest(to *device, size int) []byte {
	return slices.Concat([]byte{forwardTo}, to.id[:], make([]byte, size))
}

func TestNothingIsForwardedTwiceOrMalformed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.cutForLong()
		r.member.reach(t, r.x.id, 2*time.Second)
		send, request := r.member.sendForwarding, forwardRequest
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

func TestAStrangerReachesAVoterThroughItsFellowEvenOnceItIsForgotten(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.x.join(r.relays, true, "x", "y")
		r.y.join(r.relays, true, "x", "y")
		r.cutForLong()
		r.x.reach(t, r.y.id, 3*time.Second)
		for range 2 {
			r.member.reach(t, r.y.id, time.Second)
			r.member.reach(t, r.x.id, 3*time.Second)
			time.Sleep(3 * timing.BriefIdle)
		}
	})
}

func TestStrangersGetASmallRationAndOnlyToFellowVoters(t *testing.T) {
	for crowd, most := range map[int]int64{1: strangerMessageBurst + 10*strangerMessagesPerSecond, 12: 11 * forwardStrangers} {
		t.Run(strconv.Itoa(crowd), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				r := startTriangle(t)
				r.cutForLong()
				r.member.reach(t, r.x.id, 2*time.Second)
				var strangers []*device
				for i, name := range numberedNames(crowd) {
					strangers = append(strangers, r.start(name, phoneHost(i+1), phoneDelay).join(r.relays, false, "x", "y"))
					strangers[i].reach(t, r.y.id, time.Second)
				}
				const size = 1000
				flood := func(to *device) (packets int64) {
					before := r.y.counted().forwardedBytes
					for range 500 {
						for _, d := range strangers {
							d.sendForwarding(r.y, forwardRequest(to, size))
						}
						time.Sleep(20 * time.Millisecond)
					}
					return (r.y.counted().forwardedBytes - before) / size
				}
				if toMember, toVoter := flood(r.member), flood(r.x); toMember > 0 || toVoter < most/2 || toVoter > most {
					t.Errorf("in 10 s, %d strangers got %d packets to a member, and %d to a voter", crowd, toMember, toVoter)
				}
				r.member.reach(t, r.x.id, 250*time.Millisecond)
			})
		})
	}
}

func TestStrangersThatFloodAForwarderLeaveAJoinerItsRation(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.x.join(r.relays, true, "x", "y")
		r.y.join(r.relays, true, "x", "y")
		r.cutForLong()
		r.x.reach(t, r.y.id, 3*time.Second)
		var flooding sync.WaitGroup
		defer flooding.Wait()
		for i, name := range numberedNames(30) {
			d := r.start(name, phoneHost(i+1), phoneDelay).join(r.relays, false, "x", "y")
			d.reach(t, r.y.id, time.Second)
			flooding.Go(func() {
				for range 500 {
					d.sendForwarding(r.y, forwardRequest(r.x, 100))
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
		time.Sleep(15 * time.Second)
		r.member.reach(t, r.y.id, time.Second)
		r.member.reach(t, r.x.id, 3*time.Second)
	})
}

func TestAForwardersWordAloneTakesNoMemory(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.y.reach(t, r.x.id, time.Second)
		for i := range 100 {
			invented := ids.Device{byte(i), 1}
			r.y.sendForwarding(r.x, slices.Concat([]byte{forwardedFrom}, invented[:], make([]byte, 100)))
		}
		time.Sleep(time.Second)
		if peers := locked(r.x, func() int { return len(r.x.peers.byID) }); peers > 2 || r.x.counted().refused > 0 {
			t.Errorf("it has %d peers, and counted %+v", peers, r.x.counted())
		}
	})
}

func TestForwardedBulkSparesTheVotersOwnMessagesOnANarrowLink(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.cutForLong()
		r.member.reach(t, r.x.id, 2*time.Second)
		r.SetLink(xHost, packetnet.Link{Delay: hubDelay, Up: 250_000, Down: 2_000_000, Buffer: time.Second})
		r.x.Send(r.member.id, link.Message{Lane: link.Bulk, Data: make([]byte, 8<<20)})
		waits := r.y.waits(t, r.x, 20*time.Second)
		slices.Sort(waits)
		p99, got := waits[len(waits)*99/100], r.member.BulkFrom(r.x.id)
		if t.Log(p99, got); p99 > 4*hubDelay+2*timing.UrgentQueue || got < 2_000_000 {
			t.Errorf("round trips took %v, beside %d bytes of bulk", p99, got)
		}
	})
}
