package relay

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// lookup asks for the first page of the records under no tag.
var lookup = hop.Frame{Type: hop.TypeRequest, Body: []byte{0, 0, 0, 1, 1, 0, 0, 0, 0}}

func TestKeyAndPassPersistAndDamageIsExplained(t *testing.T) {
	c := Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Announce: "relay.example:1", Metrics: prometheus.NewRegistry()}
	address := func() string {
		s := must(Start(c))
		defer s.Close()
		return s.Address()
	}
	first := address()
	if again := address(); again != first {
		t.Errorf("the address changed from %s to %s", first, again)
	}
	os.Remove(filepath.Join(c.Dir, "relay.pass"))
	if fresh := must(relayaddr.ParseAddress(address())); fresh.String() == first || !strings.HasPrefix(first, fresh.Public()) {
		t.Error("deleting the pass must change it, and only it")
	}
	_ = os.WriteFile(filepath.Join(c.Dir, "relay.key"), []byte("junk"), 0o600)
	if _, err := Start(c); err == nil || !strings.Contains(err.Error(), "relay.key is damaged") {
		t.Errorf("Start = %v", err)
	}
}

func TestWrongPassGetsNothing(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		member, stranger := r.visitor("member").connect(true), r.visitor("stranger")
		stranger.pass[0]++
		stranger.greet(hop.Ping{Reserve: true}.Frame(), callTo(member, 10), lookup)
		stranger.send(hop.Ping{Reserve: true}.Frame(), callTo(member, 10), lookup)
		answers, refusals := stranger.take()
		calls, _ := member.take()
		if len(refusals) != 2 || refusals[0].Reason != hop.WrongPass || stranger.received() != 2*hop.RefusalSize || len(answers)+len(calls) > 0 {
			t.Errorf("refusals %v, answers %v, calls %v", refusals, answers, calls)
		}
		if r.Load() != (Load{1, 1}) {
			t.Errorf("load = %+v", r.Load())
		}
	})
}

func TestNewPassEndsEveryTicket(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		v := r.visitor("a")
		v.greet(hop.Ping{}.Frame())
		os.Remove(filepath.Join(r.config.Dir, "relay.pass"))
		r.restart()
		if v.exchange(v.seal(hop.KindTicket, v.latest().Ticket)); !v.wasRefused(hop.BadTicket) || r.Load() != (Load{}) {
			t.Errorf("the ticket outlived the pass: %+v", r.Load())
		}
	})
}

// A stranger has no pass, but may have copied a hello that shows one.
func TestStrangersCannotUseUpTheDoor(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		stranger, overheard, member := r.visitor("stranger"), r.visitor("overheard"), r.visitor("member")
		stranger.pass[0]++
		overheard.connect(false).send(hop.Frame{Type: hop.TypeBye})
		damaged, renamed := bytes.Clone(overheard.sent[0]), bytes.Clone(overheard.sent[0])
		damaged[len(damaged)-1]++
		for _, packet := range [][]byte{stranger.seal(hop.KindHello, stranger.hello.Credential(stranger.pass)), damaged, renamed} {
			for i := range 4 * helloQueue {
				renamed[2], renamed[3], renamed[9] = byte(i), byte(i>>8), overheard.sent[0][9]^2
				r.net.Inject(elsewhere, relayAt, packet)
			}
			member = r.visitor(member.hello.Conn)
			if member.greet(hop.Ping{}.Frame()); len(member.latest().Ticket) == 0 {
				t.Error("a caller with the pass was turned down")
			}
			time.Sleep(time.Second)
		}
		if work := counted(r.metrics.hellos); work != 4 {
			t.Errorf("four devices cost the public-key work of %v", work)
		}
	})
}

func TestFullRelayRefusesReservationsAndStillTakesCalls(t *testing.T) {
	withRelay(t, Config{MaxReservations: 1}, func(t *testing.T, r *rig) {
		first, second := r.visitor(1).connect(true), r.visitor(2).connect(true)
		if got := second.latest().Standing; got != hop.Full {
			t.Errorf("standing = %v", got)
		}
		first.send(callTo(second, 10))
		if frames, _ := first.take(); len(frames) != 1 || frames[0].Type != hop.TypeAbsent || frames[0].Body[0] != 1 {
			t.Errorf("a caller should be told to look further: %+v", frames)
		}
		if !second.reaches(first) {
			t.Error("the refused device can't call")
		}
		first.send(hop.Frame{Type: hop.TypeSend, Conn: second.hello.Conn, Body: []byte("answer")})
		if frames, _ := second.take(); len(frames) != 1 || string(frames[0].Body) != "answer" {
			t.Errorf("the refused device can't be answered: %+v", frames)
		}
		if first.ping(false); second.ping(true).Standing != hop.Reserved {
			t.Error("with room again, it got no reservation")
		}
		if n := counted(r.metrics.full); n != 1 {
			t.Errorf("%v refusals were counted", n)
		}
	})
}

func TestRelayWithNoRoomForAConnectionRefusesWithARetryTime(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		r.registry.maxConnections = 1
		r.visitor(1).connect(true)
		second := r.visitor(2).connect(true)
		if _, refusals := second.take(); refusals[0].Reason != hop.Busy || refusals[0].RetrySeconds == 0 {
			t.Errorf("refusals = %+v", refusals)
		}
		time.Sleep(timing.ConnIdle + timing.Sweep)
		if second.connect(true).latest().Standing != hop.Reserved {
			t.Error("a silent connection kept its place")
		}
	})
}

func TestQuotasGoByDevice(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		home, other := r.visitor("greedy").connect(true), r.visitor("other").connect(false)
		var latest *visitor
		for range 3 * connectionsPerDevice {
			latest = r.visitor("greedy").connect(false)
		}
		if r.Load() != (Load{connectionsPerDevice + 1, 1}) || !other.reaches(home) || !latest.reaches(home) {
			t.Errorf("load = %+v", r.Load())
		}
		// These never prove their address, as replays of old connections wouldn't.
		for range 3 * connectionsPerDevice {
			r.visitor("greedy").greet()
		}
		if r.Load() != (Load{connectionsPerDevice + 1, 1}) || !latest.reaches(home) {
			t.Errorf("after hellos that prove nothing, load = %+v", r.Load())
		}
		time.Sleep(timing.ConnIdle + timing.Sweep)
		if r.Load() != (Load{}) || len(r.registry.byDevice) > 0 {
			t.Errorf("in the end, load = %+v", r.Load())
		}
	})
}

func TestPacketOfAnotherVersionIsToldThisOne(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		v := r.visitor("a")
		packet := v.seal(hop.KindHello, v.hello.Credential(v.pass))
		packet[0] = hop.Salted + 1
		if v.exchange(packet); !v.wasRefused(hop.OtherVersion) {
			t.Error("it was not told")
		}
		// Two relays must not answer each other's refusals for ever.
		packet[1] = byte(hop.KindRefusal)
		if v.exchange(packet); v.received() != hop.RefusalSize {
			t.Error("a refusal was answered")
		}
	})
}

func TestLatestHellosAreAllRememberedAndNoMore(t *testing.T) {
	var o openedHellos
	const total = 5*rememberedHellos + 1
	for i := range hop.ConnID(total) {
		o.add(&openedHello{conn: i << 32})
	}
	for i := range hop.ConnID(total) {
		if kept := o.find(i<<32) != nil; !kept && i >= total-rememberedHellos || kept && i < total-2*rememberedHellos {
			t.Fatalf("hello %d of %d: kept = %v", i, total, kept)
		}
	}
}

func TestFramesForOneConnectionLeaveInPacketsOfOneSize(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		from, servers := r.visitor("a").connect(false), []*visitor{r.visitor("x").connect(true), r.visitor("y").connect(true)}
		var sent []string
		r.net.SetFilter(func(_, to netip.AddrPort, packet []byte) bool {
			sent = append(sent, fmt.Sprint(to, len(packet)))
			return true
		})
		turn := r.startTurn(r.sockets[0])
		for i := range 14 {
			turn.take(packetFrom(from.socket.Local(), from.seal(hop.KindUp, nil, callTo(servers[i%2], 390+i%5))))
		}
		turn.finish()
		settle()
		if frames, _ := servers[0].take(); len(frames) != 7 || len(sent) != 8 || len(slices.Compact(sent)) != 4 {
			t.Errorf("%d frames came, in %q", len(frames), sent)
		}
	})
}
