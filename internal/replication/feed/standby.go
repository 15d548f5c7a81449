package feed

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// This file is the voters' side of cover.go.

const (
	// standbyLife is how long a voter stands by for a watcher that doesn't ask again.
	standbyLife = renewCover + 2*coveredCheck
	// maxWatchers bounds the record on disk. Any more get no answer, and so go on checking.
	maxWatchers = 4096
	// saveGap is the least time between two writes of it.
	saveGap = time.Second
	// callGap is how often a covered device is called until the news has reached it. After coveredCheck it will have asked.
	callGap = time.Second
	// leaderSilence is how long a leader may go unheard, in any strand, before the other voters call in its place.
	leaderSilence = livelyCheck
)

// Watchers keeps, through a restart, the devices for which a voter stands by.
type Watchers interface {
	Load() []ids.Device
	// Save returns once they are durable.
	Save([]ids.Device) error
}

// standby tells a strand's watchers of each new term, and of commits whose leader may have died or can't reach them.
// It is safe for concurrent use.
type standby struct {
	source *Source
	task   *loop.Task

	mu       sync.Mutex
	watchers map[ids.Device]*watcher
	// changed says that those differ from the ones on disk, which were last written at savedAt.
	changed bool
	savedAt time.Time
	// term is the one that they have been called about. It is 0 after a start, which may have cut such calls short.
	term uint64
	// newsAt, unless zero, is when the last commit was applied, of which the leader may still be trying to tell them.
	newsAt time.Time
}

// watcher is told nothing until it is saved, since any word says that this voter stands by.
type watcher struct {
	until time.Time
	saved bool
	// owedSince, unless zero, is when it came to be owed a word, of which the last left at calledAt.
	owedSince, calledAt time.Time
}

func (w *watcher) owe(now time.Time) { w.owedSince, w.calledAt = now, time.Time{} }

func (b *standby) open(s *Source) {
	b.source, b.task, b.watchers = s, s.NewTask(b.work), map[ids.Device]*watcher{}
	for _, device := range s.Watchers.Load() {
		b.watchers[device] = &watcher{until: time.Now().Add(standbyLife), saved: true}
	}
}

// take starts, renews or ends standing by for a device.
func (b *standby) take(from ids.Device, m *wire.Follow) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w, now := b.watchers[from], time.Now()
	switch {
	case m.GetStop() && w == nil:
		return
	case m.GetStop():
		w.until = now
	case w != nil:
		w.until = now.Add(standbyLife)
		w.owe(now)
	case len(b.watchers) < maxWatchers:
		b.watchers[from], b.changed = &watcher{until: now.Add(standbyLife), owedSince: now}, true
	}
	b.task.Kick()
}

// callFor has a watcher called in place of a leader that can't reach it.
func (b *standby) callFor(leader ids.Device, unreached []byte) {
	if len(unreached) != len(ids.Device{}) || !council.Has(b.source.Replica.State().Council(), leader) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if w := b.watchers[ids.Device(unreached)]; w != nil {
		w.owe(time.Now())
		b.task.Kick()
	}
}

// applied says that the replica has advanced, and is in a term.
func (b *standby) applied(term uint64, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.watchers) == 0 {
		return
	}
	if term != b.term {
		b.task.Kick()
	} else if b.newsAt.IsZero() {
		b.task.KickAt(now.Add(leaderSilence))
	}
	b.newsAt = now
}

// newsMayBeLost reports, once, that the leader has fallen silent before every watcher is sure to have asked. The caller holds the lock.
func (b *standby) newsMayBeLost(leader ids.Device, now time.Time) bool {
	if leader == b.source.Self || now.Sub(b.newsAt) > coveredCheck {
		b.newsAt = time.Time{}
		return false
	}
	if due := b.source.Paths.Heard(leader).Add(leaderSilence); now.Before(due) {
		b.task.KickAt(due)
		return false
	}
	b.newsAt = time.Time{}
	return true
}

func (b *standby) work() {
	if devices, due := b.call(time.Now()); due {
		b.task.Detach()
		b.noteSaved(devices, b.source.Watchers.Save(devices))
	}
}

// call sends the words that are due, and returns the devices if it is time to save them.
func (b *standby) call(now time.Time) (devices []ids.Device, save bool) {
	state, leader := b.source.Replica.State(), b.source.Leader()
	b.mu.Lock()
	defer b.mu.Unlock()
	allOwed := b.newsMayBeLost(leader, now) || state.Term != b.term
	for device, w := range b.watchers {
		if allOwed {
			w.owe(now)
		}
		switch {
		case !now.Before(w.until) || !state.Admits(device):
			delete(b.watchers, device)
			b.changed = true
		case w.owedSince.IsZero() || !w.saved:
		case now.Sub(w.calledAt) < callGap:
			b.task.KickAt(w.calledAt.Add(callGap))
		case now.Sub(w.owedSince) > coveredCheck || (!w.calledAt.IsZero() && b.source.hasReached(device, link.Urgent, w.calledAt)):
			w.owedSince = time.Time{}
		default:
			b.source.notify(device, &wire.Feed{StandbyTerm: state.Term, Applied: state.Index})
			w.calledAt = now
			b.task.KickAt(now.Add(callGap))
		}
	}
	b.term = state.Term
	if !b.changed {
		return nil, false
	}
	if at := b.savedAt.Add(saveGap); now.Before(at) {
		b.task.KickAt(at)
		return nil, false
	}
	b.changed, b.savedAt = false, now
	return slices.SortedFunc(maps.Keys(b.watchers), ids.Device.Compare), true
}

// noteSaved leaves a save that has failed to the next request.
func (b *standby) noteSaved(devices []ids.Device, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil {
		b.changed = true
		return
	}
	for _, device := range devices {
		b.watchers[device].saved = true // only this task deletes any
	}
	b.task.Kick()
}

// ledTerm is 0 unless the source takes itself for the leader.
func (s *Source) ledTerm(t turn) uint64 {
	if s.Leader() != s.Self {
		return 0
	}
	return t.Term
}

// hasReached reports whether a device has acknowledged what it was sent in a lane. Merely hearing it would not show that,
// since its packet may have crossed the message, which the network may yet give up.
func (s *Source) hasReached(device ids.Device, lane link.Lane, sentAt time.Time) bool {
	return !s.Paths.Delivering(device, lane) && !s.Paths.Heard(device).Before(sentAt) && s.Paths.Path(device).DroppedAt.Before(sentAt)
}

// callAgain has a covered subscriber told how far the feed has got, until its last entries or such a word have reached it.
// If it is silent, the other voters are asked to call too.
func (s *Source) callAgain(device ids.Device, sub *subscriber, t turn) {
	switch {
	case sub.unheardSince.IsZero():
	case t.now.Sub(sub.unheardSince) > coveredCheck: // if it is still there, it will have asked
		sub.unheardSince, sub.covered = time.Time{}, false
	case t.now.Sub(sub.sentAt) < callGap:
	case s.hasReached(device, link.Steady, sub.sentAt):
		sub.unheardSince = time.Time{}
	default:
		sub.owed = true
	}
	if !sub.unheardSince.IsZero() && !sub.helped && t.now.Sub(sub.unheardSince) >= callGap && s.Paths.Heard(device).Before(sub.unheardSince) {
		sub.helped = true
		s.askForHelp(device, t)
	}
}

func (s *Source) askForHelp(unreached ids.Device, t turn) {
	send := s.Encode(&wire.Envelope{Body: &wire.Envelope_Follow{Follow: &wire.Follow{Standby: true, Unreached: unreached[:]}}})
	for _, voter := range council.Devices(t.Council()) {
		if voter != s.Self {
			send(voter, link.Message{Lane: link.Urgent})
		}
	}
}

// noteSent starts waiting to hear from a covered subscriber, unless the source already is.
func (s *Source) noteSent(device ids.Device, sub *subscriber, m *message, now time.Time) {
	if sub.covered && m.bytes > 0 && !s.Paths.Heard(device).Before(sub.unheardSince) {
		sub.unheardSince, sub.helped = now, false
	}
}
