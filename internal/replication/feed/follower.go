package feed

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
)

const (
	// A follower that knows of newer entries, and gets none for stalledAfter, asks again and then asks elsewhere.
	stalledAfter = 300 * time.Millisecond
	// It also allows this many times the voters' recent delay.
	lagFactor = 3
	// After livelyCheck of silence, a subscription is checked if the strand is watched, or when it is next read.
	// For timing.InUse after a use, a source that fails is soon replaced.
	livelyCheck = 2 * time.Second
	// IdleCheck is how often an idle device checks its subscriptions, all at once, so that its radio wakes once.
	IdleCheck = 20 * time.Minute
	// eagerMoves is how many sources in a row may decline before the follower pauses between them.
	eagerMoves = 4
	// maxInbox bounds the bytes that wait to be applied. What comes beyond that is dropped, and asked for again.
	maxInbox = 16 << 20
	// messageOverhead and entryOverhead are what each weighs there beside its data.
	messageOverhead, entryOverhead = 256, 128
)

// FollowerOptions configure a Follower.
type FollowerOptions struct {
	Self    ids.Device
	Replica *replica.Replica
	// Doze puts a subscription off, unless it is due its idle check.
	Doze *Doze
	// Send comes from [Numbered].
	Send wire.Sender
	// Sources returns the voters that can be trusted to feed this device now, best first. If there are none,
	// or the present one has failed, it starts looking, and Poke is called when it has found some.
	Sources func(failed bool) []ids.Device
	// Leader returns the last known one, or zero, and Voters all of them.
	Leader func() ids.Device
	Voters func() []ids.Device
	// Lag is how long the voters have lately taken to answer. A follower waits that much longer before it asks again.
	Lag func() time.Duration
	// Applied is called after entries have been applied.
	Applied func()
	// TooFarBehind is called when the gap is one for package catchup to fill, with how far the source has got.
	TooFarBehind func(applied uint64)
	// AwaitCalls is told when the device starts or stops relying on the voters to call it.
	AwaitCalls func(bool)
	NewTask    func(run func()) *loop.Task
}

// Follower keeps a replica current from a voter's feed. It is safe for concurrent use.
type Follower struct {
	FollowerOptions
	task *loop.Task
	born time.Time
	// awaitsCalls is what the task last told AwaitCalls.
	awaitsCalls bool

	mu       sync.Mutex
	inbox    []*wire.Feed
	waiting  int // the inbox's weight
	source   ids.Device
	wanted   uint64    // an index known to be committed
	wantedAt time.Time // since when the replica has been behind it without progress
	delays   int       // how often in a row the source has said that entries are on their way
	heard    time.Time
	// fed and fedEarlier are when entries or news last came, and the time before.
	fed, fedEarlier time.Time
	asked           time.Time // zero unless an answer is awaited
	// restarting says that the source has been told to start again, and has yet to.
	restarting bool
	interest
	told        wire.Follow_Use // the one that the source goes by
	hurry       bool            // the source is yet to be told of an index that can't wait for that
	favour      favour
	cover       cover
	sourceLag   sourceLag
	anticipated anticipation
	failures    int
	paused      bool
	// watched says that the last plan was for a watched strand. Any other may not look again for [IdleCheck].
	watched bool
}

// NewFollower starts following.
func NewFollower(o FollowerOptions) *Follower {
	f := &Follower{FollowerOptions: o, born: time.Now(), interest: interest{read: time.Now().Add(livelyCheck*4 - timing.InUse)}}
	f.task = o.NewTask(f.work)
	f.task.Kick()
	return f
}

// Close returns once the follower has let go of the replica.
func (f *Follower) Close() {
	f.task.Close()
	f.awaitCalls(false)
}

// lookIn sets when the follower next looks at how things stand.
func (f *Follower) lookIn(wait time.Duration) {
	f.task.Cancel()
	f.task.KickAt(time.Now().Add(wait))
}

// Need says that the strand is being read, and that index is committed.
func (f *Follower) Need(index uint64) {
	f.use(index, func(now time.Time) {
		f.noteRead(now)
		f.Doze.End()
	})
}

// Wrote says that this device's transaction has its verdict at index.
func (f *Follower) Wrote(index uint64) {
	f.use(index, func(now time.Time) { f.wrote = now })
}

func (f *Follower) use(index uint64, note func(now time.Time)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, applied := time.Now(), f.Replica.State().Index
	fallsBehind, wasIdle := index > applied && f.wanted <= applied, !f.lively(now) || f.Doze.left(now) > 0
	// A device that writes only once may be about to sleep, so it doesn't wait for its slot.
	f.hurry = f.hurry || index > applied && f.told != wire.Follow_READING && now.Sub(f.wrote) >= timing.InUse
	note(now)
	f.wanted = max(f.wanted, index)
	if fallsBehind {
		f.wantedAt = now
	}
	switch {
	case wasIdle || f.source.IsZero() && fallsBehind:
		f.failures = 0
		f.task.Kick()
	case f.wantsSooner(now, false) || f.asked.IsZero() && f.readUnchecked():
		f.task.Kick()
	case !f.watched && f.Replica.Watched():
		f.task.Kick()
	case fallsBehind:
		f.lookIn(stalledAfter)
	}
}

// wantsSooner reports whether the source must be told that it feeds too seldom.
func (f *Follower) wantsSooner(now time.Time, watched bool) bool {
	return f.hurry || f.usage(now, watched) < f.told
}

// wantsLater reports whether the strand is used less than the source thinks, and has been sent a message that it could
// have been spared. In a quiet strand it hasn't, and telling of each change would cost more than it saved.
func (f *Follower) wantsLater(now time.Time, watched bool) bool {
	use := f.usage(now, watched)
	return use > f.told && now.Sub(f.fedEarlier) < heldBack(use)
}

// readUnchecked reports whether the strand has been read since its source's silence grew long enough to doubt.
func (f *Follower) readUnchecked() bool { return f.read.Sub(f.heard) > livelyCheck }

// Source returns the voter that feeds the replica, or zero.
func (f *Follower) Source() ids.Device {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.source
}

// Poke says that there may be new sources, or a new leader.
func (f *Follower) Poke() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.source.IsZero() || (!f.isCovered() && f.Replica.Watched()) {
		f.task.Kick()
	}
}

// follow tells a source what the follower has and wants.
func (f *Follower) follow(source ids.Device, next step) {
	f.mu.Lock()
	f.told, f.hurry = f.usage(time.Now(), f.Replica.Watched()), false
	m := &wire.Follow{
		Applied: f.Replica.State().Index, Use: f.told, Wanted: f.wanted, Ask: next >= ask, Restart: next >= restart,
		Leaps: f.mayLeap(), Covered: f.isCovered(),
	}
	f.cover.told = m.GetCovered()
	f.mu.Unlock()
	sendFollow(f.Send, source, m)
}

// mayLeap reports whether the log ends where the replica does. An ex-voter's may go on, with entries that it must keep.
func (f *Follower) mayLeap() bool {
	return f.Replica.Log().State().GetLastIndex() == f.Replica.State().Index
}

// Numbered returns the Sender through which all of a strand's Follows must go, whichever follower sends them.
// It numbers them in order, from a random start.
func Numbered(send wire.Sender) wire.Sender {
	var last atomic.Uint64
	last.Store(ids.Nonce())
	return func(to ids.Device, lane link.Lane, e *wire.Envelope) {
		e.GetFollow().Number = last.Add(1)
		send(to, lane, e)
	}
}

func sendFollow(send wire.Sender, to ids.Device, m *wire.Follow) {
	send(to, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Follow{Follow: m}})
}

// unsubscribe tells a source, unless it is zero, to send no more. It would otherwise go on for as long as it hears this node.
func unsubscribe(send wire.Sender, source ids.Device) {
	if !source.IsZero() {
		sendFollow(send, source, &wire.Follow{Stop: true})
	}
}

// Refuse answers a message of a feed that this device doesn't follow.
func Refuse(send wire.Sender, from ids.Device, m *wire.Feed) {
	if len(m.GetEntries()) > 0 || m.NewsAgeMs != nil {
		unsubscribe(send, from)
	}
}

// Pause stops all traffic, or with false subscribes afresh.
func (f *Follower) Pause(paused bool) {
	f.mu.Lock()
	source := f.source
	if f.paused && !paused {
		f.interest = interest{read: f.read}
	}
	f.paused, f.source, f.asked, f.failures = paused, ids.Device{}, time.Time{}, 0
	f.dropCover()
	f.dropAnticipation()
	f.mu.Unlock()
	if paused { // or else the source would search every relay for this device
		unsubscribe(f.Send, source)
	}
	f.task.Kick()
}

// Feed takes a message, and reports whether it came from the present source.
func (f *Follower) Feed(from ids.Device, m *wire.Feed) bool {
	weight := messageOverhead
	for _, e := range m.GetEntries() {
		weight += entryOverhead + len(e.GetData())
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if m.GetStandbyTerm() != 0 {
		f.noteStandby(from, m)
		return false
	}
	if from == f.anticipated.source {
		f.anticipated.hold(m, weight)
		return false
	}
	if from != f.source {
		Refuse(f.Send, from, m) // under the lock, so that it is numbered before any new subscription
		return false
	}
	if f.waiting < maxInbox {
		f.inbox, f.waiting = append(f.inbox, m), f.waiting+weight
	}
	f.task.Kick()
	return true
}

func (f *Follower) work() {
	f.mu.Lock()
	inbox := f.inbox
	f.inbox, f.waiting = nil, 0
	f.mu.Unlock()
	if f.Replica.Full() {
		f.awaitRoom()
		return
	}
	r := f.absorb(inbox)
	if r.tooFar {
		f.TooFarBehind(r.sourceApplied)
		return
	}
	task.Locked(&f.mu, func() { f.note(r, time.Now(), f.Replica.State().Index) })
	f.tendCover()
	lag := f.Lag()
	var step step
	var source ids.Device
	var disappointed, question, lags bool
	task.Locked(&f.mu, func() {
		step = f.plan(r, lag)
		source = f.source
		disappointed = f.disappointed(time.Now(), f.Replica.State().Index)
		question, lags = f.judgeSource(r, time.Now(), lag)
	})
	if disappointed || lags {
		f.leave()
		return
	}
	if question {
		step = max(step, ask)
	}
	if step == lookAround || step == moveOn {
		source = f.choose(step == moveOn)
	}
	if step != wait && !source.IsZero() {
		f.follow(source, step)
	}
}

// awaitRoom does without a feed while its entries could only be thrown away.
func (f *Follower) awaitRoom() {
	f.mu.Lock()
	defer f.mu.Unlock()
	unsubscribe(f.Send, f.source)
	f.dropAnticipation()
	f.source, f.asked = ids.Device{}, time.Time{}
	if !f.paused {
		f.lookIn(time.Second)
	}
}

// report sums up a run of messages.
type report struct {
	heard, news, advanced, gap, sending, declined, tooFar bool
	sourceApplied, ledTerm                                uint64
}

// absorb applies the entries of a run of messages together.
func (f *Follower) absorb(inbox []*wire.Feed) (r report) {
	// A passing error may have left entries stored but not applied. They could overlap a leap.
	if f.Replica.ApplyLog(f.Replica.Log().State().GetCommit()) != nil {
		return r
	}
	next := f.Replica.State().Index + 1
	var entries []*raftpb.Entry
	for _, m := range inbox {
		r.heard, r.sending, r.declined = true, r.sending || m.GetSending(), r.declined || m.GetDeclined()
		r.tooFar, r.sourceApplied = r.tooFar || m.GetTooFarBehind(), max(r.sourceApplied, m.GetApplied())
		r.gap, r.news = r.gap || m.GetSent() >= next, r.news || m.NewsAgeMs != nil
		if m.GetApplied() != 0 {
			r.ledTerm = m.GetLedTerm()
		}
		for _, e := range m.GetEntries() {
			if more := f.continuation(e, next); len(more) > 0 {
				entries, next = append(entries, more...), e.GetIndex()+1
			}
			r.gap = e.GetIndex() >= next
		}
	}
	if len(entries) > 0 {
		err := pages.ErrHeavy
		if f.Replica.Full() || f.Replica.HasTurn(entries, r.sourceApplied >= next) {
			err = advance(f.Replica, entries)
		}
		if r.advanced = err == nil; r.advanced {
			f.Applied()
		} else if errors.Is(err, pages.ErrHeavy) {
			r.tooFar, r.sourceApplied = true, max(r.sourceApplied, next-1)
		}
	}
	return r
}

// continuation returns the entries from next on that one in a message stands for, or none if it doesn't have next.
func (f *Follower) continuation(e *wire.Entry, next uint64) []*raftpb.Entry {
	first, isLeap := e.GetIndex()-e.GetSkipped(), e.GetSkipped() > 0 && !e.GetRun()
	// A leap is of use only from its very start.
	if first > next || e.GetIndex() < next || (isLeap && (first != next || !f.mayLeap())) {
		return nil
	}
	entries, err := unpack(e)
	if err != nil {
		f.Replica.Logger.Warn("a message of the feed was dropped", "error", err)
		return nil
	}
	return entries[next-first:]
}

// step is what a follower sends next. Each but the first includes those before it.
type step int

const (
	wait       step = iota
	tell            // give the source a new use, or an index that can't wait
	ask             // have it answer
	restart         // have it start again from where the replica is
	lookAround      // find a source
	moveOn          // find another
)

// note learns from a report how the source and the link are doing.
func (f *Follower) note(r report, now time.Time, applied uint64) {
	if r.heard && !r.declined {
		f.heard = now
		// A source that answers but lags behind what is known to be committed is still a poor one.
		if r.advanced || r.sending || r.sourceApplied >= f.wanted && !r.gap {
			f.asked, f.failures = time.Time{}, 0
		}
	}
	switch {
	case r.advanced || f.wanted <= applied:
		f.wantedAt, f.delays = now, 0
	case r.sending:
		f.wantedAt, f.delays = now, f.delays+1
	}
	if r.advanced || r.news {
		f.fed, f.fedEarlier = now, f.fed
	}
	f.noteLeading(r)
	f.wanted = max(f.wanted, r.sourceApplied)
	f.restarting = f.restarting && !r.advanced && !f.asked.IsZero()
}

// plan decides what to send, and sets the timer for the next look.
func (f *Follower) plan(r report, lag time.Duration) step {
	now, applied := time.Now(), f.Replica.State().Index
	f.watched = f.Replica.Watched()
	if f.paused {
		f.task.Cancel()
		return wait
	}
	watched, due := f.watched, f.nextCheck()
	if !now.Before(due) {
		f.Doze.cutShort() // a device that has slept long may need a copy, which shouldn't wait either
	}
	if doze := f.Doze.left(now); f.source.IsZero() && doze > 0 && !watched {
		f.lookIn(doze)
		return wait
	}
	slack := max(lagFactor*(lag-stalledAfter/2), 0)
	patience := task.Backoff(f.failures+1, 2*stalledAfter, timing.AwaitedRetry) + slack
	switch lively := f.lively(now) || watched; {
	case !lively && f.failures > 2:
		patience = task.Backoff(f.failures, time.Second, IdleCheck)
	case f.wanted > applied:
		due = f.wantedAt.Add(task.Backoff(f.delays+1, stalledAfter, timing.AwaitedRetry) + slack + heldBack(f.told))
	case watched && f.isCovered() && !f.readUnchecked():
		due = f.heard.Add(coveredCheck)
	case watched || f.readUnchecked():
		due = f.heard.Add(livelyCheck)
	}
	next := wait
	switch timedOut := !f.asked.IsZero() && now.Sub(f.asked) >= patience; {
	case r.declined && f.failures < eagerMoves || timedOut:
		f.failures++
		f.cover.standing = nil // if this device was cut off, it may have missed their word
		next = moveOn
	case f.source.IsZero():
		next = lookAround
	case r.gap && !f.restarting: // what was in flight behind the loss shows the same gap
		next = restart
	case f.asked.IsZero() && !now.Before(due):
		next = ask
	case f.wantsSooner(now, watched) || ((r.advanced || r.news) && f.wantsLater(now, watched)) || (f.isCovered() && !f.cover.told):
		next = tell
	}
	if next == moveOn || next == restart || next >= ask && f.asked.IsZero() {
		f.asked = now
	}
	f.restarting = f.restarting || next >= restart
	if !f.asked.IsZero() {
		due = f.asked.Add(patience)
	}
	f.lookIn(due.Sub(now))
	return next
}

// nextCheck is when an idle subscription is next checked. All of a device's strands share those moments, and its id
// sets them apart from other devices', or the whole network would call its servers in the same instant.
func (f *Follower) nextCheck() time.Time {
	offset := time.Duration(binary.BigEndian.Uint64(f.Self[:]) % uint64(IdleCheck))
	return task.Later(f.heard, f.born).Add(IdleCheck/2 - offset).Truncate(IdleCheck).Add(IdleCheck + offset)
}

// choose picks a source: the best, or after a failure the next in turn. It returns the one to subscribe to, if any.
func (f *Follower) choose(failed bool) ids.Device {
	sources := f.Sources(failed)
	if i := slices.Index(sources, f.Leader()); i > 0 && f.Replica.Watched() {
		sources[0], sources[i] = sources[i], sources[0]
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.confirmAnticipation(sources) {
		return ids.Device{} // it has been asked already
	}
	previous := f.source
	f.source, f.sourceLag, f.cover.leader = ids.Device{}, sourceLag{}, ids.Device{}
	for i := range sources {
		if candidate := sources[(f.failures/2+i)%len(sources)]; candidate != previous {
			f.source = candidate
			break
		}
	}
	return f.source
}
