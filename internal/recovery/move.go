package recovery

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/replica"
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

// Record notes the move in a membership, with an appeal against each recovery that it crosses.
func (m Move) Record(to *wire.Membership, s *replica.State, self ids.Device, now time.Time) {
	to.Council, to.Adopted, to.AdoptedTerm = m.To, 0, 0
	if len(m.Steps) == 0 {
		// Whatever was believed after the device left this history went with it.
		if i := slices.IndexFunc(to.GetOpenAppeals(), isAbout(m.To)); i >= 0 {
			to.OpenAppeals = to.GetOpenAppeals()[:i]
		}
	}
	// A removal holds on one history. If it holds on the next too, the voters there will say so.
	to.Removed = m.Removed
	if len(m.Relays) > 0 {
		to.Relays = m.Relays
	}
	former := m.From
	for _, c := range m.Steps {
		if council.IsRecovery(c) && s.Roster != nil {
			founder := council.Authority(c)
			d := &wire.OpenAppeal{Former: former, Founder: founder[:], Relays: to.GetRelays(), SinceMs: now.UnixMilli()}
			for _, key := range s.Roster.DiscoveryKeysOf(self) {
				d.Secrets = append(d.Secrets, key[:])
			}
			to.OpenAppeals = withAppeal(to.GetOpenAppeals(), d, now)
		}
		former = c
	}
}

func isAbout(c *wire.Council) func(*wire.OpenAppeal) bool {
	return func(d *wire.OpenAppeal) bool { return council.History(d.GetFormer()) == council.History(c) }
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
