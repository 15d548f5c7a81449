package leg

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"math"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listen(t *testing.T, seed byte, gate Gate) (*Endpoint, Target) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	e := must(Listen(must(NewIdentity(key)), Port{Address: "127.0.0.1:0", TCP: true}, gate))
	t.Cleanup(e.Close)
	return e, Target{HostPort: e.Local().String(), Key: ids.DeviceOf(key)}
}

func TestBothTransportsAuthenticateAndCarryCloseCodes(t *testing.T) {
	for name, overUDP := range map[string]bool{"quic": true, "tcp": false} {
		t.Run(name, func(t *testing.T) {
			accepted := make(chan Conn, 1)
			_, server := listen(t, 1, Gate{Accept: func(c Conn) { accepted <- c }})
			client, self := listen(t, 2, Gate{})
			if !overUDP {
				// Every UDP write fails at once, as it does under a firewall on the device itself.
				_ = client.socket.SetWriteDeadline(time.Unix(1, 0))
			}
			if _, err := client.Dial(t.Context(), Target{HostPort: server.HostPort, Key: self.Key}); !IsImpostor(err) {
				t.Errorf("dialling with the wrong key: %v", err)
			}
			near := must(client.Dial(t.Context(), server))
			far := <-accepted
			if near.OverUDP() != overUDP || far.Peer() != self.Key {
				t.Errorf("over UDP: %v; from %s", near.OverUDP(), far.Peer().Short())
			}
			reset, open := must(near.Open()), must(near.Open())
			must(reset.Write([]byte{1}))
			must(far.Accept()).Reset()
			if _, err := reset.Read(make([]byte, 1)); err == nil || IsCut(err) {
				t.Errorf("a stream that was reset: %v", err)
			}
			far.Close(7)
			if _, err := near.Accept(); !errors.Is(err, ClosedError{7}) {
				t.Errorf("Accept = %v", err)
			}
			if _, err := open.Read(make([]byte, 1)); !IsCut(err) {
				t.Errorf("a stream of the closed connection: %v", err)
			}
		})
	}
}

func TestClocksNeedNotAgree(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var ahead *Identity
	bubble.Test(t, func(*testing.T) {
		time.Sleep(200 * 365 * 24 * time.Hour)
		ahead = must(NewIdentity(key))
	})
	server := must(Listen(ahead, Port{Address: "127.0.0.1:0"}, Gate{Accept: func(Conn) {}}))
	defer server.Close()
	client, _ := listen(t, 2, Gate{})
	if _, err := client.dialQUIC(t.Context(), Target{HostPort: server.Local().String(), Key: ids.DeviceOf(key)}); err != nil {
		t.Errorf("dialling an endpoint whose clock is ahead: %v", err)
	}
}

func TestConnectionIDsDoNotCollideAtAFullRelay(t *testing.T) {
	client, _ := listen(t, 2, Gate{})
	silent := must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer silent.Close()
	go func() { _, _ = client.dialQUIC(t.Context(), Target{HostPort: silent.LocalAddr().String()}) }()
	packet := make([]byte, 1500)
	if _, _, err := silent.ReadFrom(packet); err != nil {
		t.Fatal(err)
	}
	// A long header has five bytes, and then the destination's and the source's ids, each after its length.
	idBytes := int(packet[6+packet[5]])
	const inUse = 100_000 * 4
	if collisions := math.Ldexp(inUse*inUse/2, -8*idBytes); collisions > 1e-6 {
		t.Errorf("among %d ids of %d bytes, %.1f pairs are equal", inUse, idBytes, collisions)
	}
}

func TestPumpPassesEverythingOn(t *testing.T) {
	sent := bytes.Repeat([]byte("strandline"), 20_000)
	for _, r := range []io.Reader{bytes.NewReader(sent), iotest.HalfReader(bytes.NewReader(sent)), iotest.DataErrReader(bytes.NewReader(sent))} {
		var got []byte
		if err := Pump(r, func(b []byte) error { got = append(got, b...); return nil }); !errors.Is(err, io.EOF) || !bytes.Equal(got, sent) {
			t.Errorf("got %d of %d bytes, then %v", len(got), len(sent), err)
		}
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add(append(AppendMessage(nil, wrapperspb.Bytes([]byte("hello"))), "rest"...))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, b []byte) {
		const limit = 100
		r := bytes.NewReader(b)
		if _ = ReadMessage(r, &wrapperspb.BytesValue{}, limit); len(b)-r.Len() > limit+10 {
			t.Errorf("read %d bytes", len(b)-r.Len())
		}
		if d, err := DeviceOf(b); err == nil && must(DeviceOf([]byte(PeerID(d)))) != d {
			t.Error("a device changed on the way through its peer id")
		}
	})
}
