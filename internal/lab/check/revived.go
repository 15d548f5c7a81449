package check

import "slices"

// checkRevived keeps the order of queued writes that a lost disk lies between, which a backup may have brought back.
// queued holds those that committed, by start.
//
// A write that was on its way as its disk was lost may land after the next run's, since the leader can't tell which came
// first. So one is judged only if it committed after a later loss had begun, and that is when a backup brings it back.
func (c *checker) checkRevived(queued []*Op) {
	// Another attempt under the same key has a place of its own in the order.
	queued = slices.DeleteFunc(slices.Clone(queued), func(op *Op) bool { return len(c.byID[op.Transfer.ID].attempts) > 1 })
	seq := func(op *Op) int64 { return c.byID[op.Transfer.ID].seq }
	for _, loss := range c.record.Faults {
		if loss.Effect != DiskLost {
			continue
		}
		firstAfter := int64(len(c.states))
		for _, w := range c.writes {
			if w.seq > 0 && w.first().Start > loss.Start {
				firstAfter = min(firstAfter, w.seq)
			}
		}
		before := slices.DeleteFunc(slices.Clone(queued), func(op *Op) bool { return op.Node != loss.Node || op.End >= loss.Start })
		for i, op := range before {
			if seq(op) <= firstAfter {
				continue
			}
			var ahead *Op
			if j := slices.IndexFunc(before[i:], func(later *Op) bool { return later.Start > op.End && seq(later) < firstAfter }); j >= 0 {
				ahead = before[i+j]
			}
			c.expect(ahead == nil, OutboxOrder, "a queued write came back from a backup, and committed after a later one", op, ahead)
		}
	}
}
