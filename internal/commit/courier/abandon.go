package courier

import (
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// A transaction whose caller has gone is settled by a cancellation, which costs a log entry and a row that is kept for ever.
// Under overload that would make a late payment dearer than a prompt one. So the machine goes on listening for the
// transaction's own answer, and if that shows that it never commits, answers the cancellation itself.

// maxAbandoned bounds the transactions that are listened for.
const maxAbandoned = 4096

// orphan is what is kept of a transaction whose caller has gone.
type orphan struct {
	sentAt, abandonedAt time.Time
	// holdsPlace says that it still counts against the window. If it didn't, callers that give up quickly could
	// fill the path without bound, and no answer would ever be awaited long enough to show that.
	holdsPlace bool
}

func (m *machine) abandon(now time.Time, id parcelID, p *parcel) {
	for len(m.abandoned) > 0 {
		if oldest := m.parcels[m.abandoned[0]]; oldest != nil && oldest.orphan != nil {
			if len(m.abandoned) < maxAbandoned && now.Sub(oldest.abandonedAt) < trustedFor {
				break
			}
			delete(m.parcels, m.abandoned[0])
		}
		m.abandoned = m.abandoned[1:]
	}
	m.parcels[id], m.abandoned = p, append(m.abandoned, id)
}

func (m *machine) release(now time.Time, o *orphan) {
	if o.holdsPlace {
		o.holdsPlace = false
		m.window.free(now)
	}
}

// expireOrphans frees the places of those that have had no answer for so long that they must have been lost.
func (m *machine) expireOrphans(now time.Time) {
	for len(m.lingering) > 0 {
		oldest := m.lingering[0]
		if at := oldest.sentAt.Add(timing.Search); oldest.holdsPlace && now.Before(at) {
			m.wakeBy(at)
			return
		}
		if oldest.holdsPlace {
			m.release(now, oldest)
			m.window.overloaded(now, oldest.sentAt)
		}
		m.lingering = m.lingering[1:]
	}
}

// spareCancellations answers those in a delivery that are needless, and returns until when the rest may yet become so.
// One for a commit is always sent: it leaves the row by which a restored copy of this device would learn of the commit.
func (m *machine) spareCancellations(d *delivery) (until time.Time) {
	if d.sends > 0 {
		return until
	}
	for i := range d.parcels {
		p := &d.parcels[i]
		switch o := p.original; {
		case o == nil || !p.pending():
		case o.Verdict.GetFailure() != nil:
			p.Verdict, p.Index = o.Verdict, o.Index
		case o.Verdict != nil:
		case o.copies == 0 && p.tx.GetKey() != "": // only the leader knows whether an earlier attempt committed
		case o.copies == 0:
			p.Verdict = &wire.Verdict{Failure: o.refusal}
		default:
			until = task.Later(until, o.abandonedAt.Add(m.checkPatience()))
		}
	}
	return until
}
