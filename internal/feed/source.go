// Package feed carries committed entries from a storage member to the devices that don't vote.
//
// A source pushes entries in order, and the network delivers them. So the feed has no window and no acknowledgement.
// A follower speaks only to change its pace, or when it misses something: then it asks how things stand.
package feed

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// newsFor is how long a commit shows that there is a quorum. After that it is a backlog, though it may be the latest.
	newsFor = 250 * time.Millisecond
	// messageBytes bounds a message of several entries. A subscriber with that much still unsent gets no more for now.
	messageBytes = 128 << 10
	// A subscriber is sent to package catchup, which takes turns and yields to live traffic, if it needs an entry larger
	// than largeEntry. So is a newcomer that needs more than a message of old entries.
	// They become old between livePeriod and twice that.
	largeEntry = 4 << 20
	livePeriod = 5 * time.Second
	referEvery = 5 * time.Second
	// maxShared bounds the large entries that are kept encoded for subscribers who have yet to be sent them.
	maxShared = 4
	// maxRequests bounds the messages of subscribers that wait while the log is being read.
	maxRequests = 1 << 14
)

// Paths is the part of [link.Network] by which a source judges its subscribers' links.
type Paths interface {
	Unsent(to ids.Device, lane link.Lane) int
	Heard(peer ids.Device) time.Time
	Path(peer ids.Device) link.Path
}

// SourceOptions configure a Source.
type SourceOptions struct {
	Replica *replica.Replica
	Paths   Paths
	// Encode returns a function that sends a message, whose bytes all its receivers share. It fills in m's Data.
	Encode func(*wire.Envelope) func(to ids.Device, m link.Message)
	// Current reports whether Raft keeps the replica current. Subscribers are declined otherwise:
	// they can't tell an ex-voter that hears nothing from a strand in which nothing happens.
	Current func() bool
}

// Source feeds one strand's subscribers from the local replica. It is safe for concurrent use, and only Refer may block.
type Source struct {
	SourceOptions
	pump *task.Worker
	born time.Time

	mu       sync.Mutex
	requests []request
	horizon  horizon
	// due is when the first subscriber may be sent the next commit. slot kicks the pump at armed, unless that is zero.
	due, armed time.Time
	subscribed bool
	// roster is the one that the last turn saw.
	roster *roster.Roster
	slot   *time.Timer

	// pushing is held while the log is read, so nothing that the network or Raft calls may take it.
	pushing     sync.Mutex
	subscribers map[ids.Device]*subscriber
	messages    map[origin]*message
	trails      trails
	phases      task.Spread
}

type request struct {
	from ids.Device
	*wire.Follow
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

// NewSource returns a Source with no subscribers.
func NewSource(o SourceOptions) *Source {
	s := &Source{SourceOptions: o, subscribers: map[ids.Device]*subscriber{}, messages: map[origin]*message{}, trails: trails{}}
	s.horizon.last = o.Replica.State().Index
	s.born = time.Now().Add(task.OnGrid(0, readerPace) - readerPace) // so that the slots of many strands share a wake-up
	s.pump = task.NewWorker(s.push)
	s.slot = time.AfterFunc(math.MaxInt64, s.pump.Kick)
	s.slot.Stop()
	return s
}

// Close stops the feed.
func (s *Source) Close() {
	s.pump.Close()
	s.slot.Stop()
	s.trails.prune(nil, time.Now(), time.Time{})
}

// Follow starts, changes or ends a member's subscription.
func (s *Source) Follow(from ids.Device, m *wire.Follow) {
	if !m.GetStop() && !s.Replica.State().Admits(from) {
		s.notify(from, &wire.Feed{Declined: true})
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.requests) < maxRequests {
		s.requests = append(s.requests, request{from, m})
	}
	s.pump.Kick()
}

// Unsubscribe stops feeding a device.
func (s *Source) Unsubscribe(d ids.Device) { s.Follow(d, &wire.Follow{Stop: true}) }

// Applied says that the replica has advanced, or is no longer kept current. It wakes the pump only for a subscriber that is due.
func (s *Source) Applied() {
	now, current := time.Now(), s.Current()
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.Replica.State()
	s.horizon.observe(state.Index, now)
	switch {
	case !s.subscribed:
	case current && state.Roster == s.roster:
		s.wakeAt(s.due, now)
	default:
		s.pump.Kick()
	}
}

// wakeAt has the pump run at a time, or sooner. The caller holds s.mu.
func (s *Source) wakeAt(at, now time.Time) {
	switch {
	case !at.After(now):
		s.pump.Kick()
	case !s.armed.After(now) || at.Before(s.armed):
		s.armed = at
		s.slot.Reset(at.Sub(now))
	}
}

// Refer picks subscribers that a device which is far behind might take pages from: one that is preferred, and one other.
// Each is picked only now and then, so that a crowd doesn't all call it.
func (s *Source) Refer(preferred func(ids.Device) bool) []ids.Device {
	s.pushing.Lock()
	defer s.pushing.Unlock()
	now, picked := time.Now(), map[bool]ids.Device{}
	for device, sub := range s.subscribers {
		kind := preferred(device)
		if _, taken := picked[kind]; !taken && sub.admitted && now.Sub(sub.referred) >= referEvery {
			picked[kind], sub.referred = device, now
		}
	}
	return slices.Collect(maps.Values(picked))
}

// turn is what one run of the pump goes by. One state decides both who is a member and how far the feed goes,
// so nothing after a removal reaches the removed.
type turn struct {
	*replica.State
	horizon horizon
	now     time.Time
}

// push sends the next message to each subscriber that is due one.
func (s *Source) push() {
	s.pushing.Lock()
	defer s.pushing.Unlock()
	s.mu.Lock()
	requests, t := s.requests, turn{State: s.Replica.State(), now: time.Now()}
	s.horizon.observe(t.Index, t.now)
	rosterChanged := t.Roster != s.roster
	s.requests, s.roster, t.horizon = nil, t.Roster, s.horizon
	s.mu.Unlock()
	for _, r := range requests {
		s.take(r, t)
	}

	never := t.now.Add(IdleCheck)
	due, unfinished := never, never
	serving := t.Usable() && s.Current()
	for device, sub := range s.subscribers {
		// A change of members waits for no slot. Whose recovery a device would believe depends on it.
		if rosterChanged {
			sub.wanted = max(sub.wanted, t.Index)
		}
		if !serving || !t.Admits(device) {
			s.drop(device, &wire.Feed{Declined: true})
		} else if next := s.serve(device, sub, t); s.subscribers[device] != nil {
			due = task.Earlier(due, next)
			if sub.owed || sub.sent < t.Index {
				unfinished = task.Earlier(unfinished, next)
			}
		}
	}
	s.forgetMessages()
	unfinished = task.Earlier(unfinished, s.pruneTrails(t, never))

	s.mu.Lock()
	defer s.mu.Unlock()
	s.due, s.subscribed = due, len(s.subscribers) > 0
	switch {
	case !s.subscribed:
	case !s.Current() || s.Replica.State().Roster != t.Roster:
		s.pump.Kick()
	case s.Replica.State().Index > t.Index: // Applied went by the last turn's time
		s.wakeAt(task.Earlier(due, unfinished), time.Now())
	case unfinished != never:
		s.wakeAt(unfinished, time.Now())
	}
}

// take acts on a Follow.
func (s *Source) take(r request, t turn) {
	sub := s.subscribers[r.from]
	switch {
	case sub != nil && r.GetNumber() != 0 && overtaken(r.GetNumber(), sub.number):
		return
	case r.GetStop():
		delete(s.subscribers, r.from)
		return
	case sub == nil:
		sub = &subscriber{owed: true}
		s.subscribers[r.from] = sub
	}
	sub.follow(r.Follow)
	sub.sentAt = time.Time{} // it has just been heard
	// The answer proper waits in line behind the entries. Without this one, a slow link would pass for a dead source.
	if r.GetAsk() && r.GetApplied() < sub.sent && t.Admits(r.from) && s.Paths.Unsent(r.from, link.Steady) > 0 {
		s.notify(r.from, &wire.Feed{Sending: true})
	}
}

// serve sends a subscriber its next message if that is due, and returns when the one after may go.
func (s *Source) serve(device ids.Device, sub *subscriber, t turn) time.Time {
	if !sub.owed && sub.sent >= t.Index || sub.dueAt().After(t.now) {
		return sub.dueAt()
	}
	if s.hasGone(device, sub, t.now) {
		delete(s.subscribers, device)
		return t.now
	}
	if s.Paths.Unsent(device, link.Steady) >= messageBytes {
		return nextSlot(s.born, t.now, readerPace)
	}
	// A storage device's log is for others too.
	merges := sub.leaps && sub.pace > readerPace && !t.Roster.Devices[device].Storage
	m := s.messageFor(sub, merges, t)
	if m == nil || sub.sent < t.LogFrom(device) || !sub.suits(m, t.horizon.index) {
		s.drop(device, &wire.Feed{TooFarBehind: true, Applied: t.Index})
		return t.now
	}
	m.send(device, link.Message{Lane: link.Steady, Unhurried: sub.pace > readerPace && !sub.dueAt().IsZero()})
	if _, held := s.trails[m.last]; merges && !held && m.last > sub.sent+1 { // the strand is busy enough
		s.trails.keep(m.last, s.Replica.Trail(m.last), t.now)
	}
	sub.sent, sub.sentAt, sub.owed, sub.admitted = m.last, t.now, false, true
	if sub.sent >= t.Index && m.bytes > 0 {
		sub.notBefore = nextSlot(s.born.Add(-s.offset(sub, m.bytes)), t.now, max(sub.pace, promptPace))
	}
	return sub.dueAt()
}

// hasGone reports whether the network has given a subscriber up. Each further message would start a search of the relays.
func (s *Source) hasGone(device ids.Device, sub *subscriber, now time.Time) bool {
	heard := s.Paths.Heard(device)
	if !heard.Before(sub.sentAt) || now.Sub(heard) < newsFor {
		return false
	}
	path := s.Paths.Path(device)
	return path.Offline || path.Kind == link.NoPath && now.Sub(heard) > 2*livePeriod
}

func (s *Source) drop(device ids.Device, notice *wire.Feed) {
	delete(s.subscribers, device)
	s.notify(device, notice)
}

func (s *Source) notify(device ids.Device, notice *wire.Feed) {
	s.Encode(&wire.Envelope{Body: &wire.Envelope_Feed{Feed: notice}})(device, link.Message{Lane: link.Urgent})
}

// message is the entries after some index, encoded once for all the subscribers who have got that far.
type message struct {
	send func(to ids.Device, m link.Message)
	// last is the index of the last entry, and bytes the size of them all.
	last  uint64
	bytes int
}

func (m *message) isLarge() bool { return m.bytes > messageBytes }

// origin names a message by the index before it, and by whether it may be a leap.
type origin struct {
	after  uint64
	merges bool
}

// messageFor returns nil if the feed can't carry the subscriber's next entries.
func (s *Source) messageFor(sub *subscriber, merges bool, t turn) *message {
	_, hasTrail := s.trails[sub.sent]
	from := origin{sub.sent, merges && hasTrail}
	if m := s.messages[from]; m != nil {
		return m
	}
	var leap *wire.Entry
	if from.merges {
		leap = s.trails.leap(sub.sent, t)
	}
	m, feed := &message{last: sub.sent}, &wire.Feed{Applied: t.Index}
	if leap != nil {
		feed.Entries, feed.Applied, m.last = []*wire.Entry{leap}, leap.GetIndex(), leap.GetIndex()
	} else if sub.sent >= t.Index {
		feed.Sent = sub.sent
	} else if entries, ok := s.read(sub, t); ok {
		feed.Entries, m.last = entries, entries[len(entries)-1].GetIndex()
	} else {
		return nil
	}
	for _, e := range feed.GetEntries() {
		m.bytes += len(e.GetData()) + 1
	}
	if m.bytes > largeEntry {
		return nil
	}
	feed.News = m.bytes > 0 && !m.isLarge() && m.last >= t.Index && t.now.Sub(t.horizon.advanced) < newsFor
	m.send = s.Encode(&wire.Envelope{Body: &wire.Envelope_Feed{Feed: feed}})
	s.messages[from] = m
	return m
}

func (s *Source) read(sub *subscriber, t turn) (entries []*wire.Entry, ok bool) {
	// This spares the pump from reading the log for each of a crowd that is plainly too far behind.
	if !sub.admitted && sub.sent < t.horizon.index {
		if size, held := (Backlog{Replica: s.Replica}).SizeAfter(sub.sent); !held || size > 2*largeEntry {
			return nil, false
		}
	}
	entries, err := readEntries(s.Replica, sub.sent, t.Index, messageBytes)
	return entries, err == nil && len(entries) > 0
}

// forgetMessages keeps only a few large ones that subscribers have yet to be sent. Otherwise each subscriber's queue
// would hold a copy of its own.
func (s *Source) forgetMessages() {
	maps.DeleteFunc(s.messages, func(from origin, m *message) bool { return !m.isLarge() || from.merges })
	if len(s.messages) == 0 {
		return
	}
	hindmost := uint64(math.MaxUint64)
	for _, sub := range s.subscribers {
		hindmost = min(hindmost, sub.sent)
	}
	for i, from := range slices.SortedFunc(maps.Keys(s.messages), func(a, b origin) int { return cmp.Compare(a.after, b.after) }) {
		if from.after < hindmost || i >= maxShared {
			delete(s.messages, from)
		}
	}
}

// pruneTrails returns when the pump must run to let go of those that remain, or never.
func (s *Source) pruneTrails(t turn, never time.Time) time.Time {
	if len(s.trails) == 0 {
		return never
	}
	needed := map[uint64]bool{}
	for _, sub := range s.subscribers {
		needed[sub.sent] = needed[sub.sent] || sub.pace > readerPace
	}
	return s.trails.prune(needed, t.now, never)
}
