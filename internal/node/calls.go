package node

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/strand"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// Calls being served are bounded for each device and in all.
	maxCallsPerDevice, maxCalls = 256, 4096
	serveTimeout                = time.Minute
	// stepTimeout lets a step of a transaction change the schema.
	stepTimeout = serveTimeout + sequencer.MaxSchemaTime
)

type callID struct {
	peer ids.Device
	id   uint64
}

type waiter struct {
	reply    chan *wire.Reply
	promised local.Promise
}

// calls are the requests under way, in both directions.
type calls struct {
	mu      *sync.Mutex
	waiting map[callID]waiter
	// running ends the work on each call that is being served.
	running map[callID]context.CancelFunc
	serving map[ids.Device]int
	total   int
}

func newCalls() calls {
	return calls{mu: new(sync.Mutex), waiting: map[callID]waiter{}, running: map[callID]context.CancelFunc{}, serving: map[ids.Device]int{}}
}

func (c *calls) answer(from ids.Device, reply *wire.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := callID{from, reply.GetId()}
	switch w, waiting := c.waiting[key]; {
	case waiting && reply.GetWithinMs() == 0:
		delete(c.waiting, key)
		w.reply <- reply
	case w.promised != nil:
		w.promised(time.Duration(reply.GetWithinMs()) * time.Millisecond)
	}
}

func (c *calls) awaits(key callID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, waiting := c.waiting[key]
	return waiting
}

// begin returns the context for serving a call, which its caller can cancel.
func (c *calls) begin(ctx context.Context, key callID, timeout time.Duration) (_ context.Context, end func()) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running[key] = cancel
	return ctx, func() {
		cancel()
		c.cancel(key)
	}
}

// cancel ends the work on a call, if there is any.
func (c *calls) cancel(key callID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cancel := c.running[key]; cancel != nil {
		cancel()
		delete(c.running, key)
	}
}

// call sends a request once, and waits for the reply until ctx ends.
func (n *Node) call(ctx context.Context, to ids.Device, lane link.Lane, id ids.Strand, call *wire.Call, promised local.Promise) (*wire.Reply, error) {
	call.Form = uint32(n.device.Level.Requests())
	if slot := n.slotOf(id); to == n.device.Self && slot != nil {
		s, err := n.open(slot)
		if err != nil {
			return nil, err
		}
		return s.Router().Serve(ctx, to, call, promised)
	}
	call.Id = ids.Nonce()
	key, w := callID{to, call.GetId()}, waiter{make(chan *wire.Reply, 1), promised}
	n.calls.mu.Lock()
	n.calls.waiting[key] = w
	n.calls.mu.Unlock()
	n.send(to, lane, id, &wire.Envelope{Body: &wire.Envelope_Call{Call: call}})
	if promised != nil && lane == link.Steady {
		vouch(link.Follow(n.device.Network, to, lane, proto.Size(call)), firstLook, func() bool { return n.calls.awaits(key) }, promised)
	}
	select {
	case reply := <-w.reply:
		return reply, reply.GetFailure().Err()
	case <-ctx.Done():
		n.calls.answer(to, &wire.Reply{Id: key.id})
		if runsSQL(call) { // in the call's own lane, so as not to overtake it
			n.send(to, lane, id, &wire.Envelope{Body: &wire.Envelope_Cancel{Cancel: &wire.Cancel{Id: key.id}}})
		}
		return nil, context.Cause(ctx)
	}
}

// limited runs work that a peer has caused in the background, and reports false if the peer already has too much.
func (n *Node) limited(peer ids.Device, work func()) bool {
	c := &n.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.serving[peer] >= maxCallsPerDevice || c.total >= maxCalls {
		return false
	}
	c.serving[peer]++
	c.total++
	n.spawn(func() {
		work()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.total--
		if c.serving[peer]--; c.serving[peer] == 0 {
			delete(c.serving, peer)
		}
	})
	return true
}

// runsSQL reports whether a call takes one of a voter's few turns, perhaps for seconds. Its sender would take silence
// for a failure, and ask another voter.
func runsSQL(call *wire.Call) bool {
	return call.GetRemoteRead() != nil || call.GetStep() != nil || call.GetOutline() != nil
}

func (n *Node) serve(from ids.Device, lane link.Lane, s *strand.Strand, call *wire.Call) {
	id := call.GetId()
	promise := func(within time.Duration) {
		reply := &wire.Reply{Id: id, WithinMs: uint32(within.Milliseconds())}
		n.send(from, link.Urgent, ids.Strand{}, &wire.Envelope{Body: &wire.Envelope_Reply{Reply: reply}})
	}
	respond := func(reply *wire.Reply, err error) {
		if err != nil && n.ctx.Err() != nil {
			err = failure.New(failure.NoQuorum, "the device that was asked is stopping")
		}
		if err != nil {
			reply = &wire.Reply{Failure: wire.FailureOf(err), Position: reply.GetPosition()}
		}
		reply.Id = id
		// A large reply yields to payments, however small its request was.
		size := len(reply.GetBody())
		back := max(lane, wire.LaneFor(size))
		n.send(from, back, ids.Strand{}, &wire.Envelope{Body: &wire.Envelope_Reply{Reply: reply}})
		if err == nil && back == link.Steady && runsSQL(call) {
			vouch(link.Follow(n.device.Network, from, back, size), firstLook, func() bool { return n.ctx.Err() == nil }, promise)
		}
	}
	if call.GetEnlist() == nil && s == nil {
		respond(nil, failure.New(failure.CatchingUp, "this device doesn't hold the strand"))
		return
	}
	timeout := serveTimeout
	if call.GetStep() != nil {
		timeout = stepTimeout
	}
	ctx, end := n.calls.begin(n.ctx, callID{from, id}, timeout) // here, since the next message may cancel it
	started := n.limited(from, func() {
		defer end()
		if enlist := call.GetEnlist(); enlist != nil {
			respond(new(wire.Reply), n.beEnlisted(ctx, from, enlist))
		} else {
			respond(s.Router().Serve(ctx, from, call, promise))
		}
	})
	if !started {
		end()
		respond(nil, failure.New(failure.Overloaded, "the device has too many requests to serve"))
	}
}
