// Package feed carries committed entries from a storage member to the devices that don't vote.
//
// A source pushes entries in order, and the network delivers them. So the feed has no window and no acknowledgement.
// A follower speaks only when its use of the strand changes, or when it misses something: then it asks how things stand.
package feed

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	// newsFor is how long a commit shows that there is a quorum. After that it is a backlog, though it may be the latest.
	newsFor = slowPace
	// messageBytes bounds a message of several entries. A subscriber with that much still unsent gets no more for now.
	messageBytes = 128 << 10
	// A subscriber is sent to package catchup, which takes turns and yields to live traffic, if it needs an entry larger
	// than largeEntry. So is a newcomer that needs more than a message of old entries.
	// They become old between livePeriod and twice that.
	largeEntry = 4 << 20
	livePeriod = 5 * time.Second
	referEvery = 5 * time.Second
	// sourceGrid is what the times at which sources are born are multiples of.
	sourceGrid = slowPace / 25
	// maxRequests bounds the messages of subscribers that wait while the log is being read.
	maxRequests = 1 << 14
	// longestPush is how long one step may feed subscribers that aren't reading.
	longestPush = time.Millisecond
	// A question that would wait lateAnswer for spare time is put off aloud, or its sender would look for another source.
	lateAnswer = stalledAfter / 3
)

// Paths is the part of [link.Network] by which a source judges its subscribers' links.
type Paths interface {
	Unsent(to ids.Device, lane link.Lane) int
	UnsentOf(to ids.Device, strand ids.Strand) int
	Delivering(to ids.Device, lane link.Lane) bool
	Heard(peer ids.Device) time.Time
	GaveUp(peer ids.Device) bool
	Delay(peer ids.Device) time.Duration
	Path(peer ids.Device) link.Path
	Level(peer ids.Device) level.Level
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
	Self    ids.Device
	// Leader is the one that this device's seat knows, or zero.
	Leader   func() ids.Device
	NewTask  func(run func()) *loop.Task
	Watchers Watchers
}

// Source feeds one strand's subscribers from the local replica. It is safe for concurrent use, and only Refer may block.
type Source struct {
	SourceOptions
	// Both tasks push. The prompt one serves only readers, whose transactions may be waiting, and the other all, in spare time.
	prompt, spare *loop.Task
	born          time.Time
	standby       standby

	mu       sync.Mutex
	requests []request
	horizon  horizon
	// due is when each task may first send the next commit.
	due times
	// subscribed says that there is any, and awaited that one's strand is in use.
	subscribed, awaited bool
	// roster is the one that the last turn saw.
	roster *roster.Roster

	// pushing is held while the log is read, so nothing that the network or Raft calls may take it.
	pushing     sync.Mutex
	subscribers map[ids.Device]*subscriber
	messages    map[span]*message
	editions    editions
	phases      task.Spread
}

// times has one for each of a source's tasks. The zero time is never.
type times struct{ prompt, spare time.Time }

// note brings forward the time of the task that serves a subscriber.
func (ts *times) note(sub *subscriber, at time.Time) {
	if sub.use == wire.Follow_READING {
		ts.prompt = timing.Earlier(ts.prompt, at)
	} else {
		ts.spare = timing.Earlier(ts.spare, at)
	}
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
	s := &Source{SourceOptions: o, subscribers: map[ids.Device]*subscriber{}, messages: map[span]*message{}}
	s.horizon.last = o.Replica.State().Index
	s.born = time.Now().Add(task.OnGrid(0, sourceGrid) - sourceGrid) // so that the slots of many strands share a wake-up
	s.standby.open(s)
	s.prompt, s.spare = o.NewTask(func() { s.push(false) }).In(loop.Payments), o.NewTask(func() { s.push(true) }).In(loop.Feeds)
	return s
}

// Close stops the feed.
func (s *Source) Close() {
	s.prompt.Close()
	s.spare.Close()
	s.standby.task.Close()
	s.editions.endLeaps()
}

// Follow starts, changes or ends a member's subscription.
func (s *Source) Follow(from ids.Device, m *wire.Follow) {
	if !m.GetStop() && !s.Replica.State().Admits(from) {
		s.notify(from, &wire.Feed{Declined: true})
		return
	}
	if m.GetUnreached() != nil {
		s.standby.callFor(from, m.GetUnreached())
		return
	}
	if m.GetStandby() {
		s.standby.take(from, m)
		return
	}
	pump := s.spare
	if m.GetUse() == wire.Follow_READING && !m.GetStop() {
		pump = s.prompt
	} else if m.GetAsk() && pump.Lag() >= lateAnswer && s.Current() {
		s.saySending(from, s.Replica.State())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.requests) < maxRequests {
		s.requests = append(s.requests, request{from, m})
	}
	pump.Kick()
}

// saySending tells a subscriber that its answer will come.
func (s *Source) saySending(to ids.Device, state *replica.State) {
	s.notify(to, &wire.Feed{Sending: true, Applied: state.Index, LedTerm: s.ledTerm(turn{State: state})})
}

// Unsubscribe stops feeding a device.
func (s *Source) Unsubscribe(d ids.Device) { s.Follow(d, &wire.Follow{Stop: true}) }

// Awaited reports whether the source feeds any device that is using the strand.
func (s *Source) Awaited() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.awaited
}

// Applied says that the replica has advanced, or is no longer kept current. It wakes a task only for a subscriber that is due.
func (s *Source) Applied() {
	now, current := time.Now(), s.Current()
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.Replica.State()
	s.horizon.observe(state.Index, now)
	s.standby.applied(state.Term, now)
	switch {
	case !s.subscribed:
	case current && state.Roster == s.roster:
		s.wakeAt(s.due, now)
	default:
		s.prompt.Kick()
	}
}

// wakeAt has each task run at its time, or sooner. If that has come, it runs in this turn of the loop.
func (s *Source) wakeAt(at times, now time.Time) {
	wake := func(pump *loop.Task, at time.Time) {
		if at.After(now) {
			pump.KickAt(at)
		} else if !at.IsZero() {
			pump.Kick()
		}
	}
	wake(s.prompt, at.prompt)
	wake(s.spare, at.spare)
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

// turn is what one push goes by. One state decides both who is a member and how far the feed goes,
// so nothing after a removal reaches the removed.
type turn struct {
	*replica.State
	horizon horizon
	now     time.Time
}

// newsAgeMs returns the age of the latest commit, or nil if it is no longer news.
func (t turn) newsAgeMs() *uint32 {
	if age := t.now.Sub(t.horizon.advanced); age < newsFor {
		return new(uint32(age.Milliseconds()))
	}
	return nil
}

// push sends the next message to each subscriber that is due one: to all if the time is spare, and otherwise to readers.
func (s *Source) push(isSpare bool) {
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

	var due, unfinished times
	awaited := false
	serving := t.Usable() && s.Current()
	if !serving || rosterChanged || t.Index < s.editions.index { // a replica that had diverged may go back
		s.editions.endLeaps()
		s.editions = editions{}
		maps.DeleteFunc(s.messages, isSmall)
	}
	for device, sub := range s.subscribers {
		// A change of members waits for no slot. Whose recovery a device would believe depends on it.
		if rosterChanged {
			sub.wanted = max(sub.wanted, t.Index)
		}
		s.callAgain(device, sub, t)
		next := sub.dueAt()
		if !serving || rosterChanged || sub.awaitsMessage(t) && (sub.use == wire.Follow_READING || isSpare && time.Since(t.now) < longestPush) {
			if !serving || !t.Admits(device) || t.Roster.MayGetPages(device, s.Paths.Level) != nil {
				s.drop(device, &wire.Feed{Declined: true})
			} else {
				next = s.serve(device, sub, t)
			}
			if s.subscribers[device] == nil {
				continue
			}
		}
		next, awaited = task.Later(next, t.now), awaited || sub.use < wire.Follow_UNUSED
		if due.note(sub, next); sub.owed || sub.sent < t.Index {
			unfinished.note(sub, next)
		} else if !sub.unheardSince.IsZero() {
			unfinished.note(sub, sub.sentAt.Add(callGap))
		}
	}
	if s.forgetMessages(); len(s.subscribers) == 0 {
		s.editions.endLeaps()
	}
	unfinished.spare = timing.Earlier(unfinished.spare, s.editions.expire(t.now))

	s.mu.Lock()
	defer s.mu.Unlock()
	s.due, s.subscribed, s.awaited = due, len(s.subscribers) > 0, awaited
	switch {
	case !s.subscribed:
	case !s.Current() || s.Replica.State().Roster != t.Roster:
		s.prompt.Kick()
	case s.Replica.State().Index > t.Index: // Applied went by the last turn's time
		s.wakeAt(due, time.Now())
		fallthrough
	default:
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
	sub.sentAt, sub.unheardSince = time.Time{}, time.Time{} // it has just been heard
	// The answer proper waits in line behind the entries. Without this one, a slow link would pass for a dead source.
	if r.GetAsk() && r.GetApplied() < sub.sent && t.Admits(r.from) && s.Paths.Unsent(r.from, link.Steady) > 0 {
		s.saySending(r.from, t.State)
	}
}

// serve sends a subscriber its next message if that is due, and returns when the one after may go.
func (s *Source) serve(device ids.Device, sub *subscriber, t turn) time.Time {
	if !sub.awaitsMessage(t) {
		return sub.dueAt()
	}
	if sub.unheardSince.IsZero() && s.hasGone(device, sub, t.now) {
		delete(s.subscribers, device)
		return t.now
	}
	// The whole lane is asked about first, since that takes no lock.
	if s.Paths.Unsent(device, link.Steady) >= messageBytes && s.Paths.UnsentOf(device, s.Replica.Strand) >= messageBytes {
		return nextSlot(s.born, t.now, 4*promptPace)
	}
	goal, slow := t.Index, s.takesEditions(sub)
	if slow && sub.sent >= sub.wanted && sub.admitted {
		goal = s.edition(t)
	}
	if goal <= sub.sent && !sub.owed {
		s.sendNews(device, sub, t)
		sub.notBefore = s.slotAfter(device, sub, 0, t.now)
		return sub.dueAt()
	}
	// A storage device's log is for others too.
	merges := slow && sub.leaps && !t.Roster.Devices.Get(device).Storage && (!s.editions.dense || s.readsDense(device))
	m := s.messageFor(sub, goal, merges, t)
	if m == nil || sub.sent < t.LogFrom(device) || !sub.suits(m, t.horizon.index) {
		s.drop(device, &wire.Feed{TooFarBehind: true, Applied: t.Index})
		return t.now
	}
	m.send(device, link.Message{Lane: link.Steady, Unhurried: sub.use != wire.Follow_READING && !sub.dueAt().IsZero()})
	s.noteSent(device, sub, m, t.now)
	sub.sent, sub.sentAt, sub.owed, sub.admitted = m.last, t.now, false, true
	if sub.sent >= goal && m.bytes > 0 {
		sub.notBefore = s.slotAfter(device, sub, m.bytes, t.now)
	}
	return sub.dueAt()
}

// takesEditions reports whether those come often enough for a subscriber.
func (s *Source) takesEditions(sub *subscriber) bool {
	return heldBack(sub.use) >= max(s.editions.pace, slowPace)
}

// sendNews tells a subscriber that may write, while its entries gather, that there is a quorum.
func (s *Source) sendNews(device ids.Device, sub *subscriber, t turn) {
	if age := t.newsAgeMs(); age != nil && sub.use < wire.Follow_UNUSED {
		s.Encode(&wire.Envelope{Body: &wire.Envelope_Feed{Feed: &wire.Feed{NewsAgeMs: age}}})(device, link.Message{Lane: link.Steady, Unhurried: true})
		sub.sentAt = t.now
	}
}

// slotAfter returns when a subscriber that has just been sent so many bytes may have its next message.
func (s *Source) slotAfter(device ids.Device, sub *subscriber, bytes int, now time.Time) time.Time {
	if sub.use == wire.Follow_READING {
		return nextSlot(s.born, now, readerPace(s.Paths.Delay(device)))
	}
	offset := s.offset(sub, bytes)
	slot := nextSlot(s.born.Add(offset-slowPace), now, slowPace)
	if sub.use < wire.Follow_UNUSED {
		return slot
	}
	return task.Later(slot, s.editions.next.Add(offset))
}

// hasGone reports whether the network has given a subscriber up. Each further message would start a search of the relays.
func (s *Source) hasGone(device ids.Device, sub *subscriber, now time.Time) bool {
	heard := s.Paths.Heard(device)
	if !heard.Before(sub.sentAt) || now.Sub(heard) < newsFor {
		return false
	}
	// Most subscribers hold their acknowledgements for seconds, and to ask for a path takes the network's lock.
	longSilent := now.Sub(heard) > 2*livePeriod
	if !longSilent && !s.Paths.GaveUp(device) {
		return false
	}
	path := s.Paths.Path(device)
	return path.Offline || path.Kind == link.NoPath && longSilent
}

func (s *Source) drop(device ids.Device, notice *wire.Feed) {
	delete(s.subscribers, device)
	s.notify(device, notice)
}

func (s *Source) notify(device ids.Device, notice *wire.Feed) {
	s.Encode(&wire.Envelope{Body: &wire.Envelope_Feed{Feed: notice}})(device, link.Message{Lane: link.Urgent})
}
