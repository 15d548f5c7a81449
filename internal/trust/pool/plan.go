package pool

import (
	"cmp"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
)

// Step is the next thing to do for a guest. At most one field is set, and none if nothing should or can be done.
type Step struct {
	// Appoint lists hosts, of which the first that agrees is to be added.
	Appoint []ids.Device
	// Await is a host that is still copying the guest.
	Await ids.Device
	// Dismiss is a host to take away.
	Dismiss ids.Device
}

// None reports whether there is nothing to do.
func (s Step) None() bool { return len(s.Appoint) == 0 && s.Await.IsZero() && s.Dismiss.IsZero() }

// Next returns the step that brings a guest nearer to having [Replicas] hosts that the pool wants. It goes only by the
// guest's roster and the table, so any host can finish what another has begun. It always adds before it takes away.
// shed, unless zero, is a host that gives the guest up if [Table.Misplaces] says so.
func (t *Table) Next(g Guest, shed ids.Device) Step {
	if len(g.Leaving) > 0 {
		return Step{Dismiss: g.Leaving[0]}
	}
	for _, d := range g.Joining {
		if unwanted(t.Host(d)) {
			return Step{Dismiss: d}
		}
	}
	stores, staying := len(g.Voting)+len(g.Joining), t.staying(g, ids.Device{})
	if len(staying) < Replicas && (stores < Replicas || stores == Replicas && len(g.Joining) == 0) {
		if candidates := t.where(func(h *Host) bool { return t.takes(h, g) }); len(candidates) > 0 {
			return Step{Appoint: t.rank(g, candidates, staying)}
		}
	}
	switch {
	case len(g.Joining) > 0:
		return Step{Await: g.Joining[0]}
	case stores > Replicas:
		return Step{Dismiss: t.mostExpendable(g, shed)}
	case t.Misplaces(g, shed):
		return Step{Appoint: t.rank(g, t.better(g, t.Host(shed)), t.staying(g, shed))}
	default:
		return Step{}
	}
}

// Misplaces reports whether a guest whose hosts are all well would be better off at another than at d.
func (t *Table) Misplaces(g Guest, d ids.Device) bool {
	settled := len(g.Voting) == Replicas && len(g.Joining)+len(g.Leaving) == 0 && slices.Contains(g.Voting, d)
	return settled && !t.Endangers(g) && !unwanted(t.Host(d)) && len(t.better(g, t.Host(d))) > 0
}

// HasNoHostFor reports whether a guest needs another host, and none could be given it.
func (t *Table) HasNoHostFor(g Guest) bool {
	return len(t.staying(g, ids.Device{})) < Replicas && t.count(func(h *Host) bool { return t.takes(h, g) }) == 0
}

// Endangers reports whether fewer than [Replicas] of a guest's voters are known to be well.
func (t *Table) Endangers(g Guest) bool {
	well := 0
	for _, d := range g.Voting {
		if t.Well(t.Host(d)) {
			well++
		}
	}
	return well < Replicas
}

// mostExpendable picks the voter to take from a guest that has too many. One that doesn't answer goes before one that
// merely wants to leave, which meanwhile does the guest good.
func (t *Table) mostExpendable(g Guest, shed ids.Device) ids.Device {
	staying := t.staying(g, ids.Device{})
	reasons := func(d ids.Device) []float64 {
		h := t.Host(d)
		if h == nil { // it has left the pool, and may well be dead
			return []float64{0, 1}
		}
		return []float64{one(t.silent(h)), one(h.Failed), one(h.Draining), one(d == shed), float64(sharing(h, staying)), h.fullness(0)}
	}
	return slices.MaxFunc(g.Voting, func(a, b ids.Device) int { return slices.Compare(reasons(a), reasons(b)) })
}

// Turn returns how many turns one of a guest's hosts waits before it takes a step, so that they seldom work at once.
// Whatever looks unfinished is probably someone's work in progress, and waits a turn longer.
func (t *Table) Turn(g Guest, self ids.Device) int {
	if slices.Contains(g.Leaving, self) { // it may have been removed since, and nobody need tell it
		return 0
	}
	place := func(d ids.Device) []float64 {
		return []float64{one(!t.Well(t.Host(d))), float64(draw(g.ID, d))}
	}
	order := slices.SortedFunc(slices.Values(g.Voting), func(a, b ids.Device) int { return slices.Compare(place(a), place(b)) })
	turn := slices.Index(append(order, self), self)
	if len(g.Voting) != Replicas || len(g.Joining)+len(g.Leaving) > 0 {
		turn++
	}
	return turn
}

// OwnVoters returns the hosts to make voters of the pool's own strand, or else one that needn't be any longer.
// A pool has five if it can, so that it outlives two deaths at once, and otherwise three.
// The leader gives no seat to a host below the least level, so such a host counts only if it has one.
func (t *Table) OwnVoters(stores, votes func(ids.Device) bool, least level.Level) (add []ids.Device, drop ids.Device) {
	unfit := func(h *Host) bool { return unwanted(h) || h.Level < least && !votes(h.Device) }
	want := 5
	if len(t.Hosts)-t.count(unwanted) < Replicas {
		return nil, drop
	} else if len(t.Hosts)-t.count(unfit) < want {
		want = Replicas
	}
	storing := t.where(func(h *Host) bool { return stores(h.Device) })
	kept := slices.DeleteFunc(slices.Clone(storing), unfit)
	worse := func(a, b *Host) int {
		flaws := func(h *Host) []float64 {
			return []float64{one(unfit(h)), one(!t.Well(h)), one(!votes(h.Device)), one(h.Probation > 0), float64(sharing(h, kept))}
		}
		return cmp.Or(slices.Compare(flaws(a), flaws(b)), a.Device.Compare(b.Device))
	}
	for len(kept) < want {
		others := t.where(func(h *Host) bool { return !unfit(h) && t.Well(h) && !slices.Contains(kept, h) })
		if len(others) == 0 {
			break
		}
		best := slices.MinFunc(others, worse)
		add, kept = append(add, best.Device), append(kept, best)
	}
	if t.count(func(h *Host) bool { return !unfit(h) && stores(h.Device) && votes(h.Device) }) < want {
		return add, drop
	}
	if len(storing) == want {
		if better := t.where(func(h *Host) bool { return !stores(h.Device) && !unfit(h) && t.spreads(h, kept) }); len(better) > 0 {
			add = append(add, slices.MinFunc(better, worse).Device)
		}
	} else if worst := slices.MaxFunc(storing, worse); votes(worst.Device) || unfit(worst) || !t.spreads(worst, kept) { // or it is about to relieve another
		drop = worst.Device
	}
	return add, drop
}

// spreads reports whether h is sound, and fewer of some hosts would share a site if it took the place of one.
func (t *Table) spreads(h *Host, hosts []*Host) bool {
	return t.State(h) == OK && slices.ContainsFunc(hosts, func(other *Host) bool { return sharing(other, hosts) > sharing(h, hosts) })
}
