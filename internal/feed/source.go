// Package feed carries committed entries from a storage member to the devices that don't vote.
package feed

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// newsFor is how long a commit shows that there is a quorum. After that it is a backlog, though it may be the latest.
	newsFor      = 250 * time.Millisecond
	messageBytes = 128 << 10
	// A subscriber is sent to package catchup, which takes turns and yields to live traffic, if it needs an entry larger
	// than largeEntry. So is a newcomer that needs more than a message of old entries.
	// They become old between livePeriod and twice that.
	largeEntry = 4 << 20
	livePeriod = 5 * time.Second
	referEvery = 5 * time.Second
)

// Source feeds one strand's subscribers from the local replica. It is safe for concurrent use.
type Source struct {
	replica *replica.Replica
	send    wire.Sender
	current func() bool
	pump    *task.Worker
	prompt  *task.Worker // a quicker pump, for the subscribers at promptPace
	born    time.Time
	slot    *time.Timer // for the next subscriber whose pace holds entries back

	mu          sync.Mutex
	subscribers map[ids.Device]*subscriber
	horizon     horizon
	begun       map[uint64]chunk // by the index before it
	phases      task.Spread
}

// horizon tracks where the live entries begin, without a timer.
type horizon struct {
	index      uint64 // entries up to here are old
	next, last uint64 // the replica's index at since, and when last seen
	since      time.Time
	advanced   time.Time // when last changed
}

// observe must be called whenever the replica has advanced.
func (h *horizon) observe(index uint64, now time.Time) {
	if age := now.Sub(h.since); age >= livePeriod {
		if h.index = h.next; age >= 2*livePeriod {
			h.index = h.last
		}
		h.next, h.since = h.last, now
	}
	if index != h.last {
		h.last, h.advanced = index, now
	}
}

// NewSource returns a Source with no subscribers. It declines them unless current says that Raft keeps the replica so:
// a subscriber can't tell an ex-voter that hears nothing from a strand in which nothing happens.
func NewSource(r *replica.Replica, send wire.Sender, current func() bool) *Source {
	s := &Source{replica: r, send: send, current: current, born: time.Now(), subscribers: map[ids.Device]*subscriber{}, begun: map[uint64]chunk{}}
	s.horizon.last = r.State().Index
	s.born = s.born.Add(task.OnGrid(0, readerPace) - readerPace) // so that the slots of many strands share a wake-up
	s.pump, s.prompt = s.pusher(idlePace, readerPace), s.pusher(promptPace, promptPace)
	s.slot = time.AfterFunc(math.MaxInt64, s.pump.Kick)
	s.slot.Stop()
	return s
}

// pusher returns a worker that serves the subscribers up to a pace, and leaves a gap after it has sent entries.
// It waits at the start of the next run, since after most there is none.
func (s *Source) pusher(pace, gap time.Duration) *task.Worker {
	var rested time.Time
	return task.NewWorker(func() {
		if time.Sleep(time.Until(rested)); s.push(pace) {
			rested = time.Now().Add(gap)
		}
	})
}

// Close stops the feed.
func (s *Source) Close() {
	s.pump.Close()
	s.prompt.Close()
	s.slot.Stop()
}

// Follow starts or renews a member's subscription.
func (s *Source) Follow(from ids.Device, m *wire.Follow) {
	if m.GetStop() {
		s.Unsubscribe(from)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	sub := s.subscribers[from]
	if sub == nil || m.GetRestart() {
		old := cmp.Or(sub, new(subscriber))
		sub = &subscriber{window: firstWindow, owed: true, admitted: old.admitted, referred: old.referred}
		sub.place = place{m.GetHeldSum(), int(m.GetHeld())}
		s.subscribers[from] = sub
	}
	sub.heard(m.GetApplied(), time.Now())
	sub.setPace(time.Duration(m.GetPaceMs())*time.Millisecond, m.GetWanted())
	s.pump.Kick()
}

// Applied says that the replica has advanced, or is no longer kept current.
func (s *Source) Applied() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.horizon.observe(s.replica.State().Index, time.Now()); len(s.subscribers) > 0 {
		s.pump.Kick()
	}
	for _, sub := range s.subscribers {
		if sub.pace <= promptPace {
			s.prompt.Kick()
			break
		}
	}
}

// Unsubscribe stops feeding a device.
func (s *Source) Unsubscribe(d ids.Device) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.subscribers, d)
}

// Refer picks subscribers that a device which is far behind might take pages from: one that is preferred, and one other.
// Each is picked only now and then, so that a crowd doesn't all call it.
func (s *Source) Refer(preferred func(ids.Device) bool) []ids.Device {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, picked := time.Now(), map[bool]ids.Device{}
	for device, sub := range s.subscribers {
		kind := preferred(device)
		if _, taken := picked[kind]; !taken && sub.admitted && now.Sub(sub.referred) >= referEvery {
			picked[kind], sub.referred = device, now
		}
	}
	return slices.Collect(maps.Values(picked))
}

// push sends the next message to each subscriber at a pace or a quicker one, and reports whether any entries went out.
func (s *Source) push(pace time.Duration) (sent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// One state decides both who is a member and how far the feed goes, so nothing after a removal reaches the removed.
	// It is taken under the lock, so that it is no older than what the other pump has read.
	state := s.replica.State()
	chunks := s.begun
	now := time.Now()
	s.horizon.observe(state.Index, now)
	soonest := time.Duration(math.MaxInt64)
	for device, sub := range s.subscribers {
		if sub.pace > pace {
			continue
		}
		if !state.Admits(device) || !state.Usable() || !s.current() {
			s.drop(device, &wire.Feed{Declined: true})
			continue
		}
		if sub.vanished(now) {
			delete(s.subscribers, device)
			continue
		}
		if !sub.owed && (sub.sent >= state.Index || sub.inFlight >= sub.window) {
			continue
		}
		if wait := sub.holdFor(now); wait > 0 {
			soonest = min(soonest, wait)
			continue
		}
		c, ok := chunks[sub.sent]
		if !ok && s.isHopeless(sub) {
			c.gone = true
		} else if !ok {
			c = s.read(sub.sent, state.Index)
			chunks[sub.sent] = c
		}
		if c.gone || sub.sent < state.LogFrom(device) || !sub.suits(c.entries, s.horizon.index) {
			s.drop(device, &wire.Feed{TooFarBehind: true, Applied: state.Index})
			continue
		}
		s.feed(device, sub, c, state.Index, now)
		sent = sent || len(c.entries) > 0
	}
	if s.keepBegun(); len(s.begun) > 0 {
		soonest = min(soonest, idlePace) // to let go of it if its subscriber vanishes
	}
	if soonest <= pace {
		s.slot.Reset(soonest)
	}
	return sent
}

// isHopeless spares the pump from reading the log for each of a crowd that is plainly too far behind.
func (s *Source) isHopeless(sub *subscriber) bool {
	if sub.admitted || sub.sent >= s.horizon.index {
		return false
	}
	size, held := Backlog{Replica: s.replica}.SizeAfter(sub.sent)
	return !held || size > 2*largeEntry
}

// keepBegun forgets what has been read, but for a few entries that subscribers are in the middle of.
func (s *Source) keepBegun() {
	const maxBegun = 4
	begun := map[uint64]bool{}
	for _, sub := range s.subscribers {
		if sub.place.offset > 0 && s.begun[sub.sent].sum == sub.place.sum && len(begun) < maxBegun {
			begun[sub.sent] = true
		}
	}
	maps.DeleteFunc(s.begun, func(after uint64, c chunk) bool { return !begun[after] || !inParts(c.entries) })
}

func (s *Source) drop(device ids.Device, notice *wire.Feed) {
	delete(s.subscribers, device)
	s.send(device, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Feed{Feed: notice}})
}

func (s *Source) feed(device ids.Device, sub *subscriber, c chunk, applied uint64, now time.Time) {
	var m *wire.Feed
	// Parts go until the window is full. One at each turn of the pump would never fill it, and so never let it grow.
	for more := true; more; more = m.GetPart() != nil && sub.place.offset > 0 && sub.inFlight < sub.window {
		if inParts(c.entries) {
			m = sub.sending(sub.takePart(c.entries[0], c.sum), now)
		} else {
			m = sub.take(c.entries, now)
		}
		m.Applied = applied
		m.News = len(m.GetEntries()) > 0 && sub.sent == applied && now.Sub(s.horizon.advanced) < newsFor
		s.send(device, link.Steady, &wire.Envelope{Body: &wire.Envelope_Feed{Feed: m}})
	}
	if sub.sent < applied {
		s.pump.Kick()
	} else if sub.pace > readerPace {
		sub.notBefore = nextSlot(s.born.Add(-s.offset(sub, m)), now, sub.pace)
	}
}

// chunk is up to a message of entries.
type chunk struct {
	entries []*wire.Entry
	gone    bool
	sum     uint64 // of an entry that goes in parts
}

func (s *Source) read(after, upTo uint64) chunk {
	if after >= upTo {
		return chunk{}
	}
	entries, err := readEntries(s.replica, after, upTo, messageBytes)
	c := chunk{entries: entries, gone: err != nil}
	if inParts(entries) {
		c.sum = xxh3.Hash(entries[0].GetData())
	}
	return c
}
