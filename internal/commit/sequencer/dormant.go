package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/trust/roster"
)

// Dormant is what lets a new sequencer carry on the tenure of one that was idle and has stopped, in the same process.
// So waking a strand adds no row to its tenures, which would push out those that a device far behind needs.
type Dormant struct {
	term, nonce  uint64
	born         time.Time
	time, timeAt time.Time
	countdown    roster.Countdown
}

// Fold returns that for a sequencer that has stopped.
func (s *Sequencer) Fold() *Dormant {
	s.clock.mu.Lock()
	defer s.clock.mu.Unlock()
	return &Dormant{s.Term, s.nonce, s.born, s.clock.last, s.clock.at, s.countdown.Fold()}
}

// Resume is for a sequencer that has yet to be used. It does nothing unless d is of its own term.
func (s *Sequencer) Resume(d *Dormant) {
	if d != nil && d.term == s.Term {
		s.nonce, s.born, s.clock.last, s.clock.at, s.countdown = d.nonce, d.born, d.time, d.timeAt, d.countdown
	}
}
