package courier

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// queryKind says what a query waits for.
type queryKind int

const (
	// forIndex waits for a round that is sent after it began.
	forIndex queryKind = iota
	// forLeader waits until a leader has been vouched for.
	forLeader
	// forMajority waits for most voters to answer, and doesn't wake the strand.
	forMajority
)

// query is a request that rounds alone can answer.
type query struct {
	request
	kind queryKind
	// needs is the first round whose confirmation will do.
	needs round
	// claim is the leader's answer, once a query forIndex is done.
	claim *wire.Standing
}

// ask starts a query.
func (m *machine) ask(now time.Time, q *query) {
	q.began = now
	switch q.kind {
	case forIndex:
		q.needs = m.issued + 1
	case forLeader:
		if q.needs = m.roundAt(now.Add(-trustedFor)); m.confirmed >= q.needs {
			m.finish(&q.request, nil)
			return
		}
	case forMajority:
		m.poll(now, wire.Probe_CURIOUS)
		m.due(now, now.Add(freshFor))
	}
	m.queries, m.queriesNeed = append(m.queries, q), max(m.queriesNeed, q.needs)
	m.due(now, m.searchEnds(now))
	if q.kind == forMajority {
		m.answerPolls(now)
	}
}

func (m *machine) answerQueries(confirmed round, claim answer) {
	m.sweepQueries(func(q *query) {
		switch {
		case q.kind == forMajority || q.needs > confirmed:
		case q.kind == forIndex && claim.GetIndex() == 0 && claim.GetDenial() == nil:
			q.needs = m.issued + 1
		case q.kind == forIndex:
			q.claim = claim.Standing
			m.finish(&q.request, claim.GetDenial().Err())
		default:
			m.finish(&q.request, nil)
		}
	})
}

func (m *machine) answerPolls(now time.Time) {
	if m.answering(now) >= council.Majority(m.council) {
		m.sweepQueries(func(q *query) {
			if q.kind == forMajority {
				m.finish(&q.request, nil)
			}
		})
	}
}

func (m *machine) reviewQueries(now time.Time) {
	m.sweepQueries(func(q *query) {
		if m.due(now, m.searchEnds(q.began)) && !m.waitsItsTurn(now, q) {
			m.finish(&q.request, m.noQuorum(now))
		} else if q.kind == forMajority && m.due(now, m.timeOf(m.issued).Add(freshFor)) {
			m.poll(now, wire.Probe_CURIOUS)
			m.due(now, now.Add(freshFor))
		}
	})
}

// dropQuery ends a query whose caller has gone.
func (m *machine) dropQuery(now time.Time, q *query, cause error) {
	m.finish(&q.request, m.explainGivingUp(now, cause))
	m.sweepQueries(func(*query) {})
}

// sweepQueries visits every query, and keeps those that are not done.
func (m *machine) sweepQueries(visit func(*query)) {
	m.queriesNeed = 0
	m.queries = slices.DeleteFunc(m.queries, func(q *query) bool {
		if visit(q); q.done {
			return true
		}
		m.queriesNeed = max(m.queriesNeed, q.needs)
		return false
	})
}
