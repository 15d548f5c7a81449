package relay

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/fairshare"
)

const (
	// So many visits may wait for one host, and for all.
	linePlaces, allPlaces = 256, 4096
	// A source with more than fairPlaces in one line goes last.
	fairPlaces = 16
	// One turn in patientTurn is for whoever has been refused for longer than a payer waits, as a reader may be.
	patientTurn = 8
)

// The ranks of visitors, best first.
const (
	// underWay has just had an ask passed to some host, whose work is wasted unless this one follows. One that yields is late
	// already, and would take a fresh payer's turn at each host for the one that it got at any. It counts only if it is a senior.
	underWay = iota
	fresh
	returning
	ranks
)

// line is the visits that wait for one host's credit.
type line struct {
	visits  []*visit // oldest first
	sources map[fairshare.Source]int
	turns   int
}

func (l *line) add(v *visit) {
	if l.sources == nil {
		l.sources = map[fairshare.Source]int{}
	}
	l.visits = append(l.visits, v)
	l.sources[v.source]++
}

func (l *line) take(i int) *visit {
	v := l.visits[i]
	l.visits = slices.Delete(l.visits, i, i+1)
	if l.sources[v.source]--; l.sources[v.source] == 0 {
		delete(l.sources, v.source)
	}
	return v
}

func (l *line) crowds(v *visit) bool { return l.sources[v.source] > fairPlaces }

func (l *line) rank(v *visit, now time.Time) (rank int) {
	switch {
	case now.Sub(v.from.passedAt) < timing.SlowResend && !v.held[0].Yields(), now.Sub(v.from.seniorAt) < timing.Visit:
		rank = underWay
	case now.Sub(v.from.refusedAt) < timing.Search || v.held[0].Yields():
		rank = returning
	default:
		rank = fresh
	}
	if l.crowds(v) {
		rank += ranks
	}
	return rank
}

// takeBest takes the newest of equals if the line stands, since in order everyone would be late.
func (l *line) takeBest(now time.Time) *visit {
	l.turns++
	best, bestRank, stands := 0, 2*ranks, now.Sub(l.visits[0].at) > timing.LineWait/3
	patient, since := -1, now.Add(-timing.Search)
	for i, v := range l.visits {
		rank := l.rank(v, now)
		if rank < bestRank || rank == bestRank && stands && rank%ranks != underWay {
			best, bestRank = i, rank
		}
		if first := v.from.refusedSince; rank%ranks == returning && !first.IsZero() && first.Before(since) {
			patient, since = i, first
		}
	}
	if patient >= 0 && l.turns%patientTurn == 0 {
		best = patient
	}
	return l.take(best)
}

// takeWorst makes room.
func (l *line) takeWorst() *visit { return l.take(max(slices.IndexFunc(l.visits, l.crowds), 0)) }
