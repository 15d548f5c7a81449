package check

import "fmt"

// soundRead reports whether op is a successful read of some prefix of the ledger.
func (c *checker) soundRead(op *Op) bool {
	seq := op.State.Seq
	return op.Kind == Read && op.succeeded() && 0 <= seq && seq < int64(len(c.states)) && c.states[seq].chain == op.State.Chain
}

func (c *checker) checkSnapshots() {
	for _, op := range c.ops {
		if op.Kind != Read || !op.succeeded() {
			continue
		}
		c.expect(op.LabelledStale == (op.Level == Stale), Stamp, "a read's label is not its level's", op)
		if op.Diverted {
			c.expect(c.suffered(op.Node, op.Start, op.End, NoCopy, JoinedWithoutCopy), Monotonic, "a live query ran on a voter though its node has a copy", op)
		}
		if c.expect(c.soundRead(op), Snapshot, "a read showed commits that are not the ledger's", op) {
			c.expect(c.states[op.State.Seq].state() == op.State, Snapshot, "a read's balances don't follow from its ledger", op)
		}
	}
}

// highest holds, for each node, the finished request that later ones must not fall behind.
type highest map[string]*Op

// raise offers op as its node's highest. One of the effects since the last highest wipes the slate.
func (c *checker) raise(h highest, op *Op, less func(a, b *Op) bool, effects ...Effect) {
	if old := h[op.Node]; old == nil || less(old, op) || c.suffered(op.Node, old.Start, op.End, effects...) {
		h[op.Node] = op
	}
}

func (c *checker) checkMonotonic() {
	var stamped []*Op
	for _, op := range c.ops {
		// A remote read is stamped as another replica's.
		if op.succeeded() && (op.Kind == Pay || (op.Kind == Look || op.Kind == Read || op.Kind == Glance) && op.Level != Remote) {
			stamped = append(stamped, op)
		}
	}
	shown, committed := highest{}, highest{}
	lower := func(a, b *Op) bool { return a.Position < b.Position }
	sweep(stamped, opSpan, func(op *Op) {
		if op.Kind == Pay {
			return
		}
		if old := shown[op.Node]; old != nil && !c.suffered(op.Node, old.Start, op.End, DiskLost) {
			c.expect(!lower(op, old), Monotonic, "a replica's position went back", old, op)
		}
		if own := committed[op.Node]; own != nil && op.Level != Fresh && !c.suffered(op.Node, own.Start, op.End, DiskLost) {
			c.expect(!lower(op, own) || op.LacksOwnWrites, OwnWrites, "a stale read lacks the node's own commit, and doesn't say so", own, op)
		}
	}, func(op *Op) {
		if op.Kind != Pay {
			c.raise(shown, op, lower, DiskLost)
		} else {
			c.raise(committed, op, lower, DiskLost)
		}
	})
}

func (c *checker) checkReplicas() {
	state, ledger := c.states[len(c.states)-1].state(), Digest(c.record.Audit.Ledger)
	for _, r := range c.record.Audit.Replicas {
		c.expect(r.Ledger == ledger, Converges, r.Node+" ended with a different ledger")
		c.expect(r.State == state, Converges, fmt.Sprintf("%s ended in state %+v, but the ledger leads to %+v", r.Node, r.State, state))
	}
}
