package sequencer

import (
	"errors"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A batch is recorded if the strand keeps a changelog as it opens. A change of that setting ends the batch.
// Each commit then has a step of its own, and b.authors has one entry for each, in order.

func (h *head) beginRecord() {
	if h.open.recorded = h.roster.Changelog.Keep != 0; h.open.recorded {
		h.open.tenure = h.nonce
		h.writer.BeginStep()
	}
}

// onRecord does work that may make one commit, and notes its author. The program, if any, is what it runs.
func (h *head) onRecord(author ids.Device, program []byte, work func() error) error {
	b, position := h.open, h.position
	if b == nil || !b.recorded {
		return work()
	}
	if b.stepIsTaken {
		b.stepIsTaken = false
		h.writer.BeginStep()
	}
	err := work()
	if b.stepIsTaken = h.position != position; b.stepIsTaken {
		written := h.writer.Footprint()
		if undo := programs.Undoes(program); undo.Position != 0 { // it may have set whole rows aside to write only these
			written = programs.DecodeFootprint(undo.Untouched).EncodeWithin(engine.MaxRecordedBytes)
		}
		b.authors = append(b.authors, &changelogpb.Step{
			Device: author[:], Member: h.roster.Devices.Get(author).Member, Restores: h.roster.Restores.Latest() == h.position,
			Footprint: written,
		})
		h.footprints.note(footprint{h.position, b.now, written})
	}
	return err
}

// recording is the part of a batch that makes its record.
type recording struct {
	recorded bool
	tenure   uint64
	// stepIsTaken says that the Writer's present step has its commit.
	stepIsTaken bool
	authors     []*changelogpb.Step
	// steps and position are set at the cut.
	steps    []engine.Step
	position uint64
}

// recordBytes is about what the record of some changes would take, if the strand keeps one.
// A trial asks, since to find that it is too large from its batch would end the tenure.
func recordBytes(base replica.Snapshot, changes pages.Changes) int {
	if base.Roster.Changelog.Keep == 0 {
		return 0
	}
	undo, err := engine.UndoAll(base, changes)
	if errors.Is(err, pages.ErrTooLarge) {
		return pages.MaxDelta
	}
	return len(undo)
}

// encodeRecord adds the record to what only voters get. It shares the limit on an entry with a delta of so many bytes.
func (b *batch) encodeRecord(deltaBytes int) error {
	undo, err := engine.Undo(&b.base, b.changes, b.steps)
	if err != nil {
		return err
	}
	record := &changelogpb.Record{Position: b.position, TimeMs: b.now.UnixMilli(), Tenure: b.tenure, Steps: append(b.authors, new(changelogpb.Step))[:len(b.steps)]}
	if b.latest.After(b.now) {
		record.LatestMs = b.latest.UnixMilli()
	}
	record.Leap = b.leap
	for i, step := range record.GetSteps() {
		step.Undo, step.Rows, step.Unrecorded = undo[i], b.steps[i].Rows, b.steps[i].Unrecorded
	}
	if b.results.Record, b.recording = wire.Marshal(record), (recording{}); len(b.results.GetRecord())+deltaBytes > pages.MaxDelta {
		return pages.ErrTooLarge
	}
	return nil
}
