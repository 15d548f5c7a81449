package node

import (
	"sync"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
)

// The network has one reader, which must never wait. So each strand has an inbox, with a goroutine while it holds
// anything, and a strand that is opening or reading its disk holds up only itself.
const (
	// inboxRoom and nodeRoom bound the bytes that wait for one strand, and for all. Messages between storage members
	// may fill twice as much, so that no crowd of devices can keep them out.
	inboxRoom, nodeRoom = 16 << 20, 128 << 20
	// A message weighs messageOverhead more than its bytes. In an inbox it counts for no more than heaviestMessage,
	// so that one large message doesn't shut out those just behind it.
	messageOverhead, heaviestMessage = 512, 1 << 20
)

type arrival struct {
	from ids.Device
	lane link.Lane
	data []byte
}

func (a arrival) weight() int64 { return int64(len(a.data)) + messageOverhead }

// inbox is the messages that wait for one strand, in order.
type inbox struct {
	mu       sync.Mutex
	waiting  []arrival
	weight   int64
	draining bool
}

// enqueue has a message handled in its turn, and reports false if there is no room for it.
func (n *Node) enqueue(box *inbox, a arrival, fromStorage bool) bool {
	share := int64(1)
	if fromStorage {
		share = 2
	}
	box.mu.Lock()
	defer box.mu.Unlock()
	// A strand that keeps up is served even while stuck ones have filled the node's room.
	if box.weight >= share*inboxRoom || n.backlog.Load() >= share*nodeRoom && box.weight+a.weight() > heaviestMessage/16 {
		return false
	}
	box.waiting = append(box.waiting, a)
	box.weight += min(a.weight(), heaviestMessage)
	n.backlog.Add(a.weight())
	if !box.draining {
		box.draining = true
		n.spawn(func() { n.drain(box) })
	}
	return true
}

func (n *Node) drain(box *inbox) {
	task.GrowStack()
	for a, ok := box.next(); ok; a, ok = box.next() {
		n.handle(a)
		n.backlog.Add(-a.weight())
	}
}

func (b *inbox) next() (a arrival, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 {
		b.waiting, b.draining = nil, false
		return a, false
	}
	a, b.waiting[0] = b.waiting[0], arrival{}
	b.waiting = b.waiting[1:]
	b.weight -= min(a.weight(), heaviestMessage)
	return a, true
}
