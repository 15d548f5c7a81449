package feed

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// A device that has just woken can trust no source until a majority has answered its probes, and to subscribe only
// then would cost a fresh read a second round trip. So it subscribes at once to the voter that led when it last looked,
// and holds what comes unread until the majority has vouched for that voter.

const (
	// anticipationLasts is how long such a subscription may wait for the majority.
	anticipationLasts = time.Second
	// maxHeld bounds the messages that are held. Any more show as a gap, and are asked for again.
	maxHeld = 16
)

// anticipation is a subscription to a source that is not yet trusted.
type anticipation struct {
	source ids.Device // zero if there is none
	since  time.Time
	held   []*wire.Feed
	weight int
}

// Anticipate subscribes to a likely source, unless the follower has one. It reports whether such a subscription is open.
func (f *Follower) Anticipate(likely ids.Device) bool {
	f.mu.Lock()
	idle := f.source.IsZero() && f.anticipated.source.IsZero() && !f.paused && !likely.IsZero()
	if idle {
		f.anticipated = anticipation{source: likely, since: time.Now()}
		f.noteRead(f.anticipated.since)
	}
	open := !f.anticipated.source.IsZero()
	f.mu.Unlock()
	if idle {
		f.follow(likely, restart)
	}
	return open
}

func (a *anticipation) hold(m *wire.Feed, weight int) {
	if len(a.held) < maxHeld && a.weight < maxInbox {
		a.held, a.weight = append(a.held, m), a.weight+weight
	}
}

// confirmAnticipation reports whether the anticipated source is among those now trusted, and has become the source.
// The caller holds the lock.
func (f *Follower) confirmAnticipation(trusted []ids.Device) bool {
	a := f.anticipated
	if slices.Contains(trusted, a.source) {
		f.source, f.anticipated = a.source, anticipation{}
		f.inbox, f.waiting = append(f.inbox, a.held...), f.waiting+a.weight
		f.task.Kick()
		return true
	}
	if len(trusted) > 0 || time.Since(a.since) > anticipationLasts {
		f.dropAnticipation()
	}
	return false
}

// dropAnticipation is called with the lock held, so that its message is numbered before any new subscription.
func (f *Follower) dropAnticipation() {
	unsubscribe(f.Send, f.anticipated.source)
	f.anticipated = anticipation{}
}
