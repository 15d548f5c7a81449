package contention

import (
	"cmp"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
)

// A transaction that reads and changes two rows, and may see only committed values, shuts all others out of both for a
// round. So a round's winners are a matching of rows, and with one transaction from each device it is a poor one.
//
// The leader can't hand out the rows in advance. An application names its second row only once it has been shown the
// first, whose value will not outlast the round. So devices offer a choice instead: several rivals, each run on the
// committed state, of which the leader runs first those that stand in the way of the fewest others.
const (
	// spareRivals is how many more a device offers than have been winning. Each costs its application a conflict.
	spareRivals = 5
	// After maxLosses rounds a device goes first, whatever that costs the rest. Popular accounts would otherwise never pay.
	maxLosses = 3
	// MaxRows is the most that count of one transaction.
	MaxRows = 8
)

// Entry is what is run as one in a round: a whole chain, or one rival.
type Entry[T any] struct {
	From ids.Device
	// Rows names those that it has read and changed, by its device's word. A false word changes only the order.
	Rows []uint32
	Work T

	// clashes counts the other entries' claims to its rows.
	clashes int
}

// Match puts a round's entries, which are in the order of [Rounds.Start], in the one that lets most of them commit.
// It returns the devices that compete for several rows at once, and so could gain by offering rivals.
func Match[T any](entries []Entry[T], overdue func(ids.Device) bool) (competing map[ids.Device]bool) {
	claims, first, shared := map[uint32]int{}, map[uint32]ids.Device{}, map[uint32]bool{}
	for _, e := range entries {
		for _, row := range e.Rows {
			if claims[row]++; claims[row] == 1 {
				first[row] = e.From
			}
			shared[row] = shared[row] || first[row] != e.From
		}
	}
	competing, rank := map[ids.Device]bool{}, map[ids.Device]int{}
	for i := range entries {
		e := &entries[i]
		for _, row := range e.Rows {
			if e.clashes += claims[row] - 1; shared[row] && len(e.Rows) > 1 {
				competing[e.From] = true
			}
		}
		if rank[e.From] = i; competing[e.From] && !overdue(e.From) {
			rank[e.From] = len(entries)
		}
	}
	slices.SortStableFunc(entries, func(a, b Entry[T]) int {
		return cmp.Or(cmp.Compare(rank[a.From], rank[b.From]), cmp.Compare(a.clashes, b.clashes))
	})
	return competing
}
