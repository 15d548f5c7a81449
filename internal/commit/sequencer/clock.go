package sequencer

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// clock is the strand's time during one tenure. It never runs backwards, so it can't return from a jump ahead, and
// follows the earliest time that the voters' clocks allow. When they disagree and too few answer to outvote the wrong
// one, it runs on by the leader's monotonic clock, which can't overtake the real time. It is safe for concurrent use.
type clock struct {
	mu sync.Mutex
	// last is the strand's time in the newest batch, and at is when that was by the monotonic clock.
	last, at time.Time
}

// set records a time that the strand has reached.
func (c *clock) set(reached time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reached.After(c.last) {
		c.last, c.at = reached, time.Now()
	}
}

func (c *clock) isSet() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.last.IsZero()
}

// read returns the strand's time, given the voters' bounds on the real one.
func (c *clock) read(earliest, latest time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return task.Later(c.last, task.Later(earliest, task.Earlier(c.last.Add(time.Since(c.at)), latest)))
}

// Time returns the time that a transaction would see if it ran now. Devices run their own transactions by it.
// If it can't be read it is the Unix epoch, which in a message stands for none.
func (s *Sequencer) Time() time.Time {
	if !s.clock.isSet() && s.loadTime() != nil {
		return time.Unix(0, 0)
	}
	return s.clock.read(s.Now())
}

// loadTime serves a tenure whose head has yet to be opened, since the voters' clocks alone may be behind the strand.
func (s *Sequencer) loadTime() error {
	committed, err := s.Replica.Head()
	if err != nil {
		return err
	}
	defer committed.Release()
	return s.Pool.System(committed.Base(), func(sys programs.System) error {
		reached, err := storedTime(sys)
		s.clock.set(reached)
		if scrub, unread := storedScrub(sys); unread == nil && (!scrub.Done() || !scrub.checking.Done) { // a strand that is only read needs it too
			s.Warm()
		}
		return err
	})
}

// storedTime returns a time that no commit has passed. The strand's is saved only when its second has changed.
func storedTime(s programs.System) (time.Time, error) {
	rows, err := s.Query(`SELECT state FROM strand_private_sessions WHERE id = 0`)
	if err != nil {
		return time.Time{}, err
	}
	if len(rows) == 0 || len(column[[]byte](rows[0], 0)) != 8 {
		return time.Time{}, errors.New("the strand's clock is missing")
	}
	saved := time.UnixMilli(int64(binary.BigEndian.Uint64(column[[]byte](rows[0], 0))))
	return saved.Truncate(time.Second).Add(time.Second - time.Millisecond), nil
}

// clockSlack is how far sound clocks may differ.
const clockSlack = 2 * time.Second

// mayBeAsLateAs returns how late it may really be at the strand's time now. That lags if a tenure began with too few voters
// to outvote a slow clock. The relays can only lessen the doubt, by siding with the strand against a fast one.
func (s *Sequencer) mayBeAsLateAs(now, latest time.Time) time.Time {
	if latest.Sub(now) > clockSlack && s.RelayClocks != nil {
		clocks := append(s.RelayClocks(), now, latest)
		slices.SortFunc(clocks, time.Time.Compare)
		latest = task.Earlier(latest, clocks[len(clocks)/2])
	}
	if latest.Sub(now) <= clockSlack {
		return now
	}
	return latest
}

// mayHaveExpired is for a write that has not by the strand's time. If a voter's clock says that it has, the clock of the
// device that set the expiry decides: a relay may run on either voter's machine. One that is plainly slow has no say.
func (h *head) mayHaveExpired(tx *wire.Transaction) bool {
	expires, own, now := time.UnixMilli(tx.GetExpiresMs()), time.Unix(tx.GetClock(), 0), h.open.now
	switch {
	case tx.GetExpiresMs() == 0 || !h.memory.latest.After(expires) || h.memory.latest.Sub(now) <= clockSlack:
		return false
	case now.Sub(own) > time.Minute: // or an older program has given none
		return h.open.latest.After(expires)
	}
	return own.After(expires)
}

var errMayHaveExpired = failure.New(failure.Overloaded, "the storage members' clocks disagree on whether the write has expired")
