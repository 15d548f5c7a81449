package feed

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
)

// Dormant holds a source's subscribers while its strand is closed.
type Dormant struct {
	subscribers map[ids.Device]*subscriber
	born        time.Time
	phases      task.Spread
	awaited     bool
}

// Idle reports whether the source has nothing to do until the next commit or message.
func (s *Source) Idle() bool {
	if len(s.Watchers.Load()) > 0 || !s.pushing.TryLock() {
		return false
	}
	defer s.pushing.Unlock()
	for _, sub := range s.subscribers {
		if sub.owed || sub.sent < s.Replica.State().Index || !sub.unheardSince.IsZero() {
			return false
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.requests) == 0
}

// Fold takes the subscribers from an idle source, which would turn them away as it closed. It returns nil if there are none.
func (s *Source) Fold() (d *Dormant) {
	s.pushing.Lock()
	defer s.pushing.Unlock()
	if len(s.subscribers) > 0 {
		d, s.subscribers = &Dormant{s.subscribers, s.born, s.phases, s.Awaited()}, map[ids.Device]*subscriber{}
	}
	return d
}

// Resume gives them to a source that has yet to be used.
func (s *Source) Resume(d *Dormant) {
	if d != nil {
		s.subscribers, s.born, s.phases, s.awaited = d.subscribers, d.born, d.phases, d.awaited
		s.subscribed, s.roster, s.due = true, s.Replica.State().Roster, times{d.born, d.born}
	}
}
