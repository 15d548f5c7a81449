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
	spareRivals = 2
	// After maxLosses rounds a device goes first, whatever that costs the rest. Popular accounts would otherwise never pay.
	maxLosses = 3
	// Until then each loss makes up for clashesPerLoss, so that most get their win where it displaces nobody.
	clashesPerLoss = 2
	// MaxRows is the most that count of one transaction.
	MaxRows = 8
)

// Entry is what is run as one in a round: a whole chain, or one rival.
type Entry[T any] struct {
	From ids.Device
	// Rows names those that it has read and changed, by its device's word. A false word changes only the order.
	Rows []uint32
	// Losses counts the rounds since its device last won.
	Losses int
	Work   T

	// clashes counts the other entries' claims to its rows, less the credit for its losses.
	clashes int
	// chosen says that it is in the matching, and tried that a search has been through it.
	chosen, tried bool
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
		e.clashes = -clashesPerLoss * e.Losses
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
	if open := slices.IndexFunc(entries, func(e Entry[T]) bool { return rank[e.From] == len(entries) }); open >= 0 {
		choose(entries[:open], entries[open:])
	}
	return competing
}

// matching is a set of entries that share no row.
type matching[T any] struct {
	holders map[uint32]*Entry[T]
	wanting map[uint32][]*Entry[T]
}

// choose moves as many of the open entries to their front as it finds room for, beside the fixed ones that run before them.
func choose[T any](fixed, open []Entry[T]) {
	m := matching[T]{map[uint32]*Entry[T]{}, map[uint32][]*Entry[T]{}}
	for i := range fixed {
		m.add(&fixed[i])
		fixed[i].tried = true
	}
	for i := range open {
		m.add(&open[i])
		for _, row := range open[i].Rows {
			m.wanting[row] = append(m.wanting[row], &open[i])
		}
	}
	for _, e := range open {
		for _, row := range e.Rows {
			m.fill(row)
		}
	}
	var chosen, rest []Entry[T]
	for _, e := range open {
		if e.chosen {
			chosen = append(chosen, e)
		} else {
			rest = append(rest, e)
		}
	}
	copy(open[copy(open, chosen):], rest)
}

// add chooses an entry if all its rows are free.
func (m matching[T]) add(e *Entry[T]) bool {
	if slices.ContainsFunc(e.Rows, func(row uint32) bool { return m.holders[row] != nil }) {
		return false
	}
	for _, row := range e.Rows {
		m.holders[row] = e
	}
	e.chosen = true
	return true
}

func (m matching[T]) remove(e *Entry[T]) {
	for _, row := range e.Rows {
		m.holders[row] = nil
	}
	e.chosen = false
}

// fill reports whether it could grow the matching from a free row, by an augmenting path: an entry that wants the row
// displaces another, which frees a row for the next. Each row is searched once, so the work is linear, and may miss a path.
func (m matching[T]) fill(row uint32) bool {
	if m.holders[row] != nil {
		return false
	}
	wanting := m.wanting[row]
	delete(m.wanting, row)
	return slices.ContainsFunc(wanting, m.add) || slices.ContainsFunc(wanting, m.displace)
}

// displace chooses an entry in place of the only one in its way, if that makes room for one more.
func (m matching[T]) displace(e *Entry[T]) bool {
	var other *Entry[T]
	for _, row := range e.Rows {
		other = cmp.Or(other, m.holders[row])
	}
	if other.tried {
		return false
	}
	if m.remove(other); m.add(e) {
		if e.tried = true; slices.ContainsFunc(other.Rows, m.fill) {
			return true
		}
		m.remove(e)
	}
	m.add(other)
	return false
}
