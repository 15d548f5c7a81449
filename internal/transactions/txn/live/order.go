package live

import (
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

const (
	// roundSlice is for how long a voter goes on to a round's next query.
	roundSlice = time.Second
	// A query joins the slow ones once it takes longer than slowOver, and leaves them at half of that.
	slowOver = roundSlice / 2
)

// plan orders a round's queries, and returns its slice. The cheapest come first, as many as fit in half of that and leave
// room for the largest result, so every round has those. The others take turns.
func plan(listed []*query) (order []*query, slice time.Duration) {
	if slice = roundSlice; slices.ContainsFunc(listed, (*query).isKept) {
		slice = protocol.MaxTime // a kept result that a round leaves behind must be dropped
	}
	spare, room := slice/2, (txn.MaxLiveReply-programs.MaxResult)/2
	var others []*query
	for _, q := range slices.SortedStableFunc(slices.Values(listed), func(a, b *query) int { return cmp.Compare(a.took, b.took) }) {
		known, size := q.answered > 0, len(q.result())
		if q.isKept() && size <= MaxKeptBytes { // a new query that fails would end the round, and so drop any that came after it
			known, size = q.pieces != nil, 0
		}
		if known && !q.starved && q.took <= spare && size <= room {
			order, spare, room = append(order, q), spare-q.took, room-size
		} else {
			others = append(others, q)
		}
	}
	slices.SortStableFunc(others, func(a, b *query) int { return cmp.Compare(a.tried, b.tried) })
	return append(order, others...), slice
}

// misplaced reports whether a query that has just run belongs in the other lane. The caller holds l.mu.
func (l *Queries) misplaced(q *query) bool {
	if l.slow {
		return q.took < slowOver/2
	}
	return q.took > slowOver && !q.isKept()
}
