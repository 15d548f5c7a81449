package node

import (
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/strands/strand"
)

func TestALifeRefusesWhatCouldGiveAStrandTwoOwners(t *testing.T) {
	open := life{phase: phaseOpen, strand: new(strand.Strand)}
	folded := life{phase: phaseClosed, summary: new(strand.Summary), dormant: new(strand.Dormant)}
	for name, step := range map[string][2]life{
		"opening one that is open":     {open, {phase: phaseOpening}},
		"dropping one unclosed":        {open, {phase: phaseClosed}},
		"failing one unclosed":         {open, open.failed(errors.New("a panic"))},
		"stopping without closing it":  {open, {phase: phaseEnded}},
		"opening one that has ended":   {{phase: phaseEnded}, {phase: phaseOpening}},
		"keeping a record that's used": {folded, {phase: phaseOpening, summary: folded.summary, dormant: folded.dormant}},
		"being open with no strand":    {{phase: phaseOpening}, {phase: phaseOpen}},
	} {
		if step[0].check(&step[1]) == nil {
			t.Errorf("%s is allowed", name)
		}
	}
}
