package mesh

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

// stoppable is the socket of a process that can be stopped. A write that waits also keeps the device from its timers.
type stoppable struct {
	datagram.Socket
	until *atomic.Int64
	// readLate lets the timers run first when it goes on, which is the worse order.
	readLate time.Duration
}

func (s stoppable) wait(extra time.Duration) {
	if left := time.Until(time.Unix(0, s.until.Load())); left > 0 {
		time.Sleep(left + extra)
	}
}

func (s stoppable) Serve(handle func([]datagram.Packet)) {
	s.Socket.Serve(func(packets []datagram.Packet) {
		s.wait(s.readLate)
		handle(packets)
	})
}

func (s stoppable) Write(packets []datagram.Packet) {
	s.Socket.Write(packets)
	s.wait(0)
}

func TestStarvedOrPausedDeviceDoesNotTakeItsRelaysForDead(t *testing.T) {
	for name, c := range map[string]struct {
		stopped, running time.Duration
		times            int
	}{
		"starved": {500 * time.Millisecond, 3 * time.Millisecond, 40},
		"paused":  {30 * time.Second, time.Second, 3},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				_, addresses := startRelays(t, 3)
				var until atomic.Int64
				a := startDevice(t, "a", onOwnHost)
				worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 10 * time.Millisecond})
				a.Suspend()
				a.options.Sockets = func(address string) (datagram.Socket, error) {
					socket, err := worldOf(t).Listen(address)
					return stoppable{socket, &until, time.Millisecond}, err
				}
				a.Resume()
				b := startDevice(t, "b", relayedOnly).join(addresses, true, "a").awaitHomes(t, 2)
				a.join(addresses, true, "b").awaitHomes(t, 2).reach(t, b.id, time.Second)
				homes := fmt.Sprint(a.homes())
				for range c.times {
					until.Store(time.Now().Add(c.stopped).UnixNano())
					a.Send(b.id, link.Message{Lane: link.Urgent})
					time.Sleep(c.stopped + c.running)
				}
				a.reach(t, b.id, time.Second)
				if a.relayFailures() > 0 || fmt.Sprint(a.homes()) != homes || len(b.inbox) != c.times {
					t.Errorf("%d relays failed, and %d messages of %d came: %+v", a.relayFailures(), len(b.inbox), c.times, a.Relays(testStrand))
				}
			})
		})
	}
}

func TestStampedeOfHellosAllGetsInAndSparesThoseInside(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const crowd = 3000
		r := startOwnRelay(t)
		worldOf(t).SetLink(ownHost, packetnet.Link{PacketCost: 10 * time.Microsecond})
		addresses := []string{r.Address()}
		busy, storage := pair(t, addresses, relayedOnly)
		busy.reach(t, storage.id, time.Second)
		var arriving sync.WaitGroup
		for i := range crowd {
			m, err := New(keyOf(fmt.Sprint(i)), storage, Options{Listen: "127.0.0.1:0", Sockets: socketsOf(t)})
			if err != nil {
				t.Fatal(err)
			}
			defer m.Close()
			arriving.Go(func() {
				time.Sleep(time.Second)
				m.SetCircle(testStrand, link.Circle{Relays: addresses})
			})
		}
		arriving.Wait()
		waits := busy.waits(t, storage, 5*time.Second)
		if waits[len(waits)*9/10] > 10*time.Millisecond || waits[len(waits)-1] > 100*time.Millisecond || busy.relayFailures() > 0 {
			t.Errorf("a tenth of echoes took over %v, and the worst %v", waits[len(waits)*9/10], waits[len(waits)-1])
		}
		if got := r.Load(); got != (relay.Load{Connections: crowd + 2, Reservations: crowd + 2}) {
			t.Errorf("after 5 s: %+v", got)
		}
	})
}

func TestLargestRecordsCrossALossyLink(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const publishers = rendezvous.MaxPerTag
		addresses, secret := []string{startOwnRelay(t).Address()}, [32]byte{1}
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 40 * time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.05, Duplicate: 0.05})
		want := map[ids.Device][]byte{}
		for i := range publishers {
			d, record := startDevice(t, fmt.Sprint(i), relayedOnly), make([]byte, rendezvous.MaxRecord)
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(record)
			d.Publish(secret, addresses, record)
			want[d.id] = record
		}
		time.Sleep(15 * time.Second)
		err := startDevice(t, "reader", relayedOnly).Lookup(t.Context(), secret, addresses, func(from ids.Device, record []byte) {
			if bytes.Equal(want[from], record) {
				delete(want, from)
			}
		})
		if err != nil || len(want) > 0 {
			t.Errorf("%d records were not found: %v", len(want), err)
		}
	})
}

func TestStrangersUnfinishedMessagesAreBoundedTogether(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const strangers = 400
		addresses := []string{startOwnRelay(t).Address()}
		storage := startDevice(t, "storage", relayedOnly).join(addresses, true, "member").awaitHomes(t, 1)
		for i := range strangers {
			d := startDevice(t, fmt.Sprint(i), relayedOnly).join(addresses, false, "storage")
			d.reach(t, storage.id, time.Second)
			// The device goes after its first window.
			d.Send(storage.id, link.Message{Lane: link.Bulk, Data: make([]byte, strangerLimits.Message)})
			time.Sleep(10 * time.Microsecond)
			_ = d.socket().Close()
		}
		time.Sleep(time.Second)
		held := locked(storage, func() (bytes int) {
			for _, c := range storage.peers.byIndex {
				bytes += c.Held()
			}
			return bytes
		})
		if held > strangersHold || held < strangersHold/2 {
			t.Errorf("it holds %d bytes, and may hold %d", held, strangersHold)
		}
		startDevice(t, "member", relayedOnly).join(addresses, false, "storage").reach(t, storage.id, timing.FirstResend)
	})
}

func TestFirstFilingFollowsTheProofOfAddress(t *testing.T) {
	simulate(t, func(t *testing.T) {
		addresses, secret, found := []string{startOwnRelay(t).Address()}, [32]byte{1}, false
		startDevice(t, "a", relayedOnly).Publish(secret, addresses, []byte("here"))
		time.Sleep(10 * time.Millisecond)
		if err := startDevice(t, "b", relayedOnly).Lookup(t.Context(), secret, addresses, func(ids.Device, []byte) { found = true }); !found {
			t.Errorf("it had to be sent again: %v", err)
		}
	})
}

// Probes of a silent session and repeated pings draw on one budget, and resends wait while the relay is suspect.
func TestDevicesThatSpentTheirRetriesRecoverOnceTheRelayDoes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const count = 300
		addresses, names := []string{startOwnRelay(t).Address()}, numberedNames(count)
		var devices []*device
		for i, name := range names {
			devices = append(devices, startDevice(t, name, relayedOnly).join(addresses, false, names[i^1]).awaitHomes(t, 1))
		}
		talk := func(seconds int) {
			for n := range seconds * 3 * count {
				i := n % count
				devices[i].Send(devices[i^1].id, link.Message{Lane: link.Urgent, Data: make([]byte, 400), Deadline: time.Now().Add(time.Second)})
				time.Sleep(time.Second / (3 * count))
			}
		}
		talk(1)
		worldOf(t).SetLink(ownHost, packetnet.Link{Loss: 0.25, Delay: 50 * time.Millisecond})
		talk(5)
		worldOf(t).SetLink(ownHost, packetnet.Link{})
		talk(6)
		for i, d := range devices {
			before := len(devices[i^1].inbox)
			d.Send(devices[i^1].id, link.Message{Lane: link.Urgent})
			if time.Sleep(5 * time.Millisecond); len(devices[i^1].inbox) == before {
				t.Errorf("device %d is still stuck", i)
			}
		}
	})
}

// A device that has spent its retries gets one a second. If a probe took the last, the next probe is due just as that comes.
func TestProbesThatAreAnsweredLeaveARetryForTheResend(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 250 * time.Millisecond {
		t.Run(phase.String(), func(t *testing.T) { simulate(t, func(t *testing.T) { resumeWithNoRetries(t, phase) }) })
	}
}

func resumeWithNoRetries(t *testing.T, phase time.Duration) {
	addresses := []string{startOwnRelay(t).Address()}
	a := startDevice(t, "a", relayedOnly).join(addresses, false, "b").awaitHomes(t, 1)
	b := startDevice(t, "b", relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
	a.reach(t, b.id, time.Second)
	talk := func(seconds int) {
		for range 10 * seconds {
			a.Send(b.id, link.Message{Lane: link.Urgent, Data: make([]byte, 1000), Deadline: time.Now().Add(5 * time.Second)})
			time.Sleep(time.Second / 10)
		}
	}
	worldOf(t).SetFilter(func(_, _ netip.AddrPort, packet []byte) bool { return len(packet) < 1000 })
	talk(4)
	time.Sleep(phase)
	worldOf(t).SetFilter(nil)
	locked(a, func() bool {
		for a.relays.Retries.Spend(time.Now()) {
		}
		a.peers.byID[b.id].current.probeElsewhere(time.Now())
		a.kick()
		return true
	})
	if talk(3); len(b.inbox) == 0 {
		t.Error("nothing has come since the outage")
	}
}
