package relay

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	circuitpb "github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/pb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/relay/relaypb"
	"github.com/strandline/strandline/internal/rendezvous"
	"github.com/strandline/strandline/internal/shaper"
)

// maxRinging bounds incoming circuits whose set-up is in progress.
const maxRinging = 256

var speakStop = leg.Speak(stopProtocol)

// Standing is what a relay last said.
type Standing struct {
	// Answered is the number of the last request that it has answered.
	Answered uint64
	Reserved bool
	// RetryAfter is set if that request was for a reservation, and was refused.
	RetryAfter time.Duration
	// LeaveWithin is set while the relay drains.
	LeaveWithin time.Duration
	// Observed is this device's address as the relay sees it.
	Observed netip.AddrPort
	// Instance changes when the relay restarts.
	Instance uint64
}

// Events receives what a relay sends.
type Events interface {
	Standing(Standing)
	// Circuit takes an incoming circuit, and should return once it has been set up. Only the relay vouches for from.
	Circuit(from ids.Device, s leg.Stream)
}

// Client is a device's connection to a relay.
type Client struct {
	leg.Conn
	control leg.Stream
	asked   chan struct{}

	mu       sync.Mutex
	sequence uint64
	reserve  bool
}

// Visit says who is calling at a relay, and for what.
type Visit struct {
	// Instance tells one run of a device from another.
	Instance uint64
	Reserve  bool
	// Pressing asks to be let in ahead of a crowd.
	Pressing bool
	// TCP rules QUIC out.
	TCP bool
}

// Dial connects and sends the pass as request 1, with a reservation if asked. The client is usable at once,
// before the relay has answered. The caller must call Serve.
func Dial(ctx context.Context, from *leg.Endpoint, to Address, v Visit) (*Client, error) {
	conn, err := from.Dial(ctx, leg.Target{HostPort: to.HostPort, Key: to.Key, Name: to.Pass.knock(v.Pressing), TCP: v.TCP})
	if err != nil {
		return nil, explainDial(err)
	}
	c := &Client{Conn: conn, sequence: 1, asked: make(chan struct{}, 1)}
	if c.control, err = conn.Open(); err == nil {
		hello := &relaypb.Request{Sequence: 1, Pass: to.Pass[:], Instance: v.Instance, Reserve: v.Reserve}
		_, err = c.control.Write(leg.AppendMessage(leg.Propose(ControlProtocol), hello))
	}
	if err != nil {
		conn.Close(0)
		return nil, explainClose(err)
	}
	return c, nil
}

// Serve delivers events until the connection ends, and returns why it did.
func (c *Client) Serve(events Events) error {
	defer c.Close(0)
	go c.readNotices(events)
	ringing := make(chan struct{}, maxRinging)
	for {
		s, err := c.Accept()
		if err != nil {
			return explainClose(err)
		}
		ringing <- struct{}{}
		go func() {
			defer func() { <-ringing }()
			if from, err := answerRing(s); err != nil {
				s.Reset()
			} else {
				events.Circuit(from, s)
			}
		}()
	}
}

func (c *Client) readNotices(events Events) {
	defer c.Close(0)
	if leg.Confirm(c.control, ControlProtocol) != nil {
		return
	}
	var standing Standing
	var notice relaypb.Notice
	for leg.ReadMessage(c.control, &notice, maxMessage) == nil {
		standing.Answered = max(standing.Answered, notice.GetSequence())
		standing.Reserved = notice.GetReserved()
		standing.RetryAfter = time.Duration(notice.GetRetryAfterMs()) * time.Millisecond
		standing.LeaveWithin = time.Duration(notice.GetLeaveWithinMs()) * time.Millisecond
		if notice.GetInstance() != 0 {
			standing.Instance = notice.GetInstance()
		}
		_ = standing.Observed.UnmarshalBinary(notice.GetObserved()) // unchanged if absent
		events.Standing(standing)
	}
}

func answerRing(s leg.Stream) (ids.Device, error) {
	setDeadline(s, time.Now().Add(exchangeTimeout))
	defer setDeadline(s, time.Time{})
	if _, err := speakStop.Agree(s); err != nil {
		return ids.Device{}, err
	}
	var request circuitpb.StopMessage
	if err := leg.ReadMessage(s, &request, maxMessage); err != nil {
		return ids.Device{}, err
	}
	from, err := leg.DeviceOf(request.GetPeer().GetId())
	if err != nil {
		return from, err
	}
	return from, leg.WriteMessage(s, &circuitpb.StopMessage{Type: circuitpb.StopMessage_STATUS.Enum(), Status: circuitpb.Status_OK.Enum()})
}

// Ask restates whether this device wants a reservation, which also serves as a ping.
// It returns the request's number without blocking.
func (c *Client) Ask(reserve bool) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sequence++
	c.reserve = reserve
	go c.sendLatest()
	return c.sequence
}

// sendLatest writes the newest request, so requests can't overtake each other.
func (c *Client) sendLatest() {
	c.asked <- struct{}{}
	defer func() { <-c.asked }()
	c.mu.Lock()
	request := &relaypb.Request{Sequence: c.sequence, Reserve: c.reserve, Padding: make([]byte, 12)}
	c.mu.Unlock()
	_ = leg.WriteMessage(c.control, request) // Serve reports a broken connection
}

// Connect opens a circuit. The bytes in first travel with the request, and may reach the device even if it fails.
func (c *Client) Connect(ctx context.Context, to ids.Device, class shaper.Class, first []byte) (leg.Stream, error) {
	s, err := c.Open()
	if err != nil {
		return nil, explainClose(err)
	}
	request := &circuitpb.HopMessage{Type: circuitpb.HopMessage_CONNECT.Enum(), Peer: peerOf(to)}
	return s, leg.Within(ctx, s, func() error {
		var answer circuitpb.HopMessage
		if err := exchange(s, hopProtocols[class], request, first, &answer, maxMessage); err != nil {
			return fmt.Errorf("the relay dropped the call: %w", err)
		}
		return explainStatus(answer.GetStatus())
	})
}

func exchange(s leg.Stream, protocol string, request proto.Message, more []byte, answer proto.Message, limit int) error {
	if _, err := s.Write(append(leg.AppendMessage(leg.Propose(protocol), request), more...)); err != nil {
		return err
	}
	if err := leg.Confirm(s, protocol); err != nil {
		return err
	}
	return leg.ReadMessage(s, answer, limit)
}

// File leaves records at the relay, and returns how many it refused for lack of room.
func (c *Client) File(ctx context.Context, filings []rendezvous.Filing) (refused int, err error) {
	reply, err := c.askBoard(ctx, &relaypb.BoardRequest{File: encodeFilings(filings)})
	return int(reply.GetRefused()), err
}

// Find returns the records under at most three tags.
func (c *Client) Find(ctx context.Context, tags []rendezvous.Tag) ([]rendezvous.Filing, error) {
	request := &relaypb.BoardRequest{}
	for _, tag := range tags {
		request.Find = append(request.Find, tag[:])
	}
	reply, err := c.askBoard(ctx, request)
	return decodeFilings(reply.GetFound()), err
}

func (c *Client) askBoard(ctx context.Context, request *relaypb.BoardRequest) (*relaypb.BoardReply, error) {
	s, err := c.Open()
	if err != nil {
		return nil, explainClose(err)
	}
	defer s.Reset()
	if len(request.GetFile()) > 0 {
		s.Yield(shaper.Bulk)
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	reply := &relaypb.BoardReply{}
	return reply, leg.Within(ctx, s, func() error { return exchange(s, boardProtocol, request, nil, reply, maxBoardReply) })
}

func explainDial(err error) error {
	switch {
	case leg.IsTurnedDown(err) || leg.IsBusy(err):
		return ErrCrowded
	case leg.IsImpostor(err):
		return errors.New("a different relay answers at this address; get the current address from its operator")
	case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled):
		return errors.New("no answer over UDP or TCP; the relay may be down, or this device offline")
	}
	return fmt.Errorf("can't connect to the relay: %w", err)
}
