package session

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/link"
)

// messageOverhead is about what a queued message costs beyond its bytes, so that empty ones are bounded too.
const messageOverhead = 96

// Queue holds the messages for one peer that no session has begun to send. The zero value is empty.
type Queue struct{ lanes [lanes]fifo }

type fifo struct {
	messages []*link.Message
	keyed    map[uint64]*link.Message
	bytes    int
	held     bool
}

func expired(m *link.Message, now time.Time) bool {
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
	f.bytes += growth
	if old != nil {
		*old = m
		return true
	}
	f.messages = append(f.messages, &m)
	if m.Key != 0 {
		if f.keyed == nil {
			f.keyed = map[uint64]*link.Message{}
		}
		f.keyed[m.Key] = &m
	}
	return true
}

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
func (q *Queue) Clear() { *q = Queue{} }

// ready reports whether there is a message that may be sent. A nil fifo has none.
func (f *fifo) ready(now time.Time) bool { return f != nil && !f.held && f.peek(now) != nil }

// peek returns the first message that has not expired, or nil.
func (f *fifo) peek(now time.Time) *link.Message {
	for len(f.messages) > 0 {
		if m := f.messages[0]; !expired(m, now) {
			return m
		}
		f.pop()
	}
	return nil
}

func (f *fifo) pop() {
	m := f.messages[0]
	if f.keyed[m.Key] == m {
		delete(f.keyed, m.Key)
	}
	f.bytes -= len(m.Data)
	f.messages = dropFront(f.messages, 1)
}

func (f *fifo) prepend(messages []*link.Message) {
	for _, m := range messages {
		f.bytes += len(m.Data)
	}
	f.messages = slices.Concat(messages, f.messages)
}

// dropFront removes a slice's first elements. An emptied slice keeps a small array for reuse, and frees a large one.
func dropFront[T any](s []T, n int) []T {
	const small = 16
	clear(s[:n])
	switch {
	case n < len(s):
		return s[n:]
	case cap(s) <= small:
		return s[:0]
	default:
		return nil
	}
}
