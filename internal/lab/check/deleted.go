package check

import (
	"cmp"
	"fmt"
	"slices"
)

// withToldCommits gives a verdict to each repeat that a deleted strand answered with only its commit's position.
func withToldCommits(r Record) *Record {
	r.Ops = slices.Clone(r.Ops)
	for i, op := range r.Ops {
		var position uint64
		if _, err := fmt.Sscanf(op.Message, "the transaction committed at position %d, but", &position); err == nil && op.Kind == Pay && op.Ticket == "" {
			r.Ops[i].Ticket = fmt.Sprint("told-", i)
			r.Ops = append(r.Ops, Op{Kind: Settle, Node: op.Node, Device: op.Device, Start: op.Start, End: op.End, Ticket: r.Ops[i].Ticket, Position: position})
		}
	}
	return &r
}

// completeLedger adds the commits that a deleted strand acknowledged beyond its members' longest copy, which only its
// hosts held. No other write can have committed there if every write was answered, and reads would show one that had.
func (c *checker) completeLedger() {
	var lacking []*Op
	for _, w := range c.writes {
		if acks := w.acknowledgements(); len(acks) > 0 && acks[0].Position > c.record.Audit.DeletedBeyond {
			lacking = append(lacking, &Op{Position: acks[0].Position, Transfer: w.first().Transfer, Device: w.first().Device})
		}
	}
	slices.SortFunc(lacking, func(a, b *Op) int { return cmp.Compare(a.Position, b.Position) })
	ledger := slices.Clone(c.record.Audit.Ledger)
	for _, op := range lacking {
		ledger = append(ledger, Row{Seq: int64(len(ledger) + 1), Transfer: op.Transfer, Device: op.Device})
	}
	c.record.Audit.Ledger = ledger
}

// checkRemains is checkReplicas for a deleted strand, whose copies stay wherever they had got to.
func (c *checker) checkRemains() {
	ledger := c.record.Audit.Ledger
	for _, r := range c.record.Audit.Replicas {
		seq := r.State.Seq
		prefix := seq <= int64(len(ledger)) && r.Ledger == Digest(ledger[:seq]) && r.State == c.states[seq].state()
		c.expect(prefix, Deletion, r.Node+" was left with something other than a prefix of the ledger")
	}
}
