package voting

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// backlogGap is how far apart a node takes returning devices' queued writes, until that would keep some waiting too long.
const backlogGap = 100 * time.Millisecond

// backlogs spreads the queued writes of a returning crowd over time. Taken all at once, they would fill the link to
// the other voters for seconds, and every strand's commits wait on that link.
type backlogs struct {
	mu   sync.Mutex
	book task.Appointments
}

// hold returns how long the next backlog should wait.
func (b *backlogs) hold(now time.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.book.Gap, b.book.Horizon = backlogGap, courier.MaxHold
	return b.book.Next(now).Sub(now)
}

// scheduleBacklog tells a member when to send the writes that follow these. It hears that before their verdicts.
func (s *Seat) scheduleBacklog(from ids.Device, m *wire.Submit) {
	if !m.GetBacklog() || !s.Replica.State().Admits(from) {
		return
	}
	if hold := s.shared.backlogs.hold(time.Now()); hold > backlogGap {
		s.Send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Verdicts{Verdicts: &wire.Verdicts{HoldMs: uint32(hold.Milliseconds())}}})
	}
}
