package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"github.com/coder/websocket"

	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// WebConfig says how a relay takes browsers. A page can open only a WebSocket with TLS, except on its own machine.
// So it needs TLS or Proxy, unless Listen is on loopback.
type WebConfig struct {
	// Listen is HOST:PORT, for TCP. Port 0 picks a free one.
	Listen string
	// TLS has a certificate that browsers trust, for the host in the relay's address.
	TLS *tls.Config
	// Proxy is the PORT or HOST:PORT at which a reverse proxy takes browsers' TLS, and passes their requests on to Listen.
	Proxy string
}

// listenForBrowsers opens the port, and adds it to the relay's address.
func (s *Server) listenForBrowsers(c WebConfig) (err error) {
	if c.Listen == "" {
		return nil
	}
	if s.webListener, err = net.Listen("tcp", c.Listen); err != nil {
		return err
	}
	switch bound := s.webListener.Addr().(*net.TCPAddr); {
	case c.Proxy != "":
		s.address.Web = "wss:" + c.Proxy
	case c.TLS != nil:
		s.address.Web = "wss:" + strconv.Itoa(bound.Port)
	case bound.IP.IsLoopback():
		s.address.Web = "ws:" + bound.String()
	default:
		return errors.New("browsers on other machines need TLS: give the relay a certificate, ACME or a reverse proxy")
	}
	if err := s.address.CheckWeb(); err != nil {
		return fmt.Errorf("can't announce %q: %w", s.address.Web, err)
	}
	return nil
}

type callerKey struct{}

func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// acceptBrowsers serves WebSockets until the listener is closed. They share the lobby with other streams, which
// bounds their number, their handshakes and the time that they may take over a request.
func (s *Server) acceptBrowsers(c WebConfig) {
	routes := http.NewServeMux()
	routes.HandleFunc(relayaddr.WebPath, func(w http.ResponseWriter, r *http.Request) { s.serveBrowser(w, r, c.Proxy != "") })
	server := &http.Server{
		Handler: routes, MaxHeaderBytes: 32 << 10, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0), // it would log addresses
		ConnContext: func(_ context.Context, conn net.Conn) context.Context {
			if secured, ok := conn.(*tls.Conn); ok {
				conn = secured.NetConn()
			}
			s.running.Add(1)
			arrival := s.arrive(conn)
			return context.WithValue(arrival.ctx, callerKey{}, arrival)
		},
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed || state == http.StateHijacked {
				s.running.Done()
			}
		},
	}
	server.SetKeepAlivesEnabled(false)
	listener := s.webListener
	if c.TLS != nil {
		config := c.TLS.Clone()
		config.NextProtos = append([]string{"http/1.1"}, config.NextProtos...)
		inTurn := func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return config, s.awaitHandshake(callerOf(hello.Context()))
		}
		listener = tls.NewListener(listener, &tls.Config{GetConfigForClient: inTurn})
	}
	if err := server.Serve(listener); !errors.Is(err, net.ErrClosed) {
		s.log.Error("the relay no longer takes browsers", "error", err)
	}
}

func (s *Server) serveBrowser(w http.ResponseWriter, r *http.Request, proxied bool) {
	s.running.Add(1) // the connection's own count ends with the upgrade
	defer s.running.Done()
	c, from := callerOf(r.Context()), browserAddress(r, proxied)
	c.place.leave()
	s.seat(c, from.Addr())
	// Any page may connect. It is admitted by the pass, and by nothing that a browser would add for it, such as a cookie.
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil { // which has been answered
		return
	}
	defer socket.CloseNow() //nolint:errcheck // the connection is closed already
	s.serveStream(datagram.NewStream(websocket.NetConn(c.ctx, socket, websocket.MessageBinary), from, c.end), c)
}

// browserAddress is where a request came from. A proxy adds that to the end of X-Forwarded-For, after whatever the
// browser wrote there. It is believed only from the relay's own machine or private network.
func browserAddress(r *http.Request, proxied bool) netip.AddrPort {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr) // a TCP address always has that form
	hops := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	forwarded, err := netip.ParseAddr(strings.TrimSpace(hops[strings.LastIndex(hops, ",")+1:]))
	if proxied && err == nil && (peer.Addr().IsLoopback() || peer.Addr().IsPrivate()) {
		return netip.AddrPortFrom(forwarded.WithZone(""), peer.Port())
	}
	return peer
}
