package session

import (
	"slices"
	"sort"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

// messageOverhead is about what a queued message costs beyond its bytes, so that empty ones are bounded too.
const messageOverhead = 96

// Queue holds the messages for one peer that no session has begun to send. The zero value is empty.
type Queue struct {
	// Budget, unless nil, is the device's, and is shared by all its peers.
	Budget *Budget
	lanes  [lanes]fifo
}

// fifo is one lane's messages. Each flow's keep their order, and the flows get equal shares of the bytes, by
// self-clocked fair queueing: a message is due when the lane would have sent it, if it served all the flows at once.
type fifo struct {
	messages []queued // by due
	keyed    map[uint64]*outgoing
	// flows has those with messages, but for flow 0, which is plain. Most lanes have no other.
	flows map[uint64]flow
	plain flow
	// clock is when the last message to leave was due.
	clock uint64
	bytes int
	held  bool
}

// outgoing is a message, with the memory that sending it in one packet needs.
type outgoing struct {
	link.Message
	// start is its first chunk, once a session has taken it, and alone a list of just that.
	start chunk
	alone [1]*chunk
	// packed says that the session has replaced the data's stems, but for those that are spelled.
	packed  bool
	spelled []uint16
}

type queued struct {
	*outgoing
	due uint64
}

// flow is the messages that wait in a lane, and have one [link.Message.Flow].
type flow struct {
	messages, bytes int
	lastDue         uint64
}

func expired(m *outgoing, now time.Time) bool {
	return !m.Deadline.IsZero() && !now.Before(m.Deadline)
}

// Push adds a message, unless its lane would then hold more than limit bytes.
// Of two with one key, it keeps the one with the later deadline.
func (q *Queue) Push(now time.Time, m link.Message, limit int) bool {
	f := &q.lanes[m.Lane]
	f.peek(now)
	old, growth := f.keyed[m.Key], len(m.Data)
	if old != nil && m.Deadline.Before(old.Deadline) {
		return true // its sender was overtaken by that of a newer one
	}
	if old != nil {
		growth -= len(old.Data)
	}
	if f.bytes+growth+len(f.messages)*messageOverhead > limit {
		return false
	}
	if old != nil {
		m.Flow = old.Flow // whose place it takes
		f.count(&m, 1)
		f.count(&old.Message, -1)
		old.Message = m
		return true
	}
	added := &outgoing{Message: m}
	f.insert(added)
	if m.Key != 0 {
		if f.keyed == nil {
			f.keyed = map[uint64]*outgoing{}
		}
		f.keyed[m.Key] = added
	}
	return true
}

func (f *fifo) insert(m *outgoing) {
	own := f.flow(m.Flow).with(&m.Message, 1)
	own.lastDue = max(f.clock, own.lastDue)
	if m.Flow != link.AheadFlow {
		own.lastDue += uint64(len(m.Data)) + messageOverhead
	}
	f.setFlow(m.Flow, own)
	at := sort.Search(len(f.messages), func(i int) bool { return f.messages[i].due > own.lastDue })
	f.messages = slices.Insert(f.messages, at, queued{m, own.lastDue})
}

// count notes that a message has come or gone.
func (f *fifo) count(m *link.Message, change int) { f.setFlow(m.Flow, f.flow(m.Flow).with(m, change)) }

func (own flow) with(m *link.Message, change int) flow {
	return flow{own.messages + change, own.bytes + change*len(m.Data), own.lastDue}
}

func (f *fifo) flow(id uint64) flow {
	if id == 0 {
		return f.plain
	}
	return f.flows[id]
}

func (f *fifo) setFlow(id uint64, own flow) {
	f.bytes += own.bytes - f.flow(id).bytes
	switch {
	case id == 0:
		f.plain = own
	case own.messages == 0:
		delete(f.flows, id)
	case f.flows == nil:
		f.flows = map[uint64]flow{id: own}
	default:
		f.flows[id] = own
	}
}

// FlowBytes is how much of a flow other than 0 waits in the Steady lane.
func (q *Queue) FlowBytes(flow uint64) int { return q.lanes[link.Steady].flows[flow].bytes }

// Bytes is how much waits in a lane.
func (q *Queue) Bytes(lane link.Lane) int { return q.lanes[lane].bytes }

// Len counts the messages that are still wanted, or may be.
func (q *Queue) Len(now time.Time) (n int) {
	for l := range q.lanes {
		q.lanes[l].peek(now)
		n += len(q.lanes[l].messages)
	}
	return n
}

// HoldOrdered keeps the messages of the lanes that promise order from being sent, or lets them go again.
func (q *Queue) HoldOrdered(hold bool) {
	q.lanes[link.Steady].held, q.lanes[link.Bulk].held = hold, hold
}

// Clear drops every message.
func (q *Queue) Clear() { *q = Queue{Budget: q.Budget} }

// ready reports whether there is a message that may be sent. A nil fifo has none.
func (f *fifo) ready(now time.Time) bool { return f != nil && !f.held && f.peek(now) != nil }

// peek returns the first message that has not expired, or nil.
func (f *fifo) peek(now time.Time) *outgoing {
	for len(f.messages) > 0 {
		if m := f.messages[0].outgoing; !expired(m, now) {
			return m
		}
		f.pop()
	}
	return nil
}

func (f *fifo) pop() {
	m := f.messages[0].outgoing
	if f.keyed[m.Key] == m {
		delete(f.keyed, m.Key)
	}
	f.count(&m.Message, -1)
	f.clock = f.messages[0].due
	f.messages = dropFront(f.messages, 1)
}

func (f *fifo) prepend(messages []*outgoing) {
	for _, m := range slices.Backward(messages) {
		f.count(&m.Message, 1)
		// The session that gave it back may yet hear of its old chunks.
		f.messages = slices.Insert(f.messages, 0, queued{&outgoing{Message: m.Message}, f.clock})
	}
}

// dropFront removes a slice's first elements. A small array is kept whole for reuse, and a large one is freed once empty.
func dropFront[T any](s []T, n int) []T {
	const small = 16
	switch {
	case cap(s) <= small:
		return slices.Delete(s, 0, n)
	case n < len(s):
		clear(s[:n])
		return s[n:]
	default:
		return nil
	}
}
