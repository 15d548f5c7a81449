package check

import (
	"cmp"
	"slices"
)

// Torn is the Count of a sight of something that is no whole version.
const Torn = -1

// checkVersions judges things that lie outside the ledger, such as a photo or a large table. Steps take each through
// versions 1, 2 and so on, and the next is asked for only once the last has been acknowledged.
func (c *checker) checkVersions() {
	steps, sights := map[string][]*Op{}, []*Op{}
	for _, op := range c.ops {
		if op.Kind == Step {
			steps[op.Subject] = append(steps[op.Subject], op)
		} else if op.Kind == Sight && op.succeeded() && c.expect(op.Count != Torn, AllOrNothing, "a change was seen half done, or done twice", op) {
			sights = append(sights, op)
		}
	}
	slices.SortStableFunc(sights, func(a, b *Op) int { return cmp.Compare(a.Position, b.Position) })
	latest := map[string]*Op{}
	for _, sight := range sights {
		if before := latest[sight.Subject]; before != nil {
			agree := before.Count == sight.Count || before.Count < sight.Count && before.Position < sight.Position
			c.expect(agree, AllOrNothing, "a change did not take effect at one position", before, sight)
		}
		latest[sight.Subject] = sight
		c.checkSight(sight, steps[sight.Subject])
	}
}

func (c *checker) checkSight(sight *Op, steps []*Op) {
	asked := sight.Count == 0
	var missed, misplaced *Op
	for _, step := range steps {
		asked = asked || step.Count == sight.Count && step.Start < sight.End && (step.succeeded() || step.undecided())
		shown := step.Count <= sight.Count
		if step.succeeded() && !shown && step.End < sight.Start {
			missed = step
		}
		if step.succeeded() && step.Position > 0 && shown != (step.Position <= sight.Position) {
			misplaced = step
		}
	}
	c.expect(asked, RefusalFinal, "a change was seen that had been refused, or not asked for", sight)
	c.expect(misplaced == nil, AllOrNothing, "a change did not take effect at its position", misplaced, sight)
	if sight.Level.current() {
		c.expect(missed == nil, FreshRead, "a read lacks a change that was acknowledged before it", missed, sight)
	}
}
