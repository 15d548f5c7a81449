package mesh

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

var testStrand = ids.Strand{1}

func keyOf(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func idOf(name string) ids.Device { return ids.DeviceOf(keyOf(name)) }

type received struct {
	from    ids.Device
	lane    link.Lane
	message []byte
}

// device is a Mesh with an inbox. It answers a message that starts with '?' by sending it back with a '!'.
// Such echoes have their own inbox, since one question asked twice has two.
type device struct {
	*Mesh
	id            ids.Device
	inbox, echoes chan received
	ready         chan struct{}
}

func (*device) Displaced() {}

func (d *device) Receive(from ids.Device, lane link.Lane, message []byte) {
	<-d.ready
	if len(message) > 0 && message[0] == '?' {
		message[0] = '!'
		d.Send(from, link.Message{Lane: max(lane, link.Urgent), Data: message})
		return
	}
	into := d.inbox
	if len(message) > 0 && message[0] == '!' {
		into = d.echoes
	}
	select {
	case into <- received{from, lane, message}:
	default:
	}
}

func startDevice(t testing.TB, name string, o Options) *device {
	t.Helper()
	d := &device{id: idOf(name), inbox: make(chan received, 1<<12), echoes: make(chan received, 64), ready: make(chan struct{})}
	if o.Listen == "" {
		o.Listen = "127.0.0.1:0"
	}
	if o.Sockets == nil {
		o.Sockets = socketsOf(t)
	}
	var err error
	if d.Mesh, err = New(keyOf(name), d, o); err != nil {
		t.Fatal(err)
	}
	close(d.ready)
	t.Cleanup(func() { _ = d.Close() })
	return d
}

// voterNames are the devices that every other takes for storage.
var voterNames = []string{"x", "y", "z", "hub", "host", "server", "storage"}

func (d *device) join(relays []string, storage bool, peers ...string) *device {
	c := link.Circle{Relays: relays, Storage: storage}
	for _, name := range peers {
		if c.Peers = append(c.Peers, idOf(name)); slices.Contains(voterNames, name) {
			c.Stores = append(c.Stores, idOf(name))
		}
	}
	d.SetCircle(testStrand, c)
	return d
}

func (d *device) next(t testing.TB) received {
	t.Helper()
	select {
	case got := <-d.inbox:
		return got
	case <-time.After(10 * time.Second):
		t.Fatal("no message came")
		return received{}
	}
}

// reach asks to for an echo every 100 ms, as the protocols above would, and fails unless one comes within limit.
func (d *device) reach(t testing.TB, to ids.Device, limit time.Duration) time.Duration {
	t.Helper()
	began, body := time.Now(), fmt.Sprint(ids.Nonce())
	again := time.NewTicker(100 * time.Millisecond)
	defer again.Stop()
	d.Send(to, link.Message{Lane: link.Early, Data: []byte("?" + body)})
	for deadline := time.After(limit); ; {
		select {
		case got := <-d.echoes:
			if string(got.message) == "!"+body {
				return time.Since(began)
			}
		case <-again.C:
			d.Send(to, link.Message{Lane: link.Early, Data: []byte("?" + body)})
		case <-deadline:
			t.Fatalf("no echo within %v: path %+v, relays %+v", limit, d.Path(to), d.Relays(ids.Strand{}))
		}
	}
}

// homes returns the relays at which the device is reachable, in its order of preference.
func (d *device) homes() (public []string) {
	for _, state := range d.Relays(testStrand) {
		if state.Reserved {
			public = append(public, state.Address)
		}
	}
	return public
}

func (d *device) awaitHomes(t testing.TB, n int) *device {
	t.Helper()
	eventually(t, 10*time.Second, "the device has its reservations", func() bool { return len(d.homes()) >= n })
	return d
}

func eventually(t testing.TB, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(limit); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("not within %v: %s", limit, what)
		}
	}
}

type testRelay struct {
	*relay.Server
	config  relay.Config
	address relayaddr.Address
}

func startRelay(t testing.TB, c relay.Config) *testRelay {
	t.Helper()
	if c.Dir == "" {
		c.Dir, c.Listen = t.TempDir(), "127.0.0.1:0"
	}
	c.Sockets = socketsOf(t)
	server, err := relay.Start(c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	address, err := relayaddr.ParseAddress(server.Address())
	if err != nil {
		t.Fatal(err)
	}
	c.Listen = address.HostPort
	return &testRelay{server, c, address}
}

func startRelays(t testing.TB, n int) (relays []*testRelay, addresses []string) {
	for range n {
		r := startRelay(t, relay.Config{})
		relays, addresses = append(relays, r), append(addresses, r.Address())
	}
	return relays, addresses
}

// pair returns two devices of one circle, both reachable.
func pair(t testing.TB, relays []string, o Options) (a, b *device) {
	a = startDevice(t, "a", o).join(relays, false, "b")
	b = startDevice(t, "b", o).join(relays, false, "a")
	return a.awaitHomes(t, 1), b.awaitHomes(t, 1)
}

var relayedOnly = Options{RelayedOnly: true}
