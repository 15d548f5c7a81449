package feed

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// A device with a live query must soon learn of a commit, whatever has failed. But while nothing commits, no failure
// matters. So the voters that have news do the work, and the watcher of an idle strand needn't keep asking. It is covered if:
//
//   - The leader feeds it. That makes every commit of its term, and calls again until the device has acknowledged it.
//     If the device is silent, the leader has the other voters call too.
//   - So many voters stand by that every majority has one. Any later term commits on a majority, so one of them tells it.
//     They have the device on their disks, so that holds after any restart. They also call if the leader falls silent
//     soon after a commit, since it may have died with the news, and an idle strand elects nobody.
//
// Meanwhile the network keeps the device reachable, though its relay should die.
const (
	coveredCheck = timing.InUse
	// A watcher asks for cover only after so many checks have found nothing, since that costs each voter a sync.
	checksBeforeCover = 5
	// renewCover is how often it asks again.
	renewCover = IdleCheck
)

// cover is a watcher's arrangement with the voters.
type cover struct {
	idleChecks int
	// asked are the voters that were asked at askedAt to stand by. Those in standing have said that they do, since renewedAt.
	asked, standing    []ids.Device
	askedAt, renewedAt time.Time
	// term is the latest that any of them has told of.
	term uint64
	// leader is the source that was last heard, and ledTerm the term that it said it leads, or 0. One that is cut off may not know of a later.
	leader  ids.Device
	ledTerm uint64
	// holds says that no later term is known, and that enough voters stand by.
	holds bool
	// told says that the source takes the device to be covered.
	told bool
	// sought is when the voters were last asked who leads.
	sought time.Time
}

func (f *Follower) isCovered() bool { return f.cover.holds && f.cover.leader == f.source }

// noteStandby takes a voter's word that it stands by, and of how far it has got. The caller holds the lock.
func (f *Follower) noteStandby(from ids.Device, m *wire.Feed) {
	c := &f.cover
	if !slices.Contains(c.asked, from) {
		return
	}
	if !slices.Contains(c.standing, from) {
		c.standing = append(c.standing, from)
	}
	if m.GetStandbyTerm() > c.term {
		c.term, c.sought = m.GetStandbyTerm(), time.Time{}
	}
	if f.wanted <= f.Replica.State().Index {
		f.wantedAt = time.Now()
	}
	f.wanted = max(f.wanted, m.GetApplied())
	f.task.Kick()
}

// noteLeading learns from a report whether the source leads, and whether the strand is idle. The caller holds the lock.
func (f *Follower) noteLeading(r report) {
	if r.sourceApplied == 0 {
		return
	}
	f.cover.leader, f.cover.ledTerm = f.source, r.ledTerm
	if !r.advanced {
		f.cover.idleChecks++
	}
}

// tendCover takes a watched strand a step towards being covered, and gives up the cover of any other.
func (f *Follower) tendCover() {
	if f.Replica.Watched() {
		f.seekCover()
	}
	var awaits bool
	task.Locked(&f.mu, func() {
		if !f.Replica.Watched() {
			f.dropCover()
		}
		awaits = len(f.cover.asked) > 0
	})
	f.awaitCalls(awaits)
}

func (f *Follower) awaitCalls(awaits bool) {
	if f.awaitsCalls != awaits {
		f.awaitsCalls = awaits
		f.AwaitCalls(awaits)
	}
}

func (f *Follower) seekCover() {
	state, voters, now := f.Replica.State(), f.Voters(), time.Now()
	f.mu.Lock()
	c, source := &f.cover, f.source
	isLed := !source.IsZero() && c.leader == source && c.ledTerm >= max(state.Term, c.term)
	c.holds = isLed && c.idleChecks >= checksBeforeCover && f.enoughStandBy(voters, now)
	seek := !isLed && f.asked.IsZero() && now.Sub(c.sought) >= timing.BackgroundRetry
	if seek {
		c.sought = now
	}
	f.mu.Unlock()
	if isLed || source.IsZero() {
		return
	}
	if seek {
		f.Sources(true) // what it knows of the leader may be out of date
	}
	f.moveTo(f.Leader())
}

// enoughStandBy reports whether every majority has a voter that stands by, and asks them all if not. The caller holds the lock.
func (f *Follower) enoughStandBy(voters []ids.Device, now time.Time) bool {
	c := &f.cover
	if now.Sub(c.renewedAt) >= renewCover {
		c.standing, c.renewedAt = nil, now
	}
	c.standing = slices.DeleteFunc(c.standing, func(d ids.Device) bool { return !slices.Contains(voters, d) })
	if len(c.standing) > 0 && 2*len(c.standing) >= len(voters) {
		return true
	}
	if now.Sub(c.askedAt) >= timing.BackgroundRetry {
		c.asked, c.askedAt = slices.DeleteFunc(voters, func(d ids.Device) bool { return d == f.Self }), now
		for _, voter := range c.asked {
			sendFollow(f.Send, voter, &wire.Follow{Standby: true})
		}
	}
	return false
}

// dropCover spares the voters a search for a device that no longer watches. The caller holds the lock.
func (f *Follower) dropCover() {
	for _, voter := range f.cover.asked {
		sendFollow(f.Send, voter, &wire.Follow{Standby: true, Stop: true})
	}
	f.cover = cover{leader: f.cover.leader, ledTerm: f.cover.ledTerm}
}
