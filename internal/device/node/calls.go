package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/device/placement"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/localtxn"
)

const (
	// Calls being served are bounded for each device and in all.
	maxCallsPerDevice, maxCalls = 256, 4096
	// A device's live queries wait in a call or two for each strand, so those are counted apart.
	maxLiveCallsPerDevice = localtxn.MaxHoldsPerDevice + maxCallsPerDevice
	serveTimeout          = time.Minute
	// stepTimeout lets a step of a transaction change the schema.
	stepTimeout = serveTimeout + sequencer.MaxSchemaTime
)

type callID struct {
	peer ids.Device
	id   uint64
}

// allowance is what a call counts towards.
type allowance struct {
	peer ids.Device
	live bool
}

func (a allowance) limit() int {
	if a.live {
		return maxLiveCallsPerDevice
	}
	return maxCallsPerDevice
}

// calls are the requests that are being served.
type calls struct {
	mu *sync.Mutex
	// running ends the work on each call that is being served.
	running map[callID]context.CancelFunc
	serving map[allowance]int
	total   int
}

func newCalls() calls {
	return calls{mu: new(sync.Mutex), running: map[callID]context.CancelFunc{}, serving: map[allowance]int{}}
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

func (n *Node) callSelf(ctx context.Context, id ids.Strand, call *wire.Call, promised member.Promise) (*wire.Reply, error) {
	slot := n.slotOf(id)
	if call.GetSettle() != nil {
		return n.notes.settle(ctx, n.device.Self, id, call)
	} else if slot == nil {
		return nil, errNotHeld
	}
	s, err := n.open(slot)
	if err != nil {
		return nil, err
	}
	return n.answer(ctx, s, n.device.Self, call, promised)
}

func (n *Node) answer(ctx context.Context, s *strand.Strand, from ids.Device, call *wire.Call, promise member.Promise) (reply *wire.Reply, err error) {
	err = errFailed
	task.Report(n.device.PanicsOf(s.ID()), func() {
		reply, err = s.Router().Screen(from, call, func() (*wire.Reply, error) {
			if token := call.GetPoolTable(); token != nil {
				return placement.ServeTable(ctx, s, token)
			} else if asked, ok := call.GetRequest().(*wire.Call_PoolWaits); ok {
				return n.serveWaits(ctx, s, from, asked.PoolWaits)
			}
			return s.Router().Serve(ctx, from, call, promise)
		})
	})
	return reply, err
}

var errNotHeld error = failure.New(failure.CatchingUp, "this device doesn't hold the strand")

// whyUnserved answers a call about a strand that isn't open. A recovery must not take that for having no commits.
func whyUnserved(held *slot, call *wire.Call) error {
	if held != nil && call.GetProgress() {
		return failure.New(failure.Overloaded, "this device holds the strand, but can't open it just now")
	}
	return errNotHeld
}

// limited runs work that a peer has caused in the background, and reports false if the peer already has too much.
func (n *Node) limited(peer allowance, work func()) bool {
	c := &n.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.serving[peer] >= peer.limit() || c.total >= maxCalls {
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

// serve answers a call. It gives unserved if s is nil or closes.
func (n *Node) serve(from ids.Device, lane link.Lane, about ids.Strand, s *strand.Strand, call *wire.Call, unserved error) {
	id := call.GetId()
	promise := func(within time.Duration) {
		reply := &wire.Reply{Id: id, WithinMs: uint32(within.Milliseconds())}
		n.device.Send(from, link.Urgent, ids.Strand{}, &wire.Envelope{Body: &wire.Envelope_Reply{Reply: reply}})
	}
	var results ration.Tab
	respond := func(reply *wire.Reply, err error) {
		if err != nil && n.ctx.Err() != nil {
			err = failure.New(failure.NoQuorum, "the device that was asked is stopping")
		} else if errors.Is(err, strand.ErrClosed) {
			err = unserved
		}
		if err != nil {
			reply = &wire.Reply{Failure: wire.FailureOf(err), Position: reply.GetPosition()}
		}
		reply.Id = id
		// A large reply yields to payments, however small its request was.
		size := len(reply.GetBody())
		back := max(lane, wire.LaneFor(size))
		n.device.Send(from, back, ids.Strand{}, &wire.Envelope{Body: &wire.Envelope_Reply{Reply: reply}})
		if err == nil && back != link.Urgent && member.RunsSQL(call) {
			results.Reduce(int64(size))
			n.device.PromiseWhileSending(from, back, size, func() bool { return n.ctx.Err() == nil }, promise, results.Settle)
		} else {
			results.Settle()
		}
	}
	if call.GetEnlist() == nil && call.GetFindStrands() == nil && call.GetFound() == nil && !isAboutDeletion(call) && s == nil {
		respond(nil, unserved)
		return
	}
	timeout := serveTimeout
	if call.GetStep() != nil {
		timeout = stepTimeout
	}
	ctx, end := n.calls.begin(n.ctx, callID{from, id}, timeout) // here, since the next message may cancel it
	started := n.limited(allowance{from, call.GetLive() != nil && call.GetRemoteRead() != nil}, func() {
		defer end()
		if enlist := call.GetEnlist(); enlist != nil {
			respond(new(wire.Reply), n.host.beEnlisted(ctx, from, enlist))
		} else if find := call.GetFindStrands(); find != nil {
			respond(n.host.findStrands(ctx, from, find))
		} else if found := call.GetFound(); found != nil {
			respond(n.host.found(ctx, found))
		} else if isAboutDeletion(call) {
			respond(n.notes.serve(ctx, from, about, s, call))
		} else if digests := call.GetSharedStrands(); digests != nil && slices.Contains(s.Voters(), from) {
			respond(n.answerSharedStrands(from, digests))
		} else {
			respond(n.answer(results.Open(ctx), s, from, call, promise))
		}
	})
	if !started {
		end()
		respond(nil, failure.New(failure.Overloaded, "the device has too many requests to serve"))
	}
}
