package contention

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// A subject gives way to others for this long for each further transaction that waits with it, and at most maxGiveWay.
// A long line shows that its rows are much wanted, so other devices will offer them anyway.
const giveWay, maxGiveWay = longWait / 3, 3 * longWait

// OfferRivals follows Answered if the leader wants a choice, and is given how many of the last chain won.
func (g *Gate[T]) OfferRivals(winners int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.rivals = min(max(winners, 1)+spareRivals, maxGrown)
}

// AdmitRivals is Admit for rivals, which all run at once. It returns nil unless the leader has just asked for some.
func (g *Gate[T]) AdmitRivals(base uint64) (admit func(open []uint64, linked bool) (granted chan<- T, topic uint64)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	wanted, began := g.rivals, time.Now()
	if wanted == 0 || began.Sub(g.answered) > timing.LoadMemory {
		return nil
	}
	g.began = began
	var offered []uint64
	return func([]uint64, bool) (chan<- T, uint64) {
		if len(offered) == wanted || time.Since(began) >= maxBuildTime {
			return nil, 0
		}
		w := g.takeRival(base, offered)
		if w.granted != nil {
			offered = append(offered, w.Subject)
		}
		return w.granted, 0
	}
}

// takeRival has the subjects take turns, and repeats one of the chain's only for want of another. Most of a long line
// wants the few rows that everyone does, and only one transaction can win each of those, however many are offered.
func (g *Gate[T]) takeRival(base uint64, offered []uint64) (taken waiter[T]) {
	g.mu.Lock()
	defer g.mu.Unlock()
	alike := map[uint64]int{}
	for _, w := range g.waiting {
		alike[w.Subject]++
	}
	now, hasTime := time.Now(), g.hasTime()
	due := func(w waiter[T]) time.Time {
		switch {
		case w.Subject == 0:
			return w.since
		case slices.Contains(offered, w.Subject):
			return now.Add(maxGiveWay)
		}
		return w.since.Add(w.setBack + min(time.Duration(alike[w.Subject]-1)*giveWay, maxGiveWay))
	}
	first := -1
	for i, w := range g.waiting {
		if w.Needs <= base && hasTime(w) && (first < 0 || due(w).Before(due(taken))) {
			first, taken = i, w
		}
	}
	if first < 0 {
		return taken
	}
	g.waiting = slices.Delete(g.waiting, first, first+1)
	for i, w := range g.waiting {
		if w.Subject == taken.Subject {
			g.waiting[i].setBack = now.Sub(w.since)
		}
	}
	return taken
}
