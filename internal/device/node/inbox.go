package node

import (
	"sync"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// The network has one reader, which must never wait. So each strand has an inbox, which a task of the loop empties,
// and a strand that is opening or reading its disk holds up only itself.
const (
	// inboxRoom and nodeRoom bound the bytes that wait for one strand, and for all. Messages between storage members
	// may fill twice as much, so that no crowd of devices can keep them out.
	inboxRoom, nodeRoom = 16 << 20, 128 << 20
	// A message weighs messageOverhead more than its bytes. In an inbox it counts for no more than heaviestMessage,
	// so that one large message doesn't shut out those just behind it.
	messageOverhead, heaviestMessage = 512, 1 << 20
	// messagesPerStep is how many a strand handles before the others get their turn.
	messagesPerStep = 32
)

type arrival struct {
	from ids.Device
	lane link.Lane
	// Either data is an envelope, or envelope has come in a frame. size is the bytes that it took.
	data     []byte
	envelope *wire.Envelope
	size     int
}

func (a arrival) decode() (*wire.Envelope, error) {
	if a.envelope != nil {
		return a.envelope, nil
	}
	e := new(wire.Envelope)
	return e, wire.Unmarshal(a.data, e)
}

func (a arrival) weight() int64 { return int64(a.size) + messageOverhead }

// inbox is the messages that wait for one strand, in order.
type inbox struct {
	mu sync.Mutex
	// The first handled of the arrivals are done with, and weight is that of the rest.
	arrivals []arrival
	handled  int
	weight   int64
	// drainer is nil until the first message.
	drainer *loop.Task
	owner   loop.Owner
}

// enqueue has a message handled in its turn, if there is room for it. The slot is nil for an unknown strand.
func (n *Node) enqueue(s *slot, a arrival, fromStorage bool) {
	strand, box := ids.Strand{}, &n.inbox
	if s != nil {
		strand, box = s.id, &s.inbox
	}
	share := int64(1)
	if fromStorage {
		share = 2
	}
	box.mu.Lock()
	defer box.mu.Unlock()
	// A strand that keeps up is served even while stuck ones have filled the node's room.
	if box.weight >= share*inboxRoom || n.backlog.Load() >= share*nodeRoom && box.weight+a.weight() > heaviestMessage/16 {
		n.device.Metrics.Dropped()
		return
	}
	box.arrivals = append(box.arrivals, a)
	box.weight += min(a.weight(), heaviestMessage)
	n.backlog.Add(a.weight())
	if box.drainer == nil {
		box.owner.Strand, box.owner.Panicked = strand, n.device.PanicsOf(strand)
		box.drainer = n.device.Network.Loop().NewTaskOf(&box.owner, func() { n.drain(box) })
	}
	box.drainer.Kick()
}

func (n *Node) drain(box *inbox) {
	if !n.enter() {
		return
	}
	defer n.busy.Done()
	defer box.carryOn() // after a panic too
	for range messagesPerStep {
		a, ok := box.next()
		if !ok {
			return
		}
		func() {
			defer n.backlog.Add(-a.weight())
			n.handle(a)
		}()
	}
}

func (b *inbox) next() (a arrival, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.handled == len(b.arrivals) {
		return a, false
	}
	a, b.arrivals[b.handled] = b.arrivals[b.handled], arrival{}
	b.handled++
	b.weight -= min(a.weight(), heaviestMessage)
	return a, true
}

// carryOn asks for another step if messages are left. An empty inbox keeps room for the few that a payment brings at once.
func (b *inbox) carryOn() {
	const keptRoom = 2
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.handled < len(b.arrivals):
		b.arrivals = b.arrivals[b.handled:]
		b.drainer.Kick()
	case b.handled <= keptRoom && cap(b.arrivals) <= keptRoom:
		b.arrivals = b.arrivals[:0]
	default:
		b.arrivals = nil
	}
	b.handled = 0
}

// shrink gives up the room of an inbox that is empty.
func (b *inbox) shrink() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.arrivals) == 0 {
		b.arrivals = nil
	}
}
