package mesh

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/network/session"
)

func TestEveryLaneKeepsOrderAndContent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, relays := startRelays(t, 2)
		a, b := pair(t, relays, relayedOnly)
		random := rand.NewChaCha8([32]byte{1})
		sizes := []int{0, 1, 100, 1 << 10, session.MaxPacket, 64 << 10, 200_000}
		var sent [link.Bulk + 1][][]byte
		count := 0
		for range 2 {
			for lane := link.Urgent; lane <= link.Bulk; lane++ {
				for _, size := range sizes {
					message := make([]byte, size)
					_, _ = random.Read(message[min(size, 1):])
					sent[lane] = append(sent[lane], message)
					a.Send(b.id, link.Message{Lane: lane, Data: message})
					count++
				}
			}
		}
		for range count {
			got := b.next(t)
			if got.from != a.id || !bytes.Equal(got.message, sent[got.lane][0]) {
				t.Fatalf("lane %d: got %d bytes, want %d", got.lane, len(got.message), len(sent[got.lane][0]))
			}
			sent[got.lane] = sent[got.lane][1:]
		}
		if path := a.Path(b.id); path.Kind != "relayed" || path.RoundTrip == 0 {
			t.Errorf("path = %+v", path)
		}
	})
}

func TestGoingDirectLosesNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, relays := startRelays(t, 1)
		a, b := pair(t, relays, Options{})
		sent, began := uint32(0), time.Now()
		for after := 0; after < 100; sent++ {
			a.Send(b.id, link.Message{Lane: link.Urgent + link.Lane(sent%3), Data: binary.BigEndian.AppendUint32(nil, sent)})
			time.Sleep(time.Millisecond)
			if a.Path(b.id).Kind == "direct" && b.Path(a.id).Kind == "direct" {
				after++
			} else if time.Since(began) > 2*time.Second {
				t.Fatalf("still %+v", a.Path(b.id))
			}
		}
		seen := map[uint32]bool{}
		for range sent {
			seen[binary.BigEndian.Uint32(b.next(t).message)] = true
		}
		if len(seen) != int(sent) {
			t.Errorf("%d distinct messages of %d", len(seen), sent)
		}
	})
}

func goDirect(t *testing.T, a, b *device) {
	t.Helper()
	eventually(t, 5*time.Second, "the path is direct", func() bool {
		a.reach(t, b.id, time.Second)
		return a.Path(b.id).Kind == "direct" && b.Path(a.id).Kind == "direct"
	})
}

func TestDirectPathOutlivesTheRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 1)
		a, b := pair(t, addresses, Options{})
		goDirect(t, a, b)
		relays[0].Close()
		a.reach(t, b.id, time.Second)
	})
}

func TestSilentDirectPathFallsBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 1)
		a, b := pair(t, addresses, Options{})
		goDirect(t, a, b)
		wires[0].silence(true)
		a.reach(t, b.id, time.Second)
		wires[0].silence(false)
		ends := []netip.AddrPort{a.socket().Local(), b.socket().Local()}
		worldOf(t).SetFilter(func(from, to netip.AddrPort, _ []byte) bool {
			return !slices.Contains(ends, from) || !slices.Contains(ends, to)
		})
		t.Log("fell back after", a.reach(t, b.id, 1500*time.Millisecond))
		if kind := b.Path(a.id).Kind; kind != "relayed" {
			t.Errorf("the path is %s", kind)
		}
	})
}

func TestRelayedOnlyOnEitherSideKeepsThePathRelayed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		a := startDevice(t, "a", Options{}).join(addresses, false, "b")
		b := startDevice(t, "b", relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
		for range 10 * link.DirectAfter {
			a.reach(t, b.id, time.Second)
			time.Sleep(150 * time.Millisecond)
		}
		if kind := a.Path(b.id).Kind; kind != "relayed" {
			t.Errorf("the path is %s", kind)
		}
	})
}

// The question must arrive though the caller has heard nothing from the relay,
// and the answer though the caller can then send nothing more.
func TestColdCallTakesOneRoundTrip(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 1)
		w := startWire(t, relays[0]).set(func(w *wire) { w.gated = true })
		b := startDevice(t, "b", relayedOnly).join(addresses, true, "a").awaitHomes(t, 1)
		a := startDevice(t, "a", relayedOnly).join([]string{w.address}, false, "b")
		a.Send(b.id, link.Message{Lane: link.Early, Data: []byte("question")})
		b.next(t)
		b.Send(a.id, link.Message{Lane: link.Urgent, Data: []byte("answer")})
		w.set(func(w *wire) {
			w.gated, w.mute = false, true
			for _, pass := range w.held {
				pass()
			}
		})
		if got := a.next(t); string(got.message) != "answer" {
			t.Errorf("got %q", got.message)
		}
	})
}

// It runs on real sockets and in real time, and so not beside the others.
func TestFirewallThatPassesOnlyTCP(t *testing.T) {
	relays, addresses := startRelays(t, 1)
	a := startDevice(t, "a", relayedOnly).join([]string{passOnlyTCP(t, relays[0]).address}, false, "b").awaitHomes(t, 1)
	b := startDevice(t, "b", relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
	a.reach(t, b.id, time.Second)
	b.Send(a.id, link.Message{Lane: link.Bulk, Data: make([]byte, 5<<20)})
	if got := a.next(t); len(got.message) != 5<<20 {
		t.Errorf("got %d bytes", len(got.message))
	}
	relays[0].Close()
	time.Sleep(2 * timing.PingGap) // so that the device dials while nothing listens
	startRelay(t, relays[0].config)
	b.reach(t, a.id, 5*time.Second)
}

func TestUrgentOvertakesAtACappedRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const bandwidth = 2 << 20
		a, b := pair(t, []string{startRelay(t, relay.Config{Bandwidth: bandwidth}).Address()}, relayedOnly)
		began := time.Now()
		a.Send(b.id, link.Message{Lane: link.Bulk, Data: make([]byte, 3*bandwidth)})
		time.Sleep(300 * time.Millisecond)
		for range 20 {
			a.reach(t, b.id, 500*time.Millisecond)
		}
		b.next(t)
		if took := time.Since(began); took < 2900*time.Millisecond || a.counted().stalls > 0 {
			t.Errorf("three seconds' worth took %v, with %d stalls", took, a.counted().stalls)
		}
	})
}

func TestLargestMessage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		a, b := pair(t, addresses, relayedOnly)
		a.Send(b.id, link.Message{Lane: link.Steady, Data: make([]byte, link.MaxMessage+1)})
		a.Send(b.id, link.Message{Lane: link.Steady, Data: make([]byte, link.MaxMessage)})
		select {
		case got := <-b.inbox:
			if len(got.message) != link.MaxMessage {
				t.Errorf("got %d bytes", len(got.message))
			}
		case <-time.After(time.Minute):
			t.Fatal("it never came")
		}
	})
}

func TestStrangerIsAnsweredButLimited(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		host := startDevice(t, "host", Options{}).join(addresses, true).awaitHomes(t, 1)
		stranger := startDevice(t, "stranger", Options{}).join(addresses, false, "host")
		stranger.reach(t, host.id, time.Second)

		stranger.Send(host.id, link.Message{Lane: link.Urgent, Data: make([]byte, strangerLimits.Message+1)})
		stranger.Send(host.id, link.Message{Lane: link.Urgent, Data: make([]byte, strangerLimits.Message)})
		if got := host.next(t); len(got.message) != strangerLimits.Message {
			t.Errorf("a stranger's %d bytes were delivered", len(got.message))
		}
		for range 1000 {
			stranger.Send(host.id, link.Message{Lane: link.Urgent, Data: []byte{1}})
		}
		time.Sleep(time.Second) // in which the stranger also offers a direct path
		if n := len(host.inbox); n < strangerMessageBurst/2 || n > 2*strangerMessageBurst {
			t.Errorf("%d of a stranger's 1,000 messages were delivered", n)
		}
		if kind := stranger.Path(host.id).Kind; kind != "relayed" || locked(host, func() bool { return host.peers.byID[stranger.id].current.punch.addresses != nil }) {
			t.Errorf("the host answered a stranger's offer: the path is %s", kind)
		}

		// Even knowing the address, and with a session, it gets no answer there.
		at, from, answered := host.socket().Local(), stranger.socket().Local(), false
		worldOf(t).SetFilter(func(source, to netip.AddrPort, _ []byte) bool {
			answered = answered || source == at && to == from
			return true
		})
		locked(stranger, func() bool {
			stranger.peers.byID[host.id].current.probe(time.Now(), route{direct: at}, untimed)
			stranger.kick()
			return true
		})
		time.Sleep(time.Second)
		if worldOf(t).SetFilter(nil); answered {
			t.Error("the host answered a stranger directly")
		}
	})
}

func TestStrangerGetsBulkOnItsOwnPath(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		host := startDevice(t, "host", relayedOnly).join(addresses, true).awaitHomes(t, 1)
		stranger := startDevice(t, "stranger", relayedOnly).join(addresses, false, "host")
		stranger.reach(t, host.id, time.Second)
		host.Send(stranger.id, link.Message{Lane: link.Bulk, Data: make([]byte, 100_000)})
		if got := stranger.next(t); got.lane != link.Bulk || len(got.message) != 100_000 {
			t.Errorf("got %d bytes in lane %d", len(got.message), got.lane)
		}
	})
}

func TestQueuesAreBoundedAndEmptyInTime(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "b")
		megabyte := make([]byte, 1<<20)
		for range 100 {
			a.Send(idOf("b"), link.Message{Lane: link.Urgent, Data: megabyte})
		}
		if kept := 100 - a.counted().dropped; kept<<20 > int64(queueLimits[link.Urgent]) {
			t.Errorf("%d MB are queued", kept)
		}
		eventually(t, time.Second, "the path says why", func() bool { return a.Path(idOf("b")).Problem == problemOffline })
		if !a.Path(idOf("b")).Offline {
			t.Error("the path doesn't call the peer offline")
		}
		time.Sleep(3 * timing.AwaitPeer)
		b := startDevice(t, "b", relayedOnly).join(addresses, false, "a")
		a.Send(b.id, link.Message{Lane: link.Urgent, Data: []byte("after")})
		if got := b.next(t); string(got.message) != "after" {
			t.Errorf("%d bytes were kept for a device that is offline", len(got.message))
		}
	})
}

func TestARelayKeepsARecordThatAGuardedOneMayNotReplace(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		a, secret := startDevice(t, "a", relayedOnly).join(addresses, true), rendezvous.Lasting([32]byte{31: 1})
		a.Publish(secret, addresses, []byte("evidence"))
		time.Sleep(time.Second)
		var allowed atomic.Bool
		a.Guard(secret, func([]byte) bool { return allowed.Load() })
		for _, want := range []string{"evidence", "mark"} {
			a.Publish(secret, addresses, []byte("mark"))
			var held string
			refusal := a.Filed(t.Context(), secret, addresses[0])
			err := a.Lookup(t.Context(), secret, addresses, func(_ ids.Device, record []byte) { held = string(record) })
			if err != nil || held != want || (refusal == nil) != allowed.Swap(true) {
				t.Errorf("the filing gave %v, and the relay holds %q: %v", refusal, held, err)
			}
			a.Publish(secret, nil, []byte("none"))
		}
	})
}

func TestCloseSendsWhatIsQueued(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		a, b := pair(t, addresses, relayedOnly)
		a.reach(t, b.id, time.Second)
		a.Send(b.id, link.Message{Lane: link.Urgent, Data: []byte("goodbye")})
		a.Close()
		if got := b.next(t); string(got.message) != "goodbye" {
			t.Errorf("got %q", got.message)
		}
	})
}

// It is not parallel, since it counts goroutines.
func TestSuspendLeavesNothingRunning(t *testing.T) {
	relays, addresses := startRelays(t, 2)
	before := runtime.NumGoroutine()
	a, b := pair(t, addresses, Options{})
	goDirect(t, a, b)
	a.Suspend()
	b.Suspend()
	eventually(t, 3*time.Second, "every goroutine and connection has ended", func() bool {
		return runtime.NumGoroutine() <= before && relays[0].Load() == relay.Load{} && relays[1].Load() == relay.Load{}
	})
	if err := a.Lookup(t.Context(), [32]byte{}, addresses, nil); !errors.Is(err, errSuspended) {
		t.Errorf("Lookup: %v", err)
	}
	a.Resume()
	b.Resume()
	a.reach(t, b.id, 2*time.Second)
}

func TestBadOptionsAndAddressesAreExplained(t *testing.T) {
	simulate(t, func(t *testing.T) {
		for want, o := range map[string]Options{"not a relay address": {Relays: []string{"x"}}, "HOST:PORT": {Listen: "x"}} {
			if _, err := New(keyOf("a"), nil, o); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("New(%+v) = %v", o, err)
			}
		}
		r := startRelay(t, relay.Config{})
		wrongPass, wrongKey := r.address, r.address
		wrongPass.Pass[0]++
		wrongKey.Key = idOf("other")
		for want, address := range map[string]relayaddr.Address{"refused the pass": wrongPass, "a different relay": wrongKey} {
			var metrics []Metric
			register := func(given []Metric) (func(), error) { metrics = given; return func() {}, nil }
			d := startDevice(t, "a", Options{Metrics: register}).join([]string{address.String(), "junk"}, false)
			eventually(t, 3*time.Second, want, func() bool { return strings.Contains(d.Relays(testStrand)[0].Problem, want) })
			values := map[string]int64{}
			for _, m := range metrics {
				values[m.Name] = m.Value()
			}
			if values["relay_dials_total"] == 0 || values["reservations"] != 0 {
				t.Errorf("the metrics are %v", values)
			}
		}
	})
}

func (d *device) lookup(t *testing.T, secret [32]byte, relays []string) (records []string) {
	_ = d.Lookup(t.Context(), secret, relays, func(publisher ids.Device, record []byte) {
		records = append(records, publisher.Short()+string(record))
	})
	return records
}

func TestRecordsAreFoundReplacedRefiledAndWithdrawn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 2)
		a, b := pair(t, addresses, relayedOnly)
		secret, home := [32]byte{7}, place("a", addresses, 0)
		finds := func(what string, at []string, want ...string) {
			t.Helper()
			eventually(t, 12*time.Second, what, func() bool { return slices.Equal(b.lookup(t, secret, at), want) })
		}
		a.Publish(secret, addresses, []byte("one"))
		finds("the record is at one relay", addresses[:1], a.id.Short()+"one")
		finds("and at the other", addresses[1:], a.id.Short()+"one")
		if got := b.lookup(t, [32]byte{8}, addresses); got != nil {
			t.Errorf("another secret found %q", got)
		}
		a.Publish(secret, addresses, []byte("two"))
		finds("it is replaced", addresses, a.id.Short()+"two")
		relays[home].Close()
		startRelay(t, relays[home].config)
		finds("a restarted relay gets it again", addresses[home:][:1], a.id.Short()+"two")
		a.Publish(secret, addresses, nil)
		finds("it is withdrawn", addresses)
	})
}

func TestServerWithTenThousandStrands(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const strands = 10_000
		relays, addresses := startRelays(t, 2)
		server := startDevice(t, "server", relayedOnly)
		secret := func(i int) [32]byte { return [32]byte{byte(i), byte(i >> 8)} }
		for i := range strands {
			peers := []ids.Device{{1, byte(i), byte(i >> 8)}, {2, byte(i), byte(i >> 8)}}
			server.SetCircle(ids.Strand{3, byte(i), byte(i >> 8)}, link.Circle{Relays: addresses, Peers: peers, Storage: true})
			server.Publish(secret(i), addresses[:1], fmt.Append(nil, i))
		}
		eventually(t, time.Minute, "all is filed", func() bool { return server.publisher.Due(time.Now()) == nil })
		for i := 0; i < strands; i += 999 {
			eventually(t, 5*time.Second, "a record is found", func() bool { return len(server.lookup(t, secret(i), addresses)) == 1 })
		}
		if load := relays[0].Load(); load.Connections != 1 || load.Reservations != 1 {
			t.Errorf("one server costs %+v", load)
		}
		for i := range strands {
			server.DropCircle(ids.Strand{3, byte(i), byte(i >> 8)})
		}
		if d := server.directory; len(d.ties) > 0 || len(d.pools) > 1 {
			t.Errorf("%d ties and %d pools are left", len(d.ties), len(d.pools))
		}
	})
}

func TestACrowdOfStrangersIsBoundedAndHoldsUpNoMember(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		a, b := pair(t, addresses, relayedOnly)
		a.reach(t, b.id, time.Second)
		for i := range 320 {
			startDevice(t, fmt.Sprint("stranger", i), relayedOnly).join(addresses, false, "b").Send(b.id, link.Message{Lane: link.Early})
		}
		a.reach(t, b.id, time.Second)
		time.Sleep(timing.GiveUp)
		if peers := locked(b, func() int { return len(b.peers.byID) }); len(b.inbox) < 300 || peers > strangersElsewhere+1 {
			t.Errorf("%d strangers called, and %d peers are remembered", len(b.inbox), peers)
		}
		if a.reach(t, b.id, time.Second); a.counted().handshakes != 1 {
			t.Error("the member lost its session")
		}
	})
}

func TestHeavySteadyLaneLosesNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		a, b := pair(t, addresses, relayedOnly)
		const messages = 300
		for range messages {
			a.Send(b.id, link.Message{Lane: link.Steady, Data: make([]byte, 20_000)})
			time.Sleep(time.Millisecond)
		}
		for range messages {
			b.next(t)
		}
		if len(b.inbox) > 0 {
			t.Errorf("%d messages too many", len(b.inbox))
		}
	})
}

// Relays go silent in turn under a lossy link, so messages travel twice and by changing paths.
func TestOnALossyLinkEverythingArrivesOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 3)
		for _, w := range wires {
			w.set(func(w *wire) { w.loss, w.delay = 0.05, 2*time.Millisecond })
		}
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "b")
		b := startDevice(t, "b", relayedOnly).join(addresses, true, "a").awaitHomes(t, 2)
		const messages = 600
		for i := range messages {
			if i%200 == 100 {
				for n, w := range wires {
					w.silence(n == place("b", addresses, i/200))
				}
			}
			a.Send(b.id, link.Message{Lane: link.Urgent, Data: fmt.Append(nil, i)})
			time.Sleep(12 * time.Millisecond)
		}
		a.reach(t, b.id, 10*time.Second)
		time.Sleep(5 * time.Second) // the echo overtakes the backlog
		seen := map[string]bool{}
		for len(b.inbox) > 0 {
			message := string(b.next(t).message)
			if seen[message] {
				t.Errorf("message %s came twice", message)
			}
			seen[message] = true
		}
		if len(seen) != messages {
			t.Errorf("of %d messages, %d arrived", messages, len(seen))
		}
	})
}

func TestCallsThatCrossEndInOneSession(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 10 * time.Millisecond})
		a, b := pair(t, []string{r.Address()}, relayedOnly)
		go counting(b, a, 50, 5*time.Millisecond)
		counting(a, b, 50, 5*time.Millisecond)
		expectCounted(t, a, 50)
		expectCounted(t, b, 50)
		sendsTo := locked(a, func() uint32 { return a.peers.byID[b.id].current.Peer.Index })
		if a.counted().handshakes != 2 || sendsTo != locked(b, func() uint32 { return b.peers.byID[a.id].current.Index }) {
			t.Errorf("after %d handshakes, each side sends by its own session", a.counted().handshakes)
		}
	})
}

func TestALookupSaysThatItsRelayIsOnlySlow(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 900 * time.Millisecond})
		a := startDevice(t, "a", onOwnHost)
		for _, heard := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			err := a.Lookup(ctx, rendezvous.Lasting([32]byte{31: 1}), addresses, nil)
			if cancel(); err == nil || errors.As(err, new(link.SlowRelayError)) != heard {
				t.Errorf("with its relay heard (%v), it gave %v", heard, err)
			}
			time.Sleep(time.Second)
		}
	})
}
