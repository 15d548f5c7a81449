package mesh

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/mesh/meshpb"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/task"
)

// opener starts a stream to the peer with the given bytes.
type opener func(first []byte) (leg.Stream, error)

func (p *peer) attempt(c class, r route) error {
	ctx, cancel := p.up.withPatience(attemptTimeout)
	defer cancel()
	if r.isDirect() {
		return p.greet(ctx, c, r, r.direct.open)
	}
	client, err := r.station.acquire(ctx)
	if err != nil {
		return err
	}
	defer r.station.release()
	defer time.AfterFunc(livePatience, r.station.check).Stop()
	defer time.AfterFunc(queuePatience+p.up.allowance(), r.station.suspect).Stop()
	p.mu.Lock()
	class := c.rank(p.served)
	p.mu.Unlock()
	err = p.greet(ctx, c, r, func(first []byte) (leg.Stream, error) { return client.Connect(ctx, p.id, class, first) })
	if err != nil && ctx.Err() != nil {
		return errStalled
	}
	return err
}

// greet makes a session as the caller.
func (p *peer) greet(ctx context.Context, c class, r route, open opener) error {
	first, err := p.firstFlight(c)
	if err != nil {
		return err
	}
	began, h := time.Now(), first.handshake
	stream, err := open(first.bytes)
	if isDenial(err) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.calls[c].spare = first
	}
	if err != nil {
		return err
	}
	var theirs *meshpb.Hello
	if err := leg.Within(ctx, stream, func() (err error) { theirs, err = h.read(stream); return err }); err != nil {
		return err
	}
	s := p.newSession(r, stream, h, c, theirs)
	// The callee can't tell this call from a replay until it gets a record.
	s.outbound, s.roundTrip, s.ackDue = true, time.Since(began), time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	for early := &p.queues[link.Early]; early.popped < first.carries.to; {
		early.pop()
	}
	p.adopt(s)
	task.Notify(s.wake)
	go s.readLoop()
	return nil
}

func (up *uplink) hello(to ids.Device, c class) *meshpb.Hello {
	return &meshpb.Hello{Instance: up.instance, Class: uint32(c), Storage: up.directory.storesFor(to), Hub: up.hub.Load()}
}

// firstFlight is the caller's half of a handshake.
type firstFlight struct {
	handshake *handshake
	bytes     []byte
	carries   span
}

// span is a run of a queue's messages, counted from the first that it ever held.
type span struct{ from, to uint64 }

// firstFlight packs as many early messages as fit. They stay queued, since the attempt may fail.
func (p *peer) firstFlight(c class) (first *firstFlight, err error) {
	hello, carries := p.up.hello(p.id, c), span{}
	p.mu.Lock()
	if q := &p.queues[link.Early]; c == live && !q.isEmpty() {
		hello.Early = q.peek(maxEarlyCount, maxEarly)
		carries = span{q.popped, q.popped + uint64(len(hello.Early))}
	}
	first, p.calls[c].spare = p.calls[c].spare, nil
	p.mu.Unlock()
	if first != nil && first.carries == carries {
		return first, nil
	}
	first = &firstFlight{carries: carries}
	if first.handshake, err = p.up.keys.handshake(p.id, true); err != nil {
		return nil, err
	}
	first.bytes, err = first.handshake.write(hello)
	return first, err
}

func isDenial(err error) bool {
	return errors.Is(err, relay.ErrAbsent) || errors.Is(err, relay.ErrTurnedAway)
}

// answer makes a session as the callee. The handshake proves that the caller is who the relay says.
func (up *uplink) answer(from ids.Device, stream leg.Stream, r route) {
	if up.directory.knows(from) {
		up.accept(from, stream, r, true)
		return
	}
	limit := int32(strangersElsewhere)
	if up.directory.stored() > 0 {
		limit = strangersAtStorage
	}
	if up.strangerSessions.Load() >= limit || !up.strangerCalls.Allow() {
		up.metrics.refused.Add(1)
		stream.Reset()
		return
	}
	// Strangers who ring and say nothing must not hold up members' calls.
	up.strangerSessions.Add(1)
	go func() {
		defer up.strangerSessions.Add(-1)
		up.accept(from, stream, r, false)
	}()
}

func (up *uplink) accept(from ids.Device, stream leg.Stream, r route, known bool) {
	h, theirs, err := up.respond(from, stream)
	if err != nil {
		return
	}
	c := class(theirs.GetClass())
	p := up.lockPeer(from)
	s := p.newSession(r, stream, h, c, theirs)
	s.stranger, s.owed = !known, time.Now()
	p.punch.messages += len(theirs.GetEarly())
	p.adopt(s)
	p.mu.Unlock()
	for _, message := range theirs.GetEarly() {
		p.receive(link.Early, message, known)
	}
	go s.readLoop()
}

func (up *uplink) respond(from ids.Device, stream leg.Stream) (h *handshake, theirs *meshpb.Hello, err error) {
	ctx, cancel := up.withPatience(attemptTimeout)
	defer cancel()
	err = leg.Within(ctx, stream, func() (err error) {
		if h, err = up.keys.handshake(from, false); err != nil {
			return err
		}
		if theirs, err = h.read(stream); err != nil {
			return err
		}
		if theirs.GetClass() >= uint32(classes) {
			return errors.New("unknown class of session")
		}
		flight, err := h.write(up.hello(from, live))
		if err == nil {
			_, err = stream.Write(flight)
		}
		return err
	})
	return h, theirs, err
}

// lockPeer returns the peer for a device, locked.
func (up *uplink) lockPeer(device ids.Device) *peer {
	for {
		p := up.peer(device)
		if p.mu.Lock(); !p.retired {
			return p
		}
		p.mu.Unlock()
	}
}
