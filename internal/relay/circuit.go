package relay

import (
	"io"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/record"
	circuitpb "github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/pb"
	circuit "github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/shaper"
)

const (
	// voucherLifetime is what a libp2p client is told. Its reservation really lasts as long as its connection.
	voucherLifetime = time.Hour
	// lingerTimeout is how long a circuit may stay open in one direction only.
	lingerTimeout = time.Minute
	// A connection with hubCircuits is a server's. What two servers say to each other is the consensus of many strands,
	// and goes first: with an equal share among a crowd's circuits, they could elect no leader to satisfy the crowd.
	hubCircuits = 32
)

func statusMessage(status circuitpb.Status) *circuitpb.HopMessage {
	return &circuitpb.HopMessage{Type: circuitpb.HopMessage_STATUS.Enum(), Status: &status}
}

// conclude sends the last message of a hop stream that won't become a circuit.
func conclude(s leg.Stream, answer *circuitpb.HopMessage) error {
	setDeadline(s, time.Now().Add(exchangeTimeout))
	if err := leg.WriteMessage(s, answer); err != nil {
		return err
	}
	return finish(s)
}

func (g *guest) serveHop(s leg.Stream, class shaper.Class) error {
	var request circuitpb.HopMessage
	if err := leg.ReadMessage(s, &request, maxMessage); err != nil {
		return conclude(s, statusMessage(circuitpb.Status_MALFORMED_MESSAGE))
	}
	if !g.awaitAdmission(admissionTimeout / 2) {
		return conclude(s, statusMessage(circuitpb.Status_PERMISSION_DENIED))
	}
	switch request.GetType() {
	case circuitpb.HopMessage_RESERVE:
		return conclude(s, g.reserveWithVoucher())
	case circuitpb.HopMessage_CONNECT:
		to, err := leg.DeviceOf(request.GetPeer().GetId())
		if err != nil {
			return conclude(s, statusMessage(circuitpb.Status_MALFORMED_MESSAGE))
		}
		return g.connect(s, to, class)
	default:
		return conclude(s, statusMessage(circuitpb.Status_UNEXPECTED_MESSAGE))
	}
}

// reserveWithVoucher answers a libp2p client. Devices reserve on the control stream, which saves the signature.
func (g *guest) reserveWithVoucher() *circuitpb.HopMessage {
	expires := time.Now().Add(voucherLifetime)
	voucher, err := g.voucher(expires)
	if err != nil || !g.reserve(true) {
		return statusMessage(circuitpb.Status_RESERVATION_REFUSED)
	}
	answer := statusMessage(circuitpb.Status_OK)
	answer.Reservation = &circuitpb.Reservation{Expire: new(uint64(expires.Unix())), Voucher: voucher}
	return answer
}

func (g *guest) voucher(expires time.Time) ([]byte, error) {
	key, err := crypto.UnmarshalEd25519PrivateKey(g.server.key)
	if err != nil {
		return nil, err
	}
	voucher := &circuit.ReservationVoucher{Relay: leg.PeerID(g.server.address.Key), Peer: leg.PeerID(g.device), Expiration: expires}
	envelope, err := record.Seal(voucher, key)
	if err != nil {
		return nil, err
	}
	return envelope.Marshal()
}

// connect runs a circuit from g to another device, until it ends.
func (g *guest) connect(caller leg.Stream, to ids.Device, class shaper.Class) error {
	target, done, status := g.server.registry.connect(g, to)
	if status != circuitpb.Status_OK {
		if status == circuitpb.Status_RESOURCE_LIMIT_EXCEEDED {
			g.server.metrics.refused("circuit")
		}
		return conclude(caller, statusMessage(status))
	}
	defer done()
	for _, end := range []*guest{g, target} {
		end.circuits.Add(1)
		defer end.circuits.Add(-1)
	}
	betweenHubs := func() bool {
		return class == shaper.Live && min(g.circuits.Load(), target.circuits.Load()) >= hubCircuits
	}
	callee, err := ring(target.conn, g.device)
	if err != nil {
		return conclude(caller, statusMessage(circuitpb.Status_CONNECTION_FAILED))
	}
	// What the caller sent ahead goes on without waiting for the callee's consent, which saves a round trip.
	setDeadline(caller, time.Time{})
	outbound := make(chan error, 1)
	go func() {
		outbound <- g.server.forward(callee, caller, shaper.Flow{From: g.device, To: to, Class: class}, betweenHubs)
	}()
	var inbound error
	if err := awaitConsent(callee); err != nil {
		_ = caller.SetWriteDeadline(time.Now().Add(exchangeTimeout))
		_ = leg.WriteMessage(caller, statusMessage(circuitpb.Status_CONNECTION_FAILED))
		callee.Reset()
		caller.Reset()
	} else {
		g.server.metrics.opened.Inc()
		_ = leg.WriteMessage(caller, statusMessage(circuitpb.Status_OK)) // forwarding meets the same failure
		inbound = g.server.forward(caller, callee, shaper.Flow{From: to, To: g.device, Class: class}, betweenHubs)
	}
	for _, err := range []error{<-outbound, inbound} {
		if leg.IsCut(err) {
			g.server.metrics.cut.WithLabelValues(causeOf(err)).Inc()
			break
		}
	}
	return nil
}

func ring(conn leg.Conn, from ids.Device) (leg.Stream, error) {
	s, err := conn.Open()
	if err != nil {
		return nil, err
	}
	_ = s.SetReadDeadline(time.Now().Add(exchangeTimeout))
	request := &circuitpb.StopMessage{Type: circuitpb.StopMessage_CONNECT.Enum(), Peer: peerOf(from)}
	if _, err := s.Write(leg.AppendMessage(leg.Propose(stopProtocol), request)); err != nil {
		s.Reset()
		return nil, err
	}
	return s, nil
}

func awaitConsent(callee leg.Stream) error {
	if err := leg.Confirm(callee, stopProtocol); err != nil {
		return err
	}
	var answer circuitpb.StopMessage
	if err := leg.ReadMessage(callee, &answer, maxMessage); err != nil {
		return err
	}
	_ = callee.SetReadDeadline(time.Time{})
	return explainStatus(answer.GetStatus())
}

// forward copies one direction of a circuit. A clean end is passed on, and a failure ends both directions.
func (s *Server) forward(to, from leg.Stream, f shaper.Flow, betweenHubs func() bool) error {
	to.Yield(f.Class)
	overtaking := false
	err := leg.Pump(from, func(b []byte) error {
		if !overtaking && betweenHubs() {
			overtaking = true
			to.Overtake()
		}
		s.metrics.forwarded[f.Class].Add(float64(len(b)))
		return s.shaper.Send(to, b, f, nil)
	})
	if err == io.EOF { //nolint:errorlint // a connection's failure may wrap EOF, and is no clean end
		_ = to.SetReadDeadline(time.Now().Add(lingerTimeout))
		if to.CloseWrite() == nil {
			return nil
		}
		err = nil
	}
	to.Reset()
	from.Reset()
	return err
}
