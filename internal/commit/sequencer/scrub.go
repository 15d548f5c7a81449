package sequencer

import (
	"encoding/binary"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// The leader scrubs a strand once: see [engine.Scrub]. How far it has got is in a row of the table of sessions, under a name
// that is too short to be a session's. A strand of the first two releases has no such row.

const (
	selectScrub = `SELECT state FROM strand_private_sessions WHERE name = CAST('scrub' AS BLOB)`
	upsertScrub = `INSERT INTO strand_private_sessions(name, state) VALUES(CAST('scrub' AS BLOB), ?) ON CONFLICT DO UPDATE SET state = excluded.state`
)

// scrubbing is the progress of the check of the quarantine and then of the scrub, and the last batch that took a step of the second.
type scrubbing struct {
	checking engine.Checking
	engine.Scrub
	batch *batch
	// A step that this machine lacked the means for is tried again from retryAt on, unless that is zero.
	retryAt time.Time
}

// scrubRetry keeps a step that fails slowly from holding up every batch.
const scrubRetry = time.Minute

func (s *scrubbing) resting() bool { return s.Done() || !s.retryAt.IsZero() }

func storeScrub(s programs.System, at engine.Scrub) error {
	state, err := binary.Append(nil, binary.BigEndian, at)
	if err != nil {
		return err
	}
	return s.Exec(upsertScrub, state)
}

func storedScrub(s programs.System) (at scrubbing, _ error) {
	quarantine, err := engine.QuarantineIn(s)
	if err != nil {
		return at, err
	}
	at.checking.Done = !quarantine.Unchecked
	rows, err := s.Query(selectScrub)
	if len(rows) > 0 {
		state := make([]byte, binary.Size(at.Scrub)) // the third release's row is longer
		copy(state, column[[]byte](rows[0], 0))
		_, err = binary.Decode(state, binary.BigEndian, &at.Scrub)
	}
	return at, err
}

// checkQuarantine takes a step of the check of the quarantine, which every job waits for, and reports whether there was one.
func (h *head) checkQuarantine() (bool, error) {
	s := &h.memory.scrub
	if !s.retryAt.IsZero() && time.Now().After(s.retryAt) {
		s.checking, s.retryAt = engine.Checking{Done: s.checking.PutOff == 0}, time.Time{}
	}
	if s.checking.Done {
		return false, nil
	}
	h.takeTime()
	if err := h.openBatch(time.Now()); err != nil {
		return false, err
	}
	h.beginWork()
	h.limitScrub()
	next, err := h.writer.CheckQuarantine(h.ctx, s.checking)
	task.Locked(&h.mu, func() { h.endWork() })
	if err != nil {
		return false, err
	}
	s.checking = next
	if !next.Done {
		return true, nil
	}
	if next.Shortage != nil {
		h.Logger.Warn("the check of old data is put off, and statements that need that data are refused", "error", next.Shortage)
		s.retryAt = time.Now().Add(scrubRetry)
	}
	return true, h.writer.System(func(sys programs.System) error {
		quarantine, err := engine.QuarantineIn(sys)
		for _, refusal := range quarantine.Refusals {
			h.Logger.Warn("some statements will be refused", "reason", refusal)
		}
		return err
	})
}

// scrub takes a step for each batch, and goes on until the batch has changed so many pages.
func (h *head) scrub(maxPages int) error {
	s := &h.memory.scrub
	for ; !s.resting() && (s.batch != h.open || h.writer.Dirty() < maxPages); s.batch = h.open {
		h.limitScrub()
		next, err := h.writer.Scrub(s.Scrub)
		if failure.IsShortage(err) { // the batch's own writes may need less, and make room
			h.Logger.Warn("the scrub of old data is put off", "error", err)
			s.retryAt = time.Now().Add(scrubRetry)
			break
		}
		if err == nil {
			err = h.advanceScrub(next)
		}
		if err != nil {
			return err
		}
	}
	if s.resting() {
		s.batch = nil
	}
	return nil
}

// limitScrub gives it an admin's room. Voters would refuse an entry that went far past that, under every later leader too.
func (h *head) limitScrub() {
	h.writer.LimitScrub(min(h.Room.MaxPages(), h.Room.OwnPages(), MaxStrandPages) + adminOverdraft)
}

func (h *head) advanceScrub(next engine.Scrub) error {
	err := h.writer.System(func(s programs.System) error { return storeScrub(s, next) })
	if err == nil {
		h.memory.scrub.Scrub = next
	}
	return err
}
