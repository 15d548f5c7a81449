package mesh

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/session"
)

type recorded struct {
	from, to netip.AddrPort
	data     []byte
}

// record keeps every packet from now on, and returns a function that hands over those so far.
func record(t *testing.T) (take func() []recorded) {
	var mu sync.Mutex
	var packets []recorded
	worldOf(t).SetFilter(func(from, to netip.AddrPort, packet []byte) bool {
		mu.Lock()
		defer mu.Unlock()
		packets = append(packets, recorded{from, to, bytes.Clone(packet)})
		return true
	})
	return func() (taken []recorded) {
		mu.Lock()
		defer mu.Unlock()
		taken, packets = packets, nil
		return taken
	}
}

// replay sends packets again, each from where it first came.
func replay(t *testing.T, packets []recorded) {
	for _, p := range packets {
		worldOf(t).Inject(p.from, p.to, p.data)
		time.Sleep(time.Millisecond)
	}
}

// counting sends a numbered message in each lane but Early, at intervals. The Bulk ones span several packets.
func counting(from, to *device, n int, gap time.Duration) {
	for i := range uint32(n) {
		for lane, size := range map[link.Lane]int{link.Urgent: 5, link.Steady: 500, link.Bulk: 3000} {
			from.Send(to.id, link.Message{Lane: lane, Data: binary.BigEndian.AppendUint32(make([]byte, size), i)})
		}
		time.Sleep(gap)
	}
}

// expectCounted fails unless what [counting] sent has come exactly once, and in order in the lanes that keep it.
// It waits until no more is coming.
func expectCounted(t *testing.T, d *device, n int) {
	t.Helper()
	for before := -1; before < len(d.inbox); time.Sleep(timing.GiveUp) {
		before = len(d.inbox)
	}
	got := map[link.Lane][]int{}
	for len(d.inbox) > 0 {
		m := <-d.inbox
		got[m.lane] = append(got[m.lane], int(binary.BigEndian.Uint32(m.message[len(m.message)-4:])))
	}
	slices.Sort(got[link.Urgent])
	for lane := link.Urgent; lane <= link.Bulk; lane++ {
		for i, number := range got[lane] {
			if number != i {
				t.Fatalf("lane %d has message %d in place %d", lane, number, i)
			}
		}
		if len(got[lane]) != n {
			t.Fatalf("lane %d has %d messages of %d", lane, len(got[lane]), n)
		}
	}
}

func (d *device) relayFailures() int64 {
	return locked(d, func() int64 { return d.relays.Counts.Failed })
}

func startOwnRelay(t *testing.T) *testRelay {
	return startRelay(t, relay.Config{Dir: t.TempDir(), Listen: ownHost + ":4710"})
}

func TestPathThatRepeatsReordersAndReplaysDeliversEverythingOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r, take := startOwnRelay(t), record(t)
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 5 * time.Millisecond, Jitter: 20 * time.Millisecond, Duplicate: 0.3, Loss: 0.01})
		a, b := pair(t, []string{r.Address()}, relayedOnly)
		var running sync.WaitGroup
		running.Go(func() { counting(a, b, 300, 20*time.Millisecond) })
		running.Go(func() { counting(b, a, 300, 20*time.Millisecond) })
		time.Sleep(time.Second)
		replay(t, take())
		running.Wait()
		expectCounted(t, a, 300)
		expectCounted(t, b, 300)
	})
}

func TestReplayedWakingMovesNoReservationAndDisplacesNoSession(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r, take := startOwnRelay(t), record(t)
		addresses := []string{r.Address()}
		server := startDevice(t, "b", relayedOnly).join(addresses, true, "a").awaitHomes(t, 1)
		phone := startDevice(t, "a", Options{Listen: "127.0.0.3:1", RelayedOnly: true}).join(addresses, false, "b")
		for range 3 {
			phone.reach(t, server.id, time.Second)
			phone.Suspend()
			time.Sleep(time.Second)
			phone.Resume()
		}
		wakings := take()
		phone.awaitHomes(t, 1).reach(t, server.id, time.Second)
		before := server.counted()
		for _, p := range wakings {
			if replay(t, []recorded{p}); r.Load().Reservations != 2 || len(phone.homes()) != 1 {
				t.Fatalf("the relay has %+v, and the phone says %+v", r.Load(), phone.Relays(testStrand))
			}
		}
		counting(server, phone, 10, 0)
		expectCounted(t, phone, 10)
		if after := server.counted(); after.handshakes != before.handshakes || after.routes != before.routes || after.resentBytes != before.resentBytes {
			t.Errorf("before %+v, after %+v", before, after)
		}
	})
}

func TestRelayRestartsWithTicketsAndItsOldPacketsAreIgnored(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r, take := startOwnRelay(t), record(t)
		// Messages wait for a peer that is at no relay only if it is storage.
		a := startDevice(t, "a", relayedOnly).join([]string{r.Address()}, true, "b")
		b := startDevice(t, "b", relayedOnly).join([]string{r.Address()}, true, "a").awaitHomes(t, 1)
		a.reach(t, b.id, time.Second)
		var running sync.WaitGroup
		running.Go(func() { counting(a, b, 200, 20*time.Millisecond) })
		time.Sleep(time.Second)
		_ = r.Close()
		firstRun := take()
		startRelay(t, r.config)
		running.Wait()
		expectCounted(t, b, 200)
		secondRun := take()
		if slices.ContainsFunc(secondRun, func(p recorded) bool { return hop.Kind(p.data[1]) == hop.KindHello }) || a.counted().handshakes != 1 {
			t.Error("the restart cost public-key work")
		}
		failures := a.relayFailures()
		replay(t, slices.DeleteFunc(append(firstRun, secondRun...), func(p recorded) bool { return p.from.Port() != 4710 }))
		if a.relayFailures() != failures || len(a.homes()) != 1 {
			t.Errorf("the relay's old packets were believed: %+v", a.Relays(testStrand))
		}
	})
}

// A fellow member learns a device's address from a punch, and the id of its connection from every relayed packet.
func TestRefusalFromOffThePathIsIgnored(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		a, b := pair(t, []string{r.Address()}, relayedOnly)
		a.reach(t, b.id, time.Second)
		conn := locked(b, func() hop.ConnID { return b.peers.byID[a.id].current.route.conn })
		for guess := range uint64(100) {
			refusal := hop.Refusal{Reason: hop.Banned, Counter: guess}
			replay(t, []recorded{{netip.MustParseAddrPort(r.address.HostPort), a.socket().Local(), refusal.Append(nil, conn)}})
		}
		if a.relayFailures() > 0 {
			t.Errorf("it was believed: %+v", a.Relays(testStrand))
		}
	})
}

// callFrom is a call that a device once made, with one Early message.
func callFrom(t *testing.T, caller string, callee *device, g session.Greeting) []byte {
	var queue session.Queue
	queue.Push(time.Now(), link.Message{Lane: link.Early, Data: []byte("old")}, 1000)
	s := session.New(g.Index, 0)
	call, err := session.NewCall(noisekey.New(keyOf(caller)), callee.id, g, s.FirstFrames(time.Now(), &queue))
	if err != nil {
		t.Fatal(err)
	}
	s.Dial(time.Now(), call)
	return s.CallPacket()
}

// fromRelay hands the device a frame, as its relay can at any time.
func (d *device) fromRelay(r *testRelay, f hop.Frame) {
	d.mu.Lock()
	d.receiveFrame(time.Now(), d.relays.Conn(r.address), f)
	d.deliver()
	d.kick()
	d.mu.Unlock()
	time.Sleep(10 * time.Millisecond)
}

func TestReplayedCallsDisplaceNoSession(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 10 * time.Millisecond})
		a, b := pair(t, []string{r.Address()}, relayedOnly)
		// Calls that cross leave each side sending by one session, and receiving by another.
		go counting(b, a, 1, 0)
		counting(a, b, 1, 0)
		expectCounted(t, a, 1)
		expectCounted(t, b, 1)
		inUse := locked(b, func() []*circuit { return slices.Clone(b.peers.byID[a.id].circuits) })
		for i := range uint32(2 * maxCircuits) {
			old := callFrom(t, "a", b, session.Greeting{Index: i, Run: 1, Stamp: 1, Token: session.Token{byte(i)}})
			b.fromRelay(r, hop.Frame{Type: hop.TypeCalled, Conn: 1, Device: a.id, Body: old})
		}
		if locked(b, func() bool { return slices.ContainsFunc(inUse, func(c *circuit) bool { return c.closed }) }) {
			t.Error("a session was closed")
		}
		go counting(b, a, 10, 0)
		counting(a, b, 10, 0)
		expectCounted(t, a, 10)
		expectCounted(t, b, 10)
	})
}

// A device that has restarted can't tell an old call from a new one. The caller still has the first session under that
// index, so it can neither read the second nor say that it has lost it.
func TestCallReplayedAfterARestartDoesNotCutTheCallerOff(t *testing.T) {
	t.Run("with true clocks", func(t *testing.T) { replayAfterRestart(t, 0, 3*timing.TryElsewhere) })
	t.Run("from a fast clock", func(t *testing.T) { replayAfterRestart(t, time.Hour, timing.GiveUp+3*timing.TryElsewhere) })
}

func replayAfterRestart(t *testing.T, ahead, limit time.Duration) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		addresses := []string{r.Address()}
		a, b := pair(t, addresses, relayedOnly)
		a.setClock(ahead)
		a.reach(t, b.id, time.Second)
		seen := locked(b, func() circuit { return *b.peers.byID[a.id].current })
		greeting := seen.Peer
		_ = b.Close()
		b = startDevice(t, "b", relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
		b.fromRelay(r, hop.Frame{Type: hop.TypeCalled, Conn: seen.route.conn, Device: a.id, Body: callFrom(t, "a", b, greeting)})
		b.reach(t, a.id, limit)
	})
}

// setClock puts the stamps of the device's calls ahead.
func (d *device) setClock(ahead time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.calls.stamp = uint64(time.Now().Add(ahead).UnixNano())
}

func TestClockSetBackCostsOneRoundTrip(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 5 * time.Millisecond})
		addresses := []string{r.Address()}
		a, b := pair(t, addresses, relayedOnly)
		a.setClock(1000 * time.Hour)
		usual := a.reach(t, b.id, time.Second)
		_ = a.Close()
		a = startDevice(t, "a", relayedOnly).join(addresses, false, "b").awaitHomes(t, 1)
		if took := a.reach(t, b.id, time.Second); took > 2*usual+timing.Granularity {
			t.Errorf("it took %v, where a call takes %v", took, usual)
		}
		counting(b, a, 10, 0)
		expectCounted(t, a, 10)
	})
}

func TestRenewalUnderTrafficLosesNothingAndDropsTheOldKeys(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		a, b := pair(t, []string{r.Address()}, relayedOnly)
		a.reach(t, b.id, time.Second)
		first := []*circuit{
			locked(a, func() *circuit { return a.peers.byID[b.id].current }), locked(b, func() *circuit { return b.peers.byID[a.id].current }),
		}
		time.Sleep(timing.Renewal - 2*time.Second)
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 20 * time.Millisecond, Loss: 0.03})
		go counting(b, a, 400, 10*time.Millisecond)
		counting(a, b, 400, 10*time.Millisecond)
		expectCounted(t, a, 400)
		expectCounted(t, b, 400)
		time.Sleep(2 * timing.BriefIdle)
		if !locked(a, func() bool { return first[0].closed }) || !locked(b, func() bool { return first[1].closed }) || a.counted().handshakes != 2 {
			t.Errorf("the old keys are kept, after %d handshakes", a.counted().handshakes)
		}
	})
}

func TestPeerOfAnotherVersionIsExplained(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		a, b := pair(t, []string{r.Address()}, relayedOnly)
		// The call is changed on its way to b, and b's answer on its way back, so that each takes the other for newer.
		const versionAt = 5
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 30 * time.Millisecond})
		a.Send(b.id, link.Message{Lane: link.Urgent})
		time.Sleep(time.Millisecond)
		pending := locked(a, func() *circuit { return a.peers.byID[b.id].current })
		call, answer := bytes.Clone(locked(a, pending.CallPacket)), session.OtherVersion(pending.Index)
		call[versionAt]++
		answer[versionAt]++
		sent := b.counted().sentPackets
		if b.fromRelay(r, hop.Frame{Type: hop.TypeCalled, Conn: 1, Device: a.id, Body: call}); b.counted().sentPackets != sent+1 || b.counted().handshakes > 0 {
			t.Errorf("the callee should only answer: %+v", b.counted())
		}
		if a.fromRelay(r, hop.Frame{Type: hop.TypeSend, Conn: 1, Body: answer}); !strings.Contains(a.Path(b.id).Problem, "version 4") {
			t.Errorf("path = %+v", a.Path(b.id))
		}
	})
}

func TestRelayOfAnotherVersionIsExplained(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		worldOf(t).SetFilter(func(_, _ netip.AddrPort, packet []byte) bool {
			packet[0] = hop.Salted + 1
			return true
		})
		a := startDevice(t, "a", relayedOnly).join([]string{r.Address()}, false)
		time.Sleep(10 * time.Millisecond)
		if state := a.Relays(ids.Strand{})[0]; !strings.Contains(state.Problem, "speaks version 4 of the protocol and this device 3") {
			t.Errorf("state = %+v", state)
		}
	})
}

// A relay answers a copied ticket at the copier's address. So the copier can hold a packet from a run that the device
// has never heard of, and which is long over.
func TestPacketFromAnUnseenRunOfTheRelayCutsNobodyOff(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r, take := startOwnRelay(t), record(t)
		a, b := pair(t, []string{r.Address()}, relayedOnly)
		a.reach(t, b.id, time.Second)
		a.Suspend()
		b.Suspend()
		_ = r.Close()
		r = startRelay(t, r.config)
		replay(t, slices.DeleteFunc(take(), func(p recorded) bool { return p.from.Port() == 4710 }))
		unseen := slices.DeleteFunc(take(), func(p recorded) bool { return p.from.Port() != 4710 })
		_ = r.Close()
		startRelay(t, r.config)
		a.Resume()
		b.Resume()
		b.awaitHomes(t, 1).reach(t, a.awaitHomes(t, 1).id, time.Second)
		for _, p := range unseen {
			worldOf(t).Inject(p.from, a.socket().Local(), p.data)
		}
		time.Sleep(time.Second)
		if b.reach(t, a.id, 50*time.Millisecond); len(unseen) == 0 || a.relayFailures() > 0 {
			t.Errorf("%d old packets made the relay fail %d times", len(unseen), a.relayFailures())
		}
	})
}
