package live

import "testing"

func TestASlowQueryThatNobodyMovesSitsOutOnce(t *testing.T) {
	q := &query{watchers: 1, outcome: outcome{took: 2 * slowOver}}
	l := &Queries{list: []*query{q}}
	for round, held := range []bool{false, true, true} {
		l.ended = uint64(2*round + 1)
		q.answered = l.ended
		if r := l.newRound(); r.behind == held || (len(r.queries) == 1) != held {
			t.Errorf("after answer %d, a round has %d queries, and behind is %v", round+1, len(r.queries), r.behind)
		}
	}
}
