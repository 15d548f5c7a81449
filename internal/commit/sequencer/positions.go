package sequencer

import (
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A device that is restored from a backup may ask, years later, where its queued writes committed. A row for each would
// fill a busy strand, so a session gathers the differences between their positions, a byte or two each, and a row holds a run.

// runLength keeps a session's row small, since every batch that touches it sends what has changed.
const runLength = 48

// keepPositions takes over the positions of queued writes whose outcomes the session is about to drop.
func (m *memory) keepPositions(s *session, confirmed []*wire.Outcome) error {
	for _, o := range confirmed {
		run := s.GetPositions()
		if last := run.GetFirst() + uint64(len(run.GetSteps())) - 1; run != nil && (o.GetSequence() != last+1 || len(run.GetSteps()) >= runLength) {
			// Runs share the table of outcomes, under the negative of their session's id.
			err := m.withRow(s, func(sys programs.System) error { return sys.Exec(insertOutcome, -s.row, last, wire.Marshal(run)) })
			if err != nil {
				return err
			}
			run = nil
		}
		if run == nil {
			run = &wire.PositionRun{First: o.GetSequence()}
		}
		var step int64 // a rejection has a row of its own
		if o.GetFailure() == nil {
			step = int64(o.GetPosition() - positionIn(run, run.GetFirst()+uint64(len(run.GetSteps()))-1))
		}
		run.Steps, s.Positions = append(run.Steps, step), run
	}
	return nil
}

// positionIn returns 0 unless the run has that write.
func positionIn(run *wire.PositionRun, sequence uint64) (position uint64) {
	if sequence < run.GetFirst() || sequence-run.GetFirst() >= uint64(len(run.GetSteps())) {
		return 0
	}
	for _, step := range run.GetSteps()[:sequence-run.GetFirst()+1] {
		position += uint64(step)
	}
	return position
}

// positionOf returns where a queued write committed, or 0 if that was before strands kept runs.
func (m *memory) positionOf(s *session, sequence uint64) (uint64, error) {
	if position := positionIn(s.GetPositions(), sequence); position != 0 {
		return position, nil
	}
	row, err := m.row(selectOutcome, -s.row, sequence)
	run := new(wire.PositionRun)
	if err == nil && row != nil {
		err = wire.Unmarshal(column[[]byte](row, 0), run)
	}
	return positionIn(run, sequence), err
}
