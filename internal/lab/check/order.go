package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// event is a request that must take effect at one instant between its start and its end.
type event struct {
	op         *Op
	start, end time.Duration
	promise    Promise // what it breaks if it took effect too early; empty if it may
	// from and to are the states, by seq, that it found and left.
	from, to int64
	// saw is set for a refusal, whose state is not known, only what must have held in it. It can't be after latest.
	saw    []Balance
	latest int64
	// conflict says that saw must have failed to hold at some time since from.
	conflict bool
}

// checkRealTime verifies that the ledger's order, with reads and refusals fitted in, respects real time.
// Each refusal takes the earliest state that explains it, which leaves the most room for what follows.
func (c *checker) checkRealTime() {
	events := c.events()
	c.boundRefusals(events)
	floor := &event{}
	sweep(events, func(e *event) (_, _ time.Duration) { return e.start, e.end }, func(e *event) {
		switch {
		case e.conflict:
			changed := slices.ContainsFunc(c.states[min(e.from, floor.to, e.latest):e.latest+1], func(m model) bool { return !m.shows(e.saw) })
			c.expect(changed, RealConflict, "a transaction conflicted, though all that it saw held throughout", e.op)
		case e.saw != nil:
			seq := floor.to
			for seq <= e.latest && !c.states[seq].shows(e.saw) {
				seq++
			}
			if c.expect(seq <= e.latest, Serializable, "no state during a request justifies its answer", e.op) {
				e.to = seq
			}
		case e.promise != "":
			c.expect(e.from >= floor.to, e.promise, "the second request began after the first had ended, yet is ordered before it", floor.op, e.op)
		}
	}, func(e *event) {
		if e.to > floor.to {
			floor = e
		}
	})
}

// boundRefusals keeps each refusal before everything that began after it ended.
func (c *checker) boundRefusals(events []*event) {
	ceilings := make([]int64, len(events)+1)
	ceilings[len(events)] = int64(len(c.states) - 1)
	for i, e := range slices.Backward(events) {
		ceilings[i] = ceilings[i+1]
		if e.promise == RealTime {
			ceilings[i] = min(ceilings[i], e.from)
		}
	}
	for _, e := range events {
		if e.saw != nil {
			next, _ := slices.BinarySearchFunc(events, e.end+1, func(e *event, t time.Duration) int { return cmp.Compare(e.start, t) })
			e.latest = ceilings[next]
		}
	}
}

func (c *checker) events() (events []*event) {
	for _, op := range c.ops {
		e := &event{op: op, start: op.Start, end: op.End}
		switch {
		case c.soundRead(op):
			e.from, e.to = op.State.Seq, op.State.Seq
			if !op.LabelledStale {
				e.promise = FreshRead
			}
		case op.Kind == Glance && op.succeeded() && !op.Trespass:
			var found bool
			if e.to, e.from, found = c.seqsShowing(op); !found {
				continue
			} else if op.Level.current() {
				e.promise = FreshRead
			}
		case op.Kind == Decline && op.succeeded():
			e.saw = op.Saw
		case op.Kind == Look && op.RolledBack && c.cameTrue(op):
			e.from, e.to, e.promise = op.State.Seq, op.State.Seq, FreshRead
		case op.Kind == Look && op.succeeded() && op.Behind && op.Saw != nil: // its position is old, so what it saw must still hold
			e.saw = op.Saw
		case op.Kind == Look && op.succeeded() && op.Level.current():
			e.to, e.from = c.seqsAt(op.Position)
			e.promise = FreshRead
		case op.Kind != Look && op.Code == failure.Conflict && op.SawAt > 0:
			e.saw, e.conflict = op.Saw, true
			e.from, _ = c.seqsAt(op.SawAt)
		default:
			continue
		}
		events = append(events, e)
	}
	for _, w := range c.writes {
		events = append(events, w.events()...)
	}
	slices.SortStableFunc(events, func(a, b *event) int { return cmp.Compare(a.start, b.start) })
	return events
}

// events returns a write's commit, if any, and its rejections for want of credit.
func (w *write) events() (events []*event) {
	if op := w.earliestUnrefused(); op != nil && w.seq > 0 {
		commit := &event{op: op, start: op.Start, end: Forever, promise: RealTime, from: w.seq - 1, to: w.seq}
		for _, ack := range w.acknowledgements() {
			commit.end = min(commit.end, max(ack.End, op.Start))
		}
		events = append(events, commit)
	}
	t := w.first().Transfer
	for _, op := range w.evidence() {
		if op.Code == failure.Rejected && !w.first().MayLapse && !op.isPassedOver() {
			// A repeat may be given the first attempt's verdict, so it counts from that attempt's start.
			events = append(events, &event{op: op, start: w.first().Start, end: max(op.End, w.first().Start), saw: t.uncovered()})
		}
	}
	return events
}

// uncovered is what holds in a state that can't pay for t.
func (t Transfer) uncovered() []Balance {
	return []Balance{{Account: t.Payer, Min: math.MinInt64, Max: t.Amount - 1}}
}

// stamp ties a position to the state that it names.
type stamp struct {
	op     *Op
	seq    int64
	commit bool
}

// checkStamps verifies that positions and the ledger describe one order. Other commits, such as invitations, take
// positions too, so positions may run ahead of the ledger but never behind it.
func (c *checker) checkStamps() {
	var stamps []stamp
	for _, op := range c.ops {
		if c.soundRead(op) {
			stamps = append(stamps, stamp{op: op, seq: op.State.Seq})
		}
	}
	for _, w := range c.writes {
		for _, ack := range w.acknowledgements() {
			if w.seq > 0 && !ack.Unstamped {
				stamps = append(stamps, stamp{op: ack, seq: w.seq, commit: true})
			}
		}
	}
	slices.SortStableFunc(stamps, func(a, b stamp) int { return cmp.Compare(a.op.Position, b.op.Position) })
	before := stamp{op: &Op{}}
	for _, s := range stamps {
		positions, rows := int64(s.op.Position-before.op.Position), s.seq-before.seq
		agree := 0 <= rows && rows <= positions
		if s.commit && positions > 0 {
			agree = agree && rows > 0
		}
		c.expect(agree, Stamp, "two positions disagree with the ledger's order", before.op, s.op)
		before = s
	}
	c.stamps = stamps
}

// seqsAt bounds the state that a position names, by the stamps on either side of it.
func (c *checker) seqsAt(position uint64) (least, most int64) {
	i, exact := slices.BinarySearchFunc(c.stamps, position, func(s stamp, p uint64) int { return cmp.Compare(s.op.Position, p) })
	if exact {
		return c.stamps[i].seq, c.stamps[i].seq
	}
	if most = int64(len(c.states) - 1); i < len(c.stamps) {
		most = c.stamps[i].seq
	}
	if i > 0 {
		least = c.stamps[i-1].seq
	}
	return min(least, most), most
}

// heldAt reports whether holds is true of a state that a position may name.
func (c *checker) heldAt(position uint64, holds func(model) bool) bool {
	least, most := c.seqsAt(position)
	return slices.ContainsFunc(c.states[least:most+1], holds)
}

func byStart(a, b *Op) int { return cmp.Compare(a.Start, b.Start) }

func startsAt(op *Op, t time.Duration) int { return cmp.Compare(op.Start, t) }
