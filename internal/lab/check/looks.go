package check

import (
	"slices"
	"time"
)

// LiveLimit is how long a live query may go on showing a state that its replica has left.
const LiveLimit = 5 * time.Second

// checkLooks judges what transactions were shown, and on what rejections say that they rest. An application sees these
// even if it then rolls back or conflicts, so nothing validates them.
func (c *checker) checkLooks() {
	asked := map[int64]*Op{} // a transaction that declined in the end may have been pending before
	for _, op := range slices.Backward(c.ops) {
		asked[op.Transfer.ID] = op
	}
	for _, op := range c.ops {
		if op.FailedAt > 0 {
			short := op.Transfer.uncovered()
			c.expect(c.heldAt(op.FailedAt, func(m model) bool { return m.shows(short) }), Stamp, "a rejection names a state that doesn't justify it", op)
		}
		if op.Kind != Look || !op.succeeded() {
			continue
		}
		labelled := op.LabelledStale == !op.Level.current() && (!op.Provisional || op.Level == Optimistic)
		c.expect(labelled, Stamp, "a transaction's label is not its level's", op)
		if op.Diverted {
			c.expect(c.suffered(op.Node, op.Start, op.End, NoCopy, JoinedWithoutCopy), Monotonic, "a transaction ran on a voter unasked, and so may be ahead of the next stale read", op)
		}
		whole := op.State != State{}
		switch {
		case !op.Provisional || op.Level.current(): // a label excuses nothing to a client that didn't ask for it
			shown := c.heldAt(op.Position, func(m model) bool { return m.shows(op.Saw) && (!whole || m.state() == op.State) })
			c.expect(shown, Snapshot, "a transaction was shown something other than the state at its position", op)
		case whole:
			shown := c.heldAt(op.Position, func(m model) bool { return m.leadsTo(op, asked) })
			c.expect(shown, Provisional, "a provisional state is not the one at its position plus the device's own transactions", op)
			if op.RolledBack {
				c.expect(c.cameTrue(op), Provisional, "a rollback succeeded, though the state that it rested on never came to be", op)
			}
		}
	}
}

// cameTrue reports whether the strand was ever in the state that a look showed.
func (c *checker) cameTrue(look *Op) bool {
	seq := look.State.Seq
	return 0 <= seq && seq < int64(len(c.states)) && c.states[seq].state() == look.State
}

// leadsTo reports whether the end of a look's Tail, all asked of its node, turns m into the state that it showed.
func (m model) leadsTo(look *Op, asked map[int64]*Op) bool {
	pending := look.State.Seq - m.seq
	if pending < 0 || pending > int64(len(look.Tail)) {
		return false
	}
	for _, id := range look.Tail[int64(len(look.Tail))-pending:] {
		op := asked[id]
		if op == nil || op.Node != look.Node || op.Start > look.End {
			return false
		}
		m = m.after(op.Transfer)
	}
	return m.state() == look.State
}

func (c *checker) checkLiveQueries() {
	for _, live := range c.ops {
		if live.Kind != Live {
			continue
		}
		shown := c.heldAt(live.Position, func(m model) bool { return m.state() == live.State })
		c.expect(shown, Snapshot, "a live query showed something other than the state at its position", live)
		from, _ := slices.BinarySearchFunc(c.ops, live.Start, startsAt)
		to, _ := slices.BinarySearchFunc(c.ops, max(live.Start, live.End-LiveLimit), startsAt)
		var ahead *Op
		for _, op := range c.ops[from:to] {
			local := op.Node == live.Node && op.Level != Remote && c.soundRead(op)
			if local && op.State.Seq > live.State.Seq && op.End < live.End-LiveLimit && !c.suffered(op.Node, op.End, op.End+LiveLimit, Stalled, Down) {
				ahead = op
			}
		}
		c.expect(ahead == nil, LiveQuery, "a live query stayed behind its replica", live, ahead)
	}
}
