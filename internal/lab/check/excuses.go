package check

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// steady is the longest that a node which has a majority goes without showing it, for its record to count as proof.
const steady = time.Second

// checkExcuses judges no_quorum and catching_up by what the same node did for others meanwhile. Some fault is nearly
// always under way somewhere, so the faults alone would explain any such refusal.
func (c *checker) checkExcuses() {
	majority, current := map[string][]*Op{}, map[string][]*Op{}
	for _, op := range c.ops {
		if !op.succeeded() {
			continue
		}
		if op.Kind == Read && op.Level.current() || op.Kind == Pay && !c.repeats(op) {
			majority[op.Node] = append(majority[op.Node], op)
		}
		if op.Kind == Read && op.Level == Fresh {
			current[op.Node] = append(current[op.Node], op)
		}
	}
	for _, op := range c.ops {
		switch {
		case op.Kind != Pay && op.Kind != Read && op.Kind != Look && op.Kind != Decline:
		case op.Code != failure.NoQuorum && op.Code != failure.CatchingUp:
		case c.suffered(op.Node, op.Start-doubtPeriod, op.End, Down, DiskLost, NoCopy, NoMajority): // each can be over between two proofs
		case op.Code == failure.NoQuorum && (op.Kind == Look || op.Kind == Read) && op.Level == Fresh && c.suffered(op.Node, op.Start, op.End, Parted):
			// A fresh read asks a majority itself, as does a look, which begins with one. Other requests may have gone through a leader that had one.
			c.expect(!throughout(current[op.Node], op), Answered, "a node said that it had no majority, and read from one all the while", op)
		case op.Code == failure.NoQuorum:
			c.expect(!throughout(majority[op.Node], op), Answered, "a node said that it had no majority, and reached one all the while", op)
		default:
			c.expect(!throughout(current[op.Node], op), Answered, "a node said that it was catching up, and was current all the while", op)
		}
	}
}

// throughout reports whether proofs, which are sorted by start, came steadily from before a refusal until after it.
func throughout(proofs []*Op, refusal *Op) bool {
	for at := refusal.Start - doubtPeriod; at <= refusal.End; {
		from, _ := slices.BinarySearchFunc(proofs, at, startsAt)
		to, _ := slices.BinarySearchFunc(proofs, at+steady, startsAt)
		i := slices.IndexFunc(proofs[from:to], func(p *Op) bool { return p.End <= at+steady })
		if i < 0 {
			return false
		}
		at = proofs[from+i].Start + time.Nanosecond
	}
	return true
}
