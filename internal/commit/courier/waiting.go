package courier

import (
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/trust/council"
)

// Wait is a voter that has started again, and the others whose answers it needs before it may vote.
type Wait struct {
	Voter   ids.Device
	Awaited []ids.Device
}

// VouchAdvice says what can be done about a [Wait].
const VouchAdvice = "Bring every storage device online. Or, if the disk of the one that waits was not restored, rolled back or cloned, " +
	"say so with `strandline vouch` there"

// ErrUnwitnessed is the refusal of an only voter whose relays don't witness its disk.
var ErrUnwitnessed = failure.New(failure.NoQuorum, "the strand's only storage device needs one of its relays to witness each commit, "+
	"and after a reboot all of them to say that its disk is not an old one, but they have not. "+
	"Bring them back, or after a reboot say so with `strandline vouch` there. "+
	"If its disk is never restored from a snapshot or cloned, start it with --trust-disk, and it needs no relay")

// isUnwitnessed reports whether the only voter has just said that its relays have failed it.
func (m *machine) isUnwitnessed(now time.Time) bool {
	voters := council.Devices(m.council)
	if len(voters) != 1 {
		return false
	}
	a := m.answers[voters[0]]
	return a.GetUnwitnessed() && now.Sub(a.at) < timing.Search
}

// Explain says what the voter, which is given a name, is waiting for.
func (w Wait) Explain(voter string) string {
	names := make([]string, len(w.Awaited))
	for i, d := range w.Awaited {
		names[i] = d.Short()
	}
	return voter + " has restarted, and waits for " + strings.Join(names, " and ") + " to confirm that its disk is not an old one"
}

// Waiting returns a voter that has just said that it waits, if those that do would complete a majority.
func (c *Courier) Waiting() (wait Wait, waiting bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machine.waiting(time.Now())
}

func (m *machine) waiting(now time.Time) (wait Wait, waiting bool) {
	present := len(m.answered(now))
	for _, voter := range council.Devices(m.council) {
		a := m.answers[voter]
		if len(a.GetAwaited()) == 0 || len(a.GetAwaited()) > council.MaxVoters || now.Sub(a.at) >= timing.Search {
			continue
		}
		present++
		wait = Wait{Voter: voter}
		for _, id := range a.GetAwaited() {
			d, _ := ids.DeviceFrom(id) // it is only shown
			wait.Awaited = append(wait.Awaited, d)
		}
	}
	return wait, !wait.Voter.IsZero() && present >= council.Majority(m.council)
}
