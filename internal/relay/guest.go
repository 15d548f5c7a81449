package relay

import (
	"crypto/subtle"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/relay/relaypb"
	"github.com/strandline/strandline/internal/rendezvous"
	"github.com/strandline/strandline/internal/shaper"
)

const (
	// admissionTimeout is how long a connection may go without showing the pass.
	admissionTimeout = 15 * time.Second
	// maxUnadmittedStreams is how many streams it may open meanwhile. With more, it has a second.
	maxUnadmittedStreams = 256
	// retryAfter is the least that a refused device is told to wait. It is told up to twice this, at random.
	retryAfter = 30 * time.Second

	// A connection's streams are taken at this pace, and its requests on the control stream too.
	requestsPerSecond = 2000
	requestBurst      = 4000
	// boardRequestCost is what a board request counts as, since it is larger.
	boardRequestCost = 20
)

var speakRelay = leg.Speak(append(hopProtocols[:], ControlProtocol, boardProtocol)...)

// guest is one connection from a device.
type guest struct {
	server *Server
	conn   leg.Conn
	device ids.Device
	pace   *rate.Limiter

	circuits atomic.Int32 // that begin or end here
	greeted  atomic.Bool
	admitted chan struct{} // closed once the pass has been shown
	gone     chan struct{}
	instance uint64 // set before admitted is closed

	// The registry guards these.
	tenant   *tenant
	reserved bool

	mu       sync.Mutex // orders notices
	control  leg.Stream
	observed netip.AddrPort
}

func (s *Server) serve(conn leg.Conn) {
	select {
	case <-s.ready:
	case <-s.ctx.Done():
	}
	g := &guest{
		server: s, conn: conn, device: conn.Peer(), pace: rate.NewLimiter(requestsPerSecond, requestBurst),
		admitted: make(chan struct{}), gone: make(chan struct{}),
	}
	s.metrics.connected.Inc()
	defer close(g.gone)
	defer conn.Close(0)
	defer s.registry.leave(g)
	if excess := s.registry.enter(g); excess != nil {
		go excess.conn.Close(codeTooMany)
	}
	defer time.AfterFunc(admissionTimeout, func() {
		if !g.isAdmitted() {
			conn.Close(codeWrongPass)
		}
	}).Stop()
	for streams := 0; streams < maxUnadmittedStreams || g.awaitAdmission(time.Second); streams++ {
		stream, err := conn.Accept()
		if err != nil || g.pace.Wait(s.ctx) != nil {
			return
		}
		go g.serveStream(stream)
	}
}

func (g *guest) isAdmitted() bool {
	select {
	case <-g.admitted:
		return true
	default:
		return false
	}
}

// awaitAdmission lets a request arrive ahead of the pass that was sent with it.
func (g *guest) awaitAdmission(patience time.Duration) bool {
	if !g.isAdmitted() {
		select {
		case <-g.admitted:
		case <-g.gone:
		case <-time.After(patience):
		}
	}
	return g.isAdmitted()
}

func (g *guest) serveStream(s leg.Stream) {
	setDeadline(s, time.Now().Add(exchangeTimeout))
	protocol, err := speakRelay.Agree(s)
	switch {
	case err != nil:
	case protocol == ControlProtocol:
		err = g.serveControl(s)
	case protocol == boardProtocol:
		err = g.serveBoard(s)
	default:
		err = g.serveHop(s, shaper.Class(slices.Index(hopProtocols[:], protocol)))
	}
	if err != nil {
		s.Reset()
	}
}

func setDeadline(s leg.Stream, t time.Time) {
	_ = s.SetReadDeadline(t)
	_ = s.SetWriteDeadline(t)
}

// finish ends a stream whose answer has been written, without discarding that answer.
func finish(s leg.Stream) error {
	if err := s.CloseWrite(); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, s, maxBoardRequest)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return errors.Join(err, errors.New("the stream went on after its request"))
}

func (g *guest) serveControl(s leg.Stream) error {
	var request relaypb.Request
	if err := leg.ReadMessage(s, &request, maxMessage); err != nil {
		return err
	}
	if subtle.ConstantTimeCompare(request.GetPass(), g.server.address.Pass[:]) != 1 {
		g.server.metrics.refused("pass")
		g.conn.Close(codeWrongPass)
		return ErrWrongPass
	}
	if g.greeted.Swap(true) {
		return errors.New("a second control stream")
	}
	g.instance = request.GetInstance()
	setDeadline(s, time.Time{})
	g.mu.Lock()
	g.control = s
	g.mu.Unlock()
	leg.Vouch(g.conn)
	close(g.admitted)
	for notice := (&relaypb.Notice{Instance: g.server.instance}); ; notice.Reset() {
		notice.Sequence = request.GetSequence()
		if !g.reserve(request.GetReserve()) && request.GetReserve() {
			notice.RetryAfterMs = uint32((retryAfter + rand.N(retryAfter)).Milliseconds())
		}
		g.notify(notice)
		// Admission lasts as long as the connection, so another kind of client may close this stream.
		if err := errors.Join(leg.ReadMessage(s, &request, maxMessage), g.pace.Wait(g.server.ctx)); err != nil {
			return err
		}
	}
}

func (g *guest) reserve(want bool) bool {
	reserved, displaced := g.server.registry.reserve(g, want)
	for _, other := range displaced {
		go other.conn.Close(codeReplaced)
	}
	if want && !reserved {
		g.server.metrics.refused("reservation")
	}
	return reserved
}

// notify tells the device its standing, in answer to a request or, given nil, unasked.
func (g *guest) notify(notice *relaypb.Notice) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.control == nil {
		return
	}
	if notice == nil {
		notice = &relaypb.Notice{}
	}
	reserved, leaveWithin := g.server.registry.standing(g)
	notice.Reserved, notice.LeaveWithinMs = reserved, uint32(leaveWithin.Milliseconds())
	if remote := g.conn.Remote(); remote != g.observed {
		g.observed = remote
		notice.Observed, _ = remote.MarshalBinary()
	}
	_ = leg.WriteMessage(g.control, notice) // the reader meets the same failure
}

func (g *guest) serveBoard(s leg.Stream) error {
	if !g.awaitAdmission(admissionTimeout) {
		return ErrWrongPass
	}
	var request relaypb.BoardRequest
	if err := errors.Join(g.pace.WaitN(g.server.ctx, boardRequestCost), leg.ReadMessage(s, &request, maxBoardRequest)); err != nil {
		return err
	}
	if len(request.GetFind()) > maxTagsAsked {
		return errors.New("too many tags")
	}
	reply, now := &relaypb.BoardReply{}, time.Now()
	for _, f := range decodeFilings(request.GetFile()) {
		if !g.server.board.File(g.device, f, now) {
			g.server.metrics.refused("record")
			reply.Refused++
		}
	}
	for _, tag := range request.GetFind() {
		if len(tag) == len(rendezvous.Tag{}) {
			reply.Found = append(reply.Found, encodeFilings(g.server.board.Find(rendezvous.Tag(tag), now))...)
		}
	}
	if err := g.server.shaper.Send(s, leg.AppendMessage(nil, reply), shaper.Flow{To: g.device}, nil); err != nil {
		return err
	}
	return finish(s)
}
