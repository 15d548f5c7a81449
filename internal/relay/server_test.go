package relay

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	circuitclient "github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	circuitpb "github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/pb"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/relay/relaypb"
	"github.com/strandline/strandline/internal/rendezvous"
	"github.com/strandline/strandline/internal/shaper"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t testing.TB, c Config) *Server {
	c.Dir, c.Listen = t.TempDir(), "127.0.0.1:0"
	s := must(Start(c))
	t.Cleanup(func() { s.Close() })
	return s
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(10 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("never true: %s", what)
		}
	}
}

func endpoint(t testing.TB, n int) (*leg.Endpoint, ids.Device) {
	seed := numbered(n)
	key := ed25519.NewKeyFromSeed(seed[:])
	e := must(leg.Listen(must(leg.NewIdentity(key)), leg.Port{Address: "127.0.0.1:0"}, leg.Gate{}))
	t.Cleanup(e.Close)
	return e, ids.DeviceOf(key)
}

// visitor is a client that echoes on every circuit.
type visitor struct {
	*Client
	id        ids.Device
	standings chan Standing
	ended     chan error
}

func (v *visitor) Standing(s Standing) { v.standings <- s }

func (v *visitor) Circuit(_ ids.Device, s leg.Stream) {
	go func() {
		_, _ = io.Copy(s, s)
		_ = s.CloseWrite()
	}()
}

func visit(t testing.TB, to Address, n int, reserve bool) *visitor {
	e, id := endpoint(t, n)
	v := &visitor{must(Dial(t.Context(), e, to, Visit{Instance: ids.Nonce(), Reserve: reserve})), id, make(chan Standing, 16), make(chan error, 1)}
	go func() { v.ended <- v.Serve(v) }()
	return v
}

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
	if fresh := must(ParseAddress(address())); fresh.String() == first || !strings.HasPrefix(first, fresh.Public()) {
		t.Error("deleting the pass must change it, and only it")
	}
	_ = os.WriteFile(filepath.Join(c.Dir, "relay.key"), []byte("junk"), 0o600)
	if _, err := Start(c); err == nil || !strings.Contains(err.Error(), "relay.key is damaged") {
		t.Errorf("Start = %v", err)
	}
}

func TestWrongPassGetsNothing(t *testing.T) {
	s := start(t, Config{})
	member := visit(t, s.address, 1, true)
	<-member.standings
	wrong := s.address
	wrong.Pass[0]++
	v := visit(t, wrong, 2, true)
	_, connectErr := v.Connect(t.Context(), member.id, shaper.Live, nil)
	_, findErr := v.Find(t.Context(), []rendezvous.Tag{{}})
	if err := <-v.ended; !errors.Is(err, ErrWrongPass) || connectErr == nil || findErr == nil || s.Load().Reservations != 1 {
		t.Errorf("ended with %v; Connect: %v; Find: %v; %+v", err, connectErr, findErr, s.Load())
	}
}

func TestFullRelayRefusesWithARetryTimeAndStillTakesCalls(t *testing.T) {
	registry := prometheus.NewRegistry()
	s := start(t, Config{MaxReservations: 1, Metrics: registry})
	first := visit(t, s.address, 1, true)
	<-first.standings
	second := visit(t, s.address, 2, true)
	if got := <-second.standings; got.Reserved || got.RetryAfter < retryAfter {
		t.Errorf("standing = %+v", got)
	}
	if _, err := first.Connect(t.Context(), second.id, shaper.Live, nil); !errors.Is(err, ErrTurnedAway) {
		t.Errorf("calling the refused device: %v", err)
	}
	circuit := must(second.Connect(t.Context(), first.id, shaper.Live, []byte("early, ")))
	must(circuit.Write([]byte("late")))
	_ = circuit.CloseWrite()
	if echo := must(io.ReadAll(circuit)); string(echo) != "early, late" {
		t.Errorf("echo = %q", echo)
	}
	first.Ask(false)
	<-first.standings
	second.Ask(true)
	if got := <-second.standings; !got.Reserved {
		t.Errorf("with room again, standing = %+v", got)
	}
	for _, family := range must(registry.Gather()) {
		if family.GetName() == "strandline_relay_refusals_total" && family.GetMetric()[0].GetCounter().GetValue() == 1 {
			return
		}
	}
	t.Error("the refusal was not counted")
}

func TestConnectionsBeyondTheLimitCostNoHandshake(t *testing.T) {
	s := start(t, Config{})
	s.registry.mu.Lock()
	s.registry.maxConnections = 1
	s.registry.mu.Unlock()
	<-visit(t, s.address, 1, true).standings
	e, _ := endpoint(t, 2)
	// With the wrong key, a handshake that got as far as the certificate would say so.
	if _, err := e.Dial(t.Context(), leg.Target{HostPort: s.address.HostPort}); !leg.IsBusy(err) {
		t.Errorf("Dial = %v", err)
	}
}

func TestQuotasGoByDevice(t *testing.T) {
	s := start(t, Config{})
	callee, greedy, other := visit(t, s.address, 1, true), visit(t, s.address, 2, false), visit(t, s.address, 3, false)
	<-callee.standings
	for range circuitsPerPair {
		must(greedy.Connect(t.Context(), callee.id, shaper.Live, nil))
	}
	if _, err := greedy.Connect(t.Context(), callee.id, shaper.Live, nil); err == nil {
		t.Error("no limit on circuits")
	}
	must(other.Connect(t.Context(), callee.id, shaper.Live, nil))
	for range 3 * connectionsPerDevice {
		<-visit(t, s.address, 1, false).standings
	}
	if load := s.Load(); load.Connections != connectionsPerDevice+2 || load.Reservations != 1 {
		t.Errorf("load = %+v", load)
	}
	greedy.Close(0)
	other.Close(0)
	eventually(t, "the circuits are counted out", func() bool { return s.Load().Circuits == 0 })
}

func TestDrainTellsDevicesAndRefusesNewOnes(t *testing.T) {
	s := start(t, Config{})
	v := visit(t, s.address, 1, true)
	<-v.standings
	ctx, cancel := context.WithCancel(t.Context())
	drained := make(chan error)
	go func() { drained <- s.Drain(ctx) }()
	if got := <-v.standings; !got.Reserved || got.LeaveWithin == 0 {
		t.Errorf("standing = %+v", got)
	}
	if got := <-visit(t, s.address, 2, true).standings; got.Reserved {
		t.Error("a draining relay took a reservation")
	}
	if cancel(); !errors.Is(<-drained, context.Canceled) {
		t.Error("Drain ignored its context")
	}
	if s.Close(); !errors.Is(<-v.ended, ErrShutdown) {
		t.Error("the device was not told of the shutdown")
	}
}

func stockHost(t *testing.T, s *Server, transport any, suffix string) (host.Host, peer.AddrInfo) {
	h := must(libp2p.New(libp2p.Transport(transport), libp2p.NoListenAddrs, libp2p.EnableRelay(), libp2p.DisableMetrics()))
	t.Cleanup(func() { h.Close() })
	_, port, _ := strings.Cut(s.address.HostPort, ":")
	address := multiaddr.StringCast("/ip4/127.0.0.1" + strings.Replace(suffix, "PORT", port, 1))
	info := peer.AddrInfo{ID: leg.PeerID(s.address.Key), Addrs: []multiaddr.Multiaddr{address}}
	if err := h.Connect(t.Context(), info); err != nil {
		t.Fatal(err)
	}
	return h, info
}

func admit(t *testing.T, h host.Host, s *Server) {
	stream := must(h.NewStream(t.Context(), leg.PeerID(s.address.Key), ControlProtocol))
	defer stream.Close()
	err := errors.Join(leg.WriteMessage(stream, &relaypb.Request{Pass: s.address.Pass[:]}), leg.ReadMessage(stream, &relaypb.Notice{}, maxMessage))
	if err != nil {
		t.Fatal(err)
	}
}

func TestUnmodifiedLibp2pClientsWorkOnceAdmitted(t *testing.T) {
	t.Parallel()
	s := start(t, Config{})
	callee, overQUIC := stockHost(t, s, libp2pquic.NewTransport, "/udp/PORT/quic-v1")
	_, err := circuitclient.Reserve(t.Context(), callee, overQUIC)
	if refusal, _ := errors.AsType[circuitclient.ReservationError](err); refusal.Status != circuitpb.Status_PERMISSION_DENIED {
		t.Fatalf("before admission: %v", err)
	}
	admit(t, callee, s)
	if reservation := must(circuitclient.Reserve(t.Context(), callee, overQUIC)); reservation.Voucher == nil {
		t.Error("no voucher")
	}
	callee.SetStreamHandler("/echo", func(stream network.Stream) {
		_, _ = io.Copy(stream, stream)
		stream.Close()
	})

	caller, overTCP := stockHost(t, s, tcp.NewTCPTransport, "/tcp/PORT")
	admit(t, caller, s)
	through := overTCP.Addrs[0].Encapsulate(multiaddr.StringCast("/p2p/" + overTCP.ID.String() + "/p2p-circuit"))
	if err := caller.Connect(t.Context(), peer.AddrInfo{ID: callee.ID(), Addrs: []multiaddr.Multiaddr{through}}); err != nil {
		t.Fatal(err)
	}
	stream, sent := must(caller.NewStream(t.Context(), callee.ID(), "/echo")), bytes.Repeat([]byte("strandline"), 100_000)
	go func() {
		_, _ = stream.Write(sent)
		_ = stream.CloseWrite()
	}()
	if echo := must(io.ReadAll(stream)); !bytes.Equal(echo, sent) {
		t.Errorf("%d of %d bytes came back", len(echo), len(sent))
	}
}

// Whatever an admitted device writes on a stream, the relay ends that stream and goes on serving.
func FuzzStream(f *testing.F) {
	s := start(f, Config{})
	v := visit(f, s.address, 1, true)
	<-v.standings
	hop := func(kind circuitpb.HopMessage_Type, p *circuitpb.Peer) []byte {
		return leg.AppendMessage(leg.Propose(hopProtocol), &circuitpb.HopMessage{Type: &kind, Peer: p})
	}
	f.Add(hop(circuitpb.HopMessage_CONNECT, peerOf(v.id)))
	f.Add(hop(circuitpb.HopMessage_CONNECT, nil))
	f.Add(hop(circuitpb.HopMessage_RESERVE, nil))
	f.Add(leg.AppendMessage(leg.Propose(boardProtocol), &relaypb.BoardRequest{File: []*relaypb.Record{{Tag: make([]byte, 16), Sealed: []byte{1}}}, Find: [][]byte{{}}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if bytes.Contains(b, []byte(ControlProtocol)) {
			return // a wrong pass rightly ends the connection that the other inputs share
		}
		stream := must(v.Open())
		defer stream.Reset()
		_, _ = stream.Write(b)
		_ = stream.CloseWrite()
		_ = stream.SetReadDeadline(time.Now().Add(5 * time.Second))
		if _, err := io.ReadAll(stream); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the relay left the stream open")
		}
		if _, err := v.Find(t.Context(), nil); err != nil {
			t.Error(err)
		}
	})
}
