package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/strands/strand"
)

// phase is where a strand is in its life on this node.
type phase string

const (
	// A closed strand is opened by the next message or call. One that was folded is a small record meanwhile.
	phaseClosed  phase = "closed"
	phaseOpening phase = "opening"
	phaseOpen    phase = "open"
	phaseClosing phase = "closing"
	// A failed one could not be opened, or has panicked. It is tried again after reopenAfter.
	phaseFailed phase = "failed"
	// An ended one never opens again, since it has been erased or its node is stopping.
	phaseEnded phase = "ended"
)

var successors = map[phase][]phase{
	phaseClosed:  {phaseOpening, phaseClosing, phaseEnded},
	phaseOpening: {phaseOpen, phaseFailed},
	phaseOpen:    {phaseClosing, phaseEnded},
	phaseClosing: {phaseClosed, phaseFailed, phaseEnded},
	phaseFailed:  {phaseOpening, phaseClosing, phaseEnded},
}

// life is all that a node knows of whether a strand is in memory. It never changes, so one load gives a whole answer.
type life struct {
	phase
	// strand is set while it is open, and stays if the node stops then.
	strand *strand.Strand
	// summary is set from the moment that a strand begins to be folded until it is open again.
	summary *strand.Summary
	// dormant is the rest of what is kept meanwhile. Only one opening may use it, or a leader could have a twin.
	dormant *strand.Dormant
	// closingSince, unless zero, is when callers began to wait for it to be closed, and then erased or opened again.
	closingSince time.Time
	// cause is the last failure, at failedAt. failingSince is the first since the strand was last open.
	cause                  error
	failedAt, failingSince time.Time
}

// failed returns what follows a failure.
func (l *life) failed(cause error) life {
	next := life{phase: phaseFailed, cause: cause, failedAt: time.Now(), failingSince: l.failingSince}
	if next.failingSince.IsZero() {
		next.failingSince = next.failedAt
	}
	return next
}

// check returns an error unless next may follow l.
func (l *life) check(next *life) error {
	sound := (next.strand != nil) == (next.phase == phaseOpen || next.phase == phaseEnded && l.phase == phaseOpen) &&
		(next.cause != nil) == (next.phase == phaseFailed) &&
		(next.dormant == nil || next.phase == phaseClosed && l.phase == phaseClosing && next.summary != nil) &&
		(next.summary == nil || next.strand == nil && next.cause == nil)
	if !sound || !slices.Contains(successors[l.phase], next.phase) {
		return fmt.Errorf("a strand that is %s can't become %+v", l.phase, *next)
	}
	return nil
}

// isFolded reports whether the strand is dormant, or on its way into or out of that.
func (l *life) isFolded() bool { return l.summary != nil }

// isLoaded reports whether the strand is open, or would be if it had not been folded.
func (l *life) isLoaded() bool { return l.strand != nil || l.isFolded() }

// facts answers for a strand without opening it, or keeping it from being folded.
func (l *life) facts() strand.Facts {
	if l.strand != nil {
		return l.strand
	} else if l.summary != nil {
		return l.summary
	}
	return new(strand.Summary)
}
