package recovery

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// maxOpenAppeals bounds the recoveries that a device goes on appealing against. Most are true ones, whose old voters
	// will never answer, so an appeal makes way for a new one once it is appealSettles old.
	maxOpenAppeals = 8
	appealSettles  = 30 * 24 * time.Hour
)

// Move takes a device from the history of one council to that of another.
type Move struct {
	From, To *wire.Council
	// Steps are the councils that lead from the one to the other. There are none if the device is going back.
	Steps []*wire.Council
	// Relays, if set, are where To's voters were found.
	Relays []string
	// Confirmed says that From's voters have confirmed the recovery, so that there is nothing to appeal against.
	Confirmed bool
	// Removed says that the device is no member there, and goes only to settle its outbox.
	Removed bool
}

// Abandons reports whether a replica holds commits that the move leaves behind.
func (m Move) Abandons(s *replica.State) bool {
	if s.Roster == nil || s.History() == council.History(m.To) {
		return false
	}
	for _, c := range m.Steps {
		if council.IsChildOf(c, s.History()) {
			return !council.Continues(c, s.History(), s.Point())
		}
	}
	// A replica that has yet to copy the history being left was found then to hold nothing that it lacks.
	waiting := s.History() != council.History(m.From)
	return !waiting || !slices.ContainsFunc(m.Steps, func(c *wire.Council) bool { return council.IsChildOf(c, council.History(m.From)) })
}

// recoveries lists those that the move crosses.
func (m Move) recoveries() []*wire.Council {
	return slices.DeleteFunc(slices.Clone(m.Steps), func(c *wire.Council) bool { return !council.IsRecovery(c) })
}

// throughFirst cuts the move short at the end of the first history that it enters.
func (m Move) throughFirst() Move {
	m.Steps = council.Through(m.Steps, council.History(m.recoveries()[0]))
	m.To = m.Steps[len(m.Steps)-1]
	return m
}

// Record notes the move in a membership, with an appeal against each recovery that has not been confirmed.
func (m Move) Record(to *wire.Membership, s *replica.State, self ids.Device, now time.Time) {
	// A removal holds on one history. If it holds on the next too, the voters there will say so.
	to.Council, to.Adopted, to.AdoptedTerm, to.Removed = m.To, 0, 0, m.Removed
	if m.Removed {
		to.OpenAppeals = nil
	} else if i := appealAbout(to, council.History(m.To)); i >= 0 {
		to.OpenAppeals = to.GetOpenAppeals()[:i] // whatever was believed after the device left this history went with it
	}
	if len(m.Relays) > 0 {
		to.Relays = m.Relays
	}
	former := m.From
	for _, c := range m.Steps {
		if council.IsRecovery(c) {
			d := newAppeal(to, s.Roster, self, former, c)
			d.SinceMs = now.UnixMilli()
			if i := appealAbout(to, c.GetParent()); i >= 0 {
				// The history being left was never confirmed, so its voters have no say. Those that it went on without do.
				earlier := to.GetOpenAppeals()[i]
				d.Former, d.Relays, d.Secrets = earlier.GetFormer(), earlier.GetRelays(), earlier.GetSecrets()
				to.OpenAppeals = append(to.OpenAppeals[:i], d)
			} else if !m.Confirmed {
				to.OpenAppeals = withAppeal(to.GetOpenAppeals(), d, now)
			}
		}
		former = c
	}
}

// appealAbout finds the open appeal to a history's voters, or returns -1.
func appealAbout(m *wire.Membership, history uint64) int {
	return slices.IndexFunc(m.GetOpenAppeals(), func(d *wire.OpenAppeal) bool { return council.History(d.GetFormer()) == history })
}

// newAppeal says how to ask some voters about a recovery. The roster may be nil.
func newAppeal(m *wire.Membership, r *roster.Roster, self ids.Device, voters, recovery *wire.Council) *wire.OpenAppeal {
	founder := council.Authority(recovery)
	d := &wire.OpenAppeal{Former: voters, Recovery: recovery, Founder: founder[:], Relays: m.GetRelays()}
	if r != nil {
		for _, key := range r.DiscoveryKeysOf(self) {
			d.Secrets = append(d.Secrets, key[:])
		}
	}
	return d
}

// withAppeal opens an appeal if there is room. Young ones are never pushed out, or a liar could bury its first lie under more.
func withAppeal(open []*wire.OpenAppeal, d *wire.OpenAppeal, now time.Time) []*wire.OpenAppeal {
	if len(open) >= maxOpenAppeals {
		if now.Sub(time.UnixMilli(open[0].GetSinceMs())) < appealSettles {
			return open
		}
		open = open[1:]
	}
	return append(open, d)
}
