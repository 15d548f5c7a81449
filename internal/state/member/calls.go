package member

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

type callID struct {
	peer ids.Device
	id   uint64
}

type waiter struct {
	reply    chan *wire.Reply
	promised Promise
}

// calls are the device's requests that await a reply. The zero value has none.
type calls struct {
	mu      sync.Mutex
	waiting map[callID]waiter
}

func (c *calls) add(key callID, w waiter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == nil {
		c.waiting = map[callID]waiter{}
	}
	c.waiting[key] = w
}

func (c *calls) awaits(key callID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, waiting := c.waiting[key]
	return waiting
}

// Answered takes a reply to one of the device's calls, or the promise of one. It doesn't block.
func (d *Device) Answered(from ids.Device, reply *wire.Reply) {
	c := &d.calls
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

// Call sends a request once, and waits for the reply until ctx ends. Only one that [RunsSQL] is promised anything.
func (d *Device) Call(ctx context.Context, to ids.Device, lane link.Lane, strand ids.Strand, call *wire.Call, promised Promise) (*wire.Reply, error) {
	call.Form = uint32(d.Level.Form(level.Programs))
	if to == d.Self && d.CallSelf != nil {
		return d.CallSelf(ctx, strand, call, promised)
	}
	call.Id = ids.Nonce()
	key, w := callID{to, call.GetId()}, waiter{make(chan *wire.Reply, 1), promised}
	d.calls.add(key, w)
	d.Send(to, lane, strand, &wire.Envelope{Body: &wire.Envelope_Call{Call: call}})
	if promised != nil && lane == link.Steady {
		d.PromiseWhileSending(to, lane, proto.Size(call), func() bool { return d.calls.awaits(key) }, promised, func() {})
	}
	select {
	case reply := <-w.reply:
		return reply, reply.GetFailure().Err()
	case <-ctx.Done():
		d.Answered(to, &wire.Reply{Id: key.id})
		if RunsSQL(call) { // in the call's own lane, so as not to overtake it
			d.Send(to, lane, strand, &wire.Envelope{Body: &wire.Envelope_Cancel{Cancel: &wire.Cancel{Id: key.id}}})
		}
		return nil, context.Cause(ctx)
	}
}

// RunsSQL reports whether a call takes one of a voter's few turns, perhaps for seconds. Its sender would take silence
// for a failure, and ask another voter.
func RunsSQL(call *wire.Call) bool {
	return call.GetRemoteRead() != nil || call.GetStep() != nil || call.GetOutline() != nil || call.GetChangelog() != nil
}

// LacksLeaps reports whether a device has been heard to run a program that takes a leap for a gap in the changelog.
func (s *Strand) LacksLeaps(d ids.Device) bool {
	heard := s.Device.Network.Level(d)
	return heard != 0 && heard < level.Strict
}
