package feed

import "time"

// laggingAfter is how long a source may lack an index that is known to be committed before it is asked how far it has got,
// and how long it then has, beyond the usual delays, to say that it has that index.
const laggingAfter = 500 * time.Millisecond

// sourceLag times how long the source itself is behind. Its entries may keep coming, and yet be ever older.
// On the follower's own slow link they look the same, but there the answer to a question overtakes them.
type sourceLag struct {
	// mark, unless 0, is an index that the source seemed to lack at since, which is renewed when it is asked.
	mark  uint64
	since time.Time
	asked bool
}

// judgeSource reports whether to ask the source how far it has got, or to leave it as too far behind the strand.
func (f *Follower) judgeSource(r report, now time.Time, lag time.Duration) (question, leave bool) {
	switch l := &f.sourceLag; {
	case r.sourceApplied == 0: // a source that sends nothing times out
	case r.sourceApplied >= f.wanted:
		*l = sourceLag{}
	case r.sourceApplied >= l.mark:
		*l = sourceLag{mark: f.wanted, since: now}
	case now.Sub(l.since) < laggingAfter+lagFactor*lag+heldBack(f.told):
	case !l.asked:
		l.since, l.asked = now, true
		return true, false
	default:
		*l, f.asked = sourceLag{}, now
		return false, true
	}
	return false, false
}
