package relay

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
)

type mailbox chan ids.Device

func (mailbox) Displaced() {}

func (m mailbox) Receive(from ids.Device, _ link.Lane, _ []byte) {
	select {
	case m <- from:
	default:
	}
}

// browserConverses passes a message each way between a browser and an ordinary device. They also list a relay that takes no browsers.
func browserConverses(t *testing.T, s *Server, client *http.Client) {
	dial := func(ctx context.Context, address string) (*datagram.Stream, error) {
		socket, _, err := websocket.Dial(ctx, address, &websocket.DialOptions{HTTPClient: client, HTTPHeader: http.Header{"Origin": {"https://wallet.example"}}}) //nolint:bodyclose // the socket owns it
		if err != nil {
			return nil, err
		}
		return datagram.NewStream(websocket.NetConn(t.Context(), socket, websocket.MessageBinary), datagram.Endpoint{}.Addr, func() { go socket.CloseNow() }), nil //nolint:errcheck // it may be closed already
	}
	relays := []string{startOnLoopback(t).Address(), s.Address()}
	keys := []ed25519.PrivateKey{ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed([]byte(strings.Repeat("s", 32)))}
	var devices []*mesh.Mesh
	boxes := []mailbox{make(mailbox, 1), make(mailbox, 1)}
	for i, o := range []mesh.Options{{Web: dial}, {Listen: "127.0.0.1:0"}} {
		d := must(mesh.New(keys[i], boxes[i], o))
		defer d.Close()
		d.SetCircle(ids.Strand{1}, link.Circle{Relays: relays, Peers: []ids.Device{ids.DeviceOf(keys[1-i])}, Storage: i == 1})
		devices = append(devices, d)
	}
	for from, d := range devices {
		for began := time.Now(); len(boxes[1-from]) == 0; time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("nothing came from device %d: %+v", from, d.Relays(ids.Strand{}))
			}
			d.Send(ids.DeviceOf(keys[1-from]), link.Message{Lane: link.Urgent, Data: []byte("hello")})
		}
	}
	if used := devices[0].Relays(ids.Strand{}); len(used) != 1 {
		t.Errorf("the browser uses %+v", used)
	}
}

func startForBrowsers(t *testing.T, c WebConfig) *Server {
	c.Listen = "127.0.0.1:0"
	s := must(Start(Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Web: c}))
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func TestABrowserConnectsOnLoopbackWithoutTLS(t *testing.T) {
	browserConverses(t, startForBrowsers(t, WebConfig{}), nil)
}

func TestABrowserConnectsByTLSBesideSilentStrangers(t *testing.T) {
	site := httptest.NewTLSServer(nil) // for its certificate
	defer site.Close()
	s := startForBrowsers(t, WebConfig{TLS: &tls.Config{Certificates: site.TLS.Certificates}})
	for range lobbyPlaces + 50 {
		conn := must(net.Dial("tcp", s.webListener.Addr().String()))
		defer conn.Close()
	}
	browserConverses(t, s, site.Client())
}

func TestABrowserConnectsThroughAReverseProxy(t *testing.T) {
	site := httptest.NewUnstartedServer(nil)
	s := startForBrowsers(t, WebConfig{Proxy: site.Listener.Addr().String()})
	site.Config.Handler = httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.webListener.Addr().String()})
	site.StartTLS()
	defer site.Close()
	browserConverses(t, s, site.Client())
}

func TestOnlyAProxyIsBelievedAboutABrowsersAddress(t *testing.T) {
	for _, c := range []struct {
		peer    string
		headers []string
		proxied bool
		want    string
	}{
		{"127.0.0.1:9", []string{"192.0.2.1"}, true, "192.0.2.1"},
		{"10.0.0.1:9", []string{"192.0.2.66", "192.0.2.67, 2001:db8::1"}, true, "2001:db8::1"},
		{"127.0.0.1:9", []string{"192.0.2.66, nonsense"}, true, "127.0.0.1"},
		{"127.0.0.1:9", nil, true, "127.0.0.1"},
		{"127.0.0.1:9", []string{"192.0.2.66"}, false, "127.0.0.1"},
		{"198.51.100.1:9", []string{"192.0.2.66"}, true, "198.51.100.1"},
	} {
		r := &http.Request{RemoteAddr: c.peer, Header: http.Header{"X-Forwarded-For": c.headers}}
		if got := browserAddress(r, c.proxied).Addr().String(); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestARelayRefusesAWayInThatNoBrowserCouldUse(t *testing.T) {
	for want, c := range map[string]WebConfig{"need TLS": {Listen: ":0"}, "wss:PORT": {Listen: "127.0.0.1:0", Proxy: "https://relay.example"}} {
		if _, err := Start(Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Web: c}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
