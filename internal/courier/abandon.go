package courier

import (
	"time"

	"github.com/strandline/strandline/internal/wire"
)

// A transaction whose caller has gone is settled by a cancellation, which costs a log entry and a row that is kept for ever.
// Under overload that would make a late payment dearer than a prompt one. So the machine goes on listening for the
// transaction's own answer, and if that shows that it never commits, answers the cancellation itself.

// maxAbandoned bounds the transactions that are listened for.
const maxAbandoned = 4096

func (m *machine) abandon(now time.Time, id parcelID, copies int) {
	for len(m.abandoned) > 0 {
		oldest := m.parcels[m.abandoned[0]]
		if oldest != nil && !oldest.abandonedAt.IsZero() {
			if len(m.abandoned) < maxAbandoned && now.Sub(oldest.abandonedAt) < trustedFor {
				break
			}
			delete(m.parcels, m.abandoned[0])
		}
		m.abandoned = m.abandoned[1:]
	}
	m.parcels[id], m.abandoned = &parcel{copies: copies, abandonedAt: now}, append(m.abandoned, id)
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
		case o.copies == 0:
			p.Verdict = &wire.Verdict{Failure: o.refusal}
		default:
			until = latest(until, o.abandonedAt.Add(m.checkPatience()))
		}
	}
	return until
}
