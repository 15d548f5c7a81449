package feed

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// A device with a live query must soon learn of a commit, whatever has failed. But while nothing commits, no failure
// matters. So the voters that have news do the work, and the watcher of an idle strand needn't keep asking:
//
//   - It is fed by the leader, which makes every commit of its term, and calls again if the device is then silent.
//   - The other voters stand by. Any later term commits on a majority, and those each say so once.
//
// It is then covered. Only if all of those voters have forgotten it, as by a restart, does it wait for its next check.
const (
	coveredCheck = timing.InUse
	// renewCover is how often it reminds the voters that stand by.
	renewCover = 5 * time.Minute
)

// cover is a watcher's arrangement with the voters.
type cover struct {
	// leader is the source, if its last message said that it leads.
	leader ids.Device
	// term, unless 0, is the leader's, and the others were asked at since to stand by for a later one.
	term  uint64
	since time.Time
	// ended is a term that is known to be over, whatever its leader believes.
	ended uint64
	// told says that the source takes the device to be covered.
	told bool
	// sought is when the voters were last asked who leads.
	sought time.Time
}

func (f *Follower) isCovered() bool { return f.cover.term != 0 && f.cover.leader == f.source }

// noteNewTerm takes a voter's word that the source no longer leads. That is only a reason to ask, so it needn't be trusted.
func (f *Follower) noteNewTerm() {
	if f.cover.term != 0 {
		f.cover = cover{ended: f.cover.term, told: f.cover.told}
		f.task.Kick()
	}
}

// noteLeading learns from a report whether the source leads. The caller holds the lock.
func (f *Follower) noteLeading(r report) {
	switch {
	case r.sourceApplied == 0:
	case !r.leads:
		f.cover.leader, f.cover.term = ids.Device{}, 0
	case f.cover.leader != f.source:
		f.cover.leader, f.cover.term = f.source, 0
	}
}

// seekCover takes a watched strand a step towards being covered.
func (f *Follower) seekCover() {
	state, now := f.Replica.State(), time.Now()
	f.mu.Lock()
	c, source := &f.cover, f.source
	isLed := c.leader == source && state.Term != c.ended
	renew := isLed && state.Index >= f.wanted && (c.term != state.Term || now.Sub(c.since) >= renewCover)
	seek := !isLed && f.asked.IsZero() && now.Sub(c.sought) >= timing.BackgroundRetry
	if seek {
		c.sought = now
	}
	f.mu.Unlock()
	switch {
	case source.IsZero():
	case renew:
		f.askToStandBy(source, state.Term, now)
	case !isLed:
		if seek {
			f.Sources(true) // what it knows of the leader may be out of date
		}
		f.moveTo(f.Leader())
	}
}

// askToStandBy leaves the watcher of an only voter uncovered, since nobody else could tell it of a restart.
func (f *Follower) askToStandBy(leader ids.Device, term uint64, now time.Time) {
	voters := f.Voters()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, voter := range voters {
		if voter != leader && voter != f.Self {
			sendFollow(f.Send, voter, &wire.Follow{StandbyTerm: term})
			f.cover.term, f.cover.since = term, now
		}
	}
}

// tellStandbys has the pump say that a later term has committed to each device that asked for that.
func (s *Source) tellStandbys(t turn) {
	for device, term := range s.standbys {
		if term < t.Term {
			delete(s.standbys, device)
			if t.Admits(device) {
				s.notify(device, &wire.Feed{NewTerm: true})
			}
		}
	}
}

// noteSent starts waiting to hear from a covered subscriber, unless the source already is.
func (s *Source) noteSent(device ids.Device, sub *subscriber, m *message, now time.Time) {
	if sub.covered && m.bytes > 0 && !s.Paths.Heard(device).Before(sub.unheardSince) {
		sub.unheardSince = now
	}
}

// callAgain has a covered subscriber told how far the feed has got if it has been silent since its last entries,
// which the network may have given up.
func (s *Source) callAgain(device ids.Device, sub *subscriber, now time.Time) {
	switch {
	case sub.unheardSince.IsZero():
	case now.Sub(sub.unheardSince) > coveredCheck: // if it is still there, it will have asked
		sub.unheardSince, sub.covered = time.Time{}, false
	case now.Sub(sub.sentAt) < livelyCheck:
	case s.Paths.Heard(device).Before(sub.sentAt):
		sub.owed = true
	default:
		sub.unheardSince = time.Time{}
	}
}
