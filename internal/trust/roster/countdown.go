package roster

import (
	"cmp"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
)

// Countdown times the open invitations on the leader's monotonic clock, which no correction of a wall clock moves.
// An invitation so ends after its lifetime even if the strand's time stands still, because a clock once ran ahead or
// has fallen back. The zero value is ready for use.
type Countdown struct {
	roster *Roster
	// ends holds when each of roster's invitations runs out, and next the first of those times.
	ends map[string]time.Time
	next time.Time
}

// Lifetimes times the open invitations on any voter's monotonic clock, so that one which comes to lead needn't start afresh.
// The zero value is ready, and is safe for concurrent use.
type Lifetimes struct {
	mu     sync.Mutex
	roster *Roster
	ends   map[issue]time.Time
}

// issue tells an invitation from an earlier one with the same key.
type issue struct {
	id       string
	position uint64
}

// Watch times each invitation from when it is first seen, which is never before it was made.
func (l *Lifetimes) Watch(r *Roster) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r == l.roster || r == nil {
		return
	}
	ends := map[issue]time.Time{}
	for _, v := range r.Invitations {
		if i := (issue{v.ID, v.position}); v.Kind != Recovery {
			ends[i] = cmp.Or(l.ends[i], time.Now().Add(v.Expires.Sub(time.Unix(v.issuedAt, 0))))
		}
	}
	l.roster, l.ends = r, ends
}

// Fold lets go of the roster, and keeps the times.
func (l *Lifetimes) Fold() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.roster = nil
}

// Fold is as for [Lifetimes].
func (c *Countdown) Fold() Countdown { return Countdown{ends: c.ends} }

// Countdown returns one that goes on from what has been watched.
func (l *Lifetimes) Countdown() Countdown {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := Countdown{ends: map[string]time.Time{}}
	for i, end := range l.ends {
		c.ends[i.id] = end
	}
	return c
}

// Lapsed takes the strand's time and the voters' latest, and returns the invitations to pass to [Roster.Lapse].
// It times an invitation from when it first sees it, so call it after each change of roster too.
func (c *Countdown) Lapsed(r *Roster, now, latest time.Time) (lapsed []string) {
	at := time.Now()
	if r == c.roster && !latest.Before(now) && (len(c.ends) == 0 || at.Before(c.next)) {
		return nil
	}
	before := c.ends
	*c = Countdown{roster: r, ends: map[string]time.Time{}}
	for _, v := range r.Invitations {
		if v.Kind == Recovery || v.lapsed() || !now.Before(v.Expires) {
			continue
		}
		end := at.Add(v.left(now, latest))
		if earlier, seen := before[v.ID]; seen && earlier.Before(end) {
			end = earlier
		}
		if !at.Before(end) {
			lapsed = append(lapsed, v.ID)
		}
		if c.ends[v.ID] = end; c.next.IsZero() || end.Before(c.next) {
			c.next = end
		}
	}
	return lapsed
}

// left goes by the strand's time, and also by the voters' clocks for as long as that has stood still ahead of them.
// Nobody can tell whether it was they that ran ahead earlier, or that are slow now.
func (v Invitation) left(now, latest time.Time) time.Duration {
	if standingStill := now.Unix() <= v.issuedAt && latest.Before(now); standingStill {
		return min(v.Expires.Sub(now), v.byClocks.Sub(latest), v.byWall.Sub(latest))
	}
	return v.Expires.Sub(now)
}

// Lapse expires invitations for good. It takes no position, so it changes nothing that SQL can see.
func (r *Roster) Lapse(s programs.System, invitations []string) (o Outcome, err error) {
	for _, id := range invitations {
		if err := s.Exec(`UPDATE strand_private_invitations SET by_clocks = 0 WHERE id = ?`, id); err != nil {
			return o, err
		}
	}
	o.Touched, o.OnlyAdds = invitations, true
	o.Roster, err = r.Refresh(s, invitations)
	return o, err
}

func (v Invitation) lapsed() bool { return v.byClocks.Unix() == 0 }
