package feed

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// A follower that knows of newer entries, and gets none for stalledAfter, asks again and then asks elsewhere.
	stalledAfter = 300 * time.Millisecond
	// On a slow link one message takes longer than that, and asking again would fill the link with repeats. So until it
	// has caught up, a follower also allows a few times the longest that a message has taken.
	slackFactor, maxSlack = 3, 15 * time.Second
	// After livelyCheck of silence, a subscription is checked if the strand is watched, or when it is next read.
	// For livelyFor after a use, a source that fails is soon replaced.
	livelyCheck, livelyFor = 2 * time.Second, 30 * time.Second
	// A device wakes for one strand, and often only for a moment. The others subscribe between dozeFor and twice that later,
	// unless they are used first or are due their idle check.
	dozeFor = 5 * time.Second
	// IdleCheck is how often an idle device checks its subscriptions, all at once, so that its radio wakes once.
	IdleCheck = 20 * time.Minute
	// lastRetry is the longest pause between attempts to find a source, for a strand in use.
	lastRetry = 3 * time.Second
	// eagerMoves is how many sources in a row may decline before the follower pauses between them.
	eagerMoves = 4
	// maxInbox bounds the messages that wait to be applied. A source that keeps to its window never fills it.
	maxInbox = 4096
)

// FollowerOptions configure a Follower.
type FollowerOptions struct {
	Replica *replica.Replica
	Send    wire.Sender
	// Sources returns the voters that can be trusted to feed this device now, best first. If there are none,
	// or the present one has failed, it starts looking, and Poke is called when it has found some.
	Sources func(failed bool) []ids.Device
	// Lag is how long the voters have lately taken to answer. A follower waits that much longer before it asks again.
	Lag func() time.Duration
	// Applied is called after entries have been applied.
	Applied func()
	// TooFarBehind is called when the gap is one for package catchup to fill, with how far the source has got.
	TooFarBehind func(applied uint64)
}

// Follower keeps a replica current from a voter's feed. It is safe for concurrent use.
type Follower struct {
	FollowerOptions
	worker *task.Worker
	timer  *time.Timer

	mu       sync.Mutex
	inbox    []*wire.Feed
	assembly assembly
	source   ids.Device
	former   [3]ids.Device // the sources before it, whose entries may still be on their way
	wanted   uint64        // an index known to be committed
	wantedAt time.Time     // since when the replica has been behind it without progress
	slack    time.Duration
	heard    time.Time
	asked    time.Time // zero unless an answer is awaited
	interest
	told     time.Duration // the pace that the source has
	hurry    bool          // the source is yet to be told of an index that can't wait for that
	favour   favour
	dozing   time.Time // until when an unused strand stays unsubscribed
	failures int
	paused   bool
}

// NewFollower starts following.
func NewFollower(o FollowerOptions) *Follower {
	f := &Follower{FollowerOptions: o, interest: interest{read: time.Now().Add(livelyCheck*4 - livelyFor)}}
	f.worker = task.NewWorker(f.work)
	f.timer = time.AfterFunc(IdleCheck, f.worker.Kick)
	f.worker.Kick()
	return f
}

// Close returns once the follower has let go of the replica.
func (f *Follower) Close() {
	f.worker.Close()
	f.timer.Stop()
}

// Need says that the strand is being read, and that index is committed.
func (f *Follower) Need(index uint64) {
	f.use(index, func(now time.Time) { f.read = now })
}

// Wrote says that this device's transaction has its verdict at index.
func (f *Follower) Wrote(index uint64) {
	f.use(index, func(now time.Time) { f.wrote, f.wroteEarlier = now, f.wrote })
}

func (f *Follower) use(index uint64, note func(now time.Time)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, applied := time.Now(), f.Replica.State().Index
	fallsBehind, wasIdle := index > applied && f.wanted <= applied, !f.lively(now) || now.Before(f.dozing)
	note(now)
	f.wanted, f.dozing = max(f.wanted, index), time.Time{}
	f.hurry = f.hurry || index > applied && f.told == idlePace
	if fallsBehind {
		f.wantedAt = now
	}
	switch {
	case wasIdle || f.source.IsZero() && fallsBehind:
		f.failures = 0
		f.worker.Kick()
	case f.wantsSooner(now, false) || f.asked.IsZero() && f.readUnchecked():
		f.worker.Kick()
	case fallsBehind:
		f.timer.Reset(stalledAfter)
	}
}

// wantsSooner reports whether the source must be told that the pace it has is too slow.
func (f *Follower) wantsSooner(now time.Time, watched bool) bool {
	return f.hurry || f.pace(now, watched) < f.told
}

// readUnchecked reports whether the strand has been read since its source's silence grew long enough to doubt.
func (f *Follower) readUnchecked() bool { return f.read.Sub(f.heard) > livelyCheck }

// Source returns the voter that feeds the replica, or zero.
func (f *Follower) Source() ids.Device {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.source
}

// Poke says that there may be new sources.
func (f *Follower) Poke() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.source.IsZero() {
		f.worker.Kick()
	}
}

func (f *Follower) follow(source ids.Device, restart bool) {
	f.mu.Lock()
	f.told, f.hurry = f.pace(time.Now(), f.Replica.Watched()), false
	m := &wire.Follow{Applied: f.Replica.State().Index, Restart: restart, PaceMs: uint32(f.told.Milliseconds()), Wanted: f.wanted}
	m.Held, m.HeldSum = uint32(len(f.assembly.data)), f.assembly.sum
	f.mu.Unlock()
	f.send(source, m)
}

func (f *Follower) send(to ids.Device, m *wire.Follow) {
	f.Send(to, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Follow{Follow: m}})
}

// retire makes the present source a former one, and returns it.
func (f *Follower) retire() (previous ids.Device) {
	if previous, f.source = f.source, (ids.Device{}); !previous.IsZero() {
		copy(f.former[1:], f.former[:])
		f.former[0] = previous
	}
	return previous
}

// Pause stops all traffic, or with false subscribes afresh.
func (f *Follower) Pause(paused bool) {
	f.mu.Lock()
	source := f.source
	if f.paused && !paused {
		f.dozing, f.interest = time.Now().Add(dozeFor+rand.N(dozeFor)), interest{read: f.read}
	}
	f.paused, f.source, f.asked, f.failures = paused, ids.Device{}, time.Time{}, 0
	clear(f.former[:])
	f.mu.Unlock()
	if paused && !source.IsZero() { // or else the source would search every relay for this device
		f.send(source, &wire.Follow{Stop: true})
	}
	f.worker.Kick()
}

// Feed takes a message, and reports whether it came from the present source or a recent one.
func (f *Follower) Feed(from ids.Device, m *wire.Feed) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if from != f.source {
		// On a slow link a source is given up while its entries are in flight. Dropping them would fill the link with repeats.
		if len(m.GetEntries()) == 0 && m.GetPart() == nil || !slices.Contains(f.former[:], from) {
			return false
		}
		m = &wire.Feed{Entries: m.GetEntries(), Part: m.GetPart()}
	}
	if len(f.inbox) >= maxInbox {
		return false
	}
	f.inbox = append(f.inbox, m)
	f.worker.Kick()
	return true
}

func (f *Follower) work() {
	f.mu.Lock()
	inbox := f.inbox
	f.inbox = nil
	f.mu.Unlock()
	r := f.absorb(inbox)
	if r.tooFar {
		f.TooFarBehind(r.sourceApplied)
		return
	}
	lag := f.Lag()
	f.mu.Lock()
	step := f.plan(r, lag)
	source := f.source
	disappointed := f.disappointed(time.Now(), f.Replica.State().Index)
	f.mu.Unlock()
	if disappointed {
		f.leave(source)
		return
	}
	if step == lookAround || step == moveOn {
		source = f.choose(step == moveOn)
	}
	if step != wait && !source.IsZero() {
		f.follow(source, step != acknowledge)
	}
}

// report sums up a run of messages.
type report struct {
	heard, repeated, advanced, gap, acknowledge, declined, tooFar bool
	began, sourceApplied                                          uint64
}

func (f *Follower) absorb(inbox []*wire.Feed) (r report) {
	r.began = f.Replica.State().Index
	next := r.began + 1
	var entries []*raftpb.Entry
	for _, m := range inbox {
		r.heard, r.acknowledge, r.declined = true, r.acknowledge || m.GetAcknowledge(), r.declined || m.GetDeclined()
		r.tooFar, r.sourceApplied = r.tooFar || m.GetTooFarBehind(), max(r.sourceApplied, m.GetApplied())
		for _, e := range f.entriesOf(m, next, &r) {
			r.repeated = r.repeated || e.GetIndex() < next
			if r.gap = e.GetIndex() > next; e.GetIndex() == next {
				entries = append(entries, raftEntry(e))
				next++
			}
		}
	}
	if len(entries) > 0 {
		if r.advanced = advance(f.Replica, entries) == nil; r.advanced {
			f.Applied()
		}
	}
	return r
}

// entriesOf returns a message's whole entries. A part of any entry but the next stands for its entry, as a gap or a repeat.
func (f *Follower) entriesOf(m *wire.Feed, next uint64, r *report) []*wire.Entry {
	p := m.GetPart()
	if p == nil {
		return m.GetEntries()
	}
	if p.GetEntry().GetIndex() != next {
		return []*wire.Entry{p.GetEntry()}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if whole := f.assembly.add(p, r); whole != nil {
		return []*wire.Entry{whole}
	}
	return nil
}

type step int

const (
	wait        step = iota
	acknowledge      // tell the source how far the replica is
	askAgain         // have the source start again from there
	lookAround       // find a source
	moveOn           // find another
)

// note learns from a report how the source and the link are doing.
func (f *Follower) note(r report, now time.Time, applied uint64) {
	if r.heard && !r.declined {
		f.heard = now
		// A source that answers but lags behind what is known to be committed is still a poor one.
		if r.advanced || r.sourceApplied >= f.wanted && !r.gap {
			f.asked, f.failures = time.Time{}, 0
		}
	}
	// Repeats show that the link is busy rather than dead, and asking again would only add to them.
	if r.repeated && !f.asked.IsZero() {
		f.asked = now
	}
	if r.advanced && f.wanted > r.began { // a repeat may be a stray from long ago
		f.slack = min(max(f.slack, slackFactor*now.Sub(f.wantedAt)), maxSlack)
	}
	if r.advanced || r.repeated || f.wanted <= applied {
		f.wantedAt = now
	}
	// Once a source has no more to send, or later entries have come, a wait is no longer the link's doing.
	if f.wanted = max(f.wanted, r.sourceApplied); f.wanted <= applied || r.gap || r.sourceApplied > 0 && r.sourceApplied <= applied {
		f.slack = 0
	}
}

// plan decides what to send, and sets the timer for the next look.
func (f *Follower) plan(r report, lag time.Duration) step {
	now, applied := time.Now(), f.Replica.State().Index
	f.note(r, now, applied)
	if f.paused {
		f.timer.Stop()
		return wait
	}
	watched, due := f.Replica.Watched(), f.heard.Truncate(IdleCheck).Add(IdleCheck)
	if f.source.IsZero() && now.Before(f.dozing) && now.Before(due) && !watched && f.wanted <= applied {
		f.timer.Reset(f.dozing.Sub(now))
		return wait
	}
	lively := f.lively(now) || watched
	slack := max(f.slack, slackFactor*(lag-stalledAfter/2))
	patience := task.Backoff(f.failures+1, 2*stalledAfter, lastRetry) + slack
	switch {
	case !lively && f.failures > 2:
		patience = task.Backoff(f.failures, time.Second, IdleCheck)
	case f.wanted > applied:
		due = f.wantedAt.Add(stalledAfter + slack + min(f.told, writerPace))
	case watched || f.readUnchecked():
		due = f.heard.Add(livelyCheck)
	}
	next := wait
	switch timedOut := !f.asked.IsZero() && now.Sub(f.asked) >= patience; {
	case r.declined && f.failures < eagerMoves || timedOut:
		f.failures++
		next = moveOn
	case f.source.IsZero():
		next = lookAround
	case f.asked.IsZero() && (r.gap || !now.Before(due)):
		next = askAgain
	case r.acknowledge || f.wantsSooner(now, watched):
		next = acknowledge
	}
	if next == moveOn || next > acknowledge && f.asked.IsZero() {
		f.asked = now
	}
	if !f.asked.IsZero() {
		due = f.asked.Add(patience)
	}
	f.timer.Reset(due.Sub(now))
	return next
}

// choose picks a source: the best, or after a failure the next in turn.
func (f *Follower) choose(failed bool) ids.Device {
	sources := f.Sources(failed)
	f.mu.Lock()
	defer f.mu.Unlock()
	previous := f.retire()
	for i := range sources {
		if candidate := sources[(f.failures/2+i)%len(sources)]; candidate != previous {
			f.source = candidate
			break
		}
	}
	return f.source
}
