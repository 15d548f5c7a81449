package live

import (
	"testing"
	"time"
)

func TestEveryRoundHasTheCheapQueriesAndTheOthersTakeTurns(t *testing.T) {
	var listed []*query
	costs := map[*query]time.Duration{}
	for i := range 250 {
		listed = append(listed, new(query))
		costs[listed[i]] = time.Duration(20+i%80) * time.Millisecond
	}
	balance := &query{outcome: outcome{answered: 1}, tried: 1}
	listed = append(listed, balance)
	for number := uint64(2); number < 200; number++ {
		order, left := plan(listed)
		for ; left > 0; order = order[1:] {
			q := order[0]
			q.tried, q.answered, q.took, left = number, number, costs[q], left-costs[q]
		}
		for i, q := range listed {
			if waited := number - q.tried; waited > 30 || q == balance && waited > 0 {
				t.Fatalf("by round %d, query %d has waited for %d", number, i, waited)
			}
		}
	}
}

func TestAQueryThatHasProvedSlowSitsOutOneRound(t *testing.T) {
	l := &Queries{begun: 2, ended: 1, list: []*query{{outcome: outcome{answered: 1}}, {outcome: outcome{answered: 1, took: time.Second}}}}
	if r := l.newRound(); len(r.queries) != 1 || r.hold() != 0 {
		t.Errorf("the next round has %d queries, and may be held for %v", len(r.queries), r.hold())
	}
	if l.begun, l.ended = 3, 2; len(l.newRound().queries) != 2 {
		t.Error("one that could not move is never run again")
	}
}
