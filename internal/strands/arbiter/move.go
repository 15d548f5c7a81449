package arbiter

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	// maxNotices bounds the recoveries that a device keeps a notice of. Most are true ones, whose old voters
	// will never answer, so a notice makes way for a new one once it is noticeSettles old.
	maxNotices    = 8
	noticeSettles = 30 * 24 * time.Hour
)

// Move takes a device from the history of one council to that of another.
type Move struct {
	From, To *wire.Council
	// Steps are the councils that lead from the one to the other. There are none if the device is going back.
	Steps []*wire.Council
	// Relays, if set, are where To's voters were found.
	Relays []string
	// Closed says that From's history is, so that its voters need no notice.
	Closed bool
	// Overruled says that the user wants the move whatever those voters say.
	Overruled bool
	// Removed says that the device is no member there, and goes only to settle its outbox.
	Removed bool
	// Unasked says that nobody has chosen the move, so it fails unless the outbox holds every commit that it leaves behind.
	Unasked bool
}

// RecoveryOf returns the step that goes on from a history, or nil.
func (m Move) RecoveryOf(history uint64) *wire.Council {
	for _, c := range m.Steps {
		if council.IsChildOf(c, history) {
			return c
		}
	}
	return nil
}

// Abandons reports whether a replica holds commits that the move leaves behind.
func (m Move) Abandons(s State) bool {
	if s.Roster == nil || s.History == council.History(m.To) {
		return false
	}
	if c := m.RecoveryOf(s.History); c != nil {
		closure := s.Roster.Closure
		lossless := closure.GetLossless() && council.Same(closure.GetCause().GetRecovery(), c)
		return !lossless && !council.Continues(c, s.History, s.Point)
	}
	// A replica that has yet to copy the history being left was found then to hold nothing that it lacks.
	waiting := s.History != council.History(m.From)
	return !waiting || m.RecoveryOf(council.History(m.From)) == nil
}

// Recoveries lists those that the move crosses.
func (m Move) Recoveries() []*wire.Council {
	return slices.DeleteFunc(slices.Clone(m.Steps), func(c *wire.Council) bool { return !council.IsRecovery(c) })
}

// throughFirst cuts the move short at the end of the first history that it enters.
func (m Move) throughFirst() Move {
	m.Steps = council.Through(m.Steps, council.History(m.Recoveries()[0]))
	m.To = m.Steps[len(m.Steps)-1]
	return m
}

// Record notes the move in a membership, with a notice of each recovery that has yet to close the history before it.
func (m Move) Record(to *wire.Membership, s State, self ids.Device, now time.Time) {
	if last := m.lastComparable(to, s); last != 0 && to.GetJoinedAt() > last && m.RecoveryOf(council.History(m.From)) == nil {
		to.JoinedElsewhere = true
	}
	// A removal holds on one history. If it holds on the next too, the voters there will say so.
	to.Council, to.Adopted, to.AdoptedTerm, to.Removed = m.To, 0, 0, m.Removed
	if m.Removed {
		to.Notices = nil
	} else if i := noticeFor(to, council.History(m.To)); i >= 0 {
		to.Notices = to.GetNotices()[:i] // whatever was believed after the device left this history went with it
	}
	if len(m.Steps) == 0 { // a rival's notice may come after those of the recovery that is being left
		to.GoneBackFrom = append(to.GoneBackFrom[max(len(to.GetGoneBackFrom())+1-maxClosed, 0):], council.Renumbered(m.From, m.From.GetNumber()))
		to.Notices = slices.DeleteFunc(to.GetNotices(), func(n *wire.Notice) bool { return council.Compare(n.GetFormer(), m.To) > 0 })
		for _, n := range to.GetNotices() {
			// That rival may be given up in its turn, for the history that the device first came from. The replica will name it.
			if council.Compare(n.GetRecovery(), m.To) > 0 {
				n.Recovery, n.Halted, n.Overruled, n.Removed = nil, false, false, false
			}
		}
	}
	if len(m.Relays) > 0 {
		to.Relays = m.Relays
	}
	former := m.From
	for _, c := range m.Steps {
		if council.IsRecovery(c) {
			n := newNotice(to, s.Roster, self, former, c)
			n.SinceMs, n.Overruled = now.UnixMilli(), m.Overruled
			if i := noticeFor(to, c.GetParent()); i >= 0 {
				// The history being left was never confirmed, so its voters have no say. Those that it went on without do.
				earlier := to.GetNotices()[i]
				n.Former, n.Relays, n.Secrets = earlier.GetFormer(), earlier.GetRelays(), earlier.GetSecrets()
				to.Notices = append(to.Notices[:i], n)
			} else if !m.Closed {
				to.Notices = withNotice(to.GetNotices(), n, now)
			}
		}
		former = c
	}
}

// noticeFor finds the notice for a history's voters, or returns -1.
func noticeFor(m *wire.Membership, history uint64) int {
	return slices.IndexFunc(m.GetNotices(), isTo(history))
}

func isTo(history uint64) func(*wire.Notice) bool {
	return func(n *wire.Notice) bool { return council.History(n.GetFormer()) == history }
}

// newNotice says how to ask some voters about a recovery. The roster may be nil.
func newNotice(m *wire.Membership, r *roster.Roster, self ids.Device, voters, recovery *wire.Council) *wire.Notice {
	n := &wire.Notice{Former: voters, Recovery: recovery, Relays: m.GetRelays()}
	if r != nil {
		for _, key := range r.DiscoveryKeysOf(self) {
			n.Secrets = append(n.Secrets, key[:])
		}
	}
	return n
}

// withNotice adds a notice if there is room. Young ones are never pushed out, or a liar could bury its first lie under more.
func withNotice(open []*wire.Notice, n *wire.Notice, now time.Time) []*wire.Notice {
	if len(open) >= maxNotices {
		if now.Sub(time.UnixMilli(open[0].GetSinceMs())) < noticeSettles {
			return open
		}
		open = open[1:]
	}
	return append(open, n)
}
