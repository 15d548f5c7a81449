package relay

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// rig is a relay on a network in memory, and on the virtual clock.
type rig struct {
	*Server
	t      *testing.T
	net    *packetnet.Net
	config Config
}

var (
	relayAt = netip.MustParseAddrPort("10.0.0.1:4710")
	// elsewhere is where copies of a device's packets are sent from.
	elsewhere = netip.MustParseAddrPort("10.0.0.9:9")
)

func withRelay(t *testing.T, c Config, test func(*testing.T, *rig)) {
	t.Helper()
	bubble.Test(t, func(t *testing.T) {
		r := &rig{t: t, net: packetnet.New(1), config: c}
		r.config.Dir, r.config.Listen, r.config.Sockets = t.TempDir(), relayAt.String(), r.net.Listen
		r.Server = must(Start(r.config))
		defer func() { _ = r.Close() }()
		test(t, r)
	})
}

func (r *rig) restart() {
	_ = r.Close()
	r.Server = must(Start(r.config))
}

// settle lets the packets that are under way arrive, and their answers too.
func settle() { time.Sleep(10 * time.Millisecond) }

func (r *rig) replay(packets ...[]byte) {
	for _, packet := range packets {
		r.net.Inject(elsewhere, relayAt, packet)
		settle()
	}
}

// visitor is one connection, driven packet by packet.
type visitor struct {
	device  ids.Device
	socket  datagram.Socket
	hello   *hop.Hello
	pass    relayaddr.Pass
	counter uint64
	// sent holds every packet that it has sent.
	sent [][]byte

	mu       sync.Mutex
	frames   []hop.Frame
	refusals []hop.Refusal
	status   hop.Status
	bytes    int
}

func keyOf(name any) *noisekey.Key {
	seed := sha256.Sum256(fmt.Append(nil, name))
	return noisekey.New(ed25519.NewKeyFromSeed(seed[:]))
}

func (r *rig) visitor(name any) *visitor { return r.visitorAt("10.0.0.2", name) }

func (r *rig) visitorAt(host string, name any) *visitor {
	key := keyOf(name)
	v := &visitor{device: key.Device, socket: must(r.net.Listen(host + ":0")), hello: must(hop.NewHello(key, r.address.Key)), pass: r.address.Pass}
	r.t.Cleanup(func() { _ = v.socket.Close() })
	go v.socket.Serve(v.receive)
	return v
}

func (v *visitor) receive(packets []datagram.Packet) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, p := range packets {
		v.bytes += len(p.Data)
		if refusal, _ := hop.ParseRefusal(p.Data); hop.Kind(p.Data[1]) == hop.KindRefusal {
			v.refusals = append(v.refusals, refusal)
			continue
		}
		frames, _, _ := v.hello.Key.OpenDown(p.Data)
		for f := range hop.Frames(frames) {
			if f.Type == hop.TypeStatus {
				v.status, _ = hop.ParseStatus(f.Body)
			} else {
				v.frames = append(v.frames, f)
			}
		}
	}
}

func (v *visitor) seal(kind hop.Kind, credential []byte, frames ...hop.Frame) []byte {
	v.counter++
	packet := hop.AppendUpHeader(nil, kind, v.hello.Conn, v.counter, credential)
	for _, f := range frames {
		packet = f.Append(packet)
	}
	return v.hello.Key.SealUp(packet, new(hop.Nonce))
}

func (v *visitor) write(packet []byte) {
	v.socket.Write([]datagram.Packet{{Data: packet, Peer: datagram.Endpoint{Addr: relayAt}}})
}

func (v *visitor) exchange(packet []byte) {
	v.sent = append(v.sent, bytes.Clone(packet))
	v.write(packet)
	settle()
}

func (v *visitor) send(frames ...hop.Frame) { v.exchange(v.seal(hop.KindUp, nil, frames...)) }

func (v *visitor) greet(frames ...hop.Frame) {
	v.exchange(v.seal(hop.KindHello, v.hello.Credential(v.pass), frames...))
}

func (v *visitor) ping(reserve bool) hop.Status {
	v.send(hop.Ping{Reserve: reserve, Stamp: 1, Challenge: v.latest().Challenge}.Frame())
	return v.latest()
}

// connect says hello, and proves the address.
func (v *visitor) connect(reserve bool) *visitor {
	v.greet(hop.Ping{Stamp: 1}.Frame())
	v.ping(reserve)
	return v
}

func (v *visitor) latest() hop.Status {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.status
}

// take returns the frames other than statuses, and the refusals, that have come since it was last called.
func (v *visitor) take() (frames []hop.Frame, refusals []hop.Refusal) {
	v.mu.Lock()
	defer v.mu.Unlock()
	frames, refusals, v.frames, v.refusals = v.frames, v.refusals, nil, nil
	return frames, refusals
}

func (v *visitor) received() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.bytes
}

func (v *visitor) wasRefused(reason hop.Reason) bool {
	_, refusals := v.take()
	return slices.ContainsFunc(refusals, func(r hop.Refusal) bool { return r.Reason == reason })
}

func callTo(to *visitor, size int) hop.Frame {
	return hop.Frame{Type: hop.TypeCall, Class: hop.Live, Device: to.device, Body: make([]byte, size)}
}

// reaches reports whether a call gets through.
func (v *visitor) reaches(to *visitor) bool {
	to.take()
	v.send(callTo(to, 100))
	frames, _ := to.take()
	return len(frames) == 1 && frames[0].Type == hop.TypeCalled && frames[0].Device == v.device
}

func packetFrom(from netip.AddrPort, data []byte) *datagram.Packet {
	return &datagram.Packet{Data: bytes.Clone(data), Peer: datagram.Endpoint{Addr: from}}
}

// counted reads one of the relay's counters.
func counted(c prometheus.Counter) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(c)
	return must(registry.Gather())[0].GetMetric()[0].GetCounter().GetValue()
}
